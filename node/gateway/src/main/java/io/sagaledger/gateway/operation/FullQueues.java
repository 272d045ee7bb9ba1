package io.sagaledger.gateway.operation;

import com.carrotsearch.hppc.LongLongHashMap;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.concurrent.TimeUnit;

/**
 * The queues at the shards that have just refused a request. Further requests for them are refused here, which costs no worker, lookup or
 * frame. Confined to one event loop.
 */
final class FullQueues {
    /** Shorter than what a full queue holds, so that its shard stays busy. */
    static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongLongHashMap pauseEndNanosByKey = new LongLongHashMap();
    private long nextScanNanos = Long.MIN_VALUE;

    void recordRefusal(int participantId, int shard, WorkClass workClass, RequestSource source, long nowNanos) {
        removeEndedPauses(nowNanos);
        long key = computeKey(participantId, shard, workClass, source);
        // The refusals of the requests that were already on their way do not extend a pause.
        if (!isPaused(key, nowNanos)) {
            pauseEndNanosByKey.put(key, nowNanos + PAUSE_NANOS);
        }
    }

    boolean isFull(RequestRow request, long nowNanos) {
        if (pauseEndNanosByKey.isEmpty()) {
            return false;
        }
        removeEndedPauses(nowNanos);
        return isPaused(
                computeKey(request.getParticipantId(), request.getShard(), request.getWorkClass(), request.getSource()),
                nowNanos);
    }

    private boolean isPaused(long key, long nowNanos) {
        return nowNanos < pauseEndNanosByKey.getOrDefault(key, Long.MIN_VALUE);
    }

    private void removeEndedPauses(long nowNanos) {
        if (nowNanos >= nextScanNanos) {
            nextScanNanos = nowNanos + PAUSE_NANOS;
            pauseEndNanosByKey.removeAll((_, endNanos) -> nowNanos >= endNanos);
        }
    }

    private static long computeKey(int participantId, int shard, WorkClass workClass, RequestSource source) {
        return ((long) participantId << Integer.SIZE)
                + ((long) shard << Byte.SIZE)
                + (workClass.ordinal() << 2)
                + source.ordinal();
    }
}
