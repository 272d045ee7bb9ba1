package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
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
}
