package io.sagaledger.storage.benchmark;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.WalWriter;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.ThreadedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Rebuilds an empty node of 20 shards, each with a 15 MB checkpoint and 100 MB of history, and measures the source's WAL
 * latency before and during the rebuild. Arguments: an empty directory and the round trip time in milliseconds.
 */
public final class RebuildBenchmark {
    private static final int SHARD_COUNT = 20;
    private static final int RECORDS_PER_SHARD = 550_000;
    private static final int CHUNK_COUNT = 15;

    private RebuildBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Executor network = CompletableFuture.delayedExecutor(Long.parseLong(arguments[1]) / 2, TimeUnit.MILLISECONDS);
        List<ThreadedNode> nodes = new ArrayList<>();
        for (int node : List.of(0, 1)) {
            FrameSender sender = (destination, frame) ->
                    network.execute(() -> nodes.get(destination).storage.onFrame(node, frame));
            nodes.add(new ThreadedNode(Path.of(arguments[0], "node" + node), node, sender));
        }
        ThreadedNode source = nodes.getFirst();
        ThreadedNode receiver = nodes.getLast();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            fillShard(source, shard);
        }
        long idleEndNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
        measureWalLatency("idle", source, receiver, () -> System.nanoTime() > idleEndNanos);

        long startNanos = System.nanoTime();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            receiver.openShard(shard)
                    .installSnapshot(
                            0,
                            0,
                            (_, chunks) ->
                                    Stream.generate(chunks).limit(CHUNK_COUNT).toList(),
                            _ -> {},
                            () -> {
                                throw new IllegalStateException("an installation failed");
                            });
        }
        measureWalLatency(
                "rebuilding",
                source,
                receiver,
                () -> receiver.storage.getMetrics().installedSnapshotCount() == SHARD_COUNT);
        System.out.printf("rebuilt in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    }

    private static void fillShard(ThreadedNode node, int shard) throws IOException, InterruptedException {
        ShardStore store = node.openShard(shard);
        ByteWriter record = new ByteWriter();
        record.writeBytes(new byte[170]);
        for (int keyHash = 0; keyHash < RECORDS_PER_SHARD; keyHash++) {
            store.appendIndexed(keyHash, record);
        }
        ByteWriter chunk = new ByteWriter();
        chunk.writeBytes(new byte[1_000_000]);
        store.writeCheckpoint(new LogPosition(1, 1, 0), Collections.nCopies(CHUNK_COUNT, chunk)::forEach, () -> {});
        node.waitUntilIdle();
    }

    private static void measureWalLatency(
            String label, ThreadedNode source, ThreadedNode receiver, BooleanSupplier isFinished)
            throws InterruptedException {
        List<Double> latenciesMillis = new ArrayList<>();
        WalWriter wal = source.storage.getWal();
        while (!isFinished.getAsBoolean()) {
            long startNanos = System.nanoTime();
            wal.releaseBefore(wal.appendRecord(new byte[0], new byte[16_000]));
            wal.requestSync();
            source.walSyncs.acquire();
            latenciesMillis.add((System.nanoTime() - startNanos) / 1e6);
            receiver.storage.onTick();
            receiver.runCallbacksUntil(() -> true);
            Thread.sleep(2);
        }
        Collections.sort(latenciesMillis);
        int count = latenciesMillis.size();
        System.out.printf(
                "WAL commit while %s: p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
                label,
                latenciesMillis.get(count / 2),
                latenciesMillis.get(count * 99 / 100),
                latenciesMillis.getLast());
    }
}
