package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The source of log time, as an offset from the local monotonic clock. It is the wall time on which a majority of all five sites
 * agrees. If a log is ahead of that, time continues from that log at a slightly lower rate until the wall time reaches it.
 */
final class ClusterClock {
    private static final long UPDATE_INTERVAL_NANOS = 100 * Timeouts.MILLISECOND_NANOS;
    private static final long SAMPLE_LIFETIME_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    /** A longer round trip may have been delayed only on the way out, which would put the sample in the future. */
    private static final long MAX_ONE_WAY_DELAY_NANOS = 100 * Timeouts.MILLISECOND_NANOS;

    /** Smaller changes are network jitter and are not published. */
    private static final long MIN_CHANGE_MILLIS = 5;

    /** Log time that is ahead runs 1/20 slower than real time: it loses an hour in 20 hours, and a timeout of 25 s takes 26.3 s. */
    private static final int SLEW_DIVISOR = 20;

    /** The published time runs at the full rate between updates. Continuing from an entry with that lead would cancel the slew. */
    private static final long MAX_PUBLISHED_LEAD_MILLIS = 20;

    /** A smaller lead can be a sampling error, and ends within 10 s. */
    private static final long MAX_UNSHARED_LEAD_MILLIS = 500;

    /** Clocks within this distance agree. */
    private static final long MAX_SKEW_MILLIS = 2_000;

    /** If the log is ahead, the only clock that is not behind it may be fast. Following it forgets keys up to this much early. */
    private static final long MAX_SINGLE_CLOCK_STEP_MILLIS = 15 * 60_000;

    /** A smaller change of the majority's offset in one update is drift or jitter, and a larger one is a step of their clocks. */
    private static final long MAX_DRIFT_PER_UPDATE_MILLIS = 250;

    /** A clock that is being slewed gains at most 1/10 of the elapsed time. */
    private static final int MAX_CLOCK_RATE_ERROR_DIVISOR = 10;

    /** The estimate without the local slew must be this close to another site's clock. */
    private static final long MAX_UNSLEWED_DISTANCE_MILLIS = 250;

    private final int localSite;
    private final NodeTime time;
    private final ConsensusListener listener;
    private final SlewMeter slewMeter;
    private final long[] siteOffsetMillis = new long[SITE_COUNT];
    private final long[] sampleNanos = new long[SITE_COUNT];

    /** By site, how much later than its sample the clock can be, if the round trip was delayed only on the way back. */
    private final long[] sampleErrorMillis = new long[SITE_COUNT];

    private long wallOffsetMillis;

    /** How far the estimate was lowered by samples that may have been delayed. It rises again if later samples allow it. */
    private long provisionalDecreaseMillis;

    /** Bounds the slew that the first estimate includes, which nobody has measured. It is the least distance from another clock since then. */
    private long startErrorMillis = MAX_SKEW_MILLIS;

    private boolean hasMajoritySample;
    private long majoritySampleNanos;

    /** Whether three clocks have agreed since this process started. */
    private boolean wallOffsetConfirmed;
    /** The log time from which the clock continues if the wall time is behind it, and when it was observed. */
    private long anchorLogMillis;

    private long anchorNanos;

    /** How much the majority's time has gained on the monotonic clock since {@code anchorNanos}, without its steps. */
    private long driftMillis;

    private long offsetMillis;
    private long updateNanos;

    ClusterClock(int localSite, NodeTime time, ConsensusListener listener) {
        this.localSite = localSite;
        this.time = time;
        this.listener = listener;
        slewMeter = new SlewMeter(time);
    }

    /** Publishes the local wall clock. It never reaches the log, because an election needs samples of a majority. */
    void publishInitialOffset() {
        wallOffsetMillis = time.getWallMillis() - time.getClockMillis();
        publishOffset(computeOffsetMillis());
    }

    /** Samples the wall clock of {@code site} from a frame that echoes a recent frame of this process. */
    void recordFrame(int site, Frame frame) {
        long roundTripNanos = Math.max(0, time.getNanos() - frame.echo().sendNanos() - frame.echoDelayNanos());
        long oneWayNanos = Math.min(roundTripNanos / 2, MAX_ONE_WAY_DELAY_NANOS);
        recordSample(site, frame.wallMillis() + oneWayNanos / Timeouts.MILLISECOND_NANOS);
        sampleErrorMillis[site] = (roundTripNanos - oneWayNanos) / Timeouts.MILLISECOND_NANOS;
    }

    private void recordSample(int site, long wallMillis) {
        siteOffsetMillis[site] = wallMillis - time.getClockMillis();
        sampleNanos[site] = time.getNanos();
    }

