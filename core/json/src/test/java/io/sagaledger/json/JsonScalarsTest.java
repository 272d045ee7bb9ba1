package io.sagaledger.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JsonScalarsTest {
    @Test
    void formatsAndReadsIntegersOfEveryLength() throws IOException {
        var random = new SplittableRandom(1);
        long[] values = LongStream.concat(
                        LongStream.iterate(1, power -> 10 * power)
                                .limit(19)
                                .flatMap(power -> LongStream.of(power - 1, power, power + 1, -power)),
                        LongStream.concat(
                                LongStream.generate(() -> random.nextLong() >> random.nextInt(Long.SIZE))
                                        .limit(20_000),
                                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE)))
                .toArray();
        for (long value : values) {
            byte[] text = new byte[1 + Decimals.MAX_BYTES];
            int end = Decimals.formatLong(value, text, 1);
            assertThat(new String(text, 1, end - 1, US_ASCII)).isEqualTo(Long.toString(value));
            assertThat(createReader(Long.toString(value)).readLong()).isEqualTo(value);
        }
    }

    @Test
    void findsOnlyExactNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (int length = 0; length <= 40; length++) {
            names.add("a".repeat(length));
        }
        var index = new NameIndex(names);
        for (String name : names) {
            assertThat(createReader('"' + name + '"').readName(index)).isEqualTo(name.length());
            for (int changed = 0; changed < name.length(); changed++) {
                String format = '"' + name.substring(0, changed) + "%s" + name.substring(changed + 1) + '"';
                assertThat(createReader(format.formatted("b")).readName(index)).isEqualTo(NameIndex.NOT_FOUND);
                assertThat(createReader(format.formatted("\\u0061")).readName(index))
                        .isEqualTo(name.length());
            }
        }
    }

    private static JsonReader createReader(String text) {
        byte[] line = (text + "\n").getBytes(US_ASCII);
        var reader = new JsonReader();
        reader.setInput(Arrays.copyOf(line, line.length + ByteSearch.PADDING_BYTES), 0, line.length);
        return reader;
    }
}
