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
        awaitSwitch(nodes, drainCommand);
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

    /** Waits until one of {@code nodes} adds a replica, which it then copies. */
    private void awaitSwitch(List<ClusterFile.Node> nodes, Future<Boolean> command)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(MOVE_TIMEOUT);
        long additionCount = countAddedReplicas(nodes);
        while (!command.isDone()
                && countAddedReplicas(nodes) == additionCount
                && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private long countAddedReplicas(List<ClusterFile.Node> nodes) throws IOException {
        long count = 0;
        for (ClusterFile.Node node : nodes) {
            try (Stream<String> lines =
                    Files.lines(context.cluster().getLogFile(node.id()), StandardCharsets.ISO_8859_1)) {
                count += lines.filter(line -> line.contains("Adding a replica")).count();
            }
        }
        return count;
    }

    private String chooseNode(List<ClusterFile.Node> nodes) {
        return nodes.get(context.random().nextInt(nodes.size())).id();
    }
}
