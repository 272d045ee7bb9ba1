package io.sagaledger.replica.admission;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.codec.RecordQueue;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Requests that wait for a resource, where they hold no state and delay no admitted work. A flow is the decisions, or the other requests,
 * of one participant and source. Flows get equal weight admitted (start-time fair queuing), and the longest ones are refused first.
 */
final class FairQueue {
    /** Exceeds a takeover, and the handover of a slow owner. */
    private static final long BURST_WAIT_NANOS = 3_000_000_000L;

    /** The queue may exceed its limits for this long, so that a batch of any size fits at once. */
    private static final long LIMIT_GRACE_NANOS = 100_000_000;

    /** A flow is light while its oldest request has waited less. */
    private static final long LIGHT_WAIT_NANOS = 50_000_000;

    private static final long TIMEOUT_NANOS = 10_000_000_000L;

    /**
     * Many batches can queue minutes of work at one slow replica, and their clients may have left by then. The gateway repeats the refused
     * line of a batch with a declared length while that is open.
     */
    private static final long ADVANCING_TIMEOUT_NANOS = 30_000_000_000L;

    /** The backlog from before an overflow would otherwise take seconds to drain, and lower the throughput meanwhile. */
    private static final long OVERLOADED_TIMEOUT_NANOS = 1_000_000_000;

    private static final long SCAN_INTERVAL_NANOS = 100_000_000;

    /** A flow counts as overloaded for this long after it has overflowed. */
    private static final long RECOVERY_NANOS = 5_000_000_000L;

    /** A flow that has overflowed in a surge pays this multiple of its weight, so that a flood does not displace a steady load of up to 80% of the capacity. */
    private static final int SURGE_COST_FACTOR = 4;

    /** Decisions together get this multiple of the weight of all other requests, however many flows those have. */
    private static final int DECISION_SHARE_FACTOR = 2;

    /** A stream that causes more than one in this many of the resource's requests carries a file. */
    private static final int BULK_STREAM_RATIO = 3;

    /** Takes a request that leaves the queue, with its address of the {@link io.sagaledger.replica.routing.ReplyDispatcher}. */
    interface Handler {
        void onAdmitted(RequestRow request, int sink, long callId, SenderLoad sender);

        /** Also gets the requests that have timed out. */
        void onRefused(int sink, long callId);
    }

    private static final class Flow implements Comparable<Flow> {
        /** For each request, its arrival time, its sink, its call id and its row. Bounded by the gateways' memory budgets. */
        final RecordQueue requests = new RecordQueue();

        final RequestSource source;
        final long initialTotalCount;
        long admittedCount;
        long admittedNanos = Long.MIN_VALUE;
        long weight;
        long overloadedUntilNanos = Long.MIN_VALUE;

        /** Whether the present overload started at the surge limit. */
        boolean surged;

        /** The virtual time of the next admission. Each admitted request advances it by its cost. */
        long startTag;

        /** Orders flows with equal {@link #startTag}. */
        long sequence;

        /** As of the time when it got its next turn. */
        boolean light;

        Flow(RequestSource source, long initialTotalCount) {
            this.source = source;
            this.initialTotalCount = initialTotalCount;
        }

        long getWaitNanos(long nowNanos) {
            return requests.isEmpty() ? 0 : nowNanos - requests.peekValue();
        }

        @Override
        public int compareTo(Flow other) {
            return startTag != other.startTag
                    ? Long.compare(startTag, other.startTag)
                    : Long.compare(sequence, other.sequence);
        }
    }

    /** The flows of decisions, or those of the other requests. */
    private static final class FlowClass {
        final LongObjectHashMap<Flow> flowsByKey = new LongObjectHashMap<>();

        /** The flows that are not empty, in the order of their turns. */
        final PriorityQueue<Flow> turns = new PriorityQueue<>();

        /** The start tag of the latest admitted request. */
        long virtualTime;

        long nextSequence;

        int lightFlowCount;

