package io.sagaledger.storage.benchmark;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.ThreadedNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Fills one shard with keys, and compares its speed with that of a new shard. Arguments: an empty directory and the key count.
 * Preloaded records are empty, so that a day's keys fit in 3 GB.
 */
public final class KeyIndexBenchmark {
    private static final int PROBE_BATCH_SIZE = 32;
    private static final int PROBE_COUNT = 2_000_000;
    private static final int TRANSFER_COUNT = 1_000_000;
    private static final int BATCH_SIZE = 1000;

    private KeyIndexBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ThreadedNode node = new ThreadedNode(Path.of(arguments[0]), 0, (_, _) -> {});
        ShardStore loaded = node.openShard(0);
        long keyCount = Long.parseLong(arguments[1]);
        measureInserts(node, loaded, keyCount);
        measureProbes(loaded);
        measureLookups(node, loaded, Math.min(keyCount, PROBE_COUNT / 10));
        for (int round = 1; round <= 4; round++) {
            measureTransfers("empty", node, node.openShard(round), round);
            measureTransfers("loaded", node, loaded, round);
        }
    }

    /** Waits for background work after each table, as at a real key rate; a backlog would make merges wider and cheaper. */
    private static void measureInserts(ThreadedNode node, ShardStore store, long keyCount) throws InterruptedException {
        SplittableRandom keys = new SplittableRandom(0);
        ByteWriter record = new ByteWriter();
        long startCpuNanos = ThreadedNode.getProcessCpuNanos();
        for (long count = 1; count <= keyCount; count++) {
            store.appendIndexed(keys.nextLong(), record);
            if (count % StorageSizes.DEFAULT.recentKeyCount() == 0) {
                // Keeps the filters cached, as on an owner.
                store.mightContain(0);
                node.waitUntilIdle();
            }
        }
        System.out.printf(
                "insert: %d ns of process CPU per key, %.3f B of memory per key%n",
                (ThreadedNode.getProcessCpuNanos() - startCpuNanos) / keyCount,
                (double) node.storage.getMetrics().indexMemoryBytes() / keyCount);
    }

    private static void measureProbes(ShardStore store) {
        long startNanos = System.nanoTime();
        var absentKeys = new SplittableRandom(-1);
        long positiveCount = 0;
        for (int count = 0; count < PROBE_COUNT; count += PROBE_BATCH_SIZE) {
            long[] keyHashes = absentKeys.longs(PROBE_BATCH_SIZE).toArray();
            store.prefetchKeys(keyHashes);
            for (long keyHash : keyHashes) {
                positiveCount += store.mightContain(keyHash) ? 1 : 0;
            }
        }
        System.out.printf(
                "mightContain: %d ns, %.2f%% false positives%n",
                (System.nanoTime() - startNanos) / PROBE_COUNT, 100.0 * positiveCount / PROBE_COUNT);
    }

    private static void measureLookups(ThreadedNode node, ShardStore store, long lookupCount)
            throws InterruptedException {
        List<Long> keyHashes =
                new SplittableRandom(0).longs(lookupCount).boxed().sorted().toList();
        long startNanos = System.nanoTime();
        submitLookups(store, keyHashes, 1);
        node.waitUntilIdle();
        System.out.printf("findByKeyHash of a present key: %d ns%n", (System.nanoTime() - startNanos) / lookupCount);
    }

    /** Does the storage work of a leader: a probe, a lookup after a false positive, and four appends. */
    private static void measureTransfers(String label, ThreadedNode node, ShardStore store, int seed)
            throws InterruptedException {
        SplittableRandom keys = new SplittableRandom(seed);
        ByteWriter transfer = new ByteWriter();
        transfer.writeBytes(new byte[89]);
        ByteWriter entry = new ByteWriter();
        entry.writeBytes(new byte[24]);
        long startCpuNanos = ThreadedNode.getProcessCpuNanos();
        long startWorkerNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int batch = 0; batch < TRANSFER_COUNT / BATCH_SIZE; batch++) {
            long[] keyHashes = keys.longs(BATCH_SIZE).toArray();
            submitLookups(
                    store,
                    Arrays.stream(keyHashes).filter(store::mightContain).boxed().toList(),
                    0);
            for (long keyHash : keyHashes) {
                store.appendRecord(entry);
                store.appendRecord(entry);
                store.appendRecord(entry);
                store.appendIndexed(keyHash, transfer);
            }
            node.runCallbacksUntil(() -> !store.isBacklogged());
        }
        node.waitUntilIdle();
        System.out.printf(
                "%s shard: %d ns on the worker, %d ns of process CPU per transfer%n",
                label,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startWorkerNanos) / TRANSFER_COUNT,
                (ThreadedNode.getProcessCpuNanos() - startCpuNanos) / TRANSFER_COUNT);
    }

    private static void submitLookups(ShardStore store, List<Long> keyHashes, int expectedRecordCount) {
        Runnable onFailure = () -> {
            throw new IllegalStateException("a lookup did not return expectedRecordCount=" + expectedRecordCount);
        };
        store.readHistory(
                reader -> keyHashes.stream()
                        .allMatch(keyHash ->
                                reader.findByKeyHash(keyHash, Long.MIN_VALUE).size() == expectedRecordCount),
                correct -> {
                    if (!correct) {
                        onFailure.run();
                    }
                },
                onFailure);
    }
}
