package io.sagaledger.storage.index;

/** The history offsets from {@code start} up to but excluding {@code end}. */
public record OffsetRange(long start, long end) {
    boolean containsOffset(long offset) {
        return offset >= start && offset < end;
    }

    long getLength() {
        return end - start;
    }

    /** Returns the part at or after {@code firstOffset}, which may be empty. */
    OffsetRange dropBefore(long firstOffset) {
        return new OffsetRange(Math.clamp(firstOffset, start, end), end);
    }
}
