package io.sagaledger.replica.channel;

import java.util.Arrays;
import java.util.BitSet;

/** Probes the channels of one source whose messages stay unconfirmed. Its work grows with the messages, and an idle channel causes none. */
final class StallDetector {
    /** A busy channel has one message checked in this time. */
    private static final long SAMPLE_INTERVAL_NANOS = 80_000_000;

    /** Exceeds the time from sending a message to the report of its commit on a healthy network. */
    private static final long COMMIT_TIMEOUT_NANOS = 290_000_000;

    private static final long PROBE_INTERVAL_NANOS = 650_000_000;

    /** So many probe intervals exceed two takeovers in a row. */
    private static final int BLOCKED_STALL_COUNT = 6;

    interface Channels {
        long getLastSequence(int destination);

        boolean isConfirmed(int destination, long sequence);

        /** Reports that {@code sequence} is overdue, after {@code stallCount} probe intervals without progress. */
        void sendProbe(int destination, long sequence, int stallCount);
    }

    private final Channels channels;
    private final BitSet unsampledDestinations = new BitSet();
    private final DeadlineQueue samples = new DeadlineQueue(COMMIT_TIMEOUT_NANOS);
    private final DeadlineQueue overdueMessages = new DeadlineQueue(PROBE_INTERVAL_NANOS);
    private final DeadlineQueue.Handler sampleHandler = this::checkSample;
    private final DeadlineQueue.Handler overdueHandler = this::checkOverdueMessage;

    /** By destination, the overdue message whose probe intervals {@code stallCounts} counts. */
    private final long[] awaitedSequences;

    private final int[] stallCounts;
    private final BitSet blockedDestinations = new BitSet();
    private long nextSampleNanos = Long.MIN_VALUE;
    private long nowNanos;

    StallDetector(int groupCount, Channels channels) {
        this.channels = channels;
        awaitedSequences = new long[groupCount];
        stallCounts = new int[groupCount];
    }

    /** Notes that the channel to {@code destination} may have a new message. */
    void watchChannel(int destination) {
        unsampledDestinations.set(destination);
    }

    boolean isBlocked(int destination) {
        return blockedDestinations.get(destination) && isStalled(destination);
    }

    void resetStallCounts() {
        Arrays.fill(stallCounts, 0);
        blockedDestinations.clear();
    }

    /** Probes a stalled channel now, and again after the commit timeout. */
    void repeatProbe(int destination) {
        if (isStalled(destination)) {
            channels.sendProbe(destination, channels.getLastSequence(destination), 0);
            watchChannel(destination);
        }
    }

    /** Sends up to {@code maxProbeCount} first probes, and as many repeated ones. The other due messages wait for the next tick. */
    void onTick(long tickNanos, int maxProbeCount) {
        nowNanos = tickNanos;
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            for (int destination = unsampledDestinations.nextSetBit(0);
                    destination >= 0;
                    destination = unsampledDestinations.nextSetBit(destination + 1)) {
                samples.addMessage(destination, channels.getLastSequence(destination), nowNanos);
            }
            unsampledDestinations.clear();
        }
        samples.removeDueMessages(nowNanos, maxProbeCount, sampleHandler);
        overdueMessages.removeDueMessages(nowNanos, maxProbeCount, overdueHandler);
    }

    private boolean checkSample(int destination, long sequence) {
        if (channels.isConfirmed(destination, sequence)) {
            return false;
        }
        channels.sendProbe(destination, sequence, 0);
        if (!isStalled(destination)) {
            awaitMessage(destination, sequence);
        }
        return true;
    }

    private boolean checkOverdueMessage(int destination, long sequence) {
        if (sequence != awaitedSequences[destination]) {
            return false;
        }
        if (!isStalled(destination)) {
            // A later message may have become overdue while this one was awaited.
            watchChannel(destination);
            return false;
        }
        stallCounts[destination]++;
        blockedDestinations.set(destination, stallCounts[destination] >= BLOCKED_STALL_COUNT);
        channels.sendProbe(destination, channels.getLastSequence(destination), stallCounts[destination]);
        overdueMessages.addMessage(destination, sequence, nowNanos);
        return true;
    }

    private void awaitMessage(int destination, long sequence) {
        awaitedSequences[destination] = sequence;
        stallCounts[destination] = 0;
        blockedDestinations.clear(destination);
        overdueMessages.addMessage(destination, sequence, nowNanos);
    }

    private boolean isStalled(int destination) {
        return !channels.isConfirmed(destination, awaitedSequences[destination]);
    }
}
