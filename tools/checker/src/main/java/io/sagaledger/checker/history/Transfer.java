package io.sagaledger.checker.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A transfer as the API shows it. {@code payer} is 0 for a deposit or a fee sweep, and {@code payee} is 0 for a withdrawal. */
public record Transfer(
        String id,
        String kind,
        @Nullable String key,
        long payer,
        long payee,
        long amount,
        long fee,
        String state,
        long capturedAmount,
        @Nullable String reason,
        String deadline,
        @Nullable String refundOf,
        List<Step> steps,
        @Nullable String groupId,
        int leg,
        @Nullable Map<String, String> metadata,
        boolean voidable,
        @Nullable String reasonCode,
        @Nullable Long refundedAmount) {
    /** Creates a transfer that is no leg of a group, and has no optional field. */
    public Transfer(
            String id,
            String kind,
            @Nullable String key,
            long payer,
            long payee,
            long amount,
            long fee,
            String state,
            long capturedAmount,
            @Nullable String reason,
            String deadline,
            @Nullable String refundOf,
            List<Step> steps) {
        this(
                id,
                kind,
                key,
                payer,
                payee,
                amount,
                fee,
                state,
                capturedAmount,
                reason,
                deadline,
                refundOf,
                steps,
                null,
                0,
                null,
                false,
                null,
                0L);
    }

    /** A committed step, with the site and epoch of the owner that executed it. */
    public record Step(String name, String site, long epoch, String time) {
        public long parseTimeMicros() {
            return Micros.parse(time);
        }
    }

    public boolean hasCompleted() {
        return state.equals("completed");
    }

    public boolean hasTerminated() {
        return hasCompleted() || state.equals("compensated");
    }

    /** Returns whether one entry of the payer's shard executed the steps credit and settle, so that the credit can have been in transit. */
    public boolean isSettledWithoutReply() {
        return findStep("settle")
                .filter(settle -> steps.contains(new Step("credit", settle.site(), settle.epoch(), settle.time())))
                .isPresent();
    }

    public boolean isFeeSweep() {
        return kind.equals("fee_sweep");
    }

    /** Returns whether this kind of transfer costs a fee and uses the payer's limits. */
    public boolean isMetered() {
        return kind.equals("transfer") || kind.equals("hold");
    }

    public boolean hasTwoAccounts() {
        return payer != 0 && payee != 0;
    }

    /** Returns whether the payee's participant may see this transfer: it was credited, has its verdict, or is a confirmed hold. */
    public boolean hasReachedPayee() {
        return findStep("credit").isPresent()
                || findStep("payee_approve").isPresent()
                || findStep("resolve_payee").isPresent();
    }

    public boolean isVisibleTo(Caller caller) {
        return caller == Caller.OPERATOR
                || (payer != 0 && Caller.getOwner(payer) == caller)
                || (payee != 0 && Caller.getOwner(payee) == caller && (payer == 0 || hasReachedPayee()));
    }

    /** Returns whether the payee's participant has a credit endpoint that must approve this transfer. */
    public boolean needsPayeeApproval() {
        return hasTwoAccounts() && !kind.equals("hold") && Caller.getOwner(payee) == Caller.APPROVING_BANK;
    }

    /** Returns whether {@code caller} may have been asked as the payee's participant. No step shows a request without a verdict. */
    public boolean mayHaveAsked(Caller caller) {
        return needsPayeeApproval()
                && Caller.getOwner(payee) == caller
                && findStep("hold").isPresent()
                && (state.equals("approving")
                        || "expired".equals(reason)
                        || "payer_frozen".equals(reason)
                        || "group_failed".equals(reason));
    }

    public boolean isKeyVisibleTo(Caller caller) {
        return caller == Caller.OPERATOR || (hasTwoAccounts() && Caller.getOwner(payer) == caller);
    }

    public Transfer withKey(@Nullable String newKey) {
        return withSenderFields(newKey, groupId, leg);
    }

    /** Replaces the fields that only the payer's participant sees. */
    public Transfer withSenderFields(@Nullable String newKey, @Nullable String newGroupId, int newLeg) {
        return copyWith(newKey, newGroupId, newLeg, refundedAmount);
    }

    public Transfer withRefundedAmount(@Nullable Long newRefundedAmount) {
        return copyWith(key, groupId, leg, newRefundedAmount);
    }

    private Transfer copyWith(
            @Nullable String newKey, @Nullable String newGroupId, int newLeg, @Nullable Long newRefundedAmount) {
        return new Transfer(
                id,
                kind,
                newKey,
                payer,
                payee,
                amount,
                fee,
                state,
                capturedAmount,
                reason,
                deadline,
                refundOf,
                steps,
                newGroupId,
                newLeg,
                metadata,
                voidable,
                reasonCode,
                newRefundedAmount);
    }

    public ScopedKey toScopedKey() {
        return ScopedKey.ofLeg(payer == 0 ? payee : payer, Objects.requireNonNullElse(key, ""), leg);
    }

    public Optional<Step> findStep(String name) {
        return steps.stream().filter(step -> step.name().equals(name)).findFirst();
    }

    public long parseDeadlineMicros() {
        return Micros.parse(deadline);
    }

    /** Returns whether {@code request} asks for exactly this transfer. */
    public boolean matchesRequest(Request request) {
        if (groupId != null) {
            JsonNode terms = request.body().path("legs").path(leg);
            return request.key().equals(key)
                    && terms.path("payer").asLong() == payer
                    && terms.path("payee").asLong() == payee
                    && terms.path("amount").asLong() == amount;
        }
        return request.operation().name().equalsIgnoreCase(kind)
                && request.toScopedKey().equals(toScopedKey())
                && (isFeeSweep() || request.getNumber("amount") == amount)
                && (!request.body().has("payee") || request.getNumber("payee") == payee)
                && request.body().path("voidable").asBoolean() == voidable
                && Objects.equals(
                        metadata, Json.MAPPER.convertValue(request.body().get("metadata"), Map.class))
                && request.transferId().equals(Objects.requireNonNullElse(refundOf, ""));
    }
}
