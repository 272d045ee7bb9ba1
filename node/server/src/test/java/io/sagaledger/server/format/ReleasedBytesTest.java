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
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads the golden bytes that 0.3.0 and 0.4.0 store, and those of 0.2.0 that its logs can contain, which excludes reads and its sample messages for local steps.
 * {@code bin/update-golden-bytes} does not rewrite them.
 */
class ReleasedBytesTest {
    private static final Path GOLDEN_DIRECTORY = Path.of("src/test/resources/golden");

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

    /** {@link GoldenBytesTest} ties the current files to the code. Messages that no log or file contains may change. */
    @ParameterizedTest
    @MethodSource("listStoredFormatFiles")
    void preservesEveryStoredEncoding(Path releasedFile) throws IOException {
        assertThat(Files.readAllLines(GOLDEN_DIRECTORY.resolve(releasedFile.getFileName())))
                .containsAll(Files.readAllLines(releasedFile));
    }

    private static List<Path> listStoredFormatFiles() throws IOException {
        try (Stream<Path> level3 = Files.list(GOLDEN_DIRECTORY.resolve("level3"));
                Stream<Path> level4 = Files.list(GOLDEN_DIRECTORY.resolve("level4"))) {
            return Stream.concat(level3, level4).sorted().toList();
        }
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
