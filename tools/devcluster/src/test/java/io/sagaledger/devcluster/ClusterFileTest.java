package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "null", "[]", "{", "{\"operator_token\": unquotedSecret}"})
    void namesInvalidFileWithoutQuotingIt(String content, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.json"), content);

        assertThatIOException()
                .isThrownBy(() -> ClusterFile.readFrom(directory))
                .withMessageContaining(file.toString())
                .withMessageNotContaining("unquotedSecret");
    }
}
