package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Arrays;

/** Estimates the median of the sites' wall clocks, as an offset from the local monotonic clock. */
final class ClusterClock {
    private static final long UPDATE_INTERVAL_NANOS = 100 * Timeouts.MILLISECOND_NANOS;
    private static final long SAMPLE_LIFETIME_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    /** A longer round trip may have been delayed only on the way out, which would put the sample in the future. */
    private static final long MAX_ONE_WAY_DELAY_NANOS = 100 * Timeouts.MILLISECOND_NANOS;

    /** Smaller changes are network jitter and are not published. */
    private static final long MIN_CHANGE_MILLIS = 5;

    private final int localSite;
    private final NodeTime time;
    private final ConsensusListener listener;
    private final long[] siteOffsetMillis = new long[SITE_COUNT];
    private final long[] sampleNanos = new long[SITE_COUNT];
    private long offsetMillis;
    private long updateNanos;

    ClusterClock(int localSite, NodeTime time, ConsensusListener listener) {
        this.localSite = localSite;
        this.time = time;
        this.listener = listener;
    }

    /** Publishes the local wall clock. It never reaches the log, because an election needs samples of a majority. */
    void publishInitialOffset() {
        publishOffset(time.getWallMillis() - time.getClockMillis());
    }

    /** Samples the wall clock of {@code site} from a frame that echoes a recent frame of this process. */
    void recordFrame(int site, Frame frame) {
        long roundTripNanos = Math.max(0, time.getNanos() - frame.echo().sendNanos() - frame.echoDelayNanos());
        recordSample(
                site,
                frame.wallMillis()
                        + Math.min(roundTripNanos / 2, MAX_ONE_WAY_DELAY_NANOS) / Timeouts.MILLISECOND_NANOS);
    }

    private void recordSample(int site, long wallMillis) {
        siteOffsetMillis[site] = wallMillis - time.getClockMillis();
        sampleNanos[site] = time.getNanos();
    }

    void onTick() {
        if (time.hasElapsed(updateNanos, UPDATE_INTERVAL_NANOS)) {
            updateOffset();
        }
    }

    void updateOffset() {
        updateNanos = time.getNanos();
        recordSample(localSite, time.getWallMillis());
        long[] offsets = new long[SITE_COUNT];
        int count = 0;
        for (int site = 0; site < SITE_COUNT; site++) {
            if (!time.hasElapsed(sampleNanos[site], SAMPLE_LIFETIME_NANOS)) {
                offsets[count++] = siteOffsetMillis[site];
            }
        }
        Arrays.sort(offsets, 0, count);
        long median = offsets[(count - 1) / 2];
        if (count >= QUORUM_SIZE && Math.abs(median - offsetMillis) >= MIN_CHANGE_MILLIS) {
            publishOffset(median);
        }
    }

    private void publishOffset(long newOffsetMillis) {
        offsetMillis = newOffsetMillis;
        listener.onClusterTime(offsetMillis);
    }

    long getTimeMillis() {
        return time.getClockMillis() + offsetMillis;
    }
}
