package io.sagaledger.client;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter. */
final class Backoff {
    private static final long MIN_DELAY_MILLIS = 50;
    private static final long MAX_DELAY_MILLIS = 2000;

    private Backoff() {}

    static long drawDelayMillis(int previousRetryCount) {
        long limitMillis = Math.min(MIN_DELAY_MILLIS << Math.min(previousRetryCount, Integer.SIZE), MAX_DELAY_MILLIS);
        return ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis);
    }
}
