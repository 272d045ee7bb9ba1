package io.sagaledger.bench;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.check.EventFollower;
import io.sagaledger.bench.check.ExpectedBalances;
import io.sagaledger.bench.check.FinalCheck;
import io.sagaledger.bench.check.LedgerChecker;
import io.sagaledger.bench.check.WindowCloser;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.HistoryFile;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.FaultRunner;
import io.sagaledger.bench.cluster.MajorityOutages;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.cluster.ResourceMonitor;
import io.sagaledger.bench.cluster.ShardDirectory;
import io.sagaledger.bench.cluster.TargetCluster;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.load.WorkerPool;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.ViolationLog;
import io.sagaledger.bench.process.ChildResult;
import io.sagaledger.bench.process.GeneratorProcesses;
import io.sagaledger.bench.report.DiskReport;
import io.sagaledger.bench.report.LoadReport;
import io.sagaledger.bench.report.PreloadReport;
import io.sagaledger.bench.report.RateReport;
import io.sagaledger.bench.report.Report;
import io.sagaledger.bench.report.RunSettings;
import io.sagaledger.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one scenario against a cluster: creates the accounts, runs the load, checks every answer and builds the report. */
final class Benchmark {
    private static final Duration EVENT_CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    /** A write can wait 30 s for admission and 8 s for its commit. It would change balances after the lookup of its key had found nothing. */
    private static final Duration ABANDONED_REQUEST_LIFETIME = Duration.ofSeconds(38);

    private final BenchOptions options;
    private final Scenario scenario;
    private final TargetCluster cluster;
    private final PrintWriter progress;
    private final GeneratorProcesses processes;
    private final StageTimer stages;
    private final ViolationLog violationLog;
    private final MajorityOutages outages = new MajorityOutages();
    private final DeadlineChecker deadlines;
    private final ExpectedBalances balances;

    Benchmark(
            BenchOptions options,
            Scenario scenario,
            TargetCluster cluster,
            Duration sagaLimit,
            ViolationLog violationLog,
            PrintWriter progress,
            GeneratorProcesses processes) {
        this.processes = processes;
        this.violationLog = violationLog;
        deadlines = new DeadlineChecker(sagaLimit, outages, violationLog);
        this.options = options;
        this.scenario = scenario;
        this.cluster = cluster;
        this.progress = progress;
        stages = new StageTimer(progress);
        balances = new ExpectedBalances(scenario.getAccounts());
    }

    Report runBenchmark(@Nullable HistoryFile history) throws IOException, InterruptedException {
        ClusterAccess access = cluster.getAccess();
        int homeSiteIndex = options.site == null ? Operation.ANY_SITE : access.getSiteIndex(options.site);
        List<Fault> faults = selectFaults();
        try (var admin = new OperatorApi(access);
                var health = new NodeHealth(access, admin);
                var workers = new WorkerPool(
                        options.computeWorkerCount(),
                        options.computeThreadCount(),
                        new ClientContext(
                                access,
                                health,
                                homeSiteIndex,
                                readShardDirectory(admin),
                                history,
                                violationLog::addViolation));
                EventFollower events = options.followEvents ? new EventFollower(access, health, violationLog) : null) {
            admin.checkReachable();
            health.startProbes();
            if (options.archiveUrl != null) {
                admin.setArchiveUrl(options.archiveUrl);
            }
            var environment =
                    new Scenario.Environment(workers.getContext(), admin, workers, violationLog, new MissCauses());
            stages.startStage("create_participants", "Creating the participants");
            Scenario.Driver driver = scenario.createDriver(environment, faults);
            createAccounts(workers, driver);
            stages.startStage("prepare", "Preparing the load");
            driver.prepareLoad();
            waitForStartTime(admin);
            Report report = measureAndCheck(environment, driver, faults, events);
            if (!cluster.isExclusive()) {
                cleanUp(driver);
            }
            return report;
        } catch (IOException exception) {
            collectNodeExits().forEach(progress::println);
            throw exception;
        }
    }

    /** With {@code --no-faults}, another process may have killed the nodes. */
    private List<String> collectNodeExits() throws IOException {
        return options.noFaults ? List.of() : cluster.saveLogsOfExitedNodes(options.outputFile);
    }

    private @Nullable ShardDirectory readShardDirectory(OperatorApi admin) throws IOException, InterruptedException {
        return options.routeByShard ? ShardDirectory.readDirectory(cluster.getAccess(), admin) : null;
    }

