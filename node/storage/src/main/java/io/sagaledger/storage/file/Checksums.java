package io.sagaledger.storage.file;

import io.sagaledger.codec.LittleEndian;
import java.util.zip.CRC32C;

/**
 * CRC32C combined with a salt that identifies the location of the bytes, so that valid bytes from another location or an
 * earlier use of the file fail verification.
 */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Checksums() {}

    /** Returns a salt for {@code name}, to which a file position may be added. */
    public static long deriveSalt(String name) {
        return name.hashCode() * GOLDEN_RATIO;
    }

    public static int computeChecksum(long salt, byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue() ^ (int) (((salt + 1) * GOLDEN_RATIO) >>> Integer.SIZE);
    }

    /** Stores, in the last {@link #BYTES} bytes of the range, the checksum of the rest of the range. */
    public static void putTrailer(long salt, byte[] bytes, int offset, int length) {
        LittleEndian.putInt(bytes, offset + length - BYTES, computeChecksum(salt, bytes, offset, length - BYTES));
    }

    /** Verifies a range that {@link #putTrailer} completed. */
    public static boolean hasValidTrailer(long salt, byte[] bytes, int offset, int length) {
        return length >= BYTES
                && LittleEndian.getInt(bytes, offset + length - BYTES)
                        == computeChecksum(salt, bytes, offset, length - BYTES);
    }
}
