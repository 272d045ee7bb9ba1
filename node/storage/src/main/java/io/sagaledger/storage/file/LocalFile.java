package io.sagaledger.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of the operating system. */
final class LocalFile implements StorageFile {
    /** The JDK copies heap buffers through a per-thread direct buffer as large as the largest read or write. */
    private static final int MAX_IO_BYTES = 1 << 20;

    private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));

    private final Path path;
    private final FileChannel channel;

    LocalFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) throws IOException {
        int total = 0;
        while (total < length) {
            int count = channel.read(wrapRange(target, offset + total, length - total), position + total);
            if (count < 0) {
                break;
            }
            total += count;
        }
        return total;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
        int total = 0;
        while (total < length) {
            total += channel.write(wrapRange(source, offset + total, length - total), position + total);
        }
    }

    private static ByteBuffer wrapRange(byte[] bytes, int offset, int length) {
        return ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_IO_BYTES));
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void evictFromCache(long position, long length) {
        if (LINUX && length > 0) {
            PageCache.evictRange(path, position, length);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
