package io.sagaledger.approval;

/** The verdict on a request that was answered with {@code pending}. {@code type} and {@code epoch} are those of that request. */
public record LateVerdict(String transferId, ApprovalRequest.Type type, long epoch, Decision decision) {
    public boolean isApproved() {
        return decision.verdict() == Verdict.APPROVED;
    }
}
