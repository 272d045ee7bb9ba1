package io.sagaledger.engine.cap;

import static io.sagaledger.engine.message.CapMessage.NO_ROUND;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of one cap that a shard may use without asking the pool, and the sagas that wait for more. */
final class CapAllowance {
    /** Keeps an exchange below 80 kB. */
    private static final int MAX_CLAIMS_PER_EXCHANGE = 4_096;

    private static final long NO_VERSION = 0;

    final long capId;
    final int poolShard;

    /** Whether {@link CapAllowances} will call {@link #serveClaims} before the command ends. */
    boolean scheduled;

    /** Falls with every debit and rises with every receipt of this shard, also while it is not usable. */
    private long amount;

    /** The version of the cap in this shard's settings. The settings and the pool's recount arrive in either order. */
    private long settingsVersion;

    /** The version of the cap of which {@code amount} is a part. */
    private long countedVersion;

    private long target;
    private long round;
    private long confirmedRound;
    private boolean awaitsGrant;

    /** Whether the pool could not pay the last refill. Asking again would repeat at every round trip. */
    private boolean refillDenied;

    /** Whether the pool has asked for its undecided claims again. */
    private boolean repeatsClaims;

    /** Null while no saga waits, which is the usual case. */
    private @Nullable ClaimQueue claims;

    CapAllowance(long capId, int poolShard) {
        this.capId = capId;
        this.poolShard = poolShard;
    }

    boolean isCapped() {
        return settingsVersion != NO_VERSION;
    }

    /** Returns whether the cap is removed, and was not counted for a version that the settings have yet to reach. */
    boolean isObsolete(long currentSettingsVersion) {
        return !isCapped() && countedVersion <= currentSettingsVersion;
    }

    private boolean isCurrent() {
        return isCapped() && countedVersion == settingsVersion && round != NO_ROUND;
    }

    boolean canReserve(long debit) {
        return debit <= amount && target != CapMessage.Target.OVERDRAWN && isCurrent();
    }

    /** Returns whether the change makes an exchange due. */
    boolean addAmount(long delta) {
        amount += delta;
        return !awaitsGrant && round != NO_ROUND && isOutsideTargetRange();
    }

    private boolean isOutsideTargetRange() {
        return amount < 0 || amount > 2 * Math.max(0, target) || (amount < target / 2 && !refillDenied);
    }

    void setCap(@Nullable NetDebitCap cap) {
        settingsVersion = cap == null ? NO_VERSION : cap.version();
    }

    void addClaim(TransferId id, long debit) {
        if (claims == null) {
            claims = new ClaimQueue();
        }
        claims.addClaim(id, debit);
    }

    boolean containsClaim(long sequence) {
        return claims != null && claims.containsClaim(sequence);
    }

    void removeClaim(long sequence) {
        if (claims != null) {
            claims.removeClaim(sequence);
        }
    }

    /** Follows a recount, or the loss of messages between this shard and the pool. Nothing is usable before the next target. */
    void discardAmount() {
        amount = 0;
        round = NO_ROUND;
        confirmedRound = NO_ROUND;
        awaitsGrant = false;
        if (claims != null) {
            claims.clearArrivals();
        }
    }

    void applyRecount(long capVersion) {
        discardAmount();
        countedVersion = capVersion;
    }

    void applyTarget(CapMessage.Target message) {
        round = message.round();
        target = message.amount();
        refillDenied = false;
        repeatsClaims = true;
    }

    /** {@code sagas} is null if no saga may continue now. The decided claims are then made again. */
    void applyGrant(CapMessage.Grant grant, @Nullable WaitingSagas sagas, LevelRules rules) {
        amount += grant.amount();
        awaitsGrant = false;
        refillDenied = !grant.refilled();
        ClaimQueue queue = claims;
        if (queue == null) {
            return;
        }
        // The channel has every new round of the pool before its later grants.
        if (round != NO_ROUND && rules.declinesAfterNewRound()) {
            queue.recordArrivals(round);
        }
        if (sagas == null || !isCurrent()) {
            repeatsClaims = true;
            return;
        }
        for (long sequence : grant.grantedSequences()) {
            // The amount of a saga that has ended stays in the allowance.
            ClaimQueue.Claim claim = queue.findSentClaim(sequence);
            if (claim != null && canReserve(claim.amount())) {
                resumeSaga(claim, WaitingSagas.Outcome.RESERVED, sagas);
            } else if (claim != null) {
                repeatsClaims = true;
            }
        }
        for (long sequence : grant.declinedSequences()) {
            ClaimQueue.Claim claim = queue.findSentClaim(sequence);
            if (claim != null) {
                resumeSaga(
                        claim,
                        canReserve(claim.amount()) ? WaitingSagas.Outcome.RESERVED : WaitingSagas.Outcome.DECLINED,
                        sagas);
            }
        }
    }

