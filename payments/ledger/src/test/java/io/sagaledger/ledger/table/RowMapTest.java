package io.sagaledger.ledger.table;

import static io.sagaledger.ledger.table.Snapshots.serializeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowMapTest {
    @Property(tries = 100)
    void matchesHashMapInOverlappingSnapshots(@ForAll Random random) {
        RowMap table = new RowMap(2);
        Map<Long, Long> model = new HashMap<>();
        List<Runnable> snapshotChecks = new ArrayList<>();
        for (int operation = 0; operation < 2_000; operation++) {
            long key = 1 + random.nextLong(200);
            table.prefetchRows(LongArrayList.from(key, key + 1, key + 2));
            Row found = table.findRow(key);
            assertThat(found == null ? null : found.get(1)).isEqualTo(model.get(key));
            if (random.nextInt(3) == 0) {
                table.remove(key);
                model.remove(key);
            } else {
                long delta = random.nextLong();
                table.findOrInsert(key).add(1, delta);
                model.merge(key, delta, Long::sum);
            }
            if (random.nextInt(100) == 0) {
                snapshotChecks.add(createSnapshotCheck(table, model));
                snapshotChecks.add(createSnapshotCheck(table, model));
            }
            if (!snapshotChecks.isEmpty() && random.nextInt(70) == 0) {
                snapshotChecks.remove(random.nextInt(snapshotChecks.size())).run();
            }
        }
        snapshotChecks.forEach(Runnable::run);
    }

    @Property(tries = 200)
    void findsRowsThatChangedSinceTheirPrefetch(@ForAll Random random) {
        RowMap table = new RowMap(2);
        Map<Long, Long> model = new HashMap<>();
        for (int batch = 0; batch < 50; batch++) {
            long[] keys = random.longs(random.nextInt(20), 1, 30).toArray();
            table.prefetchRows(LongArrayList.from(keys));
            for (long key : keys) {
                long changedKey = random.nextLong(1, 30);
                if (random.nextBoolean()) {
                    table.remove(changedKey);
                    model.remove(changedKey);
                } else {
                    table.findOrInsert(changedKey).add(1, changedKey);
                    model.merge(changedKey, changedKey, Long::sum);
                }
                Row found = table.findRow(key);
                assertThat(found == null ? null : found.get(1)).isEqualTo(model.get(key));
            }
        }
    }

    @Test
    void scanAndSnapshotAreStableWhileAnotherThreadModifiesTheTable() {
        int rowCount = 20_000;
        RowMap table = new RowMap(2);
        for (int round = 0; round < 100; round++) {
            long[] totals = {0, 0};
            TableScan scan = table.startScan(row -> totals[0] += row.get(1));
            SnapshotPart snapshot = table.takeSnapshot();
            CompletableFuture<Void> reads = CompletableFuture.allOf(
                    CompletableFuture.runAsync(scan::finishScan), CompletableFuture.runAsync(() -> {
                        var chunks = new ArrayDeque<ByteReader>();
                        var writer = new ChunkWriter(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
                        snapshot.writeTo(writer);
                        writer.flushChunk();
                        RowMap restored = new RowMap(2);
                        restored.restore(new ChunkReader(chunks::remove));
                        restored.forEachRow(row -> totals[1] += row.get(1));
                    }));
            for (int key = 1; key <= rowCount; key++) {
                table.findOrInsert(key).add(1, 1);
            }
            reads.join();
            assertThat(totals).containsOnly((long) round * rowCount);
        }
    }

    @Test
    void shrinksAsRowsAreRemoved() {
        RowMap table = new RowMap(2);
        IntStream.rangeClosed(1, 10_000).forEach(table::findOrInsert);
        IntStream.rangeClosed(101, 10_000).forEach(table::remove);

        assertThat(table.getCapacity()).isLessThan(500);
        assertThat(IntStream.rangeClosed(1, 100)).allMatch(key -> table.findRow(key) != null);
    }

    @Test
    void distinguishesKeysWithEqualTags() {
        // About 30 pairs of these keys have the same 32-bit tag.
        int rowCount = 500_000;
        RowMap table = new RowMap(2);
        IntStream.rangeClosed(1, rowCount)
                .forEach(key -> table.findOrInsert(key).set(1, -key));
        IntStream.rangeClosed(1, rowCount / 2).forEach(key -> table.remove(2L * key));
        RowMap restored = new RowMap(2);
        restored.restore(serializeSnapshot(table.takeSnapshot()));
        for (RowMap actual : List.of(table, restored)) {
            assertThat(actual.size()).isEqualTo(rowCount / 2);
            assertThat(IntStream.rangeClosed(1, rowCount)
                            .allMatch(key -> key % 2 == 0
                                    ? actual.findRow(key) == null
                                    : actual.findRow(key).get(1) == -key))
                    .isTrue();
        }
    }

    private static Runnable createSnapshotCheck(RowMap table, Map<Long, Long> model) {
        SnapshotPart snapshot = table.takeSnapshot();
        Map<Long, Long> expected = Map.copyOf(model);
        return () -> {
            RowMap restored = new RowMap(2);
            restored.restore(serializeSnapshot(snapshot));
            Map<Long, Long> actual = new HashMap<>();
            restored.forEachRow(row -> actual.put(row.get(RowMap.KEY_COLUMN), row.get(1)));
            assertThat(actual).isEqualTo(expected).hasSize(restored.size());
        };
    }
}
