package io.sagaledger.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Operations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads all golden bytes of 0.3.0, and those of 0.2.0 that its logs can contain, which excludes reads and its sample messages for local steps.
 * {@code bin/update-golden-bytes} does not rewrite them.
 */
class ReleasedBytesTest {
    @ParameterizedTest
    @CsvFileSource(resources = "/golden/level2/writes.txt", delimiter = ' ')
    void preservesWrite(String name, String hex) {
        assertPreserved(name, hex, Operations::readRequest, Request::writeTo);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/golden/level2/channel-messages.txt", delimiter = ' ')
    void preservesChannelMessage(String name, String hex) {
        assertPreserved(name, hex, MessageCodec::readMessage, MessageCodec::writeMessage);
    }

    /** Nodes of 0.3.0 run in one cluster with this release, so every encoding stays. {@link GoldenBytesTest} ties the current files to the code. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "audit-log-records",
                "channel-messages",
                "consensus-messages",
                "enum-codes",
                "group-records",
                "history-records",
                "history-rows",
                "operations",
                "responses",
                "wal-records"
            })
    void preservesEveryEncodingOfLevel3(String name) throws IOException {
        Path directory = Path.of("src/test/resources/golden");

        assertThat(Files.readAllLines(directory.resolve(name + ".txt")))
                .containsAll(Files.readAllLines(directory.resolve("level3").resolve(name + ".txt")));
    }

    /** The decoded value must have the same encoding again, or one with a new type code. */
    private static <T> void assertPreserved(
            String name, String hex, Function<ByteReader, T> decoder, BiConsumer<T, ByteWriter> encoder) {
        var reader = new ByteReader(HexFormat.of().parseHex(hex));
        var writer = new ByteWriter();

        encoder.accept(decoder.apply(reader), writer);

        assertThat(reader.hasRemaining()).as("%s has bytes left", name).isFalse();
        String currentHex = HexFormat.of().formatHex(writer.toByteArray());
        if (currentHex.startsWith(hex.substring(0, 2))) {
            assertThat(currentHex).as(name).isEqualTo(hex);
        }
    }
}