    void observeLogTime(long timeMillis) {
        if (timeMillis > getSlewedLogMillis() + MAX_PUBLISHED_LEAD_MILLIS) {
            anchorLogMillis = timeMillis - MAX_PUBLISHED_LEAD_MILLIS;
            anchorNanos = time.getNanos();
            driftMillis = 0;
        }
    }

    /** Returns the time that continues from the logs, if it is far enough ahead of the wall time for other nodes to need it. */
    OptionalLong findLeadingLogMillis() {
        long logMillis = getSlewedLogMillis();
        return logMillis - getWallMillis() > MAX_UNSHARED_LEAD_MILLIS
                ? OptionalLong.of(logMillis)
                : OptionalLong.empty();
    }

    private long getSlewedLogMillis() {
        // While the host slews its wall clock, its monotonic clock can be fast by more than 1 / SLEW_DIVISOR.
        long elapsedMillis = (time.getNanos() - anchorNanos) / Timeouts.MILLISECOND_NANOS + Math.min(0, driftMillis);
        return anchorLogMillis == 0 ? 0 : anchorLogMillis + elapsedMillis - Math.ceilDiv(elapsedMillis, SLEW_DIVISOR);
    }

    void onTick() {
        if (time.hasElapsed(updateNanos, UPDATE_INTERVAL_NANOS)) {
            updateOffset();
        }
    }

    void updateOffset() {
        updateNanos = time.getNanos();
        recordSample(localSite, time.getWallMillis());
        slewMeter.readClock();
        long[] offsets = new long[SITE_COUNT];
        int count = 0;
        long maxSampleErrorMillis = 0;
        for (int site = 0; site < SITE_COUNT; site++) {
            if (!time.hasElapsed(sampleNanos[site], SAMPLE_LIFETIME_NANOS)) {
                offsets[count++] = siteOffsetMillis[site];
                maxSampleErrorMillis = Math.max(maxSampleErrorMillis, sampleErrorMillis[site]);
            }
        }
        if (count >= QUORUM_SIZE) {
            Arrays.sort(offsets, 0, count);
            // The estimate moves only as far as three clocks require, so two wrong ones cannot move it when two others
            // are absent.
            long lowerBound = offsets[count - QUORUM_SIZE];
            long upperBound =
                    Math.min(offsets[QUORUM_SIZE - 1], findDriftBound().orElse(Long.MAX_VALUE));
            long previousOffsetMillis = wallOffsetMillis;
            long expectedOffsetMillis = hasMajoritySample
                    ? removeLocalSlew(wallOffsetMillis + provisionalDecreaseMillis)
                    : selectFirstOffset();
            wallOffsetMillis = Math.clamp(expectedOffsetMillis, lowerBound, upperBound);
            provisionalDecreaseMillis = expectedOffsetMillis > upperBound
                    ? Math.min(expectedOffsetMillis - upperBound, maxSampleErrorMillis)
                    : 0;
            if (Math.abs(wallOffsetMillis - previousOffsetMillis) <= MAX_DRIFT_PER_UPDATE_MILLIS) {
                driftMillis += wallOffsetMillis - previousOffsetMillis;
            }
            if (!hasMajoritySample) {
                // The first estimate does not depend on an earlier slew.
                long _ = slewMeter.takeGainMillis();
            }
            hasMajoritySample = true;
            majoritySampleNanos = updateNanos;
            wallOffsetConfirmed |= IntStream.rangeClosed(0, count - QUORUM_SIZE)
                    .anyMatch(index -> offsets[index + QUORUM_SIZE - 1] - offsets[index] <= MAX_SKEW_MILLIS);
            if (!wallOffsetConfirmed) {
                // A clock that agrees with the previous estimate is not slow, even if the log is ahead of it.
                long minOffsetMillis = Math.min(
                        skipSlowClocks(lowerBound, offsets[count - 2], offsets[count - 1]),
                        findPreviousOffset(_ -> true).orElse(Long.MAX_VALUE));
                wallOffsetMillis = Math.max(wallOffsetMillis, minOffsetMillis);
            }
        }
        long newOffsetMillis = computeOffsetMillis();
        if (Math.abs(newOffsetMillis - offsetMillis) >= MIN_CHANGE_MILLIS) {
            publishOffset(newOffsetMillis);
        }
    }

