package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.CreditRace;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Records a history: provisions accounts, runs concurrent clients, waits for every saga to end, and reads the final state. */
public final class Workload {
    /** Runs while the clients do; they stop when it returns. */
    public interface FaultPhase {
        void run() throws IOException, InterruptedException;
    }

    private static final int MAX_CONCURRENT_SCENARIOS = 600;
    private static final int RECALL_RACER_COUNT = 3;
    private static final int MAX_SPENDING_PAUSE_MILLIS = 200;
    private static final int MAX_RACE_PAUSE_MILLIS = 3_000;
    private static final Duration DELIVERY_INTERVAL = Duration.ofSeconds(7);
    private static final Duration EVENT_POLL_INTERVAL = Duration.ofSeconds(1);

    private final HttpApi api;
    private final HistoryFile history;
    private final WorkloadOptions options;
    private final RecordingClient client;
    private final Random random;
    private volatile boolean stopped;

    public Workload(HttpApi api, HistoryFile history, WorkloadOptions options) {
        this.api = api;
        this.history = history;
        this.options = options;
        this.client = new RecordingClient(api, history, false);
        this.random = new Random(options.seed());
    }

    public void recordHistory(FaultPhase faults) throws IOException, InterruptedException {
        try (ApprovalEndpoint endpoint =
                        new ApprovalEndpoint(options.approvalHost(), api, history, new Random(random.nextLong()));
                var puller =
                        new MessagePuller(api, history, new Random(options.seed()), endpoint::handlePulledMessage)) {
            Provisioner provisioner = new Provisioner(api);
            provisioner.createParticipants(endpoint);
            if (options.delivery() != WorkloadOptions.Delivery.PUSH) {
                provisioner.setDelivery(true);
            }
            puller.startStreams();
            var windows = new WindowCloser(provisioner, history, new Random(options.seed()));
            Setup setup = provisioner.createAccounts(options.seed(), options.outageAllowanceSeconds());
            history.appendEvent(setup);
            List<EventFollower> followers = Stream.of(Caller.PLAIN_BANK, Caller.APPROVING_BANK)
                    .map(caller -> new EventFollower(api, client, caller, new Random(random.nextLong())))
                    .toList();
            var racer = new CreditRacer(
                    api, history, new Random(random.nextLong()), setup.selectClosedPayee() + 1, endpoint);
            racer.createAccounts(provisioner);
            var cappedBank = new CappedBank(api, history, new Random(random.nextLong()));
            var aliasRacer = new AliasRacer(api, history, new Random(random.nextLong()), provisioner);
            var transactionRacer = new TransactionRacer(api, history, new Random(random.nextLong()), endpoint);
            List<RecallRacer> recallRacers = new ArrayList<>();
            while (recallRacers.size() < RECALL_RACER_COUNT) {
                recallRacers.add(new RecallRacer(api, history, new Random(random.nextLong())));
            }
            readEventsToEnd(followers);
            try (TaskGroup tasks = new TaskGroup(history)) {
                tasks.startTask(() -> windows.closeWindowsUntil(() -> stopped));
                tasks.startTask(() -> aliasRacer.runRounds(() -> stopped));
                recallRacers.forEach(recallRacer -> tasks.startTask(() -> recallRacer.runRounds(() -> stopped)));
                tasks.startTask(() -> transactionRacer.runRounds(() -> stopped));
                tasks.startTask(() -> {
                    cappedBank.sendRequests(() -> stopped);
                    cappedBank.payHeadroom();
                });
                runClients(setup, followers, racer, faults, provisioner);
            }
            if (options.delivery() != WorkloadOptions.Delivery.PUSH && puller.getMessageCount() == 0) {
                history.appendEvent(new RunFailure("the approving bank pulled no message"));
            }
            if (puller.getPresenceCount() == 0) {
                history.appendEvent(new RunFailure("no presence of the approving bank was recorded"));
            }
            waitUntilNothingIsHeld(setup);
            endpoint.awaitOutcomeNotices();
            readFinalState(setup);
            windows.recordStatements();
            provisioner.createAccount(
                    setup.selectMissingPayee(), setup.closedGroup().currency(), 0);
            readTransfersAsPayee(setup.selectMissingPayee());
            readEventsToEnd(followers);
        }
    }