    private void cleanUp(Scenario.Driver driver) throws InterruptedException {
        progress.println("Cleaning up");
        try {
            driver.cleanUp();
        } catch (IOException exception) {
            progress.println("warning: holds or approval endpoints remain on the cluster: " + exception.getMessage());
        }
    }

    private List<Fault> selectFaults() {
        List<Fault> faults = options.getFaults(scenario);
        FaultRunner.checkTargets(faults, cluster.getAccess());
        Map<Boolean, List<Fault>> faultsBySilence =
                faults.stream().collect(Collectors.partitioningBy(Fault::silencesBanks));
        List<Fault> nodeFaults = faultsBySilence.getOrDefault(false, List.of());
        boolean injectsFaults = !options.noFaults && options.getGroup().index() == 0;
        if (nodeFaults.isEmpty() || (cluster.canInjectFaults() && injectsFaults)) {
            return faults;
        }
        if (!options.faults.isEmpty() && injectsFaults) {
            throw new IllegalArgumentException(
                    "--fault requires a cluster that bench or `dev up` started on this host, or --no-faults");
        }
        progress.println("These faults must be injected by another process: " + nodeFaults);
        return faultsBySilence.getOrDefault(true, List.of());
    }

    private void createAccounts(WorkerPool workers, Scenario.Driver driver) throws IOException {
        AccountRange accounts = scenario.getAccounts();
        stages.startStage("create_accounts", String.format(Locale.ROOT, "Creating %,d accounts", accounts.count()));
        workers.runBulkJobs(workerIndex -> (itemIndex, job) -> {
            // Consecutive ids per worker, so that no two workers write to one cache line of the balances.
            int accountsPerWorker = Math.ceilDiv(accounts.count(), workers.getWorkerCount());
            long accountId = accounts.firstId() + (long) workerIndex * accountsPerWorker + itemIndex;
            if (itemIndex >= accountsPerWorker || !accounts.contains(accountId)) {
                return false;
            }
            job.submitRequest(driver.getAccountRequest(accountId), result -> {
                if (result.status != Result.OK) {
                    job.failJob("account=%d cannot be created (%s); --first-account selects other ids"
                            .formatted(accountId, result));
                }
                balances.setInitialBalance(accountId, result.balance, result.held);
            });
            return true;
        });
    }

    private void waitForStartTime(OperatorApi admin) throws IOException, InterruptedException {
        if (options.startTime != null) {
            stages.startStage("wait", "Waiting for the start");
            Instant startTime = options.getGroup().agreeOnStartTime(admin, options.currency, options.startTime);
            Duration delay = Duration.between(Instant.now(), startTime);
            progress.println(
                    delay.isNegative()
                            ? "Starting late: --start-at has passed; --generator makes generators wait for each other"
                            : "Waiting until " + startTime);
            Thread.sleep(delay);
        }
    }

    private Report measureAndCheck(
            Scenario.Environment environment,
            Scenario.Driver driver,
            List<Fault> faults,
            @Nullable EventFollower events)
            throws IOException, InterruptedException {
        List<RateReport> ratesBeforePreload = List.of();
        PreloadReport preload = null;
        if (options.preloadKeyCount > 0) {
            ratesBeforePreload = runLoadBeforePreload(environment, driver);
            stages.startStage("preload", String.format(Locale.ROOT, "Preloading %,d keys", options.preloadKeyCount));
            preload = driver.preloadKeys(options.preloadKeyCount, progress::println);
        }
        RunSettings settings = createSettings();
        var resources = new ResourceMonitor(cluster, processes.children().getPids());
        Map<String, Long> diskBytesBefore = resources.measureDiskUsage();
        if (events != null) {
            events.startFollowing(
                    environment.admin().getLatestEventCursor(), Instant.now().plusSeconds(settings.warmupS()));
        }
        stages.startStage("load", "Running " + scenario.getName());
        LoadReport load;
        WindowCloser.Summary windowSummary;
        try (WindowCloser windows = options.windowSeconds == null
                ? null
                : new WindowCloser(environment.cluster(), Duration.ofSeconds(options.windowSeconds), violationLog)) {
            load = createLoadRun(environment).runLoad(driver, faults, resources);
            windowSummary = windows == null ? null : checkWindows(windows);
        }
        EventFollower.Summary eventSummary = events == null ? null : events.stopFollowing(EVENT_CATCH_UP_TIMEOUT);
        FinalCheck.Summary checks = runFinalCheck(environment, driver, events);
        int descriptorPercent = resources.getPeakDescriptorPercent();
        for (ChildResult child : processes.children().readResults()) {
            child.missCauses().forEach(environment.missCauses()::addMisses);
            checks = new FinalCheck.Summary(
                    checks.fraction(),
                    checks.keyCount() + child.keyCount(),
                    checks.accountCount() + child.accountCount(),
                    checks.audit());
            descriptorPercent = Math.max(descriptorPercent, child.descriptorPercent());
        }
        collectNodeExits().forEach(violationLog::addViolation);
        DiskReport disk = DiskReport.fromUsage(
                diskBytesBefore,
                resources.measureDiskUsage(),
                load.getTerminalCount(),
                environment.cluster().getSites().size());
        return new Report(
                settings,
                load.selectHeadlineRate(),
                environment.missCauses().getCounts(),
                violationLog.getViolationCount(),
                violationLog.getViolations(),
                checks,
                load.faults(),
                outages.getTotalMillis(),
                descriptorPercent,
                load.flood(),
                disk,
                eventSummary,
                windowSummary,
                preload,
                ratesBeforePreload,
                stages.finishStage(),
                load.rates(),
                load.timeTables(),
                load.timeline());
    }