        void scheduleTurn(Flow flow, long nowNanos) {
            flow.light = flow.getWaitNanos(nowNanos) < LIGHT_WAIT_NANOS && nowNanos >= flow.overloadedUntilNanos;
            lightFlowCount += flow.light ? 1 : 0;
            flow.startTag = Math.max(flow.startTag, virtualTime);
            flow.sequence = nextSequence++;
            turns.add(flow);
        }
    }

    private final Handler handler;
    private final FlowClass decisions = new FlowClass();
    private final FlowClass otherRequests = new FlowClass();
    private final RequestRow workingRow = new RequestRow();

    /** Positive if decisions have had more than their part of the cost while both classes were waiting. */
    private long decisionLead;

    private int size;
    private long weight;

    /** Divided by {@link #weight}, it is the length of the flow in which the average request waits. */
    private long sumOfSquaredFlowWeights;

    private long totalCount;
    private long standingLimit;
    private long withinLimitNanos;
    private long nextScanNanos = Long.MIN_VALUE;

    FairQueue(Handler handler) {
        this.handler = handler;
    }

    /** Sets the total weight above which the longest overloaded flows overflow. */
    void setStandingLimit(long limit) {
        standingLimit = limit;
    }

    /** Counts one request that has used the resource, whether or not it has passed through this queue. */
    void countRequest() {
        totalCount++;
    }

    int size() {
        return size;
    }

    long getWeight() {
        return weight;
    }

    /** Returns whether a flow without a backlog waits beside one that has one. */
    boolean hasLightAndHeavyFlows() {
        int lightFlowCount = decisions.lightFlowCount + otherRequests.lightFlowCount;
        return lightFlowCount > 0 && lightFlowCount < decisions.turns.size() + otherRequests.turns.size();
    }

    /**
     * Copies {@code request} into the queue, or refuses it. A request whose source can wait is refused only by a timeout.
     *
     * @param surgeLimit the total weight above which its flow overflows if that is among the longest and not yet overloaded
     */
    void addRequest(RequestRow request, int sink, long callId, long surgeLimit, long nowNanos) {
        FlowClass flowClass = request.getWorkClass() == WorkClass.DECISION ? decisions : otherRequests;
        RequestSource source = request.getSource();
        long key = ((long) source.ordinal() << Integer.SIZE) + request.getParticipantId();
        Flow flow = flowClass.flowsByKey.get(key);
        if (flow == null) {
            flow = new Flow(source, totalCount);
            flowClass.flowsByKey.put(key, flow);
        }
        if (weight <= standingLimit) {
            withinLimitNanos = nowNanos;
        }
        if (isOverflowing(flow, request.getWeight(), surgeLimit, nowNanos)) {
            if (nowNanos >= flow.overloadedUntilNanos) {
                flow.surged = weight > surgeLimit;
            }
            flow.overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
            if (!canWait(flow)) {
                handler.onRefused(sink, callId);
                return;
            }
        }
        if (flow.requests.isEmpty()) {
            flowClass.scheduleTurn(flow, nowNanos);
        }
        flow.requests.addValue(nowNanos);
        flow.requests.addValue(sink);
        flow.requests.addValue(callId);
        flow.requests.addRecord(request);
        size++;
        addWeight(flow, request.getWeight());
    }

    private boolean isOverflowing(Flow flow, int addedWeight, long surgeLimit, long nowNanos) {
        boolean exceedsLimit = nowNanos < flow.overloadedUntilNanos
                ? weight > standingLimit
                : weight > surgeLimit && nowNanos - withinLimitNanos > LIMIT_GRACE_NANOS;
        return (exceedsLimit && 2 * (flow.weight + addedWeight) * weight >= sumOfSquaredFlowWeights)
                || flow.getWaitNanos(nowNanos) > BURST_WAIT_NANOS;
    }

    private boolean canWait(Flow flow) {
        return flow.source.canWait()
                || (flow.source == RequestSource.STREAM
                        && BULK_STREAM_RATIO * flow.admittedCount > totalCount - flow.initialTotalCount);
    }

