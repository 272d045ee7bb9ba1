package io.sagaledger.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockTest {
    private final BlockEncoder encoder = new BlockEncoder();

    @Test
    void readsEveryRecordAloneAndInSequence() {
        for (int seed = 0; seed < 150; seed++) {
            OpenBlock block = createBlock(new SplittableRandom(seed));
            byte[] bytes = block.toByteArray(encoder);
            StoredBlock scanned = StoredBlock.open(bytes);
            assertThat(scanned.size()).isEqualTo(block.size()).isLessThanOrEqualTo(bytes.length);
            for (int index = 0; index < block.size(); index++) {
                assertThat(describeRecord(block.getPrefix(), index))
                        .as("seed=%d, index=%d", seed, index)
                        .isEqualTo(describeRecord(scanned, index))
                        .isEqualTo(describeRecord(StoredBlock.open(bytes), index));
            }
            assertThat(OpenBlock.fromByteArray(bytes).toByteArray(encoder)).isEqualTo(bytes);
        }
    }

    @Test
    void storesShiftedCopyOfColumnInFewBytes() {
        OpenBlock block = OpenBlock.fromByteArray(new byte[0]);
        SplittableRandom random = new SplittableRandom(1);
        while (!block.isFull()) {
            long value = random.nextLong(1 << 16);
            block.addRecord(false, 0, 1, new long[] {value, 0, value + 5_000, value, 77}, 5, new byte[0], 0);
        }
        assertThat(block.toByteArray(encoder)).hasSizeLessThan(2 * block.size() + 40);
    }

    @Test
    void readsOrRejectsMutatedBlocks() {
        int rejectedCount = 0;
        for (int seed = 0; seed < 3000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] bytes = createBlock(random).toByteArray(encoder);
            bytes[random.nextInt(Math.min(bytes.length, 1 << random.nextInt(3, 14)))] = (byte) random.nextInt();
            try {
                StoredBlock block = StoredBlock.open(bytes);
                for (int index = 0; index < block.size(); index++) {
                    block.readRecord(index);
                }
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(100, 2900);
    }

    @Test
    void pinsTheFormat() {
        OpenBlock block = OpenBlock.fromByteArray(new byte[0]);
        for (int index = 0; index < 4; index++) {
            block.addRecord(
                    false, 0, 3, new long[] {index, 0, index + 9, index == 2 ? 1L << 40 : 1}, 4, new byte[0], 0);
            block.addRecord(true, 100 + index * index, 5, new long[] {7}, 1, new byte[] {1, 2, 3}, index);
        }
        assertThat(HexFormat.of().formatHex(block.toByteArray(encoder)))
                .isEqualTo(
                        "160802aa0000000000000088030424100f8305040700100002e40212028003ffffffffff1f000002e4c8010410940e0001010201020311457f5c");
    }

    private static OpenBlock createBlock(SplittableRandom random) {
        OpenBlock block = OpenBlock.fromByteArray(new byte[0]);
        int shapeCount = 1 << random.nextInt(7);
        int recordCount = random.nextInt(1, 2 << random.nextInt(12));
        while (block.size() < recordCount && !block.isFull()) {
            int rowType = random.nextInt(shapeCount);
            long[] row = new long[rowType * 7 % (Shapes.MAX_ROW_WIDTH + 1)];
            Arrays.setAll(row, column -> switch (column % 6) {
                case 0 -> random.nextLong() >>> (column * 5);
                case 1 -> row[column - 1] - column;
                case 2 -> random.nextInt(20) == 0 ? random.nextLong() : random.nextInt(9);
                case 3 -> random.nextInt(2);
                case 4 -> -rowType;
                default -> 0;
            });
            byte[] content = new byte[rowType % 3 == 0 ? random.nextInt(20) : 0];
            random.nextBytes(content);
            boolean indexed = random.nextBoolean();
            block.addRecord(
                    indexed, indexed ? random.nextLong() : 0, rowType, row, row.length, content, content.length);
        }
        return block;
    }

    private static List<Object> describeRecord(BlockRecords records, int index) {
        HistoryRecord record = records.readRecord(index);
        ByteReader content = record.content();
        return List.of(
                records.isIndexed(index),
                record.indexed(),
                record.keyHash(),
                record.rowType(),
                Arrays.toString(record.row()),
                HexFormat.of()
                        .formatHex(
                                content.getArray(),
                                content.getPosition(),
                                content.getPosition() + content.getRemaining()));
    }
}
