package io.sagaledger.bench;

import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.FaultRunner;
import io.sagaledger.bench.cluster.MajorityOutages;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.ResourceMonitor;
import io.sagaledger.bench.cluster.ResumptionTracker;
import io.sagaledger.bench.cluster.StatusMonitor;
import io.sagaledger.bench.cluster.TakeoverTracker;
import io.sagaledger.bench.cluster.TargetCluster;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.LoadWorker;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.load.RefusalProbe;
import io.sagaledger.bench.metrics.Metrics;
import io.sagaledger.bench.metrics.MetricsTimeline;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.bench.process.GeneratorProcesses;
import io.sagaledger.bench.process.LoadSample;
import io.sagaledger.bench.report.FloodReport;
import io.sagaledger.bench.report.LoadReport;
import io.sagaledger.bench.report.Measurements;
import io.sagaledger.bench.report.ProgressLine;
import io.sagaledger.bench.timing.TimeTableRecorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The measured part of a benchmark: it starts the traffic and the faults, and samples everything once per second. */
final class LoadRun {
    private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STATUS_INTERVAL_WITH_FAULTS = Duration.ofMillis(100);

    private final TargetCluster cluster;
    private final Scenario.Environment environment;
    private final List<Phase> phases;
    private final @Nullable Flood flood;
    private final MissCauses floodMissCauses = new MissCauses();
    private final MajorityOutages outages;
    private final PrintWriter progress;
    private final RunClock clock;
    private final Scenario.Run run;
    private final ResumptionTracker resumptions;
    private final TimeTableRecorder timeTables;
    private final double targetP99Millis;
    private final int progressDelaySeconds;
    private final GeneratorProcesses processes;

    /** Frequent polls and scrapes by dozens of generators would be a load of their own, so only the first times the cluster. */
    private final boolean timesCluster;

    private final Map<String, RefusalProbe> refusalProbesBySite = new ConcurrentHashMap<>();

    LoadRun(
            TargetCluster cluster,
            Scenario.Environment environment,
            Scenario scenario,
            List<Phase> phases,
            GeneratorProcesses processes,
            boolean timesCluster,
            MajorityOutages outages,
            PrintWriter progress) {
        this.cluster = cluster;
        this.environment = environment;
        this.phases = phases;
        this.processes = processes;
        this.timesCluster = timesCluster;
        progressDelaySeconds = scenario.getProgressDelaySeconds();
        flood = scenario.getFlood();
        targetP99Millis = scenario.getTargetP99Millis();
        this.outages = outages;
        this.progress = progress;
        clock = new RunClock(
                System.nanoTime() + START_DELAY_NANOS, phases.getFirst().measureSecond());
        List<Recorder> recorders = IntStream.range(0, environment.workers().getWorkerCount())
                .mapToObj(index -> new Recorder(
                        new MetricsTimeline(clock),
                        environment.violationLog(),
                        isFlooding(index) ? floodMissCauses : environment.missCauses()))
                .toList();
        run = new Scenario.Run(clock, recorders, new TakeoverTracker(clock));
        resumptions = new ResumptionTracker(clock);
        timeTables = new TimeTableRecorder(
                environment.admin(), environment.cluster().getNodes(), timesCluster ? phases : List.of());
    }

    LoadReport runLoad(Scenario.Driver driver, List<Fault> faults, ResourceMonitor resources)
            throws IOException, InterruptedException {
        try (var status = new StatusMonitor(environment.admin(), clock, run.takeovers(), resumptions, outages);
                var faultRunner = new FaultRunner(cluster, environment.admin(), clock)) {
            status.startPolling(
                    environment.cluster(),
                    (faults.isEmpty() && cluster.isExclusive()) || !timesCluster
                            ? STATUS_INTERVAL
                            : STATUS_INTERVAL_WITH_FAULTS);
            faultRunner.startFaults(faults, this::onFault);
            progress.println("Second 0, from which --fault counts, is at unix_ms="
                    + Instant.now()
                            .plusNanos(clock.toNanos(0) - System.nanoTime())
                            .toEpochMilli());
            // The report has whole seconds, so the loop outlasts the second that has the last answer or miss.
            CompletableFuture<Integer> lastActiveSecond = environment
                    .workers()
                    .startActivities(workerIndex -> driver.createActivity(workerIndex, run))
                    .thenApply(_ -> clock.getSecondIndex(System.nanoTime()));
            if (processes.parent() != null) {
                processes
                        .parent()
                        .setSampleSource(
                                second -> new LoadSample(collectOwnMetrics(second), lastActiveSecond.isDone()));
            }
            int elapsedSeconds = -1;
            int childrenEndSecond = 0;
            do {
                RunClock.sleepUntil(clock.getStartOfSecond(++elapsedSeconds));
                resources.recordSample();
                timeTables.recordSample(elapsedSeconds);
                int progressSecond = elapsedSeconds - progressDelaySeconds;
                List<LoadSample> childSamples = processes.children().readSamples(Math.max(0, progressSecond));
                if (!childSamples.stream().allMatch(LoadSample::finished)) {
                    childrenEndSecond = elapsedSeconds + 2;
                }
                printProgress(progressSecond, childSamples, status);
            } while (!faultRunner.isFinished()
                    || !lastActiveSecond.isDone()
                    || elapsedSeconds < childrenEndSecond
                    || elapsedSeconds < Math.max(phases.getLast().endSecond(), lastActiveSecond.join() + 1));
            List<Metrics> seconds = new ArrayList<>();
            for (int second = 0; second < elapsedSeconds; second++) {
                seconds.add(collectMetrics(second, processes.children().readSamples(second)));
            }
            return createReport(
                    new Measurements(clock, seconds, status, resources, targetP99Millis),
                    faultRunner.getInjectedFaults());
        }
    }

