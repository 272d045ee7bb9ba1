package io.sagaledger.bench.timing;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.Phase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the metrics of all nodes at the start and the end of each measured interval, without delaying its caller. */
public final class TimeTableRecorder {
    private record Scrape(String text, long timeNanos) {}

    private final OperatorApi admin;
    private final List<Node> nodes;
    private final List<Phase> phases;
    private final Map<Integer, List<CompletableFuture<Optional<Scrape>>>> scrapesBySecond = new HashMap<>();

    public TimeTableRecorder(OperatorApi admin, List<Node> nodes, List<Phase> phases) {
        this.admin = admin;
        this.nodes = nodes;
        this.phases = phases;
    }

    /** Called at the start of each second of the run, up to the last phase's end. */
    public void recordSample(int secondIndex) {
        if (phases.stream()
                .anyMatch(phase -> phase.measureSecond() == secondIndex || phase.endSecond() == secondIndex)) {
            scrapesBySecond.put(
                    secondIndex,
                    nodes.stream()
                            .map(node ->
                                    CompletableFuture.supplyAsync(() -> scrapeNode(node), Thread::startVirtualThread))
                            .toList());
        }
    }

    private Optional<Scrape> scrapeNode(Node node) {
        try {
            return Optional.of(new Scrape(admin.readMetrics(node), System.nanoTime()));
        } catch (IOException | InterruptedException _) {
            return Optional.empty();
        }
    }

    /** Returns a table for each phase in which any node was measured. */
    public List<TimeTable> buildTables() {
        List<TimeTable> tables = new ArrayList<>();
        for (Phase phase : phases) {
            List<NodeInterval> intervals = nodes.stream()
                    .flatMap(node -> findInterval(phase, node).stream())
                    .filter(NodeInterval::isMeasured)
                    .toList();
            if (!intervals.isEmpty()) {
                tables.add(new TimeTableBuilder(intervals).buildTable(phase.rate(), nodes));
            }
        }
        return tables;
    }

    private Optional<NodeInterval> findInterval(Phase phase, Node node) {
        return awaitScrape(phase.measureSecond(), node)
                .flatMap(start -> awaitScrape(phase.endSecond(), node)
                        .map(end -> NodeInterval.of(
                                node,
                                (end.timeNanos() - start.timeNanos()) / 1e9,
                                MetricValues.parseText(start.text()),
                                MetricValues.parseText(end.text()))));
    }

    private Optional<Scrape> awaitScrape(int secondIndex, Node node) {
        return Objects.requireNonNull(scrapesBySecond.get(secondIndex))
                .get(node.index())
                .join();
    }
}
