package io.sagaledger.replica.channel;

import java.util.HashMap;
import java.util.Map;

/**
 * How many unconfirmed messages a channel may have before its source refuses new writes that need it. A destination that confirms
 * steadily but too slowly is hot, and gets under a second of work, so that the other shards of its worker are hardly delayed. One that
 * confirms nothing is changing its owner, and gets as much as memory allows. A full window still admits the participants that offer
 * little, up to half of what the destination confirms, so the backlog drains at the cost of the heavy ones.
 */
final class ChannelWindow {
    private static final long MAX_SIZE = 1 << 16;
    private static final long MIN_SIZE = 1_024;

    /** A channel with a smaller backlog needs no window. */
    static final long MIN_TRACKED_BACKLOG = MIN_SIZE / 4;

    private static final long SAMPLE_NANOS = 250_000_000;

    /** A destination is hot after so many samples in a row, each with a backlog that takes as many to confirm. */
    private static final int HOT_SAMPLE_COUNT = 4;

    private long size = MAX_SIZE;
    private long nextSampleNanos = Long.MIN_VALUE;
    private long sampledSequence;
    private int slowSampleCount;
    private int remainingHotSampleCount;

    /** The messages that a full window admits in the present sample, and how many of them remain. */
    private long reserveCount;

    private long freeReserveCount;

    /** By participant id, the messages offered to a full window or a slow destination in the present and the previous sample. */
    private Map<Integer, Integer> offeredCounts = new HashMap<>();

    private Map<Integer, Integer> previousOfferedCounts = Map.of();

    /** Returns whether a channel with {@code backlog} unconfirmed messages takes another one of {@code participantId}. */
    boolean admitMessage(long backlog, int participantId) {
        int offeredCount =
                backlog >= size || slowSampleCount > 0 ? offeredCounts.merge(participantId, 1, Integer::sum) : 0;
        if (backlog < size) {
            return true;
        }
        if (remainingHotSampleCount > 0) {
            remainingHotSampleCount = HOT_SAMPLE_COUNT;
        }
        if (offeredCount > freeReserveCount || previousOfferedCounts.getOrDefault(participantId, 0) > reserveCount) {
            return false;
        }
        freeReserveCount--;
        return true;
    }

    /** Called at each tick. The window is discarded once {@code backlog} is 0. */
    void recordProgress(long confirmedSequence, long backlog, long nowNanos) {
        if (nowNanos < nextSampleNanos) {
            return;
        }
        nextSampleNanos = nowNanos + SAMPLE_NANOS;
        long confirmedCount = confirmedSequence - sampledSequence;
        sampledSequence = confirmedSequence;
        reserveCount = confirmedCount / 2;
        freeReserveCount = reserveCount;
        previousOfferedCounts = offeredCounts;
        offeredCounts = new HashMap<>();
        boolean slow = confirmedCount > 0 && backlog > Math.max(MIN_SIZE, HOT_SAMPLE_COUNT * confirmedCount);
        slowSampleCount = slow ? slowSampleCount + 1 : 0;
        remainingHotSampleCount =
                slowSampleCount >= HOT_SAMPLE_COUNT ? HOT_SAMPLE_COUNT : Math.max(0, remainingHotSampleCount - 1);
        size = remainingHotSampleCount > 0
                ? Math.clamp((HOT_SAMPLE_COUNT - 1) * confirmedCount, MIN_SIZE, MAX_SIZE)
                : MAX_SIZE;
    }
}
