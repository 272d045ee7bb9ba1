package io.sagaledger.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowBatchTest {
    private static final int COLUMN_COUNT = 5;

    @Property(tries = 3_000)
    void preservesColumnsOfEveryWidthWithOutliers(@ForAll long seed) {
        Random random = new Random(seed);
        long[][] expected = new long[random.nextInt(random.nextBoolean() ? 4 : 300)][COLUMN_COUNT];
        for (int column = 0; column < COLUMN_COUNT; column++) {
            long base = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
            long mask = random.nextInt(4) == 0 ? 0 : -1L >>> random.nextInt(Long.SIZE);
            int outlierPercent = random.nextBoolean() ? 0 : random.nextInt(30);
            for (long[] row : expected) {
                row[column] = base
                        + (random.nextLong()
                                & (random.nextInt(100) < outlierPercent ? -1L >>> random.nextInt(Long.SIZE) : mask));
            }
        }
        RowBatch decoded = new RowBatch(COLUMN_COUNT);
        ByteReader reader = new ByteReader(encodeRows(expected));

        decoded.readColumns(reader, expected.length);

        long[][] actual = new long[decoded.size()][COLUMN_COUNT];
        IntStream.range(0, actual.length).forEach(index -> decoded.get(index).copyTo(actual[index], COLUMN_COUNT));
        assertThat(actual).isDeepEqualTo(expected);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Test
    void keepsColumnNarrowDespiteOneOutlier() {
        long[][] rows = new long[100][];
        Arrays.setAll(rows, index -> new long[] {index == 50 ? Long.MAX_VALUE : 1_000_000 + index, 7, 0, 0, 0});

        assertThat(encodeRows(rows)).hasSizeLessThan(110);
    }

    private static byte[] encodeRows(long[][] rows) {
        RowBatch batch = new RowBatch(COLUMN_COUNT);
        Arrays.stream(rows).forEach(row -> batch.appendRow().copyFrom(row));
        ByteWriter writer = new ByteWriter();
        batch.writeColumns(writer);
        return writer.toByteArray();
    }
}
