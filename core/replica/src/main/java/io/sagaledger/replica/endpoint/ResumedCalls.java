package io.sagaledger.replica.endpoint;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The calls that wait for a repetition. Those with fewer failures go first, so that calls which the endpoint always refuses go last. */
final class ResumedCalls {
    private final NavigableMap<Integer, ArrayDeque<ScheduledCall>> queuesByFailureCount = new TreeMap<>();

    void add(ScheduledCall call) {
        queuesByFailureCount
                .computeIfAbsent(call.failureCount(), _ -> new ArrayDeque<>())
                .add(call);
    }

    /** Returns the modifiable queues in ascending order of their failure counts. Some can be empty. */
    Collection<ArrayDeque<ScheduledCall>> getQueues() {
        return queuesByFailureCount.values();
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
        int callCount = 0;
        for (ArrayDeque<ScheduledCall> queue : getQueues()) {
            callCount += queue.size();
        }
        return callCount;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    void removeObsoleteCalls() {
        getQueues().forEach(queue -> queue.removeIf(ScheduledCall::isObsolete));
    }
}
