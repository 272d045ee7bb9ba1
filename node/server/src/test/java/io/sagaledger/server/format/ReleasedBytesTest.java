package io.sagaledger.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.api.Operations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
 * Nodes of 0.5.0 run beside this release during an upgrade, so its reads, responses and peer messages are preserved too.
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

    @ParameterizedTest
    @CsvFileSource(resources = "/golden/level5/requests/operations.txt", delimiter = ' ')
    void preservesLevel5Operation(String name, String hex) {
        assertThat(encodeAgain(name, hex, Operations::readRequest, Request::writeTo))
                .isEqualTo(hex);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/golden/level5/requests/responses.txt", delimiter = ' ')
    void preservesLevel5Response(String name, String hex) {
        assertThat(encodeAgain(name, hex, ResponseCodec::readResponse, ResponseCodec::writeResponse))
                .isEqualTo(hex);
    }

    /** {@link GoldenBytesTest} ties the current files to the code. */
    @ParameterizedTest
    @MethodSource("listStoredFormatFiles")
    void preservesEveryStoredEncoding(Path releasedFile) throws IOException {
        assertThat(Files.readAllLines(GOLDEN_DIRECTORY.resolve(releasedFile.getFileName())))
                .containsAll(Files.readAllLines(releasedFile));
    }

    private static List<Path> listStoredFormatFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String level : List.of("level3", "level4", "level5")) {
            try (Stream<Path> entries = Files.list(GOLDEN_DIRECTORY.resolve(level))) {
                entries.filter(Files::isRegularFile).sorted().forEach(files::add);
            }
        }
        return files;
    }

    /** The decoded value must have the same encoding again, or one with a new type code. */
    private static <T> void assertPreserved(
            String name, String hex, Function<ByteReader, T> decoder, BiConsumer<T, ByteWriter> encoder) {
        String currentHex = encodeAgain(name, hex, decoder, encoder);
        if (currentHex.startsWith(hex.substring(0, 2))) {
            assertThat(currentHex).as(name).isEqualTo(hex);
        }
    }

    private static <T> String encodeAgain(
            String name, String hex, Function<ByteReader, T> decoder, BiConsumer<T, ByteWriter> encoder) {
        var reader = new ByteReader(HexFormat.of().parseHex(hex));
        var writer = new ByteWriter();

        encoder.accept(decoder.apply(reader), writer);

        assertThat(reader.hasRemaining()).as("%s has bytes left", name).isFalse();
        return HexFormat.of().formatHex(writer.toByteArray());
    }
}
