package io.sagaledger.replica;

import io.sagaledger.engine.ApprovalTask;
import java.util.LinkedHashMap;
import java.util.Map;

/** Calls approval endpoints for the shards that a worker owns. Each participant has its own queue, so a slow endpoint delays no other. */
final class ApprovalScheduler {
    /** The resumption budget per post interval, which leaves room for new traffic. The participants share it. */
    private static final int MAX_RESUMED_CALLS = 640;

    /** Keeps the posts of many participants large enough to be cheap. */
    private static final int MIN_RESUMED_CALLS_PER_POST = 32;

    private final HostContext context;
    private final Map<Integer, ApprovalQueue> queuesByParticipant = new LinkedHashMap<>();

    ApprovalScheduler(HostContext context) {
        this.context = context;
    }

    void addNewTask(Replica replica, long epoch, ApprovalTask task) {
        getQueue(task).addNewCall(new ApprovalCall(replica, epoch, task));
    }

    /** Queues every task that earlier owners left, to be sent under the resumption budget. */
    void resumeTasks(Replica replica, long epoch) {
        for (ApprovalTask task : replica.getMachine().listApprovalTasks()) {
            getQueue(task).addResumedCall(new ApprovalCall(replica, epoch, task));
        }
    }

    /** Posts what is due, and returns when to call again. */
    long flushCalls() {
        long deadlineNanos = Long.MAX_VALUE;
        int maxResumedCalls = computeResumedCallsPerPost();
        for (ApprovalQueue queue : queuesByParticipant.values()) {
            deadlineNanos = Math.min(deadlineNanos, queue.flushCalls(maxResumedCalls));
        }
        return deadlineNanos;
    }

    private int computeResumedCallsPerPost() {
        int resumingCount = 0;
        for (ApprovalQueue queue : queuesByParticipant.values()) {
            resumingCount += queue.hasResumedCalls() ? 1 : 0;
        }
        return Math.max(MIN_RESUMED_CALLS_PER_POST, MAX_RESUMED_CALLS / Math.max(1, resumingCount));
    }

    private ApprovalQueue getQueue(ApprovalTask task) {
        return queuesByParticipant.computeIfAbsent(
                task.participantId(), participantId -> new ApprovalQueue(context, participantId));
    }
}
