package io.sagaledger.server.backup.continuous;

import java.io.IOException;
import java.time.Duration;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Tracks whether the archive has the history that a shard's newest base omits. Times are log times. Thread-safe. */
final class BaseHistoryMonitor {
    static final Duration CHECK_INTERVAL = Duration.ofMinutes(5);

    private static final Duration MAX_REPLACEMENT_DELAY = Duration.ofHours(1);
    /** A single failure can be that of one request. */
    private static final int FAILURES_PER_LOSS = 2;

    private record Result(BaseName base, long timeMillis, int failureCount) {}

    private final BackupObjects objects;
    private final IOConsumer<BaseName> check;
    private volatile @Nullable Result lastResult;
    /** The time of the first failure since the last success, or 0. */
    private volatile long firstFailureMillis;

    /** {@code check} throws unless the history of its base exists. */
    BaseHistoryMonitor(BackupObjects objects, IOConsumer<BaseName> check) {
        this.objects = objects;
        this.check = check;
    }

    /** Blocks. One thread at a time calls it. */
    void checkIfDue(BaseName base, long nowMillis) throws IOException {
        if (hasPassedSince(base, nowMillis - CHECK_INTERVAL.toMillis())) {
            return;
        }
        try {
            check.accept(base);
        } catch (IOException error) {
            // In an outage the listing throws too, and an unmounted directory has no base.
            if (objects.listBases().contains(base)) {
                Result result = findResult(base);
                firstFailureMillis = firstFailureMillis == 0 ? nowMillis : firstFailureMillis;
                lastResult = new Result(base, nowMillis, result == null ? 1 : result.failureCount() + 1);
            }
            throw error;
        }
        firstFailureMillis = 0;
        lastResult = new Result(base, nowMillis, 0);
    }

    boolean isVerified(BaseName base, long nowMillis) {
        return hasPassedSince(base, nowMillis - 2 * CHECK_INTERVAL.toMillis());
    }

    private boolean hasPassedSince(BaseName base, long startMillis) {
        Result result = findResult(base);
        return result != null && result.failureCount() == 0 && result.timeMillis() > startMillis;
    }

    boolean isLost(BaseName base) {
        Result result = findResult(base);
        return result != null && result.failureCount() >= FAILURES_PER_LOSS;
    }

    /** A new base helps only once the history is uploaded again or its keys expire, so the delay doubles with each one that fails too. */
    boolean mayReplace(BaseName base, long nowMillis) {
        long delayMillis = firstFailureMillis == 0 ? 0 : base.timeMillis() - firstFailureMillis;
        return nowMillis - base.timeMillis() > Math.clamp(delayMillis, 0, MAX_REPLACEMENT_DELAY.toMillis());
    }

    private @Nullable Result findResult(BaseName base) {
        Result result = lastResult;
        return result != null && result.base().equals(base) ? result : null;
    }
}
