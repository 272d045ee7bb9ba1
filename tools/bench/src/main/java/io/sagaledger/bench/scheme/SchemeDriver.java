package io.sagaledger.bench.scheme;

import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.ExpiryProbe;
import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.client.Affinity;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.LineStream;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.load.Recorder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects the payers, the endpoints and the streams of {@code scheme} to the workers. */
final class SchemeDriver implements Scenario.Driver {
    private static final long MAX_OPENING_BALANCE = 20_000_000;
    private static final long PER_TRANSFER_LIMIT = 100_000;
    private static final long DAILY_LIMIT = 1_000_000_000_000L;

    /** Thousands of handshakes at once would exceed what a node allows connections without a token. */
    private static final int STREAMS_OPENED_AT_ONCE = 200;

    private static final Duration STREAM_OPEN_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration DELIVERY_IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final SchemeContext context;
    private final SchemeConfig config;
    private final @Nullable IsoPayments isoPayments;
    private final Scenario.Environment environment;
    private final List<Phase> phases;
    private final List<BankWorker> workers = new ArrayList<>();
    private final List<SentPayments> paymentsByWorker = new ArrayList<>();

    SchemeDriver(SchemeContext context, Scenario.Environment environment, List<Phase> phases) {
        this.context = context;
        this.environment = environment;
        this.phases = phases;
        config = context.config();
        isoPayments = config.iso20022() ? new IsoPayments(config) : null;
        var random = new SplittableRandom(
                config.seed() * GeneratorGroup.MAX_COUNT + config.group().index());
        for (int index = 0; index < config.workerCount(); index++) {
            workers.add(new BankWorker(context, environment.workers().getWorker(index), random.split()));
            paymentsByWorker.add(new SentPayments(new PaymentPlanner(config, index)));
        }
    }

    @Override
    public CreateAccount getAccountRequest(long accountId) {
        return new CreateAccount(
                accountId,
                config.currency(),
                config.getParticipantName(config.population().getAccountBank(accountId)),
                // The total issued in a currency has the limit of an id, and beyond half of it shards must borrow.
                Math.min(
                        MAX_OPENING_BALANCE,
                        AccountRange.MAX_ID
                                / 4
                                / config.group().count()
                                / config.accounts().count()),
                PER_TRANSFER_LIMIT,
                DAILY_LIMIT);
    }

    @Override
    public void prepareLoad() throws IOException, InterruptedException {
        if (config.aliases() != AliasUsage.NONE) {
            IbanRegistration.registerIbans(config.accounts(), environment.workers());
        }

        workers.forEach(worker -> worker.getLoadWorker().addTickListener(worker::runTimers));
        var address = new InetSocketAddress(
                config.approvalAddress().getHostString(),
                config.approvalAddress().getPort());
        int port = EndpointHandler.startServer(address, environment.workers(), workers);
        new BankRegistration(config, environment.admin()).registerEndpoints(port);
        if (config.caps() != CapUsage.NONE) {
            new BankCaps(config, environment.admin()).putCaps(getPeakRate());
        }
        if (config.group().count() > 1) {
            context.receipts()
                    .startSending(config.group()
                            .exchangeAddress(
                                    environment.admin(),
                                    config.currency(),
                                    new InetSocketAddress(address.getAddress(), port)));
        }
        environment.clients().health().enableHealthChecks();
        openStreams();
    }

    @Override
    public Activity createActivity(int workerIndex, Scenario.Run run) {
        BankWorker worker = workers.get(workerIndex);
        Recorder recorder = run.recorders().get(workerIndex);
        worker.getLoadWorker().getEventLoop().execute(() -> worker.startLoad(run.clock(), recorder));
        double peakRate = getPeakRate();
        var payers = new PayerClients(
                config.population().getBanks().size(),
                bank -> worker.getLoadWorker()
                        .createClient(ClientConfig.createForBank(
                                context.getToken(bank), bank.protocol(), context.getRequestAffinity(bank, peakRate))));
        var session = new PayerSession(
                paymentsByWorker.get(workerIndex),
                payers,
                new ArrayDeque<>(),
                context.lines(),
                context.faults(),
                config.caps(),
                recorder);
        worker.getLoadWorker()
                .addTickListener(_ -> session.unmeasuredPayments().removeIf(PaymentOperation::tryRecordLatency));
        double share = Arrays.stream(config.computePayerShares(workerIndex)).sum()
                / config.population().getOwnShare();
        RandomGenerator random = worker.getRandom();
        var payments = new PaymentTraffic(
                session,
                new ArrivalSchedule(
                        phases, share / PaymentPlanner.MEAN_REQUEST_SIZE, run.clock(), random::nextExponential));
        var reads = new ReadTraffic(
                session, new ArrivalSchedule(phases, share, run.clock(), random::nextExponential), random);
        return nowNanos -> {
            boolean readsFinished = reads.advanceTo(nowNanos);
            return payments.advanceTo(nowNanos) && readsFinished;
        };
    }

