package io.sagaledger.bench.workload;

import io.sagaledger.approval.ApprovalEndpoint;
import io.sagaledger.approval.Decision;
import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.ExpiryProbe;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ApiRequest.DecideHold;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.BulkJob;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.LoadWorker;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.bench.report.PreloadReport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects a generated workload's traffic, holds and approval endpoints to the workers. */
final class WorkloadDriver implements Scenario.Driver {
    /** Small enough that 400 M accounts stay below the cap on a currency's total. */
    private static final long OPENING_BALANCE = 20_000_000;

    private static final long HOT_ACCOUNT_OPENING_BALANCE = 1_000_000_000_000L;
    private static final long DAILY_LIMIT = HOT_ACCOUNT_OPENING_BALANCE;
    private static final int ENTRY_PAGER_COUNT = 4;
    /** A site that is about to be cut off gets its verdicts at once, so that some are uncommitted at the fault. */
    private static final double ZOMBIE_LEAD_SECONDS = 0.5;

    record Participant(String name, OperatorApi.Credentials credentials, SagaRegistry sagas) {}

    private final WorkloadConfig config;
    private final Scenario.Environment environment;
    private final List<Participant> participants;
    private final List<Phase> phases;
    private final List<Fault> faults;

    private final InstantApprovals instantApprovals = new InstantApprovals();
    private final LongAdder completedTransferCount = new LongAdder();
    private final List<String> participantsWithEndpoints = new ArrayList<>();

    /** Used only by the flooding worker. */
    private final List<String> floodedTransferIds = new ArrayList<>();
    /** The endpoints listen before the load starts, and their trackers exist only from then on. */
    private final Map<Integer, ApprovalTracker> trackersByWorker = new ConcurrentHashMap<>();

    WorkloadDriver(
            WorkloadConfig config,
            Scenario.Environment environment,
            List<Participant> participants,
            List<Phase> phases,
            List<Fault> faults) {
        this.config = config;
        this.environment = environment;
        this.participants = participants;
        this.phases = phases;
        this.faults = faults;
    }

    @Override
    public CreateAccount getAccountRequest(long accountId) {
        return new CreateAccount(
                accountId,
                config.currency(),
                participants.get(config.getParticipantIndex(accountId)).name(),
                computeOpeningBalance(accountId),
                SagaPlanner.PER_TRANSFER_LIMIT,
                DAILY_LIMIT);
    }

    /** Under any skew, the payer of a rank makes at most {@code 1 / rank} of its participant's payments. */
    private long computeOpeningBalance(long accountId) {
        if (accountId == config.getHotAccountId()) {
            return HOT_ACCOUNT_OPENING_BALANCE;
        }
        return config.payerSkew() == 0
                ? OPENING_BALANCE
                : Math.max(OPENING_BALANCE, HOT_ACCOUNT_OPENING_BALANCE / config.getPayerRank(accountId));
    }

    @Override
    public void prepareLoad() throws IOException, InterruptedException {
        openInitialHolds();
        createFloodedTransfers();
        for (int index = 0; index < participants.size(); index++) {
            if (config.needsApproval(index) || config.workload() == Workload.INSTANT) {
                startEndpoint(index);
            }
        }
    }

    @Override
    public Activity createActivity(int workerIndex, Scenario.Run run) {
        Session session = createSession(workerIndex, run);
        Flood flood = config.findFlood(workerIndex);
        if (flood != null) {
            return createFloodActivity(flood, session, run.clock());
        }
        ApprovalTracker tracker = null;
        if (config.needsApproval(workerIndex)) {
            var rules = new VerdictRules(
                    config.workload(), run.takeovers()::haveLostSitesReturned, site -> isZombieSite(site, run.clock()));
            tracker = new ApprovalTracker(session, rules);
            trackersByWorker.put(workerIndex, tracker);
        }
        var traffic = new SagaTraffic(
                config,
                session,
                new ArrivalSchedule(phases, config.getRateShare(workerIndex), run.clock()),
                tracker,
                completedTransferCount);
        var holdDecider = new HoldDecider(session);
        List<EntryPager> pagers = Stream.generate(() -> new EntryPager(
                        session, config.getHotAccountId(), run.clock().startNanos()))
                .limit(config.workload().hasHotAccount() && workerIndex == 0 ? ENTRY_PAGER_COUNT : 0)
                .toList();
        return nowNanos -> {
            holdDecider.submitDecisions(nowNanos);
            pagers.forEach(pager -> pager.submitPage(nowNanos));
            return traffic.advanceTo(nowNanos);
        };
    }

    @Override
    public PreloadReport preloadKeys(long keyCount, Consumer<String> progress) throws IOException {
        List<SagaRegistry> sagas = participants.stream().map(Participant::sagas).toList();
        return new KeyPreloader(environment, sagas).preloadKeys(keyCount, progress);
    }

    @Override
    public @Nullable ExpectedSaga getExpectedSaga(int workerIndex, long sagaIndex) {
        return participants.get(workerIndex).sagas().getExpectedSaga(sagaIndex);
    }

    @Override
    public void checkExpiry(DeadlineChecker deadlines) throws IOException, InterruptedException {
        new ExpiryProbe(environment.workers(), deadlines).checkExpiry(config.accounts());
    }

    @Override
    public void checkEndpointCalls() throws InterruptedException {
        if (config.workload() == Workload.INSTANT) {
            instantApprovals.checkCallCounts(completedTransferCount.sum(), environment.violationLog());
        }
    }

    @Override
    public void cleanUp() throws IOException, InterruptedException {
        for (String participant : participantsWithEndpoints) {
            environment.admin().setApprovalUrls(participant, null, config.workload() == Workload.INSTANT);
        }
        releaseHolds();
    }

