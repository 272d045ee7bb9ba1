package io.sagaledger.approval;

/** The verdict on a request that was answered with {@code pending}. {@code type}, {@code epoch} and {@code deadlineMillis} are those of that request. */
public record LateVerdict(
        String transferId, ApprovalRequest.Type type, long epoch, Decision decision, long deadlineMillis) {
    public boolean isApproved() {
        return decision.verdict() == Verdict.APPROVED;
    }
}
