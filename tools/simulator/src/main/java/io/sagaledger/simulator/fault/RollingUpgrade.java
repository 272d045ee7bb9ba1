package io.sagaledger.simulator.fault;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * An operator who, while the faults run, restarts node after node with a release that supports the next feature level, rolls some
 * back, and finalizes that level once every node has the release.
 */
public final class RollingUpgrade {
    private static final int OLD_LEVEL = FeatureLevel.LATEST;
    private static final int NEW_LEVEL = OLD_LEVEL + 1;

    /** This release, in a cluster that it created. */
    public static final FeatureLevelConfig OLD_RELEASE =
            new FeatureLevelConfig(FeatureLevel.LEVEL_1, OLD_LEVEL, OLD_LEVEL);

    /** The next release, in that cluster. */
    public static final FeatureLevelConfig NEW_RELEASE =
            new FeatureLevelConfig(FeatureLevel.LEVEL_1, NEW_LEVEL, OLD_LEVEL);

    private static final long MIN_DURATION_NANOS = 500 * MILLISECOND;
    private static final long MAX_DURATION_NANOS = 10 * SECOND;
    private static final int STEPS_PER_ROLLBACK = 5;

    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private final TaskGroup timers;
    private final long intervalNanos;
    private boolean finalizationSubmitted;
    private boolean finalizationAcknowledged;

    public RollingUpgrade(SimulatedCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        timers = new TaskGroup(cluster.getScheduler(), random.split(), "upgrade");
        intervalNanos = Randoms.generateLogUniform(random, MIN_DURATION_NANOS, MAX_DURATION_NANOS)
                / cluster.getNodes().size();
    }

    public void startUpgrade() {
        timers.scheduleTask(random.nextLong(2 * intervalNanos), this::runStep);
    }

    /** Leaves the nodes with their current releases, so that a run can also end with mixed ones. */
    public void stopUpgrade() {
        timers.cancelTasks();
    }

    /** Requires of a healed cluster that all replicas reach the level in the control shard's settings, and that only finalization set it. */
    public void checkFeatureLevels() {
        int storedLevel = client.executeRequest(
                        cluster.getNodes().getFirst(), new GetSettings(true), Response.CurrentSettings.class)
                .settings()
                .featureLevel();
        int expectedLevel = Math.max(OLD_LEVEL, storedLevel);
        Invariant.FEATURE_LEVEL.checkCondition(
                expectedLevel == NEW_LEVEL ? finalizationSubmitted : !finalizationAcknowledged,
                "the settings have featureLevel=%s, with finalizationSubmitted=%s and finalizationAcknowledged=%s",
                storedLevel,
                finalizationSubmitted,
                finalizationAcknowledged);
        cluster.getScheduler()
                .runUntil(
                        () -> listReplicasAtOtherLevel(expectedLevel).isEmpty(),
                        SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        List<ShardStatus> replicas = listReplicasAtOtherLevel(expectedLevel);
        Invariant.FEATURE_LEVEL.checkCondition(
                replicas.isEmpty(), "expected featureLevel=%s at %s", expectedLevel, replicas);
    }

    private void runStep() {
        List<SimulatedNode> oldNodes = listNodes(OLD_RELEASE);
        List<SimulatedNode> newNodes = listNodes(NEW_RELEASE);
        if (!finalizationSubmitted && !newNodes.isEmpty() && random.nextInt(STEPS_PER_ROLLBACK) == 0) {
            installRelease(Randoms.chooseElement(random, newNodes), OLD_RELEASE, TraceEvent.NODE_ROLLED_BACK);
        } else if (!oldNodes.isEmpty()) {
            installRelease(Randoms.chooseElement(random, oldNodes), NEW_RELEASE, TraceEvent.NODE_UPGRADED);
        } else {
            submitFinalization();
        }
        if (!finalizationAcknowledged) {
            startUpgrade();
        }
    }

    /** A node that a fault has stopped stays down, and runs {@code release} from its next start. */
    private void installRelease(SimulatedNode node, FeatureLevelConfig release, TraceEvent event) {
        cluster.getTrace().recordEvent(event, node);
        node.setFeatureLevels(release);
        if (node.findProcess() != null) {
            node.crashProcess();
            node.startProcess();
        }
    }

    private void submitFinalization() {
        finalizationSubmitted = true;
        SimulatedNode node = Randoms.chooseElement(random, cluster.getNodes());
        client.submitRequest(node, Principal.OPERATOR, new FinalizeFeatureLevel(NEW_LEVEL), operation -> {
            if (operation.getResponse() instanceof Response.SettingsExcerpt) {
                finalizationAcknowledged = true;
                cluster.getTrace().recordEvent(TraceEvent.UPGRADE_FINALIZED, node);
            }
        });
    }

    private List<SimulatedNode> listNodes(FeatureLevelConfig release) {
        return cluster.getNodes().stream()
                .filter(node -> node.getFeatureLevels().equals(release))
                .toList();
    }

    private List<ShardStatus> listReplicasAtOtherLevel(int level) {
        return cluster.getNodes().stream()
                .flatMap(node -> Stream.ofNullable(node.findProcess()))
                .flatMap(process -> process.getReplicaStatuses().stream())
                .filter(status -> status.featureLevel() != level)
                .toList();
    }
}
