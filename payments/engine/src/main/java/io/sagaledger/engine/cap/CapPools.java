package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Settlement;
import java.math.BigInteger;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The pools of the caps whose participants map to this shard. A message for a pool that was removed has no effect. */
public final class CapPools {
    private final MachineContext context;
    private final CapOutbox outbox;
    private final BooleanSupplier isRecovering;
    private final SettlementTable settlements;
    private final RoundLimiter rounds;
    private final NavigableMap<Long, CapPool> poolsByCapId = new TreeMap<>();

    /** Belongs to the shard, so that a reply to a removed pool matches no recount of its successor. */
    private long lastRecountNumber;

    CapPools(MachineContext context, CapOutbox outbox, BooleanSupplier isRecovering, SettlementTable settlements) {
        this.context = context;
        this.outbox = outbox;
        this.isRecovering = isRecovering;
        this.settlements = settlements;
        rounds = new RoundLimiter(context.getSharding().shardCount());
    }

    void setCap(long capId, NetDebitCap cap) {
        CapPool pool = poolsByCapId.computeIfAbsent(capId, this::createPool);
        if (!pool.getCap().equals(cap)) {
            pool.changeCap(cap, settlements.getSettledAmount(capId), ++lastRecountNumber);
        }
    }

    int getCount() {
        return poolsByCapId.size();
    }

    private CapPool createPool(long capId) {
        return new CapPool(context, outbox, isRecovering, rounds, capId);
    }

    void removeCap(long capId) {
        poolsByCapId.remove(capId);
        rounds.endRound(capId);
        startDeclineRounds();
    }

    public void applyRecountReply(int sourceShard, long capId, long recountNumber, BigInteger netDebit) {
        CapPool pool = poolsByCapId.get(capId);
        if (pool != null) {
            pool.applyRecountReply(sourceShard, recountNumber, netDebit);
        }
    }

    public void applyExchange(int sourceShard, CapMessage.Exchange exchange, List<Long> arrivalRounds) {
        CapPool pool = poolsByCapId.get(exchange.capId());
        if (pool != null) {
            pool.applyExchange(sourceShard, exchange, arrivalRounds);
            startDeclineRounds();
        }
    }

    private void startDeclineRounds() {
        rounds.startRounds(capId -> {
            CapPool pool = poolsByCapId.get(capId);
            return pool != null && pool.tryStartDeclineRound();
        });
    }

    /** Stores {@code settlement} if the result is {@link CapDecision#GRANTED}, as it always is without a cap. */
    public CapDecision bookSettlement(Settlement settlement) {
        CapPool pool = poolsByCapId.get(NetDebitCap.toId(settlement.participantId(), settlement.currency()));
        CapDecision decision =
                pool == null ? CapDecision.GRANTED : pool.applySettlement(settlement.key(), settlement.amount());
        startDeclineRounds();
        if (decision == CapDecision.GRANTED) {
            settlements.addSettlement(settlement);
            context.getStateHash().add(settlement.participantId(), settlement.amount());
        }
        return decision;
    }

    /** A grant or a return can be lost at one end, so each pool counts {@code peerShard} again. */
    void applyChannelReset(int peerShard) {
        poolsByCapId.values().forEach(pool -> pool.startRecount(peerShard, ++lastRecountNumber));
    }

    void updateTargets() {
        poolsByCapId.values().forEach(CapPool::updateTarget);
        startDeclineRounds();
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(lastRecountNumber);
        writer.writeList(poolsByCapId.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            entry.getValue().writeTo(target);
        });
        if (context.getRules().declinesAfterNewRound()) {
            rounds.writeTo(writer);
        }
    }

    void restore(ByteReader reader) {
        lastRecountNumber = reader.readVarLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            poolsByCapId.computeIfAbsent(reader.readVarLong(), this::createPool).restore(reader);
        }
        if (context.getRules().declinesAfterNewRound()) {
            rounds.restore(reader);
        }
    }
}
