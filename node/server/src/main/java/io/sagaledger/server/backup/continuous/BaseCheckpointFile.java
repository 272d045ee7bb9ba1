package io.sagaledger.server.backup.continuous;

import io.sagaledger.replica.ShardExport;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.NonWritableChannelException;

/** The checkpoint of a base as a read-only file. Each read is a request for a range of its parts. */
record BaseCheckpointFile(BackupObjects objects, BaseName base, long sizeBytes) implements StorageFile {
    @Override
    public long getSize() {
        return sizeBytes;
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) throws IOException {
        int totalCount = 0;
        while (totalCount < length && position + totalCount < sizeBytes) {
            long start = position + totalCount;
            String key = objects.getPartKey(
                    base, BaseObjects.getPartName(ShardExport.Part.CHECKPOINT, (int) (start / BaseObjects.PART_BYTES)));
            try (InputStream input =
                    objects.store().openRange(key, start % BaseObjects.PART_BYTES, length - totalCount)) {
                int count = input.readNBytes(target, offset + totalCount, length - totalCount);
                if (count == 0) {
                    break;
                }
                totalCount += count;
            }
        }
        return totalCount;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
        throw new NonWritableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
