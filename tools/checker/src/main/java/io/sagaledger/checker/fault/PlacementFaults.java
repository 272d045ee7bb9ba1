package io.sagaledger.checker.fault;

import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Moves of shards between the nodes of a site, with a crash while they run. */
record PlacementFaults(FaultContext context) {
    private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Moves all shards off one node, kills and restarts a node of that site meanwhile, and moves the shards back. */
    void moveShards() throws IOException, InterruptedException {
        List<ClusterFile.Node> nodes = context.cluster().resolveTargets(context.getSite(0));
        if (nodes.size() == 1) {
            // A replica moves only within its site.
            return;
        }
        String source = chooseNode(nodes);
        Future<Boolean> drainCommand = startRebalance(List.of("--exclude=" + source));
        awaitSwitch(source, drainCommand);
        List<String> killTargets = List.of(chooseNode(nodes));
        context.supervisor().killNodes(killTargets);
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        context.supervisor().startNodes(killTargets);
        awaitCommand(drainCommand);
        awaitCommand(startRebalance(List.of()));
    }

    private Future<Boolean> startRebalance(List<String> options) {
        List<String> arguments = new ArrayList<>(List.of(
                "cluster",
                "rebalance",
                "--cluster=" + context.cluster().getDirectory(),
                "--concurrency=16",
                "--retry-timeout-s=" + MOVE_TIMEOUT.toSeconds()));
        arguments.addAll(options);
        FutureTask<Boolean> command = new FutureTask<>(() -> {
            context.cluster().runCommand(arguments);
            return true;
        });
        Thread.startVirtualThread(command);
        return command;
    }

    private static void awaitCommand(Future<Boolean> command) throws IOException, InterruptedException {
        try {
            command.get(MOVE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException exception) {
            throw new IOException("the shard moves did not finish: " + exception, exception);
        }
    }

    /** Waits until {@code source} deletes a replica, at which point a destination is copying it. */
    private void awaitSwitch(String source, Future<Boolean> command) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(MOVE_TIMEOUT);
        long deletionCount = countDeletedReplicas(source);
        while (!command.isDone()
                && countDeletedReplicas(source) == deletionCount
                && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private long countDeletedReplicas(String nodeId) throws IOException {
        try (Stream<String> lines = Files.lines(context.cluster().getLogFile(nodeId), StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> line.contains("Deleted the replica")).count();
        }
    }

    private String chooseNode(List<ClusterFile.Node> nodes) {
        return nodes.get(context.random().nextInt(nodes.size())).id();
    }
}
