package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The undistributed part of one cap. It keeps each shard's allowance near a common target, and lowers that to 0 before it declines anything.
 *
 * <p>Invariant: {@code availableAmount} and {@code maxNetDebits} sum to the cap plus the settlements, and no shard reserves beyond its
 * element of {@code maxNetDebits}.
 */
final class CapPool {
    /** A new target leaves two thirds of the headroom in the pool. */
    private static final long TARGET_DIVISOR = 3;

    /** The target stays while the pool has from one to this many targets per shard. */
    private static final long MAX_TARGETS_PER_SHARD = 5;

    private static final long ROUND_INTERVAL_MILLIS = 1_000;
    private static final long DECLINE_INTERVAL_MILLIS = 5_000;

    /** Each claim moves the estimate of the median by this fraction. */
    private static final long MEDIAN_STEP_DIVISOR = 8;

    private static final long NO_RECOUNT = 0;
    private static final long NO_CLAIM = Long.MAX_VALUE;

    private final MachineContext context;
    private final CapOutbox outbox;
    private final BooleanSupplier isRecovering;
    private final long capId;
    private NetDebitCap cap = new NetDebitCap(0, 0);

    /** Negative while the exposure exceeds the cap. */
    private long availableAmount;

    /** By shard, the net debit of its last recount plus all grants less all returns. */
    private long[] maxNetDebits;

    /** By shard, the number of the recount that it has yet to answer. */
    private long[] recountNumbers;

    private int missingReplyCount;

    /** Whether a recounted shard has yet to get a target. */
    private boolean needsRound;

    private long round;
    private long target;
    private final BitSet unconfirmedShards = new BitSet();
    private long nextRoundMillis;

    /** The shards that repeat their undecided claims after the next target, and the smallest of those claims. */
    private final BitSet waitingShards = new BitSet();

    private long minUndecidedAmount = NO_CLAIM;

    /** An estimate, or 0 before the first claim. A smaller allowance would pay few debits, and cost a round before each decline. */
    private long medianAmount;

    /** {@code isRecovering} tells whether this shard can have lost a grant without having reconciled with its receiver. */
    CapPool(MachineContext context, CapOutbox outbox, BooleanSupplier isRecovering, long capId, long settledAmount) {
        this.context = context;
        this.outbox = outbox;
        this.isRecovering = isRecovering;
        this.capId = capId;
        availableAmount = settledAmount;
        maxNetDebits = new long[context.getSharding().shardCount()];
        recountNumbers = new long[maxNetDebits.length];
    }

    NetDebitCap getCap() {
        return cap;
    }

    void changeCap(NetDebitCap newCap, long recountNumber) {
        availableAmount += newCap.amount() - cap.amount();
        cap = newCap;
        target = 0;
        for (int shard = 0; shard < maxNetDebits.length; shard++) {
            startRecount(shard, recountNumber);
        }
    }

    /** Nothing is granted before the reply, and the shard's exchanges until then are ignored. */
    void startRecount(int shard, long recountNumber) {
        if (recountNumbers[shard] == NO_RECOUNT) {
            missingReplyCount++;
        }
        recountNumbers[shard] = recountNumber;
        needsRound = true;
        outbox.sendMessage(shard, new CapMessage.Recount(capId, recountNumber, cap.version()));
    }

    void applyRecountReply(int shard, CapMessage.RecountReply reply) {
        if (recountNumbers[shard] == reply.number()) {
            recountNumbers[shard] = NO_RECOUNT;
            missingReplyCount--;
            moveToShard(shard, reply.netDebit() - maxNetDebits[shard]);
            updateTarget();
        }
    }

    void applyExchange(int shard, CapMessage.Exchange exchange) {
        if (recountNumbers[shard] != NO_RECOUNT) {
            return;
        }
        moveToShard(shard, -exchange.returnedAmount());
        if (exchange.round() == round && unconfirmedShards.get(shard)) {
            unconfirmedShards.clear(shard);
            nextRoundMillis = context.getTimeMillis() + ROUND_INTERVAL_MILLIS;
        }
        long previousAmount = availableAmount;
        List<Long> grantedSequences = new ArrayList<>();
        List<Long> declinedSequences = new ArrayList<>();
        for (CapMessage.Claim claim : exchange.claims()) {
            updateMedian(claim.amount());
            switch (decideDebit(claim.amount())) {
                case GRANTED -> {
                    moveToShard(shard, claim.amount());
                    grantedSequences.add(claim.sequence());
                }
                case DECLINED -> declinedSequences.add(claim.sequence());
                case UNDECIDED -> {
                    waitingShards.set(shard);
                    minUndecidedAmount = Math.min(minUndecidedAmount, claim.amount());
                }
            }
        }
        long refillAmount =
                isCounted() ? Math.max(0, Math.min(exchange.refillAmount(), Math.min(target, availableAmount))) : 0;
        moveToShard(shard, refillAmount);
        outbox.sendMessage(
                shard,
                new CapMessage.Grant(
                        capId,
                        previousAmount - availableAmount,
                        refillAmount == exchange.refillAmount(),
                        grantedSequences,
                        declinedSequences));
        updateTarget();
    }