    /**
     * Returns {@code slewedOffsetMillis} without what the monotonic clock has gained by a slew, if another site's clock confirms that.
     * Otherwise NTP may be correcting a faulty oscillator. The gain accumulates while no other site is heard.
     */
    private long removeLocalSlew(long slewedOffsetMillis) {
        int[] heardSites = IntStream.range(0, SITE_COUNT)
                .filter(site -> site != localSite && !time.hasElapsed(sampleNanos[site], Timeouts.FAILURE_NANOS))
                .toArray();
        if (heardSites.length < QUORUM_SIZE - 1) {
            return slewedOffsetMillis;
        }
        long gainMillis = slewMeter.takeGainMillis();
        long unslewedOffsetMillis = slewedOffsetMillis - gainMillis;
        long distanceMillis = Arrays.stream(heardSites)
                .mapToLong(site -> Math.abs(siteOffsetMillis[site] - unslewedOffsetMillis) - sampleErrorMillis[site])
                .min()
                .orElseThrow();
        startErrorMillis = Math.clamp(distanceMillis, 0, startErrorMillis);
        if (distanceMillis > MAX_UNSLEWED_DISTANCE_MILLIS + startErrorMillis) {
            return slewedOffsetMillis;
        }
        for (int site = 0; site < SITE_COUNT; site++) {
            // The last samples of two absent sites and the local one would otherwise be a majority that moves with the
            // slew.
            if (time.hasElapsed(sampleNanos[site], Timeouts.FAILURE_NANOS)) {
                siteOffsetMillis[site] -= gainMillis;
            }
        }
        return unslewedOffsetMillis;
    }

    /**
     * Returns the highest sample of the other sites, unless it is further behind the estimate than drift explains. The estimate
     * advances with the local monotonic clock, so with three sites nothing else would keep one fast clock from moving it.
     */
    private OptionalLong findDriftBound() {
        long uncheckedMillis = (updateNanos - majoritySampleNanos) / Timeouts.MILLISECOND_NANOS;
        long highestOffsetMillis = IntStream.range(0, SITE_COUNT)
                .filter(site -> site != localSite && !time.hasElapsed(sampleNanos[site], SAMPLE_LIFETIME_NANOS))
                .mapToLong(site -> siteOffsetMillis[site])
                .max()
                .orElseThrow();
        long maxDriftMillis = MAX_SKEW_MILLIS + uncheckedMillis / MAX_CLOCK_RATE_ERROR_DIVISOR;
        return hasMajoritySample && wallOffsetMillis - highestOffsetMillis <= maxDriftMillis
                ? OptionalLong.of(highestOffsetMillis)
                : OptionalLong.empty();
    }

    /** Returns the estimate of the previous process if the clock of a site that satisfies {@code siteFilter} still agrees with it. */
    private OptionalLong findPreviousOffset(IntPredicate siteFilter) {
        return time.getPreviousOffsetMillis().stream()
                .filter(previous -> IntStream.range(0, SITE_COUNT)
                        .filter(site ->
                                siteFilter.test(site) && !time.hasElapsed(sampleNanos[site], SAMPLE_LIFETIME_NANOS))
                        .anyMatch(site -> Math.abs(siteOffsetMillis[site] - previous) <= MAX_SKEW_MILLIS))
                .findFirst();
    }

    /** The local wall clock drifts with the monotonic one, so it cannot confirm the previous estimate. Without one, this starts as low as the samples allow. */
    private long selectFirstOffset() {
        return findPreviousOffset(site -> site != localSite).orElse(Long.MIN_VALUE);
    }

    /**
     * Returns the lowest of the three highest samples that is not behind a time which the log has reached. Only that proves a clock slow:
     * one slow clock and two fast ones give the same samples, and log time cannot go back after a wrong step.
     */
    private long skipSlowClocks(long lowOffsetMillis, long middleOffsetMillis, long highOffsetMillis) {
        long minOffsetMillis = getSlewedLogMillis() - time.getClockMillis() - MAX_SKEW_MILLIS;
        if (lowOffsetMillis >= minOffsetMillis) {
            return lowOffsetMillis;
        }
        if (middleOffsetMillis >= minOffsetMillis) {
            return middleOffsetMillis;
        }
        return highOffsetMillis - minOffsetMillis <= MAX_SINGLE_CLOCK_STEP_MILLIS ? highOffsetMillis : lowOffsetMillis;
    }

    private long computeOffsetMillis() {
        return Math.max(getWallMillis(), getSlewedLogMillis()) - time.getClockMillis();
    }

    private void publishOffset(long newOffsetMillis) {
        offsetMillis = newOffsetMillis;
        listener.onClusterTime(offsetMillis);
    }

    long getTimeMillis() {
        return time.getClockMillis() + offsetMillis;
    }

    /** Returns the wall time on which a majority agrees. */
    long getWallMillis() {
        return time.getClockMillis() + wallOffsetMillis;
    }

    ClockStatus getStatus() {
        return hasMajoritySample
                ? new ClockStatus(
                        siteOffsetMillis[localSite] - wallOffsetMillis,
                        Math.max(0, getSlewedLogMillis() - getWallMillis()),
                        wallOffsetConfirmed ? OptionalLong.of(wallOffsetMillis) : OptionalLong.empty())
                : ClockStatus.UNKNOWN;
    }
}
