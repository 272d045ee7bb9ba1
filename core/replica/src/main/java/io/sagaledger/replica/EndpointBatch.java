package io.sagaledger.replica;

import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One post to a participant's endpoint.
 *
 * @param leaseExpiryNanos gives any thread the monotonic time after which the post must not be sent, which each renewal of the lease defers
 */
public record EndpointBatch(
        int participantId, MachineSettings settings, int site, LongSupplier leaseExpiryNanos, List<Line> lines) {
    /** A post is overdue after this time without a response. Its connection may be dead, so its calls are posted once more. */
    public static final long REPEAT_DELAY_NANOS = 1_000_000_000;

    /** Why a post failed. */
    public enum Failure {
        /** The endpoint is unreachable or limits its load, so smaller posts would only add to that load. */
        UNAVAILABLE,
        /** One of the lines may be the cause. */
        REFUSED
    }

    /** A call with the epoch that fences it. */
    public record Line(EndpointCall call, long epoch) {}

    /**
     * What a successful post means for one of its lines.
     *
     * @param answered false if the call must be repeated
     * @param write what the owner logs, with the operator's rights, if its epoch has not ended. It has no idempotency key.
     */
    public record Outcome(boolean answered, @Nullable MachineRequest write) {
        public static final Outcome UNANSWERED = new Outcome(false, null);
    }
}
