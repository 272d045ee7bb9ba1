package io.sagaledger.json;

import io.sagaledger.codec.LittleEndian;

/** Searches JSON text eight bytes at a time. */
public final class ByteSearch {
    /** A search may read this many bytes from the index at which it ends. */
    public static final int PADDING_BYTES = Long.BYTES;

    static final long LOW_BITS = 0x0101010101010101L;
    static final long HIGH_BITS = 0x8080808080808080L;

    private ByteSearch() {}

    /** Returns the index of the first line feed from {@code start}. There must be one. */
    public static int findLineFeed(byte[] bytes, int start) {
        for (int index = start; ; index += Long.BYTES) {
            long differences = LittleEndian.getLong(bytes, index) ^ (LOW_BITS * '\n');
            long marks = (differences - LOW_BITS) & ~differences & HIGH_BITS;
            if (marks != 0) {
                return index + getFirstMarkIndex(marks);
            }
        }
    }

    /** Returns the index of the first quote, backslash or byte outside 0x20 to 0x7F from {@code start}. There must be one. */
    public static int findSpecialByte(byte[] bytes, int start) {
        for (int index = start; ; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, index);
            // A subtraction sets the high bit of each byte that is below the subtrahend. Its borrow affects only later
            // bytes.
            long marks = (word
                            | (word - LOW_BITS * ' ')
                            | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                            | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
                    & HIGH_BITS;
            if (marks != 0) {
                return index + getFirstMarkIndex(marks);
            }
        }
    }

    /** Returns the index of the lowest byte of {@code marks} that is not 0, or 8 if there is none. */
    static int getFirstMarkIndex(long marks) {
        return Long.numberOfTrailingZeros(marks) >>> 3;
    }
}
