package io.sagaledger.ledger.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/** Zero-initialized bytes in the segments of a {@link ScratchSpace}. A long is at an offset that is a multiple of 8. */
final class ScratchArray {
    private static final int MIN_SEGMENT_BYTES = 4 << 10;

    private final ScratchSpace space;
    private final List<MemorySegment> segments;
    private long segmentBytes;

    ScratchArray(ScratchSpace space) {
        this(space, new ArrayList<>(), 0);
    }

    private ScratchArray(ScratchSpace space, List<MemorySegment> segments, long segmentBytes) {
        this.space = space;
        this.segments = segments;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the present segments, for a thread that reads them while this array grows. */
    ScratchArray createView() {
        return new ScratchArray(space, List.copyOf(segments), segmentBytes);
    }

    long getCapacity() {
        return segments.size() * segmentBytes;
    }

    void ensureCapacity(long byteCount) {
        if (segmentBytes < Math.min(byteCount, space.getMaxSegmentBytes())) {
            growFirstSegment(byteCount);
        }
        while (getCapacity() < byteCount) {
            segments.add(space.allocateSegment());
        }
    }

    /** Each replica has several arrays, and most stay small. A view keeps the previous segment, which has all that it may read. */
    private void growFirstSegment(long byteCount) {
        segmentBytes = Math.clamp(Long.highestOneBit(2 * byteCount - 1), MIN_SEGMENT_BYTES, space.getMaxSegmentBytes());
        MemorySegment larger = space.allocateSegment(segmentBytes);
        if (!segments.isEmpty()) {
            larger.copyFrom(segments.removeFirst());
        }
        segments.add(larger);
    }

    long getLong(long offset) {
        return getSegment(offset).get(ValueLayout.JAVA_LONG, offset % segmentBytes);
    }

    void setLong(long offset, long value) {
        getSegment(offset).set(ValueLayout.JAVA_LONG, offset % segmentBytes, value);
    }

    byte[] getBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; ) {
            MemorySegment slice = getSlice(offset + index, length - index);
            MemorySegment.copy(slice, ValueLayout.JAVA_BYTE, 0, bytes, index, (int) slice.byteSize());
            index += (int) slice.byteSize();
        }
        return bytes;
    }

    void setBytes(long offset, byte[] bytes, int length) {
        for (int index = 0; index < length; ) {
            MemorySegment slice = getSlice(offset + index, length - index);
            MemorySegment.copy(bytes, index, slice, ValueLayout.JAVA_BYTE, 0, (int) slice.byteSize());
            index += (int) slice.byteSize();
        }
    }

    private MemorySegment getSlice(long offset, int maxLength) {
        long start = offset % segmentBytes;
        return getSegment(offset).asSlice(start, Math.min(maxLength, segmentBytes - start));
    }

    private MemorySegment getSegment(long offset) {
        return segments.get((int) (offset / segmentBytes));
    }
}
