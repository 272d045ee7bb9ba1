package io.sagaledger.relay;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * One HTTP request to a participant's endpoint.
 *
 * @param body is empty in a probe, which only opens a connection
 * @param writeDeadlineNanos the monotonic time from which {@code body} must not be sent, because its owners may have lost their leases
 * @param repeatDelayNanos the time without a response after which the owners repeat the lines
 */
public record Post(
        Settings.Participant participant,
        ApprovalRole role,
        ByteBuffer body,
        long writeDeadlineNanos,
        long repeatDelayNanos) {
    public enum Status {
        ANSWERED,
        /** No connection could be opened. */
        UNREACHABLE,
        /** The endpoint or this node limits its load, or the post was not written in time. */
        UNAVAILABLE,
        /** One of the lines may be the cause. */
        REFUSED
    }

    /** {@code answers} is empty unless the status is {@link Status#ANSWERED}. */
    public record Result(Status status, Map<TransferId, ApprovalBatch.Answer> answers) {}

    public boolean isProbe() {
        return !body.hasRemaining();
    }
}
