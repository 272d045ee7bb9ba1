package io.sagaledger.ledger.benchmark;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.Limits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Measures what stalls the worker of one large shard, and its restore. Usage: {@code LargeShardBenchmark ACCOUNT_COUNT}. */
public final class LargeShardBenchmark {
    private static final int SHARD_COUNT = 60;
    private static final int PARTICIPANT_COUNT = 3_000;
    private static final int ACCOUNTS_PER_BATCH = 128;
    /** 10,000 transfers per second, with two accounts each. */
    private static final long NANOS_PER_DEPOSIT = 50_000;

    private static final int ROUND_COUNT = 3;

    private final Ledger ledger = new Ledger();
    private final SplittableRandom random = new SplittableRandom(1);
    private final int accountCount;

    private LargeShardBenchmark(int accountCount) {
        this.accountCount = accountCount;
    }

    public static void main(String[] arguments) {
        var benchmark = new LargeShardBenchmark(Integer.parseInt(arguments[0]));
        benchmark.createAccounts();
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<byte[]> chunks = benchmark.writeCheckpoint();
            DeepAudit audit = benchmark.ledger.captureDeepAudit();
            benchmark.depositDuring("deep audit", audit::computeTotals);
            restoreLedger(chunks);
        }
    }

    private void createAccounts() {
        long startNanos = System.nanoTime();
        long batchStartNanos = startNanos;
        long maxBatchNanos = 0;
        for (int index = 0; index < accountCount; index++) {
            int participantId = 1 + (int) ((long) index * PARTICIPANT_COUNT / accountCount);
            ledger.createAccount(getAccountId(index), "EUR", participantId, Limits.NONE, true, 0)
                    .depositFunds(random.nextInt(1_000_000));
            if (index % ACCOUNTS_PER_BATCH == 0) {
                long nowNanos = System.nanoTime();
                maxBatchNanos = Math.max(maxBatchNanos, nowNanos - batchStartNanos);
                batchStartNanos = nowNanos;
            }
        }
        System.out.printf(
                "creation: %d ms, longest pause %d ms%n", getElapsedMillis(startNanos), maxBatchNanos / 1_000_000);
    }

    private List<byte[]> writeCheckpoint() {
        List<byte[]> chunks = new ArrayList<>();
        SnapshotPart snapshot = ledger.takeSnapshot();
        depositDuring("checkpoint", () -> {
            var writer = new ChunkWriter(chunk -> chunks.add(chunk.toByteArray()));
            snapshot.writeTo(writer);
            writer.flushChunk();
        });
        return chunks;
    }

    /** Runs {@code task} on another thread, and prints how late this one's deposits are meanwhile. */
    private void depositDuring(String name, Runnable task) {
        long startNanos = System.nanoTime();
        CompletableFuture<Void> result = CompletableFuture.runAsync(task);
        long maxLagNanos = 0;
        for (long dueNanos = startNanos; !result.isDone(); dueNanos += NANOS_PER_DEPOSIT) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            ledger.getAccount(getAccountId(random.nextInt(accountCount))).depositFunds(1);
            maxLagNanos = Math.max(maxLagNanos, System.nanoTime() - dueNanos);
        }
        result.join();
        System.out.printf(
                "%s: %d ms, worker's greatest lag %d ms%n",
                name, getElapsedMillis(startNanos), maxLagNanos / 1_000_000);
    }

    private static void restoreLedger(List<byte[]> chunks) {
        long startNanos = System.nanoTime();
        Iterator<byte[]> remainingChunks = chunks.iterator();
        Ledger restored = new Ledger();
        restored.restore(
                new ChunkReader(() -> new ByteReader(remainingChunks.next())), Ledger.ProfileFormat.SEPARATE_CONTROLS);
        System.out.printf("restore of %d accounts: %d ms%n", restored.getAccountCount(), getElapsedMillis(startNanos));
    }

    private static long getAccountId(int index) {
        return 1 + (long) index * SHARD_COUNT;
    }

    private static long getElapsedMillis(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
