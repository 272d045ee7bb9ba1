package io.sagaledger.engine.issuance;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.IssuanceClaim;
import io.sagaledger.engine.message.Message;
import io.sagaledger.ledger.Money;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * How much of each currency an account shard may issue without asking the control shard's {@link IssuancePool}.
 *
 * <p>Invariant: the total issued, all allowances, all reservations, the pool and the amounts in transit sum to
 * {@link Money#MAX_AMOUNT}.
 */
public final class IssuanceAllowance {
    public enum Outcome {
        GRANTED,
        DENIED,
        PENDING
    }

    /** How long a decision waits for its write to be resubmitted. */
    private static final long DECISION_LIFETIME_MILLIS = 2_000;

    private static final int MAX_CLAIM_COUNT = 256;

    private final MachineContext context;
    private final Map<String, Long> allowances = new HashMap<>();
    private final List<IssuanceClaim> pendingClaims = new ArrayList<>();
    private final Map<IssuanceClaim, Decision> decisions = new LinkedHashMap<>();

    /** The currencies whose pools have granted something to this shard. */
    private final Set<String> borrowedCurrencies = new TreeSet<>();

    /** Whether the channels with the control shard are suspended since a forced recovery, which can have lost the return of an allowance. */
    private boolean awaitsResumption;

    /** Whether those channels had a loss, and the control shard's recounts have yet to arrive. */
    private boolean awaitsRecounts;

    public IssuanceAllowance(MachineContext context) {
        this.context = context;
    }

    /** Half of the cap is distributed in advance, so ordinary amounts need no message. */
    public static long getInitialAllowance(Sharding sharding) {
        return Money.MAX_AMOUNT / 2 / sharding.shardCount();
    }

    /** Consumes allowance for {@code claim}, or starts to borrow it. */
    public Outcome consumeAllowance(IssuanceClaim claim) {
        if ((awaitsResumption || awaitsRecounts) && claim.amount() > 0) {
            return Outcome.PENDING;
        }
        expireDecisions();
        Decision decision = decisions.remove(claim);
        if (decision != null) {
            addAllowance(claim.currency(), decision.reservedAmount());
        }
        if (claim.amount() <= getAllowance(claim.currency())) {
            addAllowance(claim.currency(), -claim.amount());
            return Outcome.GRANTED;
        }
        if (decision != null) {
            return Outcome.DENIED;
        }
        if (pendingClaims.size() + decisions.size() < MAX_CLAIM_COUNT && !pendingClaims.contains(claim)) {
            // A surplus for each claim of a burst would drain the pool, and the next shard's claim would start a
            // recall.
            boolean withSurplus = pendingClaims.stream()
                    .noneMatch(pending -> pending.currency().equals(claim.currency()));
            pendingClaims.add(claim);
            sendToPool(new Message.AllowanceRequest(claim, withSurplus));
        }
        return Outcome.PENDING;
    }

    public void addAllowance(String currency, long delta) {
        long allowance = getAllowance(currency) + delta;
        allowances.put(currency, allowance);
        context.getStateHash().add(currency.hashCode(), allowance);
    }

    /** Reserves the claim's amount, because a recall for a competing claim could otherwise take it before the resubmission. */
    public void applyGrant(IssuanceClaim claim, long amount) {
        long reservedAmount = Math.min(amount, claim.amount());
        pendingClaims.remove(claim);
        if (context.getRules().recountsIssuance()) {
            borrowedCurrencies.add(claim.currency());
        }
        decisions.put(claim, new Decision(claim, reservedAmount, context.getTimeMillis() + DECISION_LIFETIME_MILLIS));
        addAllowance(claim.currency(), amount - reservedAmount);
    }

    /** Lets the next submission of each pending write ask again, after the channels with the pool were reset. */
    public void forgetPendingClaims() {
        pendingClaims.clear();
    }

    /** Follows a reset of the channels with the control shard. */
    public void requestRecounts() {
        awaitsRecounts |= awaitsResumption;
        borrowedCurrencies.forEach(currency -> sendToPool(new Message.RecountRequest(currency)));
    }

    public void setAwaitsResumption(boolean awaitsResumption) {
        this.awaitsResumption = awaitsResumption;
    }

    /** After a reset of the channels, the control shard's snapshot of the settings follows its recounts. */
    public void onSettingsSnapshot() {
        awaitsRecounts = false;
    }

    public void applyRecall(String currency) {
        long amount = removeAllowance(currency);
        sendToPool(new Message.AllowanceReturn(currency, amount, getReservedAmount(currency)));
    }

    public void applyRecount(Message.Recount recount, long issuedAmount) {
        removeAllowance(recount.currency());
        sendToPool(new Message.RecountReply(
                recount.currency(), recount.round(), issuedAmount + getReservedAmount(recount.currency())));
    }

    private long removeAllowance(String currency) {
        expireDecisions();
        long amount = getAllowance(currency);
        addAllowance(currency, -amount);
        return amount;
    }

    private long getReservedAmount(String currency) {
        return decisions.values().stream()
                .filter(decision -> decision.claim().currency().equals(currency))
                .mapToLong(Decision::reservedAmount)
                .sum();
    }

    /** Writes what level 4 adds to {@link #writeTo}. */
    public void writeRecountState(ByteWriter writer) {
        writer.writeList(borrowedCurrencies, (currency, target) -> target.writeString(currency));
        writer.writeBoolean(awaitsResumption);
        writer.writeBoolean(awaitsRecounts);
    }

    public void restoreRecountState(ByteReader reader) {
        borrowedCurrencies.addAll(reader.readList(ByteReader::readString));
        awaitsResumption = reader.readBoolean();
        awaitsRecounts = reader.readBoolean();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeMap(allowances, (allowance, target) -> target.writeVarLong(allowance));
        writer.writeList(pendingClaims, IssuanceClaim::writeTo);
        writer.writeList(decisions.values(), Decision::writeTo);
    }

    public void restore(ByteReader reader) {
        allowances.putAll(reader.readMap(ByteReader::readVarLong));
        pendingClaims.addAll(reader.readList(IssuanceClaim::readFrom));
        reader.readList(Decision::readFrom).forEach(decision -> decisions.put(decision.claim(), decision));
    }

    private void expireDecisions() {
        for (Iterator<Decision> iterator = decisions.values().iterator(); iterator.hasNext(); ) {
            Decision decision = iterator.next();
            if (decision.expiryMillis() > context.getTimeMillis()) {
                return;
            }
            iterator.remove();
            addAllowance(decision.claim().currency(), decision.reservedAmount());
        }
    }

    private long getAllowance(String currency) {
        return allowances.getOrDefault(currency, getInitialAllowance(context.getSharding()));
    }

    private void sendToPool(Message message) {
        context.sendMessage(context.getSharding().getControlShard(), message);
    }

    /** The pool's answer to a claim; {@code reservedAmount} is 0 for a denial. */
    private record Decision(IssuanceClaim claim, long reservedAmount, long expiryMillis) {
        void writeTo(ByteWriter writer) {
            claim.writeTo(writer);
            writer.writeVarLong(reservedAmount);
            writer.writeVarLong(expiryMillis);
        }

        static Decision readFrom(ByteReader reader) {
            return new Decision(IssuanceClaim.readFrom(reader), reader.readVarLong(), reader.readVarLong());
        }
    }
}