    private void runClients(
            Setup setup, List<EventFollower> followers, CreditRacer racer, FaultPhase faults, Provisioner provisioner) {
        try (TaskGroup tasks = new TaskGroup(history)) {
            if (options.delivery() == WorkloadOptions.Delivery.ALTERNATING) {
                tasks.startTask(() -> alternateDelivery(provisioner));
            }
            tasks.startTask(() -> startScenarios(setup));
            for (CreditRace.Kind kind : CreditRace.Kind.values()) {
                tasks.startTask(() -> repeatRace(racer, kind));
            }
            followers.forEach(follower -> tasks.startTask(() -> followEvents(follower)));
            tasks.startTask(() -> {
                try {
                    faults.run();
                } finally {
                    stopped = true;
                }
            });
        }
    }

    /** The load is open-loop, so clients that wait for a paused node do not reduce the load on the others. */
    private void startScenarios(Setup setup) throws InterruptedException {
        Semaphore permits = new Semaphore(MAX_CONCURRENT_SCENARIOS);
        try (TaskGroup scenarios = new TaskGroup(history)) {
            while (!stopped) {
                permits.acquire();
                Scenario scenario = new Scenario(api, history, client, setup, random.nextLong());
                scenarios.startTask(() -> {
                    try {
                        scenario.sendRequests();
                    } finally {
                        permits.release();
                    }
                });
                Thread.sleep(Duration.ofSeconds(1).dividedBy(options.scenariosPerSecond()));
            }
        }
    }

    private void repeatRace(CreditRacer racer, CreditRace.Kind kind) throws InterruptedException {
        while (!stopped) {
            racer.runRound(kind);
            // Each restriction invalidates attestations, which most payments should have.
            Thread.sleep(random.nextInt(
                    kind == CreditRace.Kind.SPENDING ? MAX_SPENDING_PAUSE_MILLIS : MAX_RACE_PAUSE_MILLIS));
        }
    }

    private void alternateDelivery(Provisioner provisioner) throws InterruptedException {
        for (boolean pull = false; !stopped; pull = !pull) {
            Thread.sleep(DELIVERY_INTERVAL);
            try {
                provisioner.setDelivery(pull);
            } catch (IOException _) {
                // An outage has outlasted the attempts, and the bank serves both deliveries.
            }
        }
    }

    private void followEvents(EventFollower follower) throws InterruptedException {
        while (!stopped) {
            follower.pollEvents();
            Optional<Transfer> newest = follower.findNewestEvent();
            if (newest.isPresent()) {
                new SettlementReader(api, history, client, random).readEffects(newest.get());
            }
            Thread.sleep(EVENT_POLL_INTERVAL);
        }
    }

    /** Every open saga holds money. After a timeout, the final state shows the open sagas and fails P2. */
    private void waitUntilNothingIsHeld(Setup setup) throws InterruptedException {
        long deadlineMicros = Micros.readClock() + RecordingClient.RETRY_TIMEOUT_MICROS;
        while (Micros.readClock() < deadlineMicros) {
            Call cut = client.sendOnce(Request.createCut(setup.listAccounts()), api.chooseNode(random));
            if (cut.hasSucceeded() && cut.result().accounts().stream().allMatch(account -> account.held() == 0)) {
                return;
            }
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
    }

    private void readFinalState(Setup setup) {
        FinalStateReader reader = new FinalStateReader(api, history, random);
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (String site : setup.sites()) {
                tasks.startTask(() -> reader.readSite(site, client.listUsedKeys()));
                tasks.startTask(
                        () -> reader.readAccruedFees(site, setup.openGroup().currency()));
                tasks.startTask(() -> reader.readPositions(site));
                setup.listAccounts().forEach(account -> tasks.startTask(() -> reader.readAccount(site, account)));
            }
        }
    }

    private void readTransfersAsPayee(long payee) {
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (String id : client.listTransferIds(payee)) {
                Request read = Request.create(Operation.GET_TRANSFER, payee).withTransferId(id);
                tasks.startTask(() -> client.sendWithRetries(read, () -> api.chooseNode(random)));
            }
        }
    }

    private void readEventsToEnd(List<EventFollower> followers) {
        try (TaskGroup tasks = new TaskGroup(history)) {
            followers.forEach(follower -> tasks.startTask(follower::readToEnd));
        }
    }
}
