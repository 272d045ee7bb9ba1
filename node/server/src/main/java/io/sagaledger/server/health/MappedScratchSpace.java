package io.sagaledger.server.health;

import io.sagaledger.ledger.table.ScratchSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps unlinked files of {@code directory}, so that the operating system can page them out, and reclaims them when the process ends. */
public record MappedScratchSpace(Path directory) implements ScratchSpace {
    private static final Logger LOG = LoggerFactory.getLogger(MappedScratchSpace.class);

    /** Linux allows 65,530 mappings by default, which is then 256 GiB. */
    private static final int SEGMENT_BYTES = 4 << 20;

    private static final int WRITE_BYTES = 64 << 10;

    @Override
    public int getMaxSegmentBytes() {
        return SEGMENT_BYTES;
    }

    @Override
    public MemorySegment allocateSegment(long byteCount) {
        try (FileChannel file = FileChannel.open(
                Files.createTempFile(directory, "scratch-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            // On a full volume, a store into a sparse file would raise SIGBUS.
            ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
            while (file.position() < byteCount) {
                file.write(zeros.clear().limit((int) Math.min(WRITE_BYTES, byteCount - file.position())));
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
        } catch (IOException exception) {
            LOG.warn(
                    "Cannot map a scratch file in directory={}; using heap_bytes={} instead: {}",
                    directory,
                    byteCount,
                    exception.toString());
            return MemorySegment.ofArray(new long[(int) (byteCount / Long.BYTES)]);
        }
    }
}
