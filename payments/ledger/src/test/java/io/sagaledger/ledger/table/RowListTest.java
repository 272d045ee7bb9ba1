package io.sagaledger.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowListTest {
    private static final int COLUMN_COUNT = 7;
    private static final int VALUE_COLUMN = COLUMN_COUNT - 1;

    @Test
    void keepsRowsAndSnapshotsWhileItsPagesGrow() {
        RowList list = new RowList(22);
        Map<Integer, TableSnapshot> snapshotsBySize = new HashMap<>();
        for (int index = 0; index < 5_000; index++) {
            list.get(list.appendRow()).set(21, index);
            if (list.size() % 16 == 0) {
                snapshotsBySize.put(list.size(), list.takeSnapshot());
            }
        }
        for (int index = 0; index < list.size(); index++) {
            assertThat(list.get(index).get(21)).isEqualTo(index);
            list.get(index).set(21, -1);
        }
        snapshotsBySize.forEach((size, snapshot) -> {
            List<Integer> values = new ArrayList<>();
            snapshot.forEachRow(row -> values.add(row.getInt(21)));
            assertThat(values).isEqualTo(IntStream.range(0, size).boxed().toList());
        });
    }

    @Test
    void copiesOnlyTheModifiedRowsOfALargeTable() {
        RowList list = createList(100_000);
        AtomicLong copiedBytes = new AtomicLong();
        var copier = new PageCopier(
                usedBytes -> {
                    copiedBytes.set(usedBytes);
                    return Long.MAX_VALUE;
                },
                ScratchSpace.HEAP);
        TableSnapshot snapshot = copier.captureTables(list::takeSnapshot);
        for (int index = 0; index < list.size(); index += 100) {
            list.get(index).set(VALUE_COLUMN, -1);
        }
        assertThat(copiedBytes.get()).isBetween(1L, (long) list.size() * COLUMN_COUNT * Long.BYTES / 10);
        assertThat(readValues(snapshot))
                .isEqualTo(LongStream.range(0, list.size()).toArray());
        assertThat(copiedBytes.get()).isZero();
    }

    /** The write counts end below, at and above the capacity of an undo log, and repeat rows. */
    @ParameterizedTest
    @ValueSource(ints = {10, 300, 1_000, 20_000})
    void keepsOverlappingSnapshotsThatAnotherThreadReads(int writesPerSnapshot) {
        RowList list = createList(10_000);
        long[] expected = LongStream.range(0, list.size()).toArray();
        var random = new SplittableRandom(writesPerSnapshot);
        List<Runnable> checks = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            TableSnapshot snapshot = list.takeSnapshot();
            long[] captured = expected.clone();
            Supplier<long[]> values = round % 2 == 0
                    ? CompletableFuture.supplyAsync(() -> readValues(snapshot))::join
                    : () -> readValues(snapshot);
            checks.add(() -> assertThat(values.get()).isEqualTo(captured));
            for (int write = 0; write < writesPerSnapshot; write++) {
                int index = random.nextInt(random.nextBoolean() ? 3 : list.size());
                expected[index] = random.nextLong();
                list.get(index).set(VALUE_COLUMN, expected[index]);
            }
        }
        checks.forEach(Runnable::run);
    }

    /** The first write count stays within the rows that a page saves. */
    @ParameterizedTest
    @CsvSource({"20, false", "5000, true"})
    void scansTheRowsOfOneInstant(int writeCount, boolean writerVisitsRows) {
        RowList list = createList(10_000);
        List<Long> visitedValues = new ArrayList<>();
        TableScan scan = list.startScan(row -> visitedValues.add(row.get(VALUE_COLUMN)));
        var random = new SplittableRandom(1);
        list.get(list.appendRow()).set(VALUE_COLUMN, -1);
        for (int write = 0; write < writeCount; write++) {
            list.get(random.nextInt(random.nextBoolean() ? 3 : list.size())).set(VALUE_COLUMN, -1);
        }
        assertThat(!visitedValues.isEmpty()).isEqualTo(writerVisitsRows);

        scan.finishScan();

        assertThat(visitedValues.stream().sorted().toList())
                .isEqualTo(LongStream.range(0, 10_000).boxed().toList());
    }

    private static RowList createList(int rowCount) {
        RowList list = new RowList(COLUMN_COUNT);
        for (int index = 0; index < rowCount; index++) {
            list.get(list.appendRow()).set(VALUE_COLUMN, index);
        }
        return list;
    }

    private static long[] readValues(TableSnapshot snapshot) {
        LongStream.Builder values = LongStream.builder();
        snapshot.forEachRow(row -> values.add(row.get(VALUE_COLUMN)));
        return values.build().toArray();
    }

    @Test
    void refusesSecondTraversalOfSnapshot() {
        TableSnapshot snapshot = new RowList(1).takeSnapshot();
        snapshot.forEachRow(_ -> {});
        assertThatThrownBy(() -> snapshot.forEachRow(_ -> {})).isInstanceOf(IllegalStateException.class);
    }
}
