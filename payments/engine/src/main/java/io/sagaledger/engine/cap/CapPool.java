package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The undistributed part of one cap. It keeps each shard's allowance near a common target. It declines a debit only after every shard has
 * confirmed a round with the target 0 that began after the debit had arrived, so no earlier receipt or release is still on its way.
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
    private final RoundLimiter rounds;
    private final long capId;
    private final PoolAmounts amounts;
    private final int shardCount;
    private final UndecidedPayouts payouts = new UndecidedPayouts();
    private NetDebitCap cap = new NetDebitCap(0, 0);

    /** By shard, the number of the recount that it has yet to answer. */
    private long[] recountNumbers;

    private int missingReplyCount;

    /** Whether a recounted shard has yet to get a target. */
    private boolean needsRound;

    private long round;
    private long target;
    private final BitSet unconfirmedShards = new BitSet();
    private long nextRoundMillis;

    /** The latest round that every shard has confirmed by returning its whole allowance, or 0 if the target has been positive since. */
    private long returnedRound;

    /** The latest round in which an undecided debit has arrived. Its decline needs a later one. */
    private long lastArrivalRound;

    /** The shards that repeat their undecided claims after the next target, and the smallest of those claims. */
    private final BitSet waitingShards = new BitSet();

    private long minUndecidedAmount = NO_CLAIM;

    /** An estimate, or 0 before the first claim. A smaller allowance would pay few debits, and cost a round before each decline. */
    private long medianAmount;

    /** {@code isRecovering} tells whether this shard can have lost a grant without having reconciled with its receiver. */
    CapPool(MachineContext context, CapOutbox outbox, BooleanSupplier isRecovering, RoundLimiter rounds, long capId) {
        this.context = context;
        this.outbox = outbox;
        this.isRecovering = isRecovering;
        this.capId = capId;
        this.rounds = rounds;
        amounts = new PoolAmounts(context);
        shardCount = context.getSharding().shardCount();
        recountNumbers = new long[shardCount];
    }

    NetDebitCap getCap() {
        return cap;
    }

    void changeCap(NetDebitCap newCap, long settledAmount, long recountNumber) {
        amounts.setTotal(newCap.amount() + settledAmount);
        cap = newCap;
        target = 0;
        for (int shard = 0; shard < shardCount; shard++) {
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
        returnedRound = 0;
        outbox.sendMessage(shard, new CapMessage.Recount(capId, recountNumber, cap.version()));
    }

    void applyRecountReply(int shard, long recountNumber, BigInteger netDebit) {
        if (recountNumbers[shard] == recountNumber) {
            recountNumbers[shard] = NO_RECOUNT;
            missingReplyCount--;
            amounts.setMaxNetDebit(shard, netDebit);
            updateTarget();
        }
    }

    /** See {@link CapMessage.RepeatedExchange} for {@code arrivalRounds}, which is empty if every claim is new. */
    void applyExchange(int shard, CapMessage.Exchange exchange, List<Long> arrivalRounds) {
        if (recountNumbers[shard] != NO_RECOUNT) {
            return;
        }
        amounts.moveToShard(shard, -exchange.returnedAmount());
        if (exchange.round() == round && unconfirmedShards.get(shard)) {
            unconfirmedShards.clear(shard);
            nextRoundMillis = context.getTimeMillis() + ROUND_INTERVAL_MILLIS;
            if (unconfirmedShards.isEmpty() && context.getRules().declinesAfterNewRound()) {
                returnedRound = target <= 0 ? round : 0;
                rounds.endRound(capId);
            }
        }
        long grantedAmount = 0;
        List<Long> grantedSequences = new ArrayList<>();
        List<Long> declinedSequences = new ArrayList<>();
        for (int index = 0; index < exchange.claims().size(); index++) {
            CapMessage.Claim claim = exchange.claims().get(index);
            long arrivalRound = arrivalRounds.isEmpty() ? CapMessage.NO_ROUND : arrivalRounds.get(index);
            updateMedian(claim.amount());
            switch (decideDebit(claim.amount(), arrivalRound == CapMessage.NO_ROUND ? round : arrivalRound)) {
                case GRANTED -> {
                    amounts.moveToShard(shard, claim.amount());
                    grantedAmount += claim.amount();
                    grantedSequences.add(claim.sequence());
                }
                case DECLINED -> declinedSequences.add(claim.sequence());
                case UNDECIDED -> {
                    waitingShards.set(shard);
                    minUndecidedAmount = Math.min(minUndecidedAmount, claim.amount());
                }
            }
        }
        long refillAmount = isCounted()
                ? Math.max(0, Math.min(exchange.refillAmount(), Math.min(target, amounts.getAvailableAmount())))
                : 0;
        amounts.moveToShard(shard, refillAmount);
        outbox.sendMessage(
                shard,
                new CapMessage.Grant(
                        capId,
                        grantedAmount + refillAmount,
                        refillAmount == exchange.refillAmount(),
                        grantedSequences,
                        declinedSequences));
        updateTarget();
    }

    /** Books {@code amount}, which is negative for a payout. An undecided payout must be tried again with its {@code key}. */
    CapDecision applySettlement(String key, long amount) {
        CapDecision decision = amount > 0 ? CapDecision.GRANTED : decidePayout(key, -amount);
        if (decision == CapDecision.GRANTED) {
            amounts.addSettlement(amount);
            nextRoundMillis = 0;
            updateTarget();
        } else if (decision == CapDecision.UNDECIDED && isCounted() && target > 0) {
            startRound(0);
        } else if (decision == CapDecision.UNDECIDED && needsDeclineRound()) {
            rounds.requestRound(capId);
        }
        return decision;
    }

    private CapDecision decidePayout(String key, long amount) {
        if (!context.getRules().declinesAfterNewRound()) {
            return decideDebit(amount, round);
        }
        CapDecision decision = decideDebit(amount, payouts.recordAttempt(key, round, context.getTimeMillis()));
        if (decision != CapDecision.UNDECIDED) {
            payouts.removePayout(key);
        }
        return decision;
    }

    private CapDecision decideDebit(long amount, long arrivalRound) {
        if (isCounted() && amount <= amounts.getAvailableAmount()) {
            return CapDecision.GRANTED;
        }
        boolean needsNewRound = context.getRules().declinesAfterNewRound();
        if (isCounted() && (needsNewRound ? returnedRound > arrivalRound : hasAllAllowances())) {
            nextRoundMillis = context.getTimeMillis() + DECLINE_INTERVAL_MILLIS;
            return CapDecision.DECLINED;
        }
        if (needsNewRound) {
            lastArrivalRound = Math.max(lastArrivalRound, arrivalRound);
        }
        return CapDecision.UNDECIDED;
    }

    /** Returns whether a debit has arrived since the present round began, and no other round is going to follow. */
    private boolean needsDeclineRound() {
        return isCounted() && hasAllAllowances() && lastArrivalRound >= round;
    }

    /** Runs when the {@link RoundLimiter} permits the requested round, and returns whether that is still needed. */
    boolean tryStartDeclineRound() {
        if (!needsDeclineRound()) {
            return false;
        }
        startRound(target);
        return true;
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
        if (needsRound || (amounts.getAvailableAmount() < 0) != (target == CapMessage.Target.OVERDRAWN)) {
            startRound(computeTarget());
        } else if (waitingShards.isEmpty()) {
            if (isTargetOutdated() && computeTarget() != target) {
                startRound(computeTarget());
            }
        } else if (minUndecidedAmount > amounts.getAvailableAmount() && needsDeclineRound()) {
            rounds.requestRound(capId);
        } else if (minUndecidedAmount <= amounts.getAvailableAmount() || hasAllAllowances()) {
            waitingShards.stream().forEach(this::sendTarget);
            forgetUndecidedClaims();
        } else if (target > 0) {
            startRound(0);
        }
    }

    private boolean isTargetOutdated() {
        long distributedAmount = shardCount * target;
        return unconfirmedShards.isEmpty()
                && context.getTimeMillis() >= nextRoundMillis
                && (amounts.getAvailableAmount() < distributedAmount
                        || amounts.getAvailableAmount() / MAX_TARGETS_PER_SHARD > distributedAmount);
    }

    private long computeTarget() {
        if (amounts.getAvailableAmount() < 0) {
            return CapMessage.Target.OVERDRAWN;
        }
        long share = (amounts.getAvailableAmount() / shardCount + Math.max(0, target)) / TARGET_DIVISOR;
        // The higher threshold for leaving 0 prevents an oscillation.
        return share < (target > 0 ? medianAmount : 2 * medianAmount) ? 0 : share;
    }

    private void startRound(long newTarget) {
        round++;
        target = newTarget;
        needsRound = false;
        returnedRound = newTarget > 0 ? 0 : returnedRound;
        unconfirmedShards.set(0, shardCount);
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

    /** The estimate starts low, so that one large claim does not keep the target at 0. */
    private void updateMedian(long amount) {
        long step = Math.ceilDiv(medianAmount, MEDIAN_STEP_DIVISOR);
        medianAmount = medianAmount == 0 ? 1 : Math.clamp(amount, medianAmount - step, medianAmount + step);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(cap.amount());
        writer.writeVarLong(cap.version());
        amounts.writeTo(writer);
        writer.writeVarLongs(recountNumbers);
        writer.writeBoolean(needsRound);
        writer.writeVarLong(round);
        writer.writeSignedVarLong(target);
        writer.writeBytes(unconfirmedShards.toByteArray());
        writer.writeVarLong(nextRoundMillis);
        writer.writeBytes(waitingShards.toByteArray());
        writer.writeVarLong(minUndecidedAmount);
        writer.writeVarLong(medianAmount);
        if (context.getRules().declinesAfterNewRound()) {
            writer.writeVarLong(returnedRound);
            writer.writeVarLong(lastArrivalRound);
            payouts.writeTo(writer);
        }
    }

    void restore(ByteReader reader) {
        cap = new NetDebitCap(reader.readVarLong(), reader.readVarLong());
        amounts.restore(reader);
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
        if (context.getRules().declinesAfterNewRound()) {
            returnedRound = reader.readVarLong();
            lastArrivalRound = reader.readVarLong();
            payouts.restore(reader);
        }
    }
}