    private LoadReport createReport(Measurements measurements, List<FaultRunner.InjectedFault> faults) {
        var refusedMillisBySite = new TreeMap<String, @Nullable Long>();
        refusalProbesBySite.forEach((site, probe) -> refusedMillisBySite.put(site, probe.getRefusedMillis()));
        return new LoadReport(
                phases.stream()
                        .map(phase -> measurements.createRateReport(phase, phase.equals(phases.getLast())))
                        .toList(),
                measurements.createFaultReport(
                        faults, run.takeovers().getTakeovers(), resumptions.getResumptions(), refusedMillisBySite),
                measurements.createTimeline(),
                timeTables.buildTables(),
                flood == null
                        ? null
                        : createFloodReport(flood, measurements.seconds().size()));
    }

    private FloodReport createFloodReport(Flood activeFlood, int secondCount) {
        var merged = new Metrics();
        IntStream.range(0, secondCount).forEach(second -> addWorkerMetrics(activeFlood.workerIndex(), second, merged));
        return FloodReport.fromMetrics(activeFlood, phases, merged, floodMissCauses.getCounts());
    }

    private boolean isFlooding(int workerIndex) {
        return flood != null && flood.workerIndex() == workerIndex;
    }

    private void onFault(Fault fault) {
        progress.println("Fault: " + fault.action() + " " + String.join(" ", fault.targets()));
        long nowNanos = System.nanoTime();
        run.takeovers().onFault(fault, nowNanos);
        resumptions.onFault(fault, nowNanos);
        for (List<Node> siteNodes : environment.cluster().getSites()) {
            Node node = siteNodes.getFirst();
            if (fault.endsOutage() && siteNodes.stream().anyMatch(siteNode -> siteNode.isTargetOf(fault))) {
                outages.recordSiteDown(node.site());
            }
            if (fault.action().equals("partition") && fault.targets().contains(node.site())) {
                LoadWorker worker = environment.workers().getWorker(0);
                var probe = new RefusalProbe(worker.getBulkClient(), node.siteIndex(), nowNanos);
                refusalProbesBySite.put(node.site(), probe);
                var _ = worker.startActivity(probe);
            }
        }
    }

    private void printProgress(int secondIndex, List<LoadSample> childSamples, StatusMonitor status) {
        if (secondIndex >= 0) {
            progress.println(ProgressLine.formatLine(
                    secondIndex - clock.warmupSeconds(),
                    collectMetrics(secondIndex, childSamples),
                    status.getTotals(secondIndex)));
        }
    }

    private Metrics collectMetrics(int secondIndex, List<LoadSample> childSamples) {
        Metrics merged = collectOwnMetrics(secondIndex);
        childSamples.forEach(sample -> merged.addMetrics(sample.metrics()));
        return merged;
    }

    /** Merges one second of all workers but the flooding one. */
    private Metrics collectOwnMetrics(int secondIndex) {
        var merged = new Metrics();
        IntStream.range(0, run.recorders().size())
                .filter(workerIndex -> !isFlooding(workerIndex))
                .forEach(workerIndex -> addWorkerMetrics(workerIndex, secondIndex, merged));
        return merged;
    }

    /** Reads the worker's metrics on its own event loop. */
    private void addWorkerMetrics(int workerIndex, int secondIndex, Metrics target) {
        MetricsTimeline timeline = run.recorders().get(workerIndex).timeline();
        CompletableFuture.runAsync(
                        () -> target.addMetrics(timeline.getSecond(secondIndex)),
                        environment.workers().getWorker(workerIndex).getEventLoop())
                .join();
    }
}
