package io.sagaledger.engine.cap;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.TransferId;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One shard's allowances of all caps, and the amounts that its sagas in flight reserve. Both sides of a payment count on its payer's shard, as
 * they do in the positions, so a shard's net debit depends on no message.
 */
public final class CapAllowances {
    private final MachineContext context;
    private final CapOutbox outbox;

    /** Whether this shard awaits peers after a forced recovery. It may then have lost the use of an allowance, or the credit of a waiting saga. */
    private final BooleanSupplier isRecovering;

    private final LongObjectHashMap<CapAllowance> allowancesByCapId = new LongObjectHashMap<>();

    /** Derived from the sagas, also for participants without a cap. No snapshot has it. */
    private final CapAmounts reservedAmounts = new CapAmounts();

    private final ArrayDeque<CapAllowance> scheduledAllowances = new ArrayDeque<>();

    CapAllowances(MachineContext context, CapOutbox outbox, BooleanSupplier isRecovering) {
        this.context = context;
        this.outbox = outbox;
        this.isRecovering = isRecovering;
    }

    int getCount() {
        return allowancesByCapId.size();
    }

    public boolean isEmpty() {
        return allowancesByCapId.isEmpty();
    }

    public boolean isCapped(long capId) {
        CapAllowance allowance = isEmpty() ? null : allowancesByCapId.get(capId);
        return allowance != null && allowance.isCapped();
    }

    /** Has no effect. The allowance falls when the saga is stored, which happens in the same command and before any other saga runs. */
    public boolean canReserve(long capId, long amount) {
        return allowancesByCapId.get(capId).canReserve(amount) && !isRecovering.getAsBoolean();
    }

    /** Makes the saga {@code id} wait for {@code amount} of a cap that {@link #isCapped exists}. */
    public void addClaim(long capId, TransferId id, long amount) {
        CapAllowance allowance = allowancesByCapId.get(capId);
        allowance.addClaim(id, amount);
        scheduleAllowance(allowance);
    }

    public boolean containsClaim(long capId, long sequence) {
        CapAllowance allowance = allowancesByCapId.get(capId);
        return allowance != null && allowance.containsClaim(sequence);
    }

    public void removeClaim(long capId, long sequence) {
        CapAllowance allowance = allowancesByCapId.get(capId);
        if (allowance != null) {
            allowance.removeClaim(sequence);
        }
    }

    /** Changes the total of the sagas in flight, but no allowance. */
    public void addReservedAmount(long capId, long delta) {
        reservedAmounts.addAmount(capId, delta);
    }

    public long getReservedAmount(long capId) {
        return reservedAmounts.getAmount(capId);
    }

    public void forEachReservedAmount(int participantId, LongLongProcedure action) {
        reservedAmounts.forEachAmount(participantId, action);
    }

    /** Records a change of this shard's net debit. It cannot fail, so a debit that a recovery completes can make the allowance negative. */
    public void addNetDebit(long capId, long delta) {
        CapAllowance allowance = isEmpty() ? null : allowancesByCapId.get(capId);
        if (allowance != null && allowance.addAmount(-delta)) {
            scheduleAllowance(allowance);
        }
    }

    void setCap(long capId, int poolShard, NetDebitCap cap) {
        CapAllowance allowance = getOrCreateAllowance(capId, poolShard);
        allowance.setCap(cap);
        scheduleAllowance(allowance);
    }

    void removeCap(long capId) {
        CapAllowance allowance = allowancesByCapId.get(capId);
        if (allowance != null) {
            allowance.setCap(null);
            scheduleAllowance(allowance);
        }
    }

    /** {@code netSentAmount} is this shard's part of the position. */
    public void applyRecount(int poolShard, CapMessage.Recount recount, BigInteger netSentAmount) {
        CapAllowance allowance = getOrCreateAllowance(recount.capId(), poolShard);
        allowance.applyRecount(recount.capVersion());
        scheduleAllowance(allowance);
        BigInteger netDebit = netSentAmount.add(BigInteger.valueOf(getReservedAmount(recount.capId())));
        outbox.sendMessage(
                poolShard,
                netDebit.bitLength() >= Long.SIZE && context.getRules().countsCapsExactly()
                        ? CapMessage.WideRecountReply.of(recount.capId(), recount.number(), netDebit)
                        : new CapMessage.RecountReply(recount.capId(), recount.number(), netDebit.longValue()));
    }

    public void applyTarget(CapMessage.Target target) {
        CapAllowance allowance = allowancesByCapId.get(target.capId());
        if (allowance != null) {
            allowance.applyTarget(target);
            scheduleAllowance(allowance);
        }
    }

    public void applyGrant(CapMessage.Grant grant, WaitingSagas sagas) {
        CapAllowance allowance = allowancesByCapId.get(grant.capId());
        if (allowance != null) {
            allowance.applyGrant(grant, isRecovering.getAsBoolean() ? null : sagas, context.getRules());
            scheduleAllowance(allowance);
        }
    }

    /** The pools of {@code peerShard} send their recounts when they apply the same reset. */
    void applyChannelReset(int peerShard) {
        listAllowances().stream()
                .filter(allowance -> allowance.poolShard == peerShard)
                .forEach(CapAllowance::discardAmount);
    }

    void scheduleAllAllowances() {
        listAllowances().forEach(this::scheduleAllowance);
    }

    boolean hasScheduledAllowances() {
        return !scheduledAllowances.isEmpty();
    }

    /** Runs between sagas, because it continues others. {@code settingsVersion} is that of this shard. */
    public void serveScheduledAllowances(WaitingSagas sagas, long settingsVersion) {
        while (!scheduledAllowances.isEmpty()) {
            CapAllowance allowance = scheduledAllowances.remove();
            if (!isRecovering.getAsBoolean()) {
                allowance.serveClaims(sagas, outbox);
                if (allowance.isObsolete(settingsVersion)) {
                    allowancesByCapId.remove(allowance.capId);
                }
            }
            allowance.scheduled = false;
        }
    }

    private void scheduleAllowance(CapAllowance allowance) {
        if (!allowance.scheduled) {
            allowance.scheduled = true;
            scheduledAllowances.add(allowance);
        }
    }

    private CapAllowance getOrCreateAllowance(long capId, int poolShard) {
        if (!allowancesByCapId.containsKey(capId)) {
            allowancesByCapId.put(capId, new CapAllowance(capId, poolShard));
        }
        return allowancesByCapId.get(capId);
    }

    /** The order of the hash table differs between replicas. */
    long[] listCapIds() {
        long[] capIds = allowancesByCapId.keys().toArray();
        Arrays.sort(capIds);
        return capIds;
    }

    private List<CapAllowance> listAllowances() {
        return Arrays.stream(listCapIds()).mapToObj(allowancesByCapId::get).toList();
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(listAllowances(), (allowance, target) -> allowance.writeTo(target, context.getRules()));
        writer.writeList(scheduledAllowances, (allowance, target) -> target.writeVarLong(allowance.capId));
    }

    void restore(ByteReader reader) {
        reader.readList(source -> CapAllowance.readFrom(source, context.getRules()))
                .forEach(allowance -> allowancesByCapId.put(allowance.capId, allowance));
        for (long capId : reader.readList(ByteReader::readVarLong)) {
            if (!allowancesByCapId.containsKey(capId)) {
                throw new MalformedDataException("capId=%d is scheduled but has no allowance".formatted(capId));
            }
            scheduleAllowance(allowancesByCapId.get(capId));
        }
    }
}
