package io.sagaledger.approval;

/** The participant's fraud or sanctions check. */
@FunctionalInterface
public interface ApprovalPolicy {
    /** Called on the endpoint's event loop, once per transfer and epoch. It must not block. */
    Decision decideTransfer(ApprovalRequest request);
}
