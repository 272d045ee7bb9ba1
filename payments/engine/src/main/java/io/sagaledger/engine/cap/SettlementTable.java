package io.sagaledger.engine.cap;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.ledger.table.ScratchTable;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Settlement;
import org.jspecify.annotations.Nullable;

/** The settlements of the participants whose pools are on this shard. They are stored outside the heap, and never expire. */
public final class SettlementTable {
    private final MachineContext context;
    private final ScratchTable<Settlement> settlementsByKey;

    /** Has each settlement under its participant and the number of that participant's earlier ones. */
    private final ScratchTable<Settlement> settlementsByIndex;

    /** Has each settlement that names a window. */
    private final ScratchTable<Settlement> settlementsByWindow;

    private final IntLongHashMap countsByParticipantId = new IntLongHashMap();
    private final CapAmounts settledAmounts = new CapAmounts();

    SettlementTable(MachineContext context, ScratchSpace space) {
        this.context = context;
        settlementsByKey = new ScratchTable<>(space, Settlement::writeTo, Settlement::readFrom);
        settlementsByIndex = new ScratchTable<>(space, Settlement::writeTo, Settlement::readFrom);
        settlementsByWindow = new ScratchTable<>(space, Settlement::writeTo, Settlement::readFrom);
    }

    /** Returns the sum of the participant's settlements of {@code window} in {@code currency}. */
    public long sumWindowAmounts(int participantId, String currency, int window) {
        return settlementsByWindow.listValues(hashIndex(participantId, window)).stream()
                .filter(settlement -> settlement.currency().equals(currency))
                .mapToLong(Settlement::amount)
                .sum();
    }

    public @Nullable Settlement findSettlement(int participantId, String key) {
        return settlementsByKey.listValues(context.hashKey(participantId, key)).stream()
                .filter(settlement -> settlement.participantId() == participantId
                        && settlement.key().equals(key))
                .findFirst()
                .orElse(null);
    }

    public long getSettlementCount(int participantId) {
        return countsByParticipantId.get(participantId);
    }

    /** Returns the settlement of {@code participantId} that has {@code index} earlier ones. */
    public Settlement getSettlement(int participantId, long index) {
        return settlementsByIndex.listValues(hashIndex(participantId, index)).getFirst();
    }

    public long getSettledAmount(long capId) {
        return settledAmounts.getAmount(capId);
    }

    public void forEachSettledAmount(int participantId, LongLongProcedure action) {
        settledAmounts.forEachAmount(participantId, action);
    }

    void addSettlement(Settlement settlement) {
        int participantId = settlement.participantId();
        settlementsByKey.addValue(context.hashKey(participantId, settlement.key()), settlement);
        settlementsByIndex.addValue(hashIndex(participantId, getSettlementCount(participantId)), settlement);
        if (settlement.window() != Settlement.NO_WINDOW) {
            settlementsByWindow.addValue(hashIndex(participantId, settlement.window()), settlement);
        }
        countsByParticipantId.addTo(participantId, 1);
        settledAmounts.addAmount(NetDebitCap.toId(participantId, settlement.currency()), settlement.amount());
    }

    /** The mixing is a bijection, so other arguments have another result. */
    private static long hashIndex(int participantId, long index) {
        return BitMixer.mix64(((long) participantId << Integer.SIZE) | index);
    }

    SnapshotPart takeSnapshot() {
        return settlementsByKey.takeSnapshot();
    }

    void restore(ChunkReader chunks) {
        settlementsByKey.restore(chunks, this::addSettlement);
    }
}
