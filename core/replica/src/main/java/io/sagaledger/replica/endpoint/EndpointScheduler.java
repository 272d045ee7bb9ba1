package io.sagaledger.replica.endpoint;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.replica.EndpointSender;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Calls participants' endpoints for the shards that a worker owns. Each endpoint has its own queue, so a slow one delays no other. A cycle
 * visits only the queues that have had input, and those whose repetitions are due.
 */
public final class EndpointScheduler {
    /** A frame to a relay costs as much as several of its lines. */
    private static final long FLUSH_INTERVAL_NANOS = 4_000_000;

    /** The resumption budget per post interval, which leaves room for new traffic. The participants share it. */
    private static final int MAX_RESUMED_CALLS = 1_920;

    /** Keeps the posts of many participants large enough to be cheap. */
    private static final int MIN_RESUMED_CALLS_PER_POST = 32;

    private static final int MIN_PURGE_SIZE = 4_096;

    private record Timer(long dueNanos, EndpointQueue queue) {}

    private record OfflineAnswer(CallOwner owner, MachineRequest write) {}

    private final HostContext context;
    private final LongObjectHashMap<EndpointQueue> queuesByEndpoint = new LongObjectHashMap<>();
    private final ArrayDeque<EndpointQueue> readyQueues = new ArrayDeque<>();
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));

    /** New calls arrive while an entry is applied, when the owner must not propose another. */
    private final ArrayDeque<OfflineAnswer> offlineAnswers = new ArrayDeque<>();

    private long nextFlushNanos = Long.MIN_VALUE;
    private int resumingCount;
    private int purgeSize = MIN_PURGE_SIZE;

    public EndpointScheduler(HostContext context) {
        this.context = context;
    }

    public void addNewCall(CallOwner owner, EndpointCall call) {
        getSender().recordNewCall(call);
        MachineRequest answer = getSender().findOfflineAnswer(call, owner.getEpoch(), owner.getFeatureLevel());
        if (answer != null) {
            offlineAnswers.add(new OfflineAnswer(owner, answer));
            return;
        }
        EndpointQueue queue = getQueue(call);
        queue.addNewCall(new ScheduledCall(owner, call));
        scheduleQueue(queue);
    }

    /** Queues the requests that earlier owners left, to be sent under the resumption budget. */
    public void resumeCalls(CallOwner owner, List<? extends EndpointCall> requests) {
        for (EndpointCall call : requests) {
            EndpointQueue queue = getQueue(call);
            queue.addResumedCall(new ScheduledCall(owner, call));
            scheduleQueue(queue);
        }
    }

    /** Adds a notice that an earlier owner left to the {@link NoticeBacklog} of its endpoint. */
    public void resumeNotice(CallOwner owner, int participantId, int endpointIndex, long noticeId) {
        EndpointQueue queue = getQueue(participantId, endpointIndex);
        queue.addResumedNotice(owner, noticeId);
        scheduleQueue(queue);
    }

    EndpointSender getSender() {
        return context.getEnvironment().getEndpointSender();
    }

    /** Has the next flush visit {@code queue}. */
    void scheduleQueue(EndpointQueue queue) {
        countResumption(queue);
        if (!queue.isReady) {
            queue.isReady = true;
            readyQueues.add(queue);
        }
    }

    private void countResumption(EndpointQueue queue) {
        if (queue.isResuming != queue.hasResumedCalls()) {
            queue.isResuming = !queue.isResuming;
            resumingCount += queue.isResuming ? 1 : -1;
        }
    }

    /** Sends what is due, and returns when to call again. */
    public long flushCalls() {
        long nowNanos = context.getNowNanos();
        for (OfflineAnswer answer = offlineAnswers.poll(); answer != null; answer = offlineAnswers.poll()) {
            if (answer.owner().isActive()) {
                answer.owner().addInternalWrite(answer.write());
            }
        }
        while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
            Timer timer = timers.remove();
            if (timer.queue().timerNanos == timer.dueNanos()) {
                timer.queue().timerNanos = Long.MAX_VALUE;
                scheduleQueue(timer.queue());
            }
        }
        if (!readyQueues.isEmpty() && nowNanos >= nextFlushNanos) {
            nextFlushNanos = nowNanos + FLUSH_INTERVAL_NANOS;
            flushReadyQueues();
        }
        getSender().flushBatches(nowNanos);
        long timerNanos = timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNanos();
        return readyQueues.isEmpty() ? timerNanos : nextFlushNanos;
    }

    private void flushReadyQueues() {
        int maxResumedCalls = Math.max(MIN_RESUMED_CALLS_PER_POST, MAX_RESUMED_CALLS / Math.max(1, resumingCount));
        for (int remaining = readyQueues.size(); remaining > 0; remaining--) {
            EndpointQueue queue = readyQueues.remove();
            long dueNanos = queue.flushCalls(maxResumedCalls);
            queue.isReady = false;
            countResumption(queue);
            if (dueNanos < queue.timerNanos) {
                queue.timerNanos = dueNanos;
                timers.add(new Timer(dueNanos, queue));
            }
        }
    }

    private EndpointQueue getQueue(EndpointCall call) {
        return getQueue(call.participantId(), call.getEndpointIndex());
    }

    private EndpointQueue getQueue(int participantId, int endpointIndex) {
        long endpointId = (long) participantId << Integer.SIZE | endpointIndex;
        EndpointQueue queue = queuesByEndpoint.get(endpointId);
        if (queue == null) {
            if (queuesByEndpoint.size() >= purgeSize) {
                queuesByEndpoint.removeAll((long _, EndpointQueue other) -> other.isIdle());
                purgeSize = Math.max(MIN_PURGE_SIZE, 2 * queuesByEndpoint.size());
            }
            queue = new EndpointQueue(context, this);
            queuesByEndpoint.put(endpointId, queue);
        }
        return queue;
    }
}
