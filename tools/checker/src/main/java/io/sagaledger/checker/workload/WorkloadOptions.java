package io.sagaledger.checker.workload;

/**
 * The parameters of a recording.
 *
 * @param approvalHost the local address of the approval endpoint, which the nodes must be able to reach
 */
public record WorkloadOptions(
        long seed, int scenariosPerSecond, String approvalHost, long outageAllowanceSeconds, Delivery delivery) {
    /** How the approving bank gets its messages. */
    public enum Delivery {
        PUSH,
        PULL,
        /** Changes between pull and push every few seconds. */
        ALTERNATING
    }
}
