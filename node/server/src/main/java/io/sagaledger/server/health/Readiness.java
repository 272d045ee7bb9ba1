package io.sagaledger.server.health;

import java.time.Duration;

/** Derives one answer of {@code /readyz} from periodic health samples. One thread records samples, and any thread reads. */
final class Readiness {
    /** Outlasts a change of owner, which all nodes see at once and which must not remove them all from a load balancer. */
    static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

    /** For this long after a pause of the process, samples can still describe the state before the pause. */
    static final long STALE_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A replica starts to serve while it is still up to 500 ms behind, and needs about this long to become current. */
    static final long CATCH_UP_DELAY_NANOS = Duration.ofMillis(700).toNanos();

    /** Other sites can serve the shards of a node that is being rebuilt, so the rest of its site waits only this long for it. */
    static final long MAX_SITE_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

    /** Shorter than {@link #GRACE_NANOS}, so a node is still ready when it learns that a shard fails in every site. */
    static final long SHARD_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private long previousSampleNanos;
    private long quorumSinceNanos;
    private long siteCurrentNanos = Long.MIN_VALUE;
    private long siteWaitEndNanos = Long.MIN_VALUE;
    private long staleUntilNanos = Long.MIN_VALUE;
    private volatile long readyUntilNanos = Long.MIN_VALUE;

    Readiness(long nowNanos) {
        previousSampleNanos = nowNanos;
        quorumSinceNanos = nowNanos;
    }

    static boolean isShardAvailable(long answerNanos, long nowNanos) {
        return answerNanos > nowNanos - SHARD_TIMEOUT_NANOS;
    }

    /** Returns whether no replica of a shard has answered for a while although this node reached a majority. */
    boolean isShardUnavailableInAllSites(long answerNanos, long nowNanos) {
        return !isShardAvailable(Math.max(answerNanos, quorumSinceNanos), nowNanos);
    }

    /** Postpones becoming ready, because requests would wait for the site's lagging replicas. A ready node stays ready. */
    void recordSiteCatchUp(long nowNanos) {
        siteCurrentNanos = nowNanos + CATCH_UP_DELAY_NANOS;
    }

    void recordSample(boolean hasQuorum, boolean servesShards, long nowNanos) {
        if (nowNanos - previousSampleNanos > GRACE_NANOS) {
            staleUntilNanos = nowNanos + STALE_SAMPLE_NANOS;
        }
        previousSampleNanos = nowNanos;
        if (!hasQuorum || !servesShards) {
            siteWaitEndNanos = nowNanos + MAX_SITE_WAIT_NANOS;
        }
        boolean waitsForSite = !isReady(nowNanos) && nowNanos < Math.min(siteCurrentNanos, siteWaitEndNanos);
        if (!hasQuorum) {
            quorumSinceNanos = nowNanos;
            readyUntilNanos = Long.MIN_VALUE;
        } else if (servesShards && nowNanos >= staleUntilNanos && !waitsForSite) {
            readyUntilNanos = nowNanos + GRACE_NANOS;
        }
    }

    boolean isReady(long nowNanos) {
        return nowNanos < readyUntilNanos;
    }
}
