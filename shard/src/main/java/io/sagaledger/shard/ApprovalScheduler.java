package io.sagaledger.shard;

import io.sagaledger.saga.ApprovalTask;
import java.util.LinkedHashMap;
import java.util.Map;

/** Calls approval endpoints for the shards that a worker owns. Each participant has its own queue, so a slow endpoint delays no other. */
final class ApprovalScheduler {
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
        for (ApprovalQueue queue : queuesByParticipant.values()) {
            deadlineNanos = Math.min(deadlineNanos, queue.flushCalls());
        }
        return deadlineNanos;
    }

    private ApprovalQueue getQueue(ApprovalTask task) {
        return queuesByParticipant.computeIfAbsent(
                task.participantId(), participantId -> new ApprovalQueue(context, participantId));
    }
}
