package io.sagaledger.storage.file;

import java.io.Closeable;
import java.io.IOException;

/** An open file with positional reads and writes. Content and size are durable only after {@link #sync}. */
public interface StorageFile extends Closeable {
    long getSize() throws IOException;

    /** Returns the number of bytes read, which is less than {@code length} only at the end of the file. */
    int read(long position, byte[] target, int offset, int length) throws IOException;

    /** Returns whether all {@code length} bytes were read. A read error counts as damage, so the caller must not delete data because of it. */
    default boolean tryReadFully(long position, byte[] target, int offset, int length) {
        try {
            return read(position, target, offset, length) == length;
        } catch (IOException _) {
            return false;
        }
    }

    /** Writes all bytes. A gap between the end of the file and {@code position} reads as zeros. */
    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Shortens the file to {@code size}. Does nothing if the file is not longer. */
    void truncate(long size) throws IOException;

    /** Has the effect of fdatasync. */
    void sync() throws IOException;

    /** Advises that a synced range will seldom be read, so that the operating system reuses its memory first. */
    default void evictFromCache(long position, long length) {}
}
