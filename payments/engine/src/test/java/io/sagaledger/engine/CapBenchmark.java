package io.sagaledger.engine;

import com.sun.management.ThreadMXBean;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures what net debit caps add to one thread that applies attested transfers between 3,000 banks of Zipf-distributed sizes. Arguments: the
 * shard count, the transfers per second of log time, and each bank's headroom in seconds of its debits, or -1 for no caps.
 */
final class CapBenchmark {
    private static final int BANK_COUNT = 3_000;
    private static final int ACCOUNTS_PER_BANK = 1_000;

    /** Gives the largest bank 45% of the transfers. */
    private static final double ZIPF_EXPONENT = 1.62;

    private static final long MAX_AMOUNT = 2_000;
    private static final int ROUND_MILLIS = 20;
    private static final int MESSAGE_DELAY_ROUNDS = 4;
    private static final int TRANSFERS_PER_RUN = 2_000_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Sharding sharding;
    private final PaymentMachine[] machines;
    private final ByteWriter[][] inboxes;
    private final double[] cumulativeWeights = IntStream.rangeClosed(1, BANK_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    private final SplittableRandom random = new SplittableRandom(1);
    private int round;
    private int shard;
    private long capMessageCount;
    private long waitCount;

    private CapBenchmark(int shardCount) {
        sharding = new Sharding(shardCount);
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        inboxes = new ByteWriter[MESSAGE_DELAY_ROUNDS + 1][sharding.getGroupCount()];
        Arrays.stream(inboxes).forEach(writers -> Arrays.setAll(writers, _ -> new ByteWriter()));
        machines = new PaymentMachine[shardCount];
        Arrays.setAll(
                machines,
                index -> new PaymentMachine(
                        new MachineState(new SagaConfig(index, sharding, 1), this::handleEffect),
                        new ApplyBenchmark()));
        Arrays.stream(machines).forEach(machine -> machine.activateFeatureLevel(FeatureLevel.LATEST));
    }

    public static void main(String[] arguments) {
        var benchmark = new CapBenchmark(Integer.parseInt(arguments[0]));
        int rate = Integer.parseInt(arguments[1]);
        double headroomSeconds = Double.parseDouble(arguments[2]);
        benchmark.createBanks();
        if (headroomSeconds >= 0) {
            benchmark.putCaps(rate * headroomSeconds * MAX_AMOUNT / 2);
        }
        for (int run = 0; run < 5; run++) {
            benchmark.measureTransfers(rate * ROUND_MILLIS / 1_000);
        }
    }

    private void createBanks() {
        IntStream.range(0, BANK_COUNT)
                .forEach(bank -> changeSettings(new PutParticipant("b" + bank, Patch.ofAbsent(), "secret")));
        for (long account = 1; account <= (long) BANK_COUNT * ACCOUNTS_PER_BANK; account++) {
            shard = sharding.getShard(account);
            machines[shard].applyWrite(
                    Principal.OPERATOR,
                    new CreateAccount(
                            account, "EUR", "b" + (account - 1) / ACCOUNTS_PER_BANK, 1_000_000_000, Limits.NONE),
                    false);
        }
    }

    private void putCaps(double totalHeadroom) {
        long startNanos = System.nanoTime();
        for (int bank = 0; bank < BANK_COUNT; bank++) {
            double share = Math.pow(bank + 1, -ZIPF_EXPONENT) / cumulativeWeights[BANK_COUNT - 1];
            changeSettings(new PutCap("b" + bank, "EUR", Math.max(MAX_AMOUNT, (long) (share * totalHeadroom))));
        }
        IntStream.range(0, 10 * MESSAGE_DELAY_ROUNDS).forEach(_ -> applyRound(0));
        System.out.printf(
                "setting all caps: %d ms, %d messages%n",
                (System.nanoTime() - startNanos) / 1_000_000, capMessageCount);
    }

    private void changeSettings(Request.SettingsWrite write) {
        for (shard = 0; shard < machines.length; shard++) {
            machines[shard].applyMessage(sharding.getControlShard(), new Message.SettingsChange(write));
        }
    }

    private void measureTransfers(int transfersPerRound) {
        long initialDeclineCount = countDeclines();
        capMessageCount = 0;
        waitCount = 0;
        long[] totals = new long[2];
        int roundCount = TRANSFERS_PER_RUN / transfersPerRound;
        for (int count = 0; count < roundCount; count++) {
            long[] costs = applyRound(transfersPerRound);
            Arrays.setAll(totals, index -> totals[index] + costs[index]);
        }
        double transferCount = (double) roundCount * transfersPerRound;
        System.out.printf(
                "per transfer: %.0f ns, %.0f B allocated, %.4f messages of caps; %.3f%% waited, %.3f%% declined%n",
                totals[0] / transferCount,
                totals[1] / transferCount,
                capMessageCount / transferCount,
                100 * waitCount / transferCount,
                100 * (countDeclines() - initialDeclineCount) / transferCount);
    }

    private long countDeclines() {
        return Arrays.stream(machines)
                .mapToLong(machine -> machine.getStatistics().compensated())
                .sum();
    }

    /** Applies one entry to every shard, and returns the CPU nanoseconds and the allocated bytes of that. */
    private long[] applyRound(int transferCount) {
        Map<Integer, List<CreateTransfer>> writesByShard = Stream.generate(this::createTransfer)
                .limit(transferCount)
                .collect(Collectors.groupingBy(write -> sharding.getShard(write.account())));
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (shard = 0; shard < machines.length; shard++) {
            machines[shard].beginEntry(1_800_000_000_000L + (long) ROUND_MILLIS * round, 1, 3);
            for (CreateTransfer write : writesByShard.getOrDefault(shard, List.of())) {
                if (machines[shard].applyWrite(Principal.OPERATOR, write, true) instanceof ApplyResult.AwaitingState) {
                    waitCount++;
                }
            }
            ByteWriter inbox = inboxes[round % inboxes.length][shard];
            for (var reader = new ByteReader(inbox.getArray(), 0, inbox.size()); reader.hasRemaining(); ) {
                machines[shard].applyMessage(reader.readVarInt(), MessageCodec.readMessage(reader.readSlice()));
            }
            inbox.clear();
        }
        round++;
        return new long[] {
            THREADS.getCurrentThreadCpuTime() - startNanos, THREADS.getCurrentThreadAllocatedBytes() - startBytes
        };
    }

    private CreateTransfer createTransfer() {
        long payer = chooseAccount();
        long payee = chooseAccount();
        int payeeParticipantId = (int) ((payee - 1) / ACCOUNTS_PER_BANK) + 1;
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        return new CreateTransfer(payer, key, payee, 1 + random.nextLong(MAX_AMOUNT), 10_000, null, false, true)
                .withAttestation(new Response.Attestation(payeeParticipantId, CurrencyCodes.toNumber("EUR"), 0, 0));
    }

    private long chooseAccount() {
        int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[BANK_COUNT - 1]));
        return (position < 0 ? -position - 1L : position) * ACCOUNTS_PER_BANK + 1 + random.nextInt(ACCOUNTS_PER_BANK);
    }

    private void handleEffect(Effect effect) {
        if (effect instanceof Effect.SendMessage(int destinationShard, ByteWriter bytes, var message)
                && destinationShard < machines.length) {
            capMessageCount += message instanceof CapMessage ? 1 : 0;
            ByteWriter inbox = inboxes[(round + MESSAGE_DELAY_ROUNDS) % inboxes.length][destinationShard];
            inbox.writeVarLong(shard);
            inbox.writeBytes(bytes.getArray(), 0, bytes.size());
        }
    }
}
