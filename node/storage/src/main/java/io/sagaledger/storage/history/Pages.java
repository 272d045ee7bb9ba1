package io.sagaledger.storage.history;

import io.sagaledger.storage.file.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The page format of history. The record stream is cut into payloads of equal size, and a record offset counts payload bytes
 * only. A page ends with the location of the first record that starts in it and a checksum. Together they tell an invalid
 * offset from a damaged page at a cost of 0.6%, where a checksum per record would cost about 10%.
 */
public final class Pages {
    public static final int PAGE_BYTES = 1024;
    public static final int PAYLOAD_BYTES = PAGE_BYTES - Short.BYTES - Checksums.BYTES;

    /** Offset 0 is reserved, so that callers can use it for "no record". */
    public static final long FIRST_RECORD_OFFSET = 1;

    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Pages() {}

    public static long getPage(long offset) {
        return offset / PAYLOAD_BYTES;
    }

    /** Returns the lowest offset that a record in {@code page} can have. */
    public static long getStartOffset(long page) {
        return Math.max(FIRST_RECORD_OFFSET, page * PAYLOAD_BYTES);
    }

    /** Returns the payload index of the first record that starts in the page, or -1 if none does. */
    static int getFirstRecordIndex(byte[] bytes, int pageStart) {
        return (short) SHORT.get(bytes, pageStart + PAYLOAD_BYTES) - 1;
    }

    static void setFirstRecordIndex(byte[] bytes, int pageStart, int payloadIndex) {
        SHORT.set(bytes, pageStart + PAYLOAD_BYTES, (short) (payloadIndex + 1));
    }
}