    /** Continues the sagas that need no grant, and sends an exchange if one is due. */
    void serveClaims(WaitingSagas sagas, CapOutbox outbox) {
        if (claims != null && !isCapped()) {
            claims.requeueSentClaims();
            claims.listQueuedClaims().forEach(claim -> resumeSaga(claim, WaitingSagas.Outcome.UNCAPPED, sagas));
        }
        if (awaitsGrant || round == NO_ROUND) {
            return;
        }
        List<CapMessage.Claim> sentClaims =
                claims != null && isCurrent() ? selectClaimsToSend(claims, sagas) : List.of();
        if (claims != null && claims.isEmpty()) {
            claims = null;
        }
        if (!sentClaims.isEmpty() || round != confirmedRound || isOutsideTargetRange()) {
            long retainedAmount = Math.clamp(amount, 0, Math.max(0, target));
            outbox.sendMessage(
                    poolShard,
                    addArrivalRounds(new CapMessage.Exchange(
                            capId, round, amount - retainedAmount, Math.max(0, target - retainedAmount), sentClaims)));
            amount = retainedAmount;
            confirmedRound = round;
            awaitsGrant = true;
        }
    }

    private CapMessage addArrivalRounds(CapMessage.Exchange exchange) {
        ClaimQueue queue = claims;
        if (queue == null) {
            return exchange;
        }
        List<Long> arrivalRounds = exchange.claims().stream()
                .map(claim -> queue.getArrivalRound(claim.sequence()))
                .toList();
        return arrivalRounds.stream().allMatch(arrivalRound -> arrivalRound == NO_ROUND)
                ? exchange
                : new CapMessage.RepeatedExchange(exchange, arrivalRounds);
    }

    private List<CapMessage.Claim> selectClaimsToSend(ClaimQueue queue, WaitingSagas sagas) {
        if (repeatsClaims) {
            queue.requeueSentClaims();
        }
        List<CapMessage.Claim> selected = new ArrayList<>();
        for (ClaimQueue.Claim claim : queue.listQueuedClaims()) {
            if (canReserve(claim.amount())) {
                resumeSaga(claim, WaitingSagas.Outcome.RESERVED, sagas);
            } else if (selected.size() < MAX_CLAIMS_PER_EXCHANGE) {
                queue.markSent(claim);
                selected.add(new CapMessage.Claim(claim.id().sequence(), claim.amount()));
            }
        }
        repeatsClaims = false;
        return selected;
    }

    private void resumeSaga(ClaimQueue.Claim claim, WaitingSagas.Outcome outcome, WaitingSagas sagas) {
        removeClaim(claim.id().sequence());
        sagas.resumeSaga(claim.id(), outcome);
    }

    void writeTo(ByteWriter writer, LevelRules rules) {
        writer.writeVarLong(capId);
        writer.writeVarLong(poolShard);
        writer.writeSignedVarLong(amount);
        writer.writeVarLong(settingsVersion);
        writer.writeVarLong(countedVersion);
        writer.writeSignedVarLong(target);
        writer.writeVarLong(round);
        writer.writeVarLong(confirmedRound);
        writer.writeBoolean(awaitsGrant);
        writer.writeBoolean(refillDenied);
        writer.writeBoolean(repeatsClaims);
        writer.writeNullable(claims, (queue, output) -> queue.writeTo(output, rules));
    }

    static CapAllowance readFrom(ByteReader reader, LevelRules rules) {
        var allowance = new CapAllowance(reader.readVarLong(), reader.readVarInt());
        allowance.amount = reader.readSignedVarLong();
        allowance.settingsVersion = reader.readVarLong();
        allowance.countedVersion = reader.readVarLong();
        allowance.target = reader.readSignedVarLong();
        allowance.round = reader.readVarLong();
        allowance.confirmedRound = reader.readVarLong();
        allowance.awaitsGrant = reader.readBoolean();
        allowance.refillDenied = reader.readBoolean();
        allowance.repeatsClaims = reader.readBoolean();
        allowance.claims = reader.readNullable(source -> ClaimQueue.readFrom(source, rules));
        return allowance;
    }
}
