package io.sagaledger.replica.endpoint;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The calls that wait for a repetition. Those with fewer failures go first, so that calls which the endpoint always refuses go last. */
final class ResumedCalls {
    private final NavigableMap<Integer, ArrayDeque<ScheduledCall>> queuesByFailureCount = new TreeMap<>();
    private int roundRobinFailureCount;

    void add(ScheduledCall call) {
        queuesByFailureCount
                .computeIfAbsent(call.failureCount(), _ -> new ArrayDeque<>())
                .add(call);
    }

    /** Returns the modifiable queues in ascending order of their failure counts. Some can be empty. */
    Collection<ArrayDeque<ScheduledCall>> getQueues() {
        return queuesByFailureCount.values();
    }

    /** Returns each queue that has calls in turn, or an empty one if there is none. */
    ArrayDeque<ScheduledCall> selectRoundRobinQueue() {
        for (int offset = 1; offset <= ScheduledCall.MAX_FAILURE_COUNT + 1; offset++) {
            int failureCount = (roundRobinFailureCount + offset) % (ScheduledCall.MAX_FAILURE_COUNT + 1);
            ArrayDeque<ScheduledCall> queue = queuesByFailureCount.get(failureCount);
            if (queue != null && !queue.isEmpty()) {
                roundRobinFailureCount = failureCount;
                return queue;
            }
        }
        return new ArrayDeque<>(0);
    }

    /** Returns 0 if there is no call. */
    int getMinFailureCount() {
        for (ArrayDeque<ScheduledCall> queue : getQueues()) {
            if (!queue.isEmpty()) {
                return queue.element().failureCount();
            }
        }
        return 0;
    }

    int size() {
        if (queuesByFailureCount.isEmpty()) {
            return 0;
        }
        int callCount = 0;
        for (ArrayDeque<ScheduledCall> queue : getQueues()) {
            callCount += queue.size();
        }
        return callCount;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /** Makes {@link #size} cheap again after the endpoint has recovered. */
    void removeEmptyQueues() {
        if (!queuesByFailureCount.isEmpty()) {
            getQueues().removeIf(ArrayDeque::isEmpty);
        }
    }

    /** Tests each call once, in ascending order of the failure counts. */
    void removeCalls(Predicate<ScheduledCall> filter) {
        queuesByFailureCount.replaceAll(
                (_, queue) -> queue.stream().filter(filter.negate()).collect(Collectors.toCollection(ArrayDeque::new)));
    }
}
