package io.sagaledger.ledger.table;

import java.util.Arrays;

/**
 * Maps a 32-bit hash, the tag, to the slots of the rows that have it, by linear probing. It follows from the rows, so no snapshot has it.
 * Each segment grows by itself, which bounds the pause and the memory of a resize.
 *
 * <p>A lookup iterates over positions: {@link #findPosition}, {@link #getSlot}, {@link #findNextPosition}.
 */
public final class SlotIndex {
    public static final int NO_POSITION = -1;

    // A segment grows above its maximum load and shrinks below a third of that. It then has this percentage of the
    // maximum.
    private static final int RESIZED_PERCENT = 70;
    private static final int SHRINK_DIVISOR = 3;
    private static final int MIN_CAPACITY = 4;
    private static final int PREFETCHED_BUCKET_COUNT = 6;
    private static final int INSERTS_PER_PREFETCH = 256;

    private final int maxLoadPercent;

    /** A bucket has the tag above the slot. 0 is an empty bucket. */
    private final long[][] segments;
    /** Kept outside the segments, so that computing a bucket's address does not wait for the cache line of an array header. */
    private final int[] capacities;

    private final int[] sizes;

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    /** Creates an empty index; {@code segmentCount} is a power of two. */
    public SlotIndex(int segmentCount, int maxLoadPercent) {
        this.maxLoadPercent = maxLoadPercent;
        segments = new long[segmentCount][MIN_CAPACITY];
        capacities = new int[segmentCount];
        sizes = new int[segmentCount];
        Arrays.fill(capacities, MIN_CAPACITY);
    }

    /** Returns the first position with {@code tag}, or {@link #NO_POSITION}. */
    public int findPosition(int tag) {
        return probeBuckets(tag, getHomePosition(tag));
    }

    public int findNextPosition(int tag, int position) {
        return probeBuckets(tag, getNextPosition(getSegment(tag), position));
    }

    public int getSlot(int tag, int position) {
        return (int) getSegment(tag)[position];
    }

    /** Returns the first slot with {@code tag}, or {@link SlotTable#NO_SLOT}. It is nearly always the only one. */
    public int guessSlot(int tag) {
        int position = findPosition(tag);
        return position == NO_POSITION ? SlotTable.NO_SLOT : getSlot(tag, position);
    }

    /** Reads the first buckets of {@code tag}, which can span two cache lines; see {@link RowMap#prefetchRows}. */
    public long prefetchBuckets(int tag) {
        long[] buckets = getSegment(tag);
        int home = getHomePosition(tag);
        return buckets[home] + buckets[Math.min(home + PREFETCHED_BUCKET_COUNT, capacities[getSegmentIndex(tag)]) - 1];
    }

    /** Adds a positive {@code slot}. */
    public void add(int tag, int slot) {
        int segment = getSegmentIndex(tag);
        if (100L * ++sizes[segment] > (long) maxLoadPercent * capacities[segment]) {
            resizeSegment(segment);
        }
        insertBucket(toBucket(tag, slot));
    }

    /** Fills this empty index with the slots from 1 on. */
    void addConsecutiveSlots(int[] tags) {
        for (int tag : tags) {
            sizes[getSegmentIndex(tag)]++;
        }
        for (int segment = 0; segment < segments.length; segment++) {
            resizeSegment(segment);
        }
        for (int start = 0; start < tags.length; start += INSERTS_PER_PREFETCH) {
            addSlotRange(tags, start, Math.min(tags.length, start + INSERTS_PER_PREFETCH));
        }
    }

    private void addSlotRange(int[] tags, int startIndex, int endIndex) {
        long sum = 0;
        for (int index = startIndex; index < endIndex; index++) {
            sum += getSegment(tags[index])[getHomePosition(tags[index])];
        }
        prefetchSink = sum;
        for (int index = startIndex; index < endIndex; index++) {
            insertBucket(toBucket(tags[index], index + 1));
        }
    }

    /** Removes an entry that exists. */
    public void remove(int tag, int slot) {
        int segment = getSegmentIndex(tag);
        deleteBucket(segments[segment], findBucket(tag, toBucket(tag, slot)));
        if (100L * SHRINK_DIVISOR * --sizes[segment] < (long) maxLoadPercent * (capacities[segment] - MIN_CAPACITY)) {
            resizeSegment(segment);
        }
    }

    /** Replaces each slot with its element of {@code newSlots}, whose element 0 is 0. */
    void replaceSlots(int[] newSlots) {
        for (long[] buckets : segments) {
            Arrays.setAll(buckets, position -> toBucket(getTag(buckets[position]), newSlots[(int) buckets[position]]));
        }
    }

    int getCapacity() {
        return Arrays.stream(capacities).sum();
    }

    private int probeBuckets(int tag, int firstPosition) {
        long[] buckets = getSegment(tag);
        for (int position = firstPosition; buckets[position] != 0; position = getNextPosition(buckets, position)) {
            if (getTag(buckets[position]) == tag) {
                return position;
            }
        }
        return NO_POSITION;
    }

    private void insertBucket(long bucket) {
        getSegment(getTag(bucket))[findBucket(getTag(bucket), 0)] = bucket;
    }

    /** Returns the first position with {@code content} in the probe sequence of {@code tag}. */
    private int findBucket(int tag, long content) {
        long[] buckets = getSegment(tag);
        int position = getHomePosition(tag);
        while (buckets[position] != content) {
            if (buckets[position] == 0) {
                throw new IllegalStateException("the index has no entry for slot=" + (int) content);
            }
            position = getNextPosition(buckets, position);
        }
        return position;
    }

    /** Backward-shift deletion: moves up each later entry whose probe sequence crosses the gap. */
    private void deleteBucket(long[] buckets, int deletedPosition) {
        int gap = deletedPosition;
        for (int position = getNextPosition(buckets, gap);
                buckets[position] != 0;
                position = getNextPosition(buckets, position)) {
            int home = getHomePosition(getTag(buckets[position]));
            if (Integer.compareUnsigned(position - home, position - gap) >= 0) {
                buckets[gap] = buckets[position];
                gap = position;
            }
        }
        buckets[gap] = 0;
    }

    private void resizeSegment(int segment) {
        long[] buckets = segments[segment];
        capacities[segment] = MIN_CAPACITY + (int) (100L * 100 * sizes[segment] / RESIZED_PERCENT / maxLoadPercent);
        segments[segment] = new long[capacities[segment]];
        for (long bucket : buckets) {
            if (bucket != 0) {
                insertBucket(bucket);
            }
        }
    }

    private long[] getSegment(int tag) {
        return segments[getSegmentIndex(tag)];
    }

    private int getSegmentIndex(int tag) {
        return tag & (capacities.length - 1);
    }

    private int getHomePosition(int tag) {
        return (int) ((Integer.toUnsignedLong(tag) * capacities[getSegmentIndex(tag)]) >>> Integer.SIZE);
    }

    private static int getNextPosition(long[] buckets, int position) {
        return position + 1 == buckets.length ? 0 : position + 1;
    }

    private static int getTag(long bucket) {
        return (int) (bucket >>> Integer.SIZE);
    }

    private static long toBucket(int tag, int slot) {
        return ((long) tag << Integer.SIZE) | slot;
    }
}
