package io.sagaledger.engine.runtime;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One post to an approval endpoint.
 *
 * @param leaseExpiryNanos gives any thread the monotonic time after which the post must not be sent, which each renewal of the lease defers
 */
public record ApprovalBatch(
        Settings.Participant participant,
        ApprovalRole role,
        int site,
        LongSupplier leaseExpiryNanos,
        List<Line> lines) {
    /** A task with the epoch that fences it. */
    public record Line(ApprovalTask task, long epoch) {}

    /** The response line for one request. */
    public record Answer(Verdict verdict, @Nullable String reasonCode) {}

    public enum Verdict {
        APPROVED,
        DECLINED,
        PENDING
    }

    /** Returns an upper bound of the bytes of the body. */
    public int estimateBytes() {
        return lines.stream().mapToInt(line -> line.task().estimateBytes()).sum();
    }
}
