package io.sagaledger.bench.workload;

import io.sagaledger.approval.ApprovalPolicy;
import io.sagaledger.approval.ApprovalRequest;
import io.sagaledger.approval.Decision;
import io.sagaledger.bench.metrics.ViolationLog;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The policy of every endpoint of {@code instant}. It approves at once, and counts the calls. Thread-safe. */
final class InstantApprovals implements ApprovalPolicy {
    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final List<ApprovalRequest.Type> TYPES_PER_TRANSFER =
            List.of(ApprovalRequest.Type.APPROVE, ApprovalRequest.Type.APPROVE_CREDIT, ApprovalRequest.Type.CREDITED);

    private final Map<ApprovalRequest.Type, LongAdder> callCounts = new EnumMap<>(ApprovalRequest.Type.class);

    InstantApprovals() {
        for (ApprovalRequest.Type type : ApprovalRequest.Type.values()) {
            callCounts.put(type, new LongAdder());
        }
    }

    @Override
    public Decision decideTransfer(ApprovalRequest request) {
        getCounter(request.type()).increment();
        return Decision.APPROVED;
    }

    @Override
    public void recordOutcome(ApprovalRequest notice) {
        getCounter(notice.type()).increment();
    }

    /** Checks that both banks were asked for, and the payees' told of, at least {@code completedCount} transfers. */
    void checkCallCounts(long completedCount, ViolationLog violationLog) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + NOTICE_TIMEOUT.toNanos();
        while (getCounter(ApprovalRequest.Type.CREDITED).sum() < completedCount && System.nanoTime() < deadlineNanos) {
            Thread.sleep(POLL_INTERVAL);
        }
        for (ApprovalRequest.Type type : TYPES_PER_TRANSFER) {
            long callCount = getCounter(type).sum();
            if (callCount < completedCount) {
                violationLog.addViolation("%d transfers completed, but the endpoints got %d calls with type=%s"
                        .formatted(completedCount, callCount, type));
            }
        }
    }

    private LongAdder getCounter(ApprovalRequest.Type type) {
        return Objects.requireNonNull(callCounts.get(type));
    }
}
