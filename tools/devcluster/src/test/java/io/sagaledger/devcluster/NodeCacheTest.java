package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCacheTest {
    @Test
    void listsNamedClassesThatWereInitializedBeforeShutdown() {
        List<String> logLines = List.of(
                "1 Initializing 'io/example/Outer$Inner'(no method) (0x01) by thread \"main\"",
                "Start class verification for: io.example.Verified",
                "2 Initializing 'io/example/Outer$$Lambda+0x800000172'(no method) (0x02) by thread \"main\"",
                "3 Initializing 'java/lang/invoke/BoundMethodHandle$Species_LL' (0x03) by thread \"main\"",
                "4 Initializing 'jdk/proxy1/$Proxy5' (0x04) by thread \"main\"",
                "5 Initializing 'io/example/Step' (0x05) by thread \"worker-1\"",
                "6 Initializing 'io/example/Handover' (0x06) by thread \"shutdown\"");

        assertThat(NodeCache.parseClassNames(logLines)).containsExactly("io.example.Outer$Inner", "io.example.Step");
    }

    @Test
    void addsOptionsOnlyIfBothFilesExist(@TempDir Path directory) throws IOException {
        var cache = new NodeCache(Files.createFile(directory.resolve("node.aot")), true);
        assertThat(cache.createReplayOptions()).isEmpty();

        Files.createFile(directory.resolve("node.aot.classes"));

        assertThat(cache.createReplayOptions()).contains("-XX:AOTCache=" + cache.file(), "-XX:+AOTCompileEagerly");
    }
}
