package io.sagaledger.approval;

/** The participant's fraud or sanctions check. */
@FunctionalInterface
public interface ApprovalPolicy {
    /** Called by one thread at a time, at most once per request type, transfer and epoch. It must not block. */
    Decision decideTransfer(ApprovalRequest request);

    /** Called like {@link #decideTransfer}, for a {@code cancel}, {@code credited} or {@code completed} notice that is not a remembered repetition. */
    default void recordOutcome(ApprovalRequest notice) {}

    /** Called like {@link #decideTransfer}, for each notice of a recall, which can be a repetition. */
    default void recordRecall(ApprovalRequest notice) {}
}
