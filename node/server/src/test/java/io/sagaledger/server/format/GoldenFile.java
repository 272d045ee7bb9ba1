package io.sagaledger.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Collects named encodings, and compares them with a file that has one line of name and hexadecimal bytes for each. */
public final class GoldenFile {
    private static final Path DIRECTORY = Path.of("src/test/resources/golden");
    private static final String UPDATE_PROPERTY = "golden.update";

    private final Path file;
    private final List<String> lines = new ArrayList<>();

    GoldenFile(String name) {
        file = DIRECTORY.resolve(name + ".txt");
    }

    public void addBytes(String name, byte[] bytes) {
        lines.add(name + " " + HexFormat.of().formatHex(bytes));
    }

    /** Adds both samples of each of {@code types}, and requires that {@code decoder} consumes and preserves all their bytes. */
    public <T> void addSamples(
            Stream<Class<? extends T>> types, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        types.forEach(type -> {
            for (SampleGenerator generator : SampleGenerator.values()) {
                addValue(generator.formatName(type.getSimpleName()), generator.createSample(type), encoder, decoder);
            }
        });
    }

    <T> void addValue(String name, T value, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        byte[] bytes = encodeValue(value, encoder);
        ByteReader reader = new ByteReader(bytes);
        assertThat(encodeValue(decoder.apply(reader), encoder))
                .as("%s after decoding", name)
                .isEqualTo(bytes);
        assertThat(reader.hasRemaining())
                .as("%s has bytes left after decoding", name)
                .isFalse();
        addBytes(name, bytes);
    }

    void assertUnchanged() throws IOException {
        assertThat(lines).isNotEmpty();
        if (Boolean.getBoolean(UPDATE_PROPERTY)) {
            Files.createDirectories(DIRECTORY);
            Files.write(file, lines.stream().sorted().toList());
        }
        assertThat(lines)
                .as(
                        "the encodings in %s; if the change is intended, see 'Golden bytes' in docs/internals/compatibility.md and run bin/update-golden-bytes",
                        file)
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(file));
    }

    private static <T> byte[] encodeValue(T value, BiConsumer<T, ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(value, writer);
        return writer.toByteArray();
    }
}