    /** Books {@code amount}, which is negative for a payout. An undecided payout must be tried again. */
    CapDecision applySettlement(long amount) {
        CapDecision decision = amount > 0 ? CapDecision.GRANTED : decideDebit(-amount);
        if (decision == CapDecision.GRANTED) {
            availableAmount += amount;
            nextRoundMillis = 0;
            updateTarget();
        } else if (decision == CapDecision.UNDECIDED && isCounted() && target > 0) {
            startRound(0);
        }
        return decision;
    }

    private CapDecision decideDebit(long amount) {
        if (isCounted() && amount <= availableAmount) {
            return CapDecision.GRANTED;
        }
        if (!isCounted() || !hasAllAllowances()) {
            return CapDecision.UNDECIDED;
        }
        nextRoundMillis = context.getTimeMillis() + DECLINE_INTERVAL_MILLIS;
        return CapDecision.DECLINED;
    }

    private boolean isCounted() {
        return missingReplyCount == 0 && !isRecovering.getAsBoolean();
    }

    /** Returns whether every shard has returned its allowance, and returns each further receipt at once. */
    private boolean hasAllAllowances() {
        return target <= 0 && unconfirmedShards.isEmpty();
    }

    /** Starts a round if the target no longer fits, or asks for the undecided claims if one can be decided. */
    void updateTarget() {
        if (!isCounted()) {
            return;
        }
        if (needsRound || (availableAmount < 0) != (target == CapMessage.Target.OVERDRAWN)) {
            startRound(computeTarget());
        } else if (waitingShards.isEmpty()) {
            if (isTargetOutdated() && computeTarget() != target) {
                startRound(computeTarget());
            }
        } else if (minUndecidedAmount <= availableAmount || hasAllAllowances()) {
            waitingShards.stream().forEach(this::sendTarget);
            forgetUndecidedClaims();
        } else if (target > 0) {
            startRound(0);
        }
    }

    private boolean isTargetOutdated() {
        long distributedAmount = maxNetDebits.length * target;
        return unconfirmedShards.isEmpty()
                && context.getTimeMillis() >= nextRoundMillis
                && (availableAmount < distributedAmount || availableAmount / MAX_TARGETS_PER_SHARD > distributedAmount);
    }

    private long computeTarget() {
        if (availableAmount < 0) {
            return CapMessage.Target.OVERDRAWN;
        }
        long share = (availableAmount / maxNetDebits.length + Math.max(0, target)) / TARGET_DIVISOR;
        // The higher threshold for leaving 0 prevents an oscillation.
        return share < (target > 0 ? medianAmount : 2 * medianAmount) ? 0 : share;
    }

    private void startRound(long newTarget) {
        round++;
        target = newTarget;
        needsRound = false;
        unconfirmedShards.set(0, maxNetDebits.length);
        unconfirmedShards.stream().forEach(this::sendTarget);
        forgetUndecidedClaims();
    }

    private void sendTarget(int shard) {
        outbox.sendMessage(shard, new CapMessage.Target(capId, round, target));
    }

    private void forgetUndecidedClaims() {
        waitingShards.clear();
        minUndecidedAmount = NO_CLAIM;
    }

    private void moveToShard(int shard, long amount) {
        availableAmount -= amount;
        maxNetDebits[shard] += amount;
    }

    /** The estimate starts low, so that one large claim does not keep the target at 0. */
    private void updateMedian(long amount) {
        long step = Math.ceilDiv(medianAmount, MEDIAN_STEP_DIVISOR);
        medianAmount = medianAmount == 0 ? 1 : Math.clamp(amount, medianAmount - step, medianAmount + step);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(cap.amount());
        writer.writeVarLong(cap.version());
        writer.writeSignedVarLong(availableAmount);
        writer.writeVarLongs(maxNetDebits);
        writer.writeVarLongs(recountNumbers);
        writer.writeBoolean(needsRound);
        writer.writeVarLong(round);
        writer.writeSignedVarLong(target);
        writer.writeBytes(unconfirmedShards.toByteArray());
        writer.writeVarLong(nextRoundMillis);
        writer.writeBytes(waitingShards.toByteArray());
        writer.writeVarLong(minUndecidedAmount);
        writer.writeVarLong(medianAmount);
    }

    void restore(ByteReader reader) {
        cap = new NetDebitCap(reader.readVarLong(), reader.readVarLong());
        availableAmount = reader.readSignedVarLong();
        maxNetDebits = reader.readVarLongs();
        recountNumbers = reader.readVarLongs();
        missingReplyCount = (int) Arrays.stream(recountNumbers)
                .filter(number -> number != NO_RECOUNT)
                .count();
        needsRound = reader.readBoolean();
        round = reader.readVarLong();
        target = reader.readSignedVarLong();
        unconfirmedShards.or(BitSet.valueOf(reader.readBytes()));
        nextRoundMillis = reader.readVarLong();
        waitingShards.or(BitSet.valueOf(reader.readBytes()));
        minUndecidedAmount = reader.readVarLong();
        medianAmount = reader.readVarLong();
    }
}
