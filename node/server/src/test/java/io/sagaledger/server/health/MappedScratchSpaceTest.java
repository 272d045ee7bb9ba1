package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.ledger.table.ScratchTable;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedScratchSpaceTest {
    @TempDir
    Path directory;

    @Test
    void mapsAFileThatLeavesNoDirectoryEntry() {
        MemorySegment segment = new MappedScratchSpace(directory).allocateSegment();
        segment.set(ValueLayout.JAVA_LONG, segment.byteSize() - Long.BYTES, 7);

        assertThat(segment.isMapped()).isTrue();
        assertThat(LongStream.of(segment.toArray(ValueLayout.JAVA_LONG)).sum()).isEqualTo(7);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void usesTheHeapIfNoFileCanBeWritten() {
        MemorySegment segment = new MappedScratchSpace(directory.resolve("absent")).allocateSegment();

        assertThat(segment.byteSize())
                .isEqualTo(new MappedScratchSpace(directory).allocateSegment().byteSize());
    }

    @Test
    void mapsSpaceInProportionToATable() {
        var space = new MappedScratchSpace(directory);
        var mappedBytes = new AtomicLong();
        var table = new ScratchTable<String>(
                new ScratchSpace() {
                    @Override
                    public int getMaxSegmentBytes() {
                        return space.getMaxSegmentBytes();
                    }

                    @Override
                    public MemorySegment allocateSegment(long byteCount) {
                        MemorySegment segment = space.allocateSegment(byteCount);
                        mappedBytes.addAndGet(segment.byteSize());
                        return segment;
                    }
                },
                (value, writer) -> writer.writeString(value),
                ByteReader::readString);

        for (int index = 1; index <= 200_000; index++) {
            table.addValue(index, "value-" + index);
            assertThat(mappedBytes.get()).isLessThanOrEqualTo(8_192 + 256L * index);
        }
        assertThat(table.listValues(1)).containsExactly("value-1");
    }
}
