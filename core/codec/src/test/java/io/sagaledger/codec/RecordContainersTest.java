package io.sagaledger.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the containers of {@link RowRecord}s with collections of objects. */
class RecordContainersTest {
    private static final int MAX_WIDTH = 12;
    private static final int STEP_COUNT = 50_000;

    private final RowRecord target = new RowRecord(0, MAX_WIDTH);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void queueKeepsTheOrderWhileItGrowsWrapsAndEmpties(long seed) {
        var random = new Random(seed);
        var queue = new RecordQueue();
        var expected = new ArrayDeque<RowRecord>();
        for (int step = 0; step < STEP_COUNT; step++) {
            if (expected.isEmpty() || random.nextInt(100) < getAddPercent(step)) {
                expected.add(createRecord(random));
                queue.addValue(expected.getLast().getTypeCode());
                queue.addRecord(expected.getLast());
            } else {
                assertThat(queue.removeValue()).isEqualTo(expected.element().getTypeCode());
                queue.removeRecord(target);
                assertThat(target.hasEqualBody(expected.remove())).isTrue();
            }
            assertThat(queue.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-700, 0, 1L << 61})
    void tableKeepsEachIdWhilePagesAreReusedAndReleased(long firstId) {
        var random = new Random(firstId);
        var table = new RecordTable(2, target.getCapacity());
        var expected = new TreeMap<Long, RowRecord>();
        long nextId = firstId;
        for (int step = 0; step < STEP_COUNT; step++) {
            if (expected.isEmpty() || random.nextInt(100) < getAddPercent(step)) {
                nextId += 1 + random.nextInt(3);
                expected.put(nextId, createRecord(random));
                int slot = table.addId(nextId);
                table.set(slot, 0, nextId);
                table.set(slot, 1, ~nextId);
                table.storeRecord(slot, expected.get(nextId));
                continue;
            }
            long id = expected.floorKey(expected.firstKey() + random.nextInt(200));
            int slot = table.findSlot(id);
            table.loadRecord(slot, target);
            assertThat(target.hasEqualBody(expected.remove(id))).isTrue();
            assertThat(table.get(slot, 1)).isEqualTo(~id);
            table.removeSlot(slot);
            assertThat(table.findSlot(id)).isEqualTo(RecordTable.NO_SLOT);
            assertThat(table.size()).isEqualTo(expected.size());
        }
        assertThat(table.listIds(slot -> table.get(slot, 0) % 2 == 0))
                .isNotEmpty()
                .containsExactly(
                        expected.keySet().stream().filter(id -> id % 2 == 0).toArray(Long[]::new));
    }

    @Test
    void recordsSurviveAFrame() {
        var random = new Random(1);
        for (int step = 0; step < 1_000; step++) {
            RowRecord record = createRecord(random);
            var writer = new ByteWriter(1);
            record.writeTo(writer);
            var reader = new ByteReader(writer.toByteArray());

            target.readFrom(reader);

            assertThat(target.hasEqualBody(record)).isTrue();
            assertThat(reader.hasRemaining()).isFalse();
        }
    }

    @Test
    void refusesARecordThatExceedsTheWorkingCopy() {
        var wide = new RowRecord(0, MAX_WIDTH + 1);
        wide.startRecord(1, MAX_WIDTH + 1);
        var writer = new ByteWriter();
        wide.writeTo(writer);

        assertThatThrownBy(() -> target.readFrom(new ByteReader(writer.toByteArray())))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("length=14");
    }

    /** Alternates between growth and decline, and ends with growth. */
    private static int getAddPercent(int step) {
        return step / 10_000 % 2 == 0 ? 90 : 5;
    }

    private static RowRecord createRecord(Random random) {
        var record = new RowRecord(0, MAX_WIDTH);
        record.startRecord(random.nextInt(256), random.nextInt(MAX_WIDTH + 1));
        for (int column = 0; column < record.getWidth(); column++) {
            record.set(column, random.nextLong() >>> random.nextInt(Long.SIZE));
        }
        var tail = new byte[random.nextBoolean() ? 0 : random.nextInt(200)];
        random.nextBytes(tail);
        record.setTail(tail);
        return record;
    }
}
