package io.sagaledger.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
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

class TableTest {
    @Property(tries = 100)
    void rowMapAndItsOverlappingSnapshotsMatchHashMap(@ForAll Random random) {
        RowMap table = new RowMap(2, 4);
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

    @Test
    void snapshotIsStableWhileAnotherThreadModifiesTheTable() {
        int rowCount = 20_000;
        RowMap table = new RowMap(2, 64);
        for (int round = 0; round < 100; round++) {
            TableSnapshot snapshot = table.captureRows();
            CompletableFuture<Long> sum = CompletableFuture.supplyAsync(() -> {
                long[] total = {0};
                snapshot.forEachRow(row -> total[0] += row.get(1));
                return total[0];
            });
            for (int key = 1; key <= rowCount; key++) {
                table.findOrInsert(key).add(1, 1);
            }
            assertThat(sum.join()).isEqualTo((long) round * rowCount);
        }
    }

    @Test
    void rowListKeepsRowsAndSnapshotsWhileItsPagesGrow() {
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
    void restoresRowMapWithAnotherPageCount() {
        RowMap table = new RowMap(2, 16);
        IntStream.rangeClosed(1, 5_000).forEach(key -> table.findOrInsert(key).set(1, -key));

        for (int pageCount : new int[] {2, 128}) {
            RowMap restored = new RowMap(2, pageCount);
            restored.restore(serializeSnapshot(table.takeSnapshot()));

            assertThat(restored.size()).isEqualTo(table.size());
            assertThat(IntStream.rangeClosed(1, 5_000))
                    .allMatch(key -> restored.findRow(key).get(1) == -key);
        }
    }

    @Test
    void refusesSecondTraversalOfSnapshot() {
        TableSnapshot snapshot = new RowList(1).takeSnapshot();
        snapshot.forEachRow(_ -> {});
        assertThatThrownBy(() -> snapshot.forEachRow(_ -> {})).isInstanceOf(IllegalStateException.class);
    }

    @Property(tries = 100)
    void deadlineQueueYieldsRemainingSlotsInDeadlineOrder(@ForAll Random random) {
        DeadlineQueue original = new DeadlineQueue();
        Map<Integer, Long> deadlines = new HashMap<>();
        for (int operation = 0; operation < 2_000; operation++) {
            int slot = 1 + random.nextInt(600);
            if (deadlines.remove(slot) != null) {
                original.remove(slot);
            } else {
                deadlines.put(slot, random.nextLong(100));
                original.add(slot, deadlines.get(slot));
            }
        }
        DeadlineQueue queue = new DeadlineQueue();
        queue.restore(serializeSnapshot(original.takeSnapshot()));

        for (long expected : deadlines.values().stream().sorted().toList()) {
            assertThat(queue.getFirstDeadline()).isEqualTo(expected).isEqualTo(deadlines.remove(queue.getFirstSlot()));
            queue.remove(queue.getFirstSlot());
        }
        assertThat(queue.getFirstDeadline()).isEqualTo(Long.MAX_VALUE);
    }

    @Property(tries = 200)
    void restoredBlobTableKeepsContentAndAllocationOrder(
            @ForAll byte[] removed, @ForAll byte[] kept, @ForAll byte[] added) {
        BlobTable original = new BlobTable();
        int removedHandle = original.add(removed);
        int keptHandle = original.add(kept);
        original.remove(removedHandle);
        BlobTable restored = new BlobTable();
        restored.restore(serializeSnapshot(original.takeSnapshot()));

        int addedHandle = restored.add(added);
        assertThat(addedHandle).isEqualTo(original.add(added));
        assertThat(restored.get(addedHandle)).isEqualTo(added);
        assertThat(restored.get(keptHandle)).isEqualTo(kept);
    }

    private static Runnable createSnapshotCheck(RowMap table, Map<Long, Long> model) {
        SnapshotPart snapshot = table.takeSnapshot();
        Map<Long, Long> expected = Map.copyOf(model);
        return () -> {
            RowMap restored = new RowMap(2, 4);
            restored.restore(serializeSnapshot(snapshot));
            Map<Long, Long> actual = new HashMap<>();
            restored.forEachRow(row -> actual.put(row.get(RowMap.KEY_COLUMN), row.get(1)));
            assertThat(actual).isEqualTo(expected).hasSize(restored.size());
        };
    }

    private static ChunkReader serializeSnapshot(SnapshotPart snapshot) {
        ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
        ChunkWriter writer = new ChunkWriter(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        snapshot.writeTo(writer);
        writer.flushChunk();
        return new ChunkReader(chunks::remove);
    }
}
