package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.worker.HostContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Calls participants' endpoints for the shards that a worker owns. Each endpoint has its own queue, so a slow one delays no other. */
public final class EndpointScheduler {
    /** The resumption budget per post interval, which leaves room for new traffic. The participants share it. */
    private static final int MAX_RESUMED_CALLS = 1_920;

    /** Keeps the posts of many participants large enough to be cheap. */
    private static final int MIN_RESUMED_CALLS_PER_POST = 32;

    private final HostContext context;
    private final Map<EndpointId, EndpointQueue> queuesByEndpoint = new LinkedHashMap<>();

    private record EndpointId(int participantId, int endpointIndex) {}

    public EndpointScheduler(HostContext context) {
        this.context = context;
    }

    public void addNewCall(CallOwner owner, EndpointCall call) {
        getQueue(call).addNewCall(new ScheduledCall(owner, call));
    }

    /** Queues the {@code calls} that earlier owners left, to be sent under the resumption budget. */
    public void resumeCalls(CallOwner owner, List<EndpointCall> calls) {
        for (EndpointCall call : calls) {
            // A notice may be one that the endpoint always refuses. As a failed call, it shares no post with a request.
            getQueue(call).addResumedCall(new ScheduledCall(owner, call, false, call.isNotice() ? 1 : 0));
        }
    }

    /** Posts what is due, and returns when to call again. */
    public long flushCalls() {
        long deadlineNanos = Long.MAX_VALUE;
        int maxResumedCalls = computeResumedCallsPerPost();
        for (EndpointQueue queue : queuesByEndpoint.values()) {
            deadlineNanos = Math.min(deadlineNanos, queue.flushCalls(maxResumedCalls));
        }
        return deadlineNanos;
    }

    private int computeResumedCallsPerPost() {
        int resumingCount = 0;
        for (EndpointQueue queue : queuesByEndpoint.values()) {
            resumingCount += queue.hasResumedCalls() ? 1 : 0;
        }
        return Math.max(MIN_RESUMED_CALLS_PER_POST, MAX_RESUMED_CALLS / Math.max(1, resumingCount));
    }

    private EndpointQueue getQueue(EndpointCall call) {
        return queuesByEndpoint.computeIfAbsent(
                new EndpointId(call.participantId(), call.getEndpointIndex()),
                id -> new EndpointQueue(context, id.participantId()));
    }
}
