package io.sagaledger.checker.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.workload.HttpApi;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Kills and starts nodes, and records as a failure any exit that it did not cause. */
final class NodeSupervisor {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String DIVERGENCE_MESSAGE = "state hash mismatch";

    private interface NodeCondition {
        boolean isSatisfied(ClusterFile.Node node) throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final HttpApi api;
    private final HistoryFile history;
    private final Set<String> stoppedNodeIds = new HashSet<>();

    NodeSupervisor(LocalCluster cluster, HttpApi api, HistoryFile history) {
        this.cluster = cluster;
        this.api = api;
        this.history = history;
    }

    void killNodes(List<String> targets) throws IOException, InterruptedException {
        checkProcesses();
        cluster.getFaults().killNodes(targets);
        cluster.resolveTargets(targets).forEach(node -> stoppedNodeIds.add(node.id()));
    }

    /** Kills the targets and removes their data directories and witnesses, as the loss of their machines would. */
    void destroyNodes(List<String> targets) throws IOException, InterruptedException {
        killNodes(targets);
        cluster.getFaults().wipeNodes(targets);
        cluster.getFaults().deleteWitnesses(targets);
    }

    void startNodes(List<String> targets) throws IOException, InterruptedException {
        cluster.getFaults().restartNodes(targets);
        cluster.resolveTargets(targets).forEach(node -> stoppedNodeIds.remove(node.id()));
    }

    /** Waits until each of {@code sites} has a recovered, serving replica of every shard. */
    void waitUntilRecovered(List<String> sites) throws IOException, InterruptedException {
        waitForNodes(sites, "recover", this::isRecovered);
    }

    /** Waits until every replica of {@code sites} waits for absent sites. */
    void waitUntilBlocked(List<String> sites) throws IOException, InterruptedException {
        waitForNodes(sites, "report its blocked recovery", this::isBlocked);
    }

    /** Waits until every node of {@code sites} shows {@code health} in its metrics, and fails the probe for planned work. */
    void waitUntilUnhealthy(List<String> sites, String health) throws IOException, InterruptedException {
        String sample = "sagaledger_health{state=\"%s\"} 1".formatted(health);
        waitForNodes(
                sites,
                "report health=" + health,
                node -> sendGet(node, "/metrics").body().contains(sample)
                        && sendGet(node, "/readyz?caught_up=true").statusCode() == 503);
    }

    /** Waits until {@code observerSites} know of no shard that {@code site} owns. */
    void waitUntilOwningNothing(String site, List<String> observerSites) throws IOException, InterruptedException {
        waitForNodes(
                observerSites,
                "see site=%s give up its shards".formatted(site),
                node -> Json.MAPPER
                        .readTree(sendGet(node, "/v1/status").body())
                        .required("shards")
                        .valueStream()
                        .noneMatch(shard -> shard.path("owner").asText().equals(site)));
    }

    private void waitForNodes(List<String> sites, String expectation, NodeCondition condition)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(RECOVERY_TIMEOUT);
        for (ClusterFile.Node node : cluster.resolveTargets(sites)) {
            while (!condition.isSatisfied(node)) {
                checkProcesses();
                if (Instant.now().isAfter(deadline)) {
                    throw new IOException(
                            "node=%s did not %s within %s".formatted(node.id(), expectation, RECOVERY_TIMEOUT));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private boolean isBlocked(ClusterFile.Node node) throws InterruptedException {
        try {
            JsonNode state =
                    Json.MAPPER.readTree(sendGet(node, "/v1/cluster/local").body());
            return !state.path("blocked_shards").isEmpty()
                    && state.path("blocked_shards").equals(state.path("recovering_shards"));
        } catch (IOException _) {
            return false;
        }
    }

    private boolean isRecovered(ClusterFile.Node node) throws InterruptedException {
        try {
            JsonNode shards =
                    Json.MAPPER.readTree(sendGet(node, "/v1/status").body()).path("shards");
            return !shards.isEmpty()
                    && shards.valueStream()
                            .allMatch(shard -> shard.path("serving").asBoolean()
                                    && !shard.path("recovering").asBoolean())
                    && sendGet(node, "/readyz?caught_up=true").statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    private HttpResponse<String> sendGet(ClusterFile.Node node, String path) throws IOException, InterruptedException {
        return api.sendRequest(api.createRequest(node, Caller.OPERATOR, "GET", path, ""), HttpApi.REQUEST_TIMEOUT);
    }

    void checkProcesses() throws IOException {
        for (ClusterFile.Node node : cluster.getNodes()) {
            if (!stoppedNodeIds.contains(node.id()) && !cluster.isRunning(node)) {
                throw new IOException("node=%s exited by itself".formatted(node.id()));
            }
        }
    }

    void checkLogs() throws IOException {
        for (ClusterFile.Node node : cluster.getNodes()) {
            try (Stream<String> lines = Files.lines(cluster.getLogFile(node.id()), StandardCharsets.ISO_8859_1)) {
                lines.filter(line -> line.toLowerCase(Locale.ROOT).contains(DIVERGENCE_MESSAGE))
                        .findFirst()
                        .ifPresent(line ->
                                history.appendEvent(new RunFailure("node=%s logged: %s".formatted(node.id(), line))));
            }
        }
    }
}