    /** Returns the highest rate of all generators together. */
    private double getPeakRate() {
        return phases.stream()
                        .mapToDouble(phase -> phase.rate() * phase.bursts().factor())
                        .max()
                        .orElseThrow()
                / config.population().getOwnShare();
    }

    @Override
    public @Nullable ExpectedSaga getExpectedSaga(int workerIndex, long sagaIndex) {
        return paymentsByWorker.get(workerIndex).getExpectedSaga(sagaIndex);
    }

    @Override
    public void checkLookup(ExpectedSaga expected, Result lookup) {
        PaymentReference reference =
                lookup.status == Result.OK ? context.lines().checkAnswer(lookup, System.nanoTime()) : null;
        if (reference != null && expected.outcome().observation() == Observation.UNKNOWN) {
            paymentsByWorker.get(reference.workerIndex()).recordAnswer(reference.sequence(), lookup);
        }
    }

    @Override
    public void checkExpiry(DeadlineChecker deadlines) throws IOException, InterruptedException {
        new ExpiryProbe(environment.workers(), deadlines).checkExpiry(config.accounts());
    }

    @Override
    public void checkEndpointCalls() throws IOException, InterruptedException {
        if (config.caps() != CapUsage.NONE) {
            new BankCaps(config, environment.admin()).checkExposures(context.violationLog());
        }
        GeneratorGroup group = config.group();
        var checker = new DeliveryChecker(
                group, context.records(), context.lines(), context.violationLog(), DELIVERY_IDLE_TIMEOUT);
        for (int workerIndex = 0; workerIndex < config.workerCount(); workerIndex++) {
            SentPayments payments = paymentsByWorker.get(workerIndex);
            for (long sequence = 0; sequence < payments.getPaymentCount(); sequence++) {
                checker.checkPayment(workerIndex, sequence, payments.getOutcome(sequence));
            }
        }
        // The others need this generator's streams until their checks end, and its endpoint until their posts end.
        group.waitForAll(environment.admin(), config.currency(), "deliveries");
        context.receipts().stopSending();
        group.waitForAll(environment.admin(), config.currency(), "receipts");
    }

    @Override
    public void cleanUp() throws IOException, InterruptedException {
        workers.forEach(worker -> worker.getLoadWorker().getEventLoop().execute(worker::stopStreams));
        new BankRegistration(config, environment.admin()).disableApprovals();
        if (config.caps() != CapUsage.NONE) {
            new BankCaps(config, environment.admin()).deleteCaps();
        }
    }

    /** Opens this generator's event and message streams. Consecutive streams get different workers. */
    private void openStreams() throws IOException, InterruptedException {
        String cursor = environment.admin().getLatestEventCursor();
        int generatorIndex = config.group().index();
        List<LineStream> opening = new ArrayList<>();
        int streamCount = 0;
        for (Bank bank : config.population().getBanks()) {
            for (int partition : BankRoles.listParts(bank.roles().followers(), generatorIndex)) {
                BankWorker worker = workers.get(streamCount++ % workers.size());
                opening.add(worker.openStream(
                        bank,
                        // The last nodes in the bank's order, because its message streams have the first.
                        context.getHomeAffinity(bank, -1 - partition),
                        new EventStream(bank, partition, worker, cursor)));
            }
            for (int part : BankRoles.listParts(bank.pulls() ? bank.roles().receivers() : List.of(), generatorIndex)) {
                for (int siteIndex = 0; siteIndex < context.cluster().getSites().size(); siteIndex++) {
                    opening.add(openMessageStream(bank, siteIndex, part, workers.get(streamCount++ % workers.size())));
                }
            }
            if (opening.size() >= STREAMS_OPENED_AT_ONCE) {
                waitUntilOpen(opening);
            }
        }
        waitUntilOpen(opening);
    }

    private LineStream openMessageStream(Bank bank, int siteIndex, int part, BankWorker worker) {
        Affinity affinity = context.createAffinity(bank, siteIndex, part);
        FailoverClient client = worker.getLoadWorker()
                .createClient(ClientConfig.createForBank(context.getToken(bank), Protocol.BATCH, affinity));
        IsoBank isoBank = isoPayments == null
                ? null
                : new IsoBank(
                        bank,
                        worker,
                        isoPayments,
                        worker.getLoadWorker()
                                .createClient(ClientConfig.createForBank(
                                        context.getToken(bank), Protocol.ISO20022, affinity)));
        List<Node> siteNodes = affinity.nodes().stream()
                .filter(node -> node.siteIndex() == siteIndex)
                .toList();
        return worker.openStream(
                bank, new Affinity(siteIndex, siteNodes), new MessageStream(bank, worker, client, isoBank));
    }

    /** Empties {@code streams}. */
    private static void waitUntilOpen(List<LineStream> streams) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + STREAM_OPEN_TIMEOUT.toNanos();
        while (!streams.isEmpty()) {
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException("a bank's stream did not open within %d s: %s"
                        .formatted(
                                STREAM_OPEN_TIMEOUT.toSeconds(),
                                streams.getFirst().findFailure()));
            }
            Thread.sleep(POLL_INTERVAL);
            streams.removeIf(stream -> stream.findFailure() == null);
        }
    }
}
