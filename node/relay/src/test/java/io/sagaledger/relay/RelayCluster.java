package io.sagaledger.relay;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineSettings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Relays and one worker per node, on a network without delay. Each node's clock has another origin. */
final class RelayCluster {
    /** A post that the test answers. */
    record OpenPost(int node, Post post, Consumer<Post.Result> callback) {
        List<String> listLines() {
            return StandardCharsets.US_ASCII
                    .decode(post.body().duplicate())
                    .toString()
                    .lines()
                    .toList();
        }

        void end(Post.Status status) {
            callback.accept(new Post.Result(status, Map.of()));
        }
    }

    /** One request, which records what its owner is told. */
    static final class Batch implements EndpointBatch {
        final List<String> events = new ArrayList<>();
        final ApprovalTask task;
        private final Settings settings;
        private final MergeGroup group;
        private final long epoch;

        private Batch(ApprovalTask task, Settings settings, MergeGroup group, long epoch) {
            this.task = task;
            this.settings = settings;
            this.group = group;
            this.epoch = epoch;
        }

        @Override
        public MachineSettings getSettings() {
            return settings;
        }

        @Override
        public MergeGroup getMergeGroup() {
            return group;
        }

        @Override
        public int getCallCount() {
            return 1;
        }

        @Override
        public EndpointCall getCall(int index) {
            return task;
        }

        @Override
        public long getEpoch(int index) {
            return epoch;
        }

        @Override
        public void onOverdue() {
            events.add("overdue");
        }

        @Override
        public void onResponse(IntFunction<Outcome> outcomes) {
            Outcome outcome = outcomes.apply(0);
            events.add(outcome.write() != null ? "verdict" : outcome.answered() ? "pending" : "unanswered");
        }

        @Override
        public void onFailure(Failure failure) {
            events.add(failure.name());
        }
    }

    final class Node implements RelayEnvironment {
        final int id;
        Relay relay;
        final RelayClient client;
        Settings settings = Settings.EMPTY;
        boolean isHealthy = true;

        /** Frames to a paused node wait. */
        boolean isPaused;

        private final RelayLimits limits;
        private long clockOriginMillis;
        private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();

        private Node(int id, RelayLimits limits) {
            this.id = id;
            this.limits = limits;
            clockOriginMillis = (id - 2) * 3_600_000L;
            relay = new Relay(id, id, limits, this);
            client = new RelayClient(
                    0,
                    id,
                    () -> relay.getRoutes(),
                    this::sendToRelay,
                    (task, epoch, _, writer) -> writer.writeBytes("{\"number\":%d,\"epoch\":%d}\n"
                            .formatted(task.id().sequence(), epoch)
                            .getBytes(StandardCharsets.US_ASCII)),
                    relay.getStatistics());
        }

        /** Starts a process whose clock is behind the previous one's. The frames that wait for the node reach it. */
        void reboot() {
            clockOriginMillis -= 60_000;
            relay = new Relay(id, id + 1_000, limits, this);
        }

        @Override
        public long getNanoTime() {
            return (nowMillis + clockOriginMillis) * 1_000_000;
        }

        @Override
        public long getLogTimeMillis() {
            return nowMillis;
        }

        @Override
        public Settings getSettings() {
            return settings;
        }

        @Override
        public boolean isHealthy() {
            return isHealthy;
        }

        @Override
        public Collection<Integer> listNodes() {
            return nodes.stream().map(node -> node.id).toList();
        }

        @Override
        public void sendToRelay(int node, byte[] frame) {
            if (node == id || !isLinkCut.test(id, node)) {
                nodes.get(node).inputs.add(() -> nodes.get(node).relay.onFrame(id, frame));
            }
        }

        @Override
        public void sendToWorker(int node, int worker, byte[] frame) {
            if (!dropsResults && (node == id || !isLinkCut.test(id, node))) {
                nodes.get(node).inputs.add(() -> nodes.get(node).client.onFrame(frame));
            }
        }

