package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Settlement;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The pools of the caps whose participants map to this shard. A message for a pool that was removed has no effect. */
public final class CapPools {
    private final MachineContext context;
    private final CapOutbox outbox;
    private final BooleanSupplier isRecovering;
    private final SettlementTable settlements;
    private final NavigableMap<Long, CapPool> poolsByCapId = new TreeMap<>();

    /** Belongs to the shard, so that a reply to a removed pool matches no recount of its successor. */
    private long lastRecountNumber;

    CapPools(MachineContext context, CapOutbox outbox, BooleanSupplier isRecovering, SettlementTable settlements) {
        this.context = context;
        this.outbox = outbox;
        this.isRecovering = isRecovering;
        this.settlements = settlements;
    }

    void setCap(long capId, NetDebitCap cap) {
        CapPool pool = poolsByCapId.computeIfAbsent(capId, this::createPool);
        if (!pool.getCap().equals(cap)) {
            pool.changeCap(cap, ++lastRecountNumber);
        }
    }

    int getCount() {
        return poolsByCapId.size();
    }

    private CapPool createPool(long capId) {
        return new CapPool(context, outbox, isRecovering, capId, settlements.getSettledAmount(capId));
    }

    void removeCap(long capId) {
        poolsByCapId.remove(capId);
    }

    public void applyRecountReply(int sourceShard, CapMessage.RecountReply reply) {
        CapPool pool = poolsByCapId.get(reply.capId());
        if (pool != null) {
            pool.applyRecountReply(sourceShard, reply);
        }
    }

    public void applyExchange(int sourceShard, CapMessage.Exchange exchange) {
        CapPool pool = poolsByCapId.get(exchange.capId());
        if (pool != null) {
            pool.applyExchange(sourceShard, exchange);
        }
    }

    /** Stores {@code settlement} if the result is {@link CapDecision#GRANTED}, as it always is without a cap. */
    public CapDecision bookSettlement(Settlement settlement) {
        CapPool pool = poolsByCapId.get(NetDebitCap.toId(settlement.participantId(), settlement.currency()));
        CapDecision decision = pool == null ? CapDecision.GRANTED : pool.applySettlement(settlement.amount());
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
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(lastRecountNumber);
        writer.writeList(poolsByCapId.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            entry.getValue().writeTo(target);
        });
    }

    void restore(ByteReader reader) {
        lastRecountNumber = reader.readVarLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            poolsByCapId.computeIfAbsent(reader.readVarLong(), this::createPool).restore(reader);
        }
    }
}
