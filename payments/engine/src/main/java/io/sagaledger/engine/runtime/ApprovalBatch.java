package io.sagaledger.engine.runtime;

import io.sagaledger.engine.context.ApprovalTask;
import io.sagaledger.model.Settings;
import java.util.List;

/**
 * One post to an approval endpoint.
 *
 * @param leaseExpiryNanos the monotonic time after which the post must not be sent
 */
public record ApprovalBatch(Settings.Participant participant, int site, long leaseExpiryNanos, List<Line> lines) {
    /** A task with the epoch that fences it. */
    public record Line(ApprovalTask task, long epoch) {}

    public enum Verdict {
        APPROVED,
        DECLINED,
        PENDING
    }
}