    /** {@link OpenHolds} lacks the holds whose creation or decision went unanswered, so this looks up every unfinished one. */
    private void releaseHolds() throws IOException {
        environment.workers().runBulkJobs(workerIndex -> (sagaIndex, job) -> {
            ExpectedSaga saga = getExpectedSaga(workerIndex, sagaIndex);
            if (saga != null
                    && saga.request().mode() == SagaMode.HOLD
                    && !saga.outcome().observation().isTerminal()) {
                job.submitRequest(
                        new GetTransfer(saga.request().payer(), saga.request().key()),
                        result -> rejectIfHeld(result, job));
            }
            return saga != null;
        });
    }

    private static void rejectIfHeld(Result hold, BulkJob job) {
        if (hold.state == SagaState.HELD) {
            job.submitRequest(new DecideHold(hold.transferId, false, 0), result -> {
                if (!result.state.isTerminal()) {
                    job.failJob("transfer=%s was not released: %s".formatted(hold.transferId, result));
                }
            });
        }
    }

    private Activity createFloodActivity(Flood flood, Session session, RunClock clock) {
        var schedule = new ArrivalSchedule(flood.createPhases(phases), 1, clock);
        return switch (flood.kind()) {
            case WRITES, HOLDS -> new SagaTraffic(config, session, schedule, null, completedTransferCount);
            case ACCOUNTS, DECISIONS, ENTRIES -> new RequestFlood(config, flood, session, schedule, floodedTransferIds);
        };
    }

    /** Completes the transfers whose entries or decisions are flooded. Each adds two entries, so they fill one page. */
    private void createFloodedTransfers() throws IOException {
        environment.workers().runBulkJobs(workerIndex -> (transferIndex, job) -> {
            boolean needed = config.floodsWith(workerIndex, Flood.Kind.ENTRIES)
                    || config.floodsWith(workerIndex, Flood.Kind.DECISIONS);
            if (!needed || transferIndex >= RequestFlood.PAGE_SIZE / 2) {
                return false;
            }
            SagaRegistry sagas = participants.get(workerIndex).sagas();
            SagaPlan plan = sagas.planNextSaga();
            job.submitRequest(plan.request(), result -> {
                sagas.recordCreation(plan, result);
                // Any other participant's reject gets 403.
                boolean ownsPayee = config.getParticipantIndex(plan.request().payee()) == workerIndex;
                if (result.state == SagaState.COMPLETED && ownsPayee) {
                    floodedTransferIds.add(result.transferId);
                }
            });
            return true;
        });
    }

    private Session createSession(int workerIndex, Scenario.Run run) {
        int payerParticipantIndex = config.workload() == Workload.HOT_PAYER ? 0 : workerIndex;
        String token = participants.get(payerParticipantIndex).credentials().token();
        var clientConfig = new ClientConfig(
                token,
                config.protocol(),
                config.workload() == Workload.STORM_EXPIRY,
                ClientConfig.LOAD_SILENCE_TIMEOUT,
                ClientConfig.LOAD_OPERATION_TIMEOUT);
        LoadWorker worker = environment.workers().getWorker(workerIndex);
        FailoverClient client = config.findFlood(workerIndex) == null
                ? worker.createClient(clientConfig)
                : worker.createIsolatedClient(clientConfig);
        return new Session(
                participants.get(workerIndex).sagas(), client, run.recorders().get(workerIndex));
    }

    private void openInitialHolds() throws IOException {
        environment.workers().runBulkJobs(workerIndex -> (holdIndex, job) -> {
            if (holdIndex >= config.getInitialHoldsPerWorker()) {
                return false;
            }
            SagaRegistry sagas = participants.get(workerIndex).sagas();
            SagaPlan plan = sagas.planNextSaga();
            job.submitRequest(plan.request(), result -> {
                sagas.recordCreation(plan, result);
                sagas.getOpenHolds().drainInbox();
                if (result.state != SagaState.HELD) {
                    job.failJob("request=%s did not open a hold: %s".formatted(plan.request(), result));
                }
            });
            return true;
        });
    }

    /** The endpoint closes with the worker's event loop. */
    private void startEndpoint(int workerIndex) throws IOException, InterruptedException {
        Participant participant = participants.get(workerIndex);
        String host = config.approvalAddress().getHostString();
        int firstPort = config.approvalAddress().getPort();
        boolean instant = config.workload() == Workload.INSTANT;
        var endpoint = new ApprovalEndpoint(
                environment.workers().getWorker(workerIndex).getEventLoop(),
                new InetSocketAddress(host, firstPort == 0 ? 0 : firstPort + workerIndex),
                participant.credentials().signingSecret(),
                instant
                        ? instantApprovals
                        : request -> trackersByWorker.containsKey(workerIndex)
                                ? trackersByWorker.get(workerIndex).decideTransfer(request)
                                : Decision.UNDECIDED,
                verdict -> Objects.requireNonNull(trackersByWorker.get(workerIndex))
                        .sendVerdict(verdict));
        environment
                .admin()
                .setApprovalUrls(
                        participant.name(), "http://%s:%d/approvals".formatted(host, endpoint.getPort()), instant);
        participantsWithEndpoints.add(participant.name());
    }

    private boolean isZombieSite(String site, RunClock clock) {
        double nowSeconds = clock.toReportSeconds(System.nanoTime());
        for (Fault fault : faults) {
            double elapsedSeconds = nowSeconds - fault.atSeconds();
            if (elapsedSeconds > -ZOMBIE_LEAD_SECONDS
                    && elapsedSeconds < Workload.ZOMBIE_OUTAGE_SECONDS
                    && fault.startsOutage()
                    && fault.targets().contains(site)) {
                return true;
            }
        }
        return false;
    }
}
