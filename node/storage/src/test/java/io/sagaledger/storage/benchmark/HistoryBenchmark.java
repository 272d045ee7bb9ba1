package io.sagaledger.storage.benchmark;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.storage.ThreadedNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Compares appends and reads of rows with those of records of bytes, at the sizes of `peak`. Argument: an empty directory. */
public final class HistoryBenchmark {
    private static final int TRANSFER_COUNT = 200_000;
    private static final int READ_COUNT = 100_000;
    private static final int ROUND_COUNT = 5;

    /** The random bits in each column. */
    private static final int[][] ENTRY_BITS = {
        {26, 3, 11, 14, 11, 26, 4, 0, 8, 64}, {26, 8, 11, 16, 0, 26, 4, 6, 18, 64}, {19, 3, 11, 14, 0, 0}
    };

    private static final int[] TRANSFER_BITS = {0, 0, 6, 2, 6, 0, 4, 10, 26, 26, 3, 3, 0, 0, 11, 3, 0, 0, 0, 64, 64};

    private HistoryBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ThreadedNode node = new ThreadedNode(Path.of(arguments[0]), 0, (_, _) -> {});
        for (int round = 0; round < 2 * ROUND_COUNT; round++) {
            boolean rows = round % 2 == 1;
            ShardStore store = node.openShard(round);
            long[] offsets = new long[TRANSFER_COUNT * ENTRY_BITS.length];
            long appendNanos = measureCpuNanos(() -> appendTransfers(store, rows, offsets));
            node.waitUntilIdle();
            SplittableRandom random = new SplittableRandom(round);
            System.out.printf(
                    "%s: append %d ns, entry by offset %d ns, transfer by key %d ns, scan %d ns%n",
                    rows ? "rows" : "bytes",
                    appendNanos / TRANSFER_COUNT,
                    measureReads(node, store, reader -> reader.readRecord(offsets[random.nextInt(offsets.length)])),
                    measureReads(node, store, reader -> reader.findByKeyHash(random.nextInt(TRANSFER_COUNT))),
                    measureReads(node, store, new Consumer<>() {
                        private long offset;

                        @Override
                        public void accept(HistoryReader reader) {
                            offset = reader.scanIndexed(offset, 1).nextOffset();
                        }
                    }));
        }
    }

    /** The time includes generating the values. */
    private static void appendTransfers(ShardStore store, boolean rows, long[] offsets) {
        SplittableRandom random = new SplittableRandom(0);
        ByteWriter transfer = new ByteWriter();
        transfer.writeBytes(new byte[65]);
        ByteWriter entry = new ByteWriter();
        entry.writeBytes(new byte[23]);
        long[] row = new long[TRANSFER_BITS.length];
        byte[] noContent = {};
        for (int index = 0; index < TRANSFER_COUNT; index++) {
            for (int type = 0; type < ENTRY_BITS.length; type++) {
                fillRow(row, ENTRY_BITS[type], random);
                offsets[index * ENTRY_BITS.length + type] =
                        rows ? store.appendRow(1 + type, row, ENTRY_BITS[type].length) : store.appendRecord(entry);
            }
            fillRow(row, TRANSFER_BITS, random);
            if (rows) {
                store.appendIndexedRow(index, 1, row, row.length, noContent);
            } else {
                store.appendIndexed(index, transfer);
            }
        }
    }

    private static void fillRow(long[] row, int[] bitCounts, SplittableRandom random) {
        long bits = random.nextLong();
        for (int column = 0; column < bitCounts.length; column++) {
            row[column] = bitCounts[column] == 0 ? 1 : Long.rotateLeft(bits, 7 * column) >>> -bitCounts[column];
        }
    }

    private static long measureReads(ThreadedNode node, ShardStore store, Consumer<HistoryReader> read)
            throws InterruptedException {
        long[] nanos = {0};
        store.readHistory(
                reader -> measureCpuNanos(() -> {
                    for (int count = 0; count < READ_COUNT; count++) {
                        read.accept(reader);
                    }
                }),
                result -> nanos[0] = result / READ_COUNT,
                () -> {
                    throw new IllegalStateException("a history read failed");
                });
        node.waitUntilIdle();
        return nanos[0];
    }

    private static long measureCpuNanos(Runnable action) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        action.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
}
