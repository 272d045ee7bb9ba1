package io.sagaledger.engine;

import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures one thread that applies transfers to the 20 shards of a node, then snapshots. History records are counted and
 * discarded. {@code docs/internals/state-machine.md} has the command. With a leg count as its argument, it measures splits instead.
 */
final class ApplyBenchmark implements HistoryWriter {
    private static final Sharding SHARDING = new Sharding(20);
    private static final long ACCOUNT_COUNT = 20 * 667_000L;
    private static final int TRANSFERS_PER_ROUND = 2_000;
    private static final int ROUNDS_PER_RUN = 1_000;
    /** Keeps 20,000 sagas in flight, as 100,000 transfers/s at 200 ms do. */
    private static final int MESSAGE_DELAY_ROUNDS = 5;

    private static final int PREFETCH_BATCH_SIZE = 128;
    private static final int HOLD_COUNT = 1_000_000;

    private final PaymentMachine[] machines = new PaymentMachine[SHARDING.shardCount()];
    private final ByteWriter[][] inboxes = new ByteWriter[MESSAGE_DELAY_ROUNDS + 1][SHARDING.getGroupCount()];
    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] historyBytes = new long[SHARDING.shardCount()];
    private int round;
    private int shard;

    public static void main(String[] arguments) {
        ApplyBenchmark benchmark = new ApplyBenchmark();
        benchmark.createAccounts();
        int legCount = arguments.length == 0 ? 1 : Integer.parseInt(arguments[0]);
        for (int run = 0; run < 6; run++) {
            benchmark.measureTransfers(legCount);
        }
        if (arguments.length > 0) {
            return;
        }
        benchmark.measureSnapshot();
        benchmark.createHolds();
        benchmark.measureSnapshot();
    }

    private void createAccounts() {
        Arrays.stream(inboxes).forEach(writers -> Arrays.setAll(writers, _ -> new ByteWriter()));
        Arrays.setAll(
                machines,
                index -> new PaymentMachine(
                        new MachineState(new SagaConfig(index, SHARDING, 1), this::handleEffect), this));
        Arrays.stream(machines).forEach(machine -> machine.activateFeatureLevel(FeatureLevel.LATEST));
        var fee = new Message.SettingsChange(new PutFee("EUR", new Settings.FeeSchedule(2, 25)));
        Arrays.stream(machines).forEach(machine -> machine.applyMessage(SHARDING.getControlShard(), fee));
        long heapBytes = measureHeapBytes();
        for (long account = 1; account <= ACCOUNT_COUNT; account++) {
            shard = SHARDING.getShard(account);
            machines[shard].applyWrite(
                    Principal.OPERATOR,
                    new CreateAccount(account, "EUR", null, 100_000_000, new Limits(1_000_000, 10_000_000)),
                    false);
        }
        System.out.printf("heap: %d B/account%n", (measureHeapBytes() - heapBytes) / ACCOUNT_COUNT);
    }

    /** Measures plain transfers if {@code legCount} is 1, and otherwise the legs of splits. */
    private void measureTransfers(int legCount) {
        long initialBytes = Arrays.stream(historyBytes).sum();
        long elapsedNanos = 0;
        for (int count = 0; count < ROUNDS_PER_RUN; count++, round++) {
            List<List<Request>> writes = Stream.<List<Request>>generate(ArrayList::new)
                    .limit(machines.length)
                    .toList();
            for (int index = 0; index < TRANSFERS_PER_ROUND / legCount; index++) {
                long payer = 1 + random.nextLong(ACCOUNT_COUNT);
                writes.get(SHARDING.getShard(payer))
                        .add(legCount == 1 ? createTransfer(payer, false) : createSplit(payer, legCount));
            }
            long startNanos = System.nanoTime();
            for (shard = 0; shard < machines.length; shard++) {
                applyEntry(writes.get(shard));
            }
            elapsedNanos += System.nanoTime() - startNanos;
        }
        long transferCount = (long) ROUNDS_PER_RUN * (TRANSFERS_PER_ROUND / legCount) * legCount;
        System.out.printf(
                "apply: %d ns/transfer, history: %d B/transfer%n",
                elapsedNanos / transferCount, (Arrays.stream(historyBytes).sum() - initialBytes) / transferCount);
    }

    private void applyEntry(List<Request> writes) {
        PaymentMachine machine = machines[shard];
        machine.beginEntry(1_800_000_000_000L + 20L * round, 1, 3);
        ByteWriter inbox = inboxes[round % inboxes.length][shard];
        IntArrayList sourceShards = new IntArrayList();
        List<Message> messages = new ArrayList<>();
        for (ByteReader reader = new ByteReader(inbox.getArray(), 0, inbox.size()); reader.hasRemaining(); ) {
            sourceShards.add(reader.readByte());
            messages.add(MessageCodec.readMessage(reader.readSlice()));
        }
        for (int index = 0; index < writes.size(); index++) {
            if (index % PREFETCH_BATCH_SIZE == 0) {
                machine.prefetchCommands(getBatch(writes, index), List.of());
            }
            machine.applyWrite(Principal.OPERATOR, writes.get(index), false);
        }
        for (int index = 0; index < messages.size(); index++) {
            if (index % PREFETCH_BATCH_SIZE == 0) {
                machine.prefetchCommands(List.of(), getBatch(messages, index));
            }
            machine.applyMessage(sourceShards.get(index), messages.get(index));
        }
        inbox.clear();
    }

    private static <T> List<T> getBatch(List<T> commands, int start) {
        return commands.subList(start, Math.min(commands.size(), start + PREFETCH_BATCH_SIZE));
    }

    private void createHolds() {
        long heapBytes = measureHeapBytes();
        double[] millis = IntStream.range(0, HOLD_COUNT / 1_000)
                .mapToDouble(_ -> applyThousandHolds())
                .sorted()
                .toArray();
        System.out.printf(
                "heap: %d B/hold, 1,000 holds: median %.1f ms, p99 %.1f ms, max %.1f ms%n",
                (measureHeapBytes() - heapBytes) / HOLD_COUNT,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                millis[millis.length - 1]);
    }

    /** Returns the elapsed milliseconds. */
    private double applyThousandHolds() {
        shard = 0;
        List<Request> holds = random.longs(1, ACCOUNT_COUNT)
                .filter(id -> SHARDING.getShard(id) == 0)
                .limit(1_000)
                .<Request>mapToObj(id -> createTransfer(id, true))
                .toList();
        return measureMillis(() -> applyEntry(holds));
    }

    private void measureSnapshot() {
        for (int run = 0; run < 3; run++) {
            Snapshot[] snapshot = new Snapshot[1];
            ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
            System.out.printf(
                    "snapshot: capture %.1f ms, next 1,000 holds %.1f ms, write %.0f ms, %d B, restore %.0f ms%n",
                    measureMillis(() -> snapshot[0] = machines[0].takeSnapshot()),
                    applyThousandHolds(),
                    measureMillis(
                            () -> snapshot[0].writeChunks(chunk -> chunks.add(new ByteReader(chunk.toByteArray())))),
                    chunks.stream().mapToLong(ByteReader::getRemaining).sum(),
                    measureMillis(() -> new DetachedState(new SagaConfig(0, SHARDING, 1), chunks::remove)));
        }
    }

    private Request createTransfer(long payer, boolean hold) {
        return new CreateTransfer(
                payer,
                new UUID(random.nextLong(), random.nextLong()).toString(),
                hold ? payer : 1 + random.nextLong(ACCOUNT_COUNT),
                1 + random.nextLong(10_000),
                10_000,
                null,
                hold,
                true);
    }

    private Request createSplit(long payer, int legCount) {
        List<GroupLeg> legs = IntStream.range(0, legCount)
                .mapToObj(index -> new GroupLeg(
                        index,
                        payer,
                        1 + random.nextLong(ACCOUNT_COUNT),
                        1 + random.nextLong(10_000),
                        "EUR",
                        Principal.OPERATOR.participantId()))
                .toList();
        return new CreateTransferGroup(
                new UUID(random.nextLong(), random.nextLong()).toString(), legs, 10_000, null, Metadata.of(Map.of()));
    }

    private static double measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Override
    public long appendRecord(ByteWriter record) {
        long offset = getNextOffset();
        historyBytes[shard] += record.size();
        return offset;
    }

    @Override
    public long appendIndexed(long keyHash, ByteWriter record) {
        return appendRecord(record);
    }

    @Override
    public long appendRow(int rowType, long[] row, int rowWidth) {
        return appendIndexedRow(0, rowType, row, rowWidth, new byte[0]);
    }

    @Override
    public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
        long offset = getNextOffset();
        historyBytes[shard] += 2L * rowWidth + content.length;
        return offset;
    }

    @Override
    public long getNextOffset() {
        return 1 + historyBytes[shard];
    }

    private void handleEffect(Effect effect) {
        if (effect instanceof Effect.SendMessage(int destinationShard, ByteWriter message, var _)) {
            ByteWriter inbox = inboxes[(round + MESSAGE_DELAY_ROUNDS) % inboxes.length][destinationShard];
            inbox.writeByte(shard);
            inbox.writeBytes(message.getArray(), 0, message.size());
        }
    }
}