        @Override
        public void startPost(Post post, Consumer<Post.Result> callback) {
            var open = new OpenPost(id, post, result -> inputs.add(() -> callback.accept(result)));
            if (unreachableSites.contains(NodeIds.getSite(id))) {
                open.end(Post.Status.UNREACHABLE);
            } else if (post.isProbe()) {
                open.end(Post.Status.ANSWERED);
            } else {
                posts.add(open);
            }
        }
    }

    final List<Node> nodes;
    final List<OpenPost> posts = new ArrayList<>();
    final Set<Integer> unreachableSites = new HashSet<>();
    BiPredicate<Integer, Integer> isLinkCut = (_, _) -> false;
    boolean dropsResults;
    long nowMillis;
    private long lastNumber;

    RelayCluster(int nodesPerSite, RelayLimits limits) {
        nodes = IntStream.range(0, nodesPerSite * NodeIds.SITE_COUNT)
                .mapToObj(id -> new Node(id, limits))
                .toList();
        runFor(1_000);
    }

    void addPushParticipant(int id) {
        putParticipant(new Settings.Participant(id, "bank" + id, null, "secret")
                .withCreditApprovalUrl("http://bank.invalid/"));
    }

    void addPullParticipant(int id, int maxStreams) {
        putParticipant(new Settings.Participant(id, "bank" + id, null, "secret")
                .withDelivery(new Delivery(true, false, true, maxStreams, true)));
    }

    private void putParticipant(Settings.Participant participant) {
        Settings current = nodes.getFirst().settings;
        Settings changed = current.withParticipant(participant).withVersion(current.version() + 1);
        nodes.forEach(node -> node.settings = changed);
    }

    Batch sendRequest(int node, int participantId) {
        return sendRequest(node, participantId, EndpointBatch.MergeGroup.NEW, 1);
    }

    Batch sendRequest(int node, int participantId, EndpointBatch.MergeGroup group, long epoch) {
        Batch batch = addRequest(node, participantId, group, epoch);
        nodes.get(node).client.flushBatches(nodes.get(node).getNanoTime());
        return batch;
    }

    /** Adds a request of shard 0 for a credit to the next frame. */
    Batch addRequest(int node, int participantId, EndpointBatch.MergeGroup group, long epoch) {
        return addTask(node, createTask(ApprovalTask.Type.REQUEST, participantId), group, epoch);
    }

    void addNotice(int node, int participantId) {
        addTask(node, createTask(ApprovalTask.Type.CREDIT_NOTICE, participantId), EndpointBatch.MergeGroup.NEW, 1);
    }

    Batch addRecallNotice(int node, int participantId, EndpointBatch.MergeGroup group) {
        return addTask(node, createTask(ApprovalTask.Type.RECALL_REQUESTED, participantId), group, 1);
    }

    private ApprovalTask createTask(ApprovalTask.Type type, int participantId) {
        return new ApprovalTask(
                type, ApprovalRole.PAYEE, 0, participantId, new TransferId(0, ++lastNumber, 0), 1, 2, 3, 4, null);
    }

    Batch addTask(int node, ApprovalTask task, EndpointBatch.MergeGroup group, long epoch) {
        Node owner = nodes.get(node);
        var batch = new Batch(task, owner.settings, group, epoch);
        owner.client.sendBatch(batch, owner.getNanoTime());
        return batch;
    }

    static Post.Result createApproval(Batch batch) {
        return new Post.Result(
                Post.Status.ANSWERED,
                Map.of(batch.task.id(), new ApprovalBatch.Answer(ApprovalBatch.Verdict.APPROVED, null)));
    }

    boolean isOffline(int node, int participantId) {
        return nodes.get(node).client.isOffline(participantId, ApprovalRole.PAYEE);
    }

    void isolateNodes(Set<Integer> isolated) {
        isLinkCut = (source, destination) -> isolated.contains(source) != isolated.contains(destination);
    }

    void runFor(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            for (Node node : nodes) {
                if (!node.isPaused) {
                    for (int remaining = node.inputs.size(); remaining > 0; remaining--) {
                        node.inputs.remove().run();
                    }
                    node.relay.flushOutput();
                    node.client.flushBatches(node.getNanoTime());
                }
            }
        }
    }
}
