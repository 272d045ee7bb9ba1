package io.sagaledger.cli.cluster;

import io.sagaledger.cli.api.ConnectionOptions;
import io.sagaledger.client.admin.RefusedException;
import io.sagaledger.server.command.RootCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks one node to coordinate a forced recovery, and follows it. It keeps no state, so a repetition resumes an interrupted recovery. */
@Command(
        name = "force-recovery",
        description = "Continue with the data of only the nodes that answer. Read docs/recovery.md first.")
final class ForceRecoveryCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Exceeds the 5 s after a node's start in which its recoveries do not count as blocked yet. */
    private static final Duration BLOCKING_DELAY = Duration.ofSeconds(7);

    /** The wait for a recovery, which includes a restart of its nodes, in multiples of {@code --retry-timeout-s}. */
    private static final int TIMEOUT_FACTOR = 6;

    private record NodeState(ClusterApi.Node node, ClusterApi client, ClusterApi.LocalState state) {
        boolean canCoordinate() {
            return isPending() || !state.blockedShards().isEmpty();
        }

        boolean isPending() {
            return state.recovery() != null && !state.recovery().established();
        }
    }

    @Mixin
    private ConnectionOptions connection;

    @Parameters(
            paramLabel = "NODE",
            arity = "0..1",
            description = "The node that coordinates. Default: one with a blocked shard.")
    private @Nullable String nodeId;

    @Option(names = "--accept-data-loss", description = "Accept the loss of what only the absent nodes hold.")
    private boolean acceptDataLoss;

    @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
    private boolean dryRun;

    /** A plan uses the replica that the source of a move retains, so nothing needs this consent of earlier releases. */
    @Option(names = "--omit-move-sources", hidden = true)
    boolean omitMoveSources;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!acceptDataLoss && !dryRun) {
            throw new IllegalArgumentException(
                    "force-recovery can lose acknowledged transfers, so it needs --accept-data-loss; --dry-run shows what it would give up. "
                            + "If the absent machines are gone, first start empty nodes for them: "
                            + "that recovers without loss unless three disks were lost");
        }
        // The recovery can lose the command's own token, and restore that of init.
        try (ClusterApi client = new ClusterApi(connection.createConfig());
                ClusterApi initialClient = new ClusterApi(connection.createInitialTokenConfig())) {
            return forceRecovery(
                    List.of(client, initialClient), client.getPlacement().nodes());
        }
    }

    private int forceRecovery(List<ClusterApi> clients, List<ClusterApi.Node> nodes)
            throws IOException, InterruptedException {
        List<NodeState> states = readSelectedStates(clients, nodes);
        List<NodeState> candidates = states.stream()
                .filter(NodeState::canCoordinate)
                .sorted(Comparator.comparing(node -> !node.isPending()))
                .toList();
        List<String> refusals = new ArrayList<>();
        for (NodeState candidate : candidates) {
            try {
                Optional<ClusterApi.RecoveryPlan> plan = candidate.client().forceRecovery(candidate.node(), dryRun);
                return plan.isPresent()
                        ? followPlan(clients, nodes, plan.get())
                        : resumePendingRecovery(clients, states);
            } catch (RefusedException refusal) {
                // A node that is cut off must not prevent the recovery of the others. A refused plan is the same at
                // every node.
                refusals.add("node=%s: %s".formatted(candidate.node().id(), refusal.getMessage()));
                if (refusal.isConflict()) {
                    break;
                }
            } catch (IOException exception) {
                if (dryRun) {
                    throw exception;
                }
                System.err.printf(
                        "Possibly forced: node=%s: %s. Repeat this command.%n",
                        candidate.node().id(), exception.getMessage());
                return RootCommand.EXIT_OUTCOME_UNKNOWN;
            }
        }
        if (!refusals.isEmpty()) {
            throw new IOException("no recovery was forced: " + String.join("; ", refusals));
        }
        return resumePendingRecovery(clients, states);
    }

    /** Waits up to {@link #BLOCKING_DELAY} for a recovering node to become blocked. */
    private List<NodeState> readSelectedStates(List<ClusterApi> clients, List<ClusterApi.Node> nodes)
            throws IOException, InterruptedException {
        List<ClusterApi.Node> selected = nodes.stream()
                .filter(node -> nodeId == null || node.id().equals(nodeId))
                .toList();
        if (selected.isEmpty()) {
            throw new IllegalArgumentException("node=%s is not in the cluster".formatted(nodeId));
        }
        long startNanos = System.nanoTime();
        List<NodeState> states = readStates(clients, selected);
        while (states.stream().noneMatch(NodeState::canCoordinate)
                && states.stream()
                        .anyMatch(node -> !node.state().recoveringShards().isEmpty())
                && System.nanoTime() - startNanos < BLOCKING_DELAY.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            states = readStates(clients, selected);
        }
        if (states.isEmpty()) {
            throw new IOException(nodeId == null ? "no node answers" : "node=%s does not answer".formatted(nodeId));
        }
        return states;
    }

    private int followPlan(List<ClusterApi> clients, List<ClusterApi.Node> nodes, ClusterApi.RecoveryPlan plan)
            throws IOException, InterruptedException {
        RecoveryPlanReport.printPlan(plan);
        if (dryRun) {
            System.out.println(
                    "Nothing was changed. To start this recovery, repeat the command with --accept-data-loss instead of --dry-run.");
            return 0;
        }
        List<ClusterApi.Node> participants = nodes.stream()
                .filter(node -> plan.participants().contains(node.id()))
                .toList();
        Optional<ClusterApi.Recovery> finished =
                awaitRecovery(clients, participants, recovery -> recovery.id().equals(plan.id()));
        if (finished.isEmpty()) {
            return RootCommand.EXIT_OUTCOME_UNKNOWN;
        }
        Set<Integer> forcedShards = plan.shards().stream()
                .filter(ClusterApi.LogSource::blocked)
                .map(ClusterApi.LogSource::shard)
                .collect(Collectors.toCollection(TreeSet::new));
        System.out.printf(
                "Forced the recovery of shards %s on %s, with recovery_id=%s.%n",
                forcedShards, String.join(", ", plan.participants()), plan.id());
        printLostControls(finished.get());
        return 0;
    }

    /** An earlier command can have started a recovery that is not blocked and has not finished. */
    private int resumePendingRecovery(List<ClusterApi> clients, List<NodeState> states)
            throws IOException, InterruptedException {
        List<ClusterApi.Node> pendingNodes = states.stream()
                .filter(NodeState::isPending)
                .map(NodeState::node)
                .toList();
        if (pendingNodes.isEmpty() || dryRun) {
            System.out.println(Objects.requireNonNullElse(nodeId, "The cluster") + " has no blocked recovery.");
            // The recovery of an interrupted command can finish before the repetition.
            states.stream()
                    .flatMap(node -> Stream.ofNullable(node.state().recovery()))
                    .findFirst()
                    .ifPresent(recovery -> System.out.printf(
                            "The last forced recovery has recovery_id=%s, and can have lost the token revocations, freezes, closures and limits since %s. Repeat them unless you have done so.%n",
                            recovery.id(), recovery.lossStartTime()));
            return 0;
        }
        Optional<ClusterApi.Recovery> finished = awaitRecovery(clients, pendingNodes, _ -> true);
        if (finished.isEmpty()) {
            return RootCommand.EXIT_OUTCOME_UNKNOWN;
        }
        System.out.println("The forced recovery of an earlier command has finished.");
        printLostControls(finished.get());
        return 0;
    }

    private void printLostControls(ClusterApi.Recovery recovery) throws IOException, InterruptedException {
        LostControlsReport.printReport(
                List.of(connection.createConfig(), connection.createInitialTokenConfig()), recovery);
    }

    /** Waits until all {@code nodes} have recovered their replicas in an established recovery that {@code isExpected}. Returns it, or an empty result at the timeout. */
    private Optional<ClusterApi.Recovery> awaitRecovery(
            List<ClusterApi> clients, List<ClusterApi.Node> nodes, Predicate<ClusterApi.Recovery> isExpected)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime()
                + connection
                        .createConfig()
                        .retryTimeout()
                        .multipliedBy(TIMEOUT_FACTOR)
                        .toNanos();
        List<ClusterApi.Node> remaining = new ArrayList<>(nodes);
        while (true) {
            for (NodeState node : readStates(clients, remaining)) {
                ClusterApi.Recovery recovery = node.state().recovery();
                if (recovery != null
                        && recovery.established()
                        && isExpected.test(recovery)
                        && node.state().recoveringShards().isEmpty()) {
                    remaining.remove(node.node());
                    if (remaining.isEmpty()) {
                        return Optional.of(recovery);
                    }
                }
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                System.err.printf(
                        "The recovery has not finished on nodes=%s, which may still be restarting or copying. Start any that is down and repeat this command; without it, a repetition gives up its data.%n",
                        remaining.stream().map(ClusterApi.Node::id).toList());
                return Optional.empty();
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Asks each node with the first of {@code clients} that it answers. */
    private static List<NodeState> readStates(List<ClusterApi> clients, List<ClusterApi.Node> nodes) {
        return nodes.stream()
                .gather(Gatherers.mapConcurrent(
                        Math.max(1, nodes.size()),
                        node -> clients.stream()
                                .flatMap(client -> client.findLocalState(node).stream()
                                        .map(state -> new NodeState(node, client, state)))
                                .findFirst()))
                .flatMap(Optional::stream)
                .toList();
    }
}
