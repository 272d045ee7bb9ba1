package io.sagaledger.engine.group;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Branches by group number, in a hash table whose segments are copied on write. So {@link #copy} takes constant time. */
final class BranchMap {
    private static final int SEGMENT_COUNT = 128;

    /** An empty segment is null, which releases the capacity that a burst has allocated. */
    private final @Nullable LongObjectHashMap<Branch>[] segments;

    /** By segment, whether no other map refers to it. */
    private final boolean[] exclusive = new boolean[SEGMENT_COUNT];

    @SuppressWarnings({"unchecked", "rawtypes"})
    BranchMap() {
        this(new LongObjectHashMap[SEGMENT_COUNT]);
    }

    private BranchMap(@Nullable LongObjectHashMap<Branch>[] segments) {
        this.segments = segments;
    }

    /** Uses another hash function than the segments, whose keys would otherwise collide. */
    private static int getSegmentIndex(long groupNumber) {
        return (int) BitMixer.mix64(groupNumber) & (SEGMENT_COUNT - 1);
    }

    @Nullable
    Branch get(long groupNumber) {
        LongObjectHashMap<Branch> segment = segments[getSegmentIndex(groupNumber)];
        return segment == null ? null : segment.get(groupNumber);
    }

    /** Returns the replaced branch, or null. */
    @Nullable
    Branch put(long groupNumber, Branch branch) {
        return getWritableSegment(getSegmentIndex(groupNumber)).put(groupNumber, branch);
    }

    void remove(long groupNumber) {
        int index = getSegmentIndex(groupNumber);
        LongObjectHashMap<Branch> segment = getWritableSegment(index);
        segment.remove(groupNumber);
        if (segment.isEmpty()) {
            segments[index] = null;
        }
    }

    private LongObjectHashMap<Branch> getWritableSegment(int index) {
        LongObjectHashMap<Branch> segment = segments[index];
        if (segment == null || !exclusive[index]) {
            segment = segment == null ? new LongObjectHashMap<>() : segment.clone();
            segments[index] = segment;
            exclusive[index] = true;
        }
        return segment;
    }

    /** Returns an independent map, which another thread may read while this one changes. */
    BranchMap copy() {
        Arrays.fill(exclusive, false);
        return new BranchMap(segments.clone());
    }

    /** Returns the branches in the order of their group numbers. */
    List<Branch> listBranches() {
        List<Map.Entry<Long, Branch>> entries = new ArrayList<>();
        for (LongObjectHashMap<Branch> segment : segments) {
            if (segment != null) {
                segment.iterator().forEachRemaining(cursor -> entries.add(Map.entry(cursor.key, cursor.value)));
            }
        }
        entries.sort(Map.Entry.comparingByKey());
        return entries.stream().map(Map.Entry::getValue).toList();
    }
}
