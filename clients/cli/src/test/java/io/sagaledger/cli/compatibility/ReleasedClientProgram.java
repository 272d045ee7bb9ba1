package io.sagaledger.cli.compatibility;

import io.sagaledger.client.Account;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A user's program, which {@link ReleasedBinariesTest} runs from this source file on the Java client of a release, with default settings.
 * It pays until its standard input closes, and then checks the ledger at every node. It fails if any operation does.
 */
final class ReleasedClientProgram {
    static final int ACCOUNT_COUNT = 100;
    static final long OPENING_BALANCE = 1_000_000_000;
    static final String STARTED_LINE = "started";

    private static final int THREAD_COUNT = 200;
    private static final int WARM_UP_TRANSFER_COUNT = 1_000;
    private static final int RETRY_WINDOW_SIZE = 10_000;
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(30);

    private final Map<NewTransfer, String> transferIds = new ConcurrentHashMap<>();
    private final Map<Long, Long> balanceChanges = new ConcurrentHashMap<>();
    private volatile boolean stopped;
    private long lastCompletionNanos = System.nanoTime();
    private long maxOutageNanos;

    private ReleasedClientProgram() {}

    /** The arguments are the operator's token and the URLs of the nodes. */
    public static void main(String[] arguments) throws Exception {
        List<URI> nodes = Stream.of(arguments).skip(1).map(URI::create).toList();
        var program = new ReleasedClientProgram();
        try (var client = new SagaledgerClient(new ClientConfig(nodes, arguments[0]))) {
            program.runLoad(client);
        }
        for (URI node : nodes) {
            try (var client = new SagaledgerClient(new ClientConfig(List.of(node), arguments[0]))) {
                program.checkLedger(client);
            }
        }
        Duration outage = Duration.ofNanos(program.maxOutageNanos);
        System.out.printf("transferCount=%d outageMillis=%d%n", program.transferIds.size(), outage.toMillis());
        checkEqual("outage within " + MAX_OUTAGE, true, outage.compareTo(MAX_OUTAGE) <= 0);
    }

    private void runLoad(SagaledgerClient client) throws Exception {
        List<Future<?>> loops = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            LongStream.range(0, THREAD_COUNT)
                    .forEach(seed -> loops.add(executor.submit(() -> sendTransfers(client, seed))));
            System.in.readAllBytes();
            stopped = true;
        }
        for (Future<?> loop : loops) {
            loop.get();
        }
    }

    private void sendTransfers(SagaledgerClient client, long seed) {
        Random random = new Random(seed);
        for (int index = 0; !stopped; index++) {
            long payer = 1 + random.nextLong(ACCOUNT_COUNT);
            long payee = 1 + (payer + random.nextLong(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
            var request = new NewTransfer(seed + "-" + index, payer, payee, 1 + random.nextLong(1_000));
            Transfer transfer = client.createTransfer(request).join();
            checkEqual("state of " + transfer, Transfer.State.COMPLETED, transfer.state());
            recordCompletion(request, transfer.id());
        }
    }

    private synchronized void recordCompletion(NewTransfer request, String id) {
        long nowNanos = System.nanoTime();
        maxOutageNanos = Math.max(maxOutageNanos, nowNanos - lastCompletionNanos);
        lastCompletionNanos = nowNanos;
        balanceChanges.merge(request.payer(), -request.amount(), Long::sum);
        balanceChanges.merge(request.payee(), request.amount(), Long::sum);
        transferIds.put(request, id);
        if (transferIds.size() == WARM_UP_TRANSFER_COUNT) {
            System.out.println(STARTED_LINE);
        }
    }

    private void checkLedger(SagaledgerClient client) {
        transferIds.entrySet().stream()
                .gather(Gatherers.windowFixed(RETRY_WINDOW_SIZE))
                .forEach(window -> checkRetries(client, window));
        for (Account account :
                client.getAccounts(List.copyOf(balanceChanges.keySet())).join()) {
            checkEqual("balance of " + account, OPENING_BALANCE + balanceChanges.get(account.id()), account.balance());
        }
    }

    private static void checkRetries(SagaledgerClient client, List<Map.Entry<NewTransfer, String>> originals) {
        originals.stream()
                .map(original -> client.createTransfer(original.getKey())
                        .thenAccept(retry -> checkEqual("id of " + original.getKey(), original.getValue(), retry.id())))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void checkEqual(String name, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("%s is %s, expected %s".formatted(name, actual, expected));
        }
    }
}