    private void addWeight(Flow flow, int delta) {
        sumOfSquaredFlowWeights += (2 * flow.weight + delta) * delta;
        flow.weight += delta;
        weight += delta;
    }

    /** Passes the oldest request of the flow whose turn it is to the handler. The queue must not be empty. */
    void admitRequest(long nowNanos) {
        boolean contended = !decisions.turns.isEmpty() && !otherRequests.turns.isEmpty();
        boolean isDecision = contended ? decisionLead <= 0 : otherRequests.turns.isEmpty();
        FlowClass flowClass = isDecision ? decisions : otherRequests;
        Flow flow = flowClass.turns.remove();
        flowClass.lightFlowCount -= flow.light ? 1 : 0;
        flow.requests.removeValue();
        int sink = (int) flow.requests.removeValue();
        long callId = flow.requests.removeValue();
        removeRow(flow);
        boolean overloaded = nowNanos < flow.overloadedUntilNanos;
        long cost = (long) workingRow.getWeight() * (overloaded && flow.surged ? SURGE_COST_FACTOR : 1);
        if (contended) {
            decisionLead += isDecision ? cost : -DECISION_SHARE_FACTOR * cost;
        }
        flowClass.virtualTime = flow.startTag;
        flow.startTag += cost;
        flow.admittedCount++;
        flow.admittedNanos = nowNanos;
        if (!flow.requests.isEmpty()) {
            flowClass.scheduleTurn(flow, nowNanos);
        }
        handler.onAdmitted(workingRow, sink, callId, overloaded ? SenderLoad.OVERLOADED : SenderLoad.NORMAL);
    }

    private void removeRow(Flow flow) {
        flow.requests.removeRecord(workingRow);
        size--;
        addWeight(flow, -workingRow.getWeight());
    }

    private long selectTimeoutNanos(Flow flow, long nowNanos) {
        if (canWait(flow)) {
            return flow.admittedNanos > nowNanos - TIMEOUT_NANOS ? ADVANCING_TIMEOUT_NANOS : TIMEOUT_NANOS;
        }
        return nowNanos < flow.overloadedUntilNanos && flow.getWaitNanos(nowNanos) <= TIMEOUT_NANOS
                ? OVERLOADED_TIMEOUT_NANOS
                : TIMEOUT_NANOS;
    }

    /** Refuses the requests that have timed out, and forgets idle flows. */
    void expireRequests(long nowNanos) {
        if (nowNanos < nextScanNanos || (decisions.flowsByKey.isEmpty() && otherRequests.flowsByKey.isEmpty())) {
            return;
        }
        nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
        // The handler can add a request, so it runs once the flows are consistent.
        var expiredAddresses = new RecordQueue();
        long totalWeight = weight;
        for (FlowClass flowClass : List.of(decisions, otherRequests)) {
            for (Flow flow : flowClass.turns) {
                long timeoutNanos = selectTimeoutNanos(flow, nowNanos);
                // Refusing a long backlog at once would stall the worker.
                long minWeight =
                        timeoutNanos < TIMEOUT_NANOS ? flow.weight - flow.weight * standingLimit / totalWeight - 1 : 0;
                while (flow.weight > minWeight && flow.getWaitNanos(nowNanos) > timeoutNanos) {
                    flow.requests.removeValue();
                    expiredAddresses.addValue(flow.requests.removeValue());
                    expiredAddresses.addValue(flow.requests.removeValue());
                    removeRow(flow);
                }
            }
            flowClass.turns.removeIf(flow -> flow.requests.isEmpty());
            flowClass.lightFlowCount =
                    (int) flowClass.turns.stream().filter(flow -> flow.light).count();
            flowClass.flowsByKey.removeAll((_, flow) -> flow.requests.isEmpty()
                    && nowNanos >= flow.overloadedUntilNanos
                    && (flowClass.turns.isEmpty() || flow.startTag <= flowClass.virtualTime));
        }
        while (!expiredAddresses.isEmpty()) {
            handler.onRefused((int) expiredAddresses.removeValue(), expiredAddresses.removeValue());
        }
    }
}
