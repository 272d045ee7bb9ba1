package io.sagaledger.bench.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProcessCountersTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void countsBytesWrittenToFile() throws IOException {
        long pid = ProcessHandle.current().pid();
        // The temporary directory may be in memory, where writes are not counted.
        Path file = Files.createTempFile(Path.of("target"), "written", null);
        long bytesBefore = ProcessCounters.readWrittenBytes(pid);
        Files.write(file, new byte[1 << 20]);
        long writtenBytes = ProcessCounters.readWrittenBytes(pid) - bytesBefore;
        Files.delete(file);
        assertTrue(writtenBytes >= 1 << 20, "writtenBytes=" + writtenBytes);
    }

    @Test
    void returnsZeroForMissingProcess() {
        assertEquals(0, ProcessCounters.readWrittenBytes(Long.MAX_VALUE));
    }
}