    private List<RateReport> runLoadBeforePreload(Scenario.Environment environment, Scenario.Driver driver)
            throws IOException, InterruptedException {
        stages.startStage("load_before_preload", "Running " + scenario.getName() + " before the preload");
        return createLoadRun(environment)
                .runLoad(driver, List.of(), new ResourceMonitor(cluster, List.of()))
                .rates();
    }

    private LoadRun createLoadRun(Scenario.Environment environment) {
        return new LoadRun(
                cluster,
                environment,
                scenario,
                new ProcessDivision(options).getReportedPhases(scenario),
                processes,
                options.getGroup().index() == 0,
                outages,
                progress);
    }

    private FinalCheck.Summary runFinalCheck(
            Scenario.Environment environment, Scenario.Driver driver, @Nullable EventFollower events)
            throws InterruptedException {
        var check = new FinalCheck(
                environment.workers(),
                new LedgerChecker(balances, scenario.getFees(), violationLog),
                deadlines,
                options.checkFraction);
        if (environment.missCauses().getCounts().containsKey(MissCauses.TIMEOUT)) {
            stages.startStage("drain", "Waiting for the abandoned requests");
            Thread.sleep(ABANDONED_REQUEST_LIFETIME);
        }
        try {
            stages.startStage("check_keys", "Checking the keys");
            check.checkKeys(
                    driver,
                    environment.admin().getRetention(),
                    events == null ? driver::checkLookup : events::checkDelivered);
            stages.startStage("check_accounts", "Checking the balances");
            check.checkAccounts();
            stages.startStage("check_audit", "Checking the audit");
            check.checkAudit(
                    environment.admin().getDeepAudit(options.currency),
                    cluster.isExclusive() && options.getGroup().count() == 1);
            stages.startStage("check_expiry", "Checking that holds expire");
            driver.checkExpiry(deadlines);
            stages.startStage("check_banks", "Checking what the banks received");
            driver.checkEndpointCalls();
        } catch (IOException exception) {
            // The measurements are still worth reporting, but a run whose answers are unchecked must fail.
            violationLog.addViolation("the final check did not finish: " + exception.getMessage());
        }
        return check.getSummary();
    }

    private WindowCloser.@Nullable Summary checkWindows(WindowCloser windows) throws InterruptedException {
        stages.startStage("check_windows", "Checking the windows");
        try {
            return windows.checkWindows(options.checkFraction);
        } catch (IOException exception) {
            violationLog.addViolation("the check of the windows did not finish: " + exception.getMessage());
            return null;
        }
    }

    private RunSettings createSettings() {
        Phase firstPhase = scenario.getPhases().getFirst();
        List<Node> nodes = cluster.getAccess().getNodes();
        return new RunSettings(
                scenario.getName(),
                processes.children().getPids().isEmpty()
                        ? scenario.getAccounts().count()
                        : options.accountCount,
                options.seed,
                options.workload == Workload.SCHEME ? "http1+http2" : options.protocol.toString(),
                cluster.getNetworkProfile(),
                nodes.getFirst().usesTls(),
                nodes.size(),
                Runtime.getRuntime().availableProcessors(),
                System.currentTimeMillis(),
                firstPhase.measureSecond(),
                firstPhase.getDurationSeconds());
    }
}
