package io.sagaledger.approval;

/** The participant's fraud or sanctions check. */
@FunctionalInterface
public interface ApprovalPolicy {
    /** Called on the endpoint's event loop, once per transfer and epoch. It must not block. */
    Decision decideTransfer(ApprovalRequest request);

    /** Called on the endpoint's event loop for the first {@code cancel} or {@code credited} notice that it remembers of a transfer. */
    default void recordOutcome(ApprovalRequest notice) {}
}
