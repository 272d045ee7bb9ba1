package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.runtime.ApprovalSender;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.Post;
import io.sagaledger.relay.Relay;
import io.sagaledger.relay.RelayClient;
import io.sagaledger.relay.RelayEnvironment;
import io.sagaledger.relay.RelayLimits;
import io.sagaledger.simulator.runtime.EventLoop;
import io.sagaledger.simulator.runtime.TaskGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The production relay of one process and its workers' clients. Each participant that pulls keeps trying to have a stream at it. */
final class SimulatedRelay implements RelayEnvironment {
    private static final RelayLimits LIMITS = new RelayLimits(256, 2_000, 16 << 20);
    private static final long RECONNECT_INTERVAL_NANOS = 200 * MILLISECOND;

    private record Worker(RelayClient client, EventLoop loop) {}

    private final ClusterContext context;
    private final SimulatedNode node;
    private final TaskGroup tasks;
    private final EventLoop loop;
    private final long processId;
    private final Relay relay;
    private final List<Worker> workers = new ArrayList<>();
    private final Set<Integer> streamingParticipants = new HashSet<>();
    private Settings settings = Settings.EMPTY;

    SimulatedRelay(ClusterContext context, SimulatedNode node, TaskGroup tasks, EventLoop loop, long processId) {
        this.context = context;
        this.node = node;
        this.tasks = tasks;
        this.loop = loop;
        this.processId = processId;
        relay = new Relay(node.getId(), processId, LIMITS, this);
    }

    void startRelay() {
        loop.startLoop(relay::flushOutput);
        openStreams();
    }

    /** Creates the client of the next worker, which checks the lease of each batch. */
    ApprovalSender addWorker(EventLoop workerLoop) {
        var client = new RelayClient(
                workers.size(),
                processId,
                relay::getRoutes,
                this::sendToRelay,
                context.approvalEndpoint()::writeLine,
                relay.getStatistics());
        workers.add(new Worker(client, workerLoop));
        return new ApprovalSender() {
            @Override
            public void sendApprovals(ApprovalBatch batch, long nowNanos) {
                context.checker().checkApprovalCall(node, batch);
                client.sendApprovals(batch, nowNanos);
            }

            @Override
            public boolean isOffline(int participantId, ApprovalRole role) {
                return client.isOffline(participantId, role);
            }

            @Override
            public void flushBatches(long nowNanos) {
                client.flushBatches(nowNanos);
            }
        };
    }

    void updateSettings(Settings applied) {
        settings = applied.version() > settings.version() ? applied : settings;
    }

    void postTask(Consumer<Relay> task) {
        loop.execute(() -> task.accept(relay));
    }

    private void openStreams() {
        for (Settings.Participant participant : settings.participantsById().values()) {
            int id = participant.id();
            if (participant.pullsMessages()
                    && context.approvalEndpoint().isReachableFrom(node)
                    && streamingParticipants.add(id)) {
                var stream = new SimulatedStream(context, node, this, id, () -> streamingParticipants.remove(id));
                postTask(_ -> relay.openStream(id, stream));
            }
        }
        tasks.scheduleTask(RECONNECT_INTERVAL_NANOS, this::openStreams);
    }

    @Override
    public long getNanoTime() {
        return node.getClock().getMonotonicNanos();
    }

    @Override
    public long getLogTimeMillis() {
        return node.getClock().getWallMillis();
    }

    @Override
    public Settings getSettings() {
        return settings;
    }

    @Override
    public boolean isHealthy() {
        return true;
    }

    @Override
    public Collection<Integer> listNodes() {
        return context.nodes().stream().map(SimulatedNode::getId).toList();
    }

    @Override
    public void sendToRelay(int destination, byte[] frame) {
        sendFrame(destination, frame, peer -> peer.postTask(target -> target.onFrame(node.getId(), frame)));
    }

    @Override
    public void sendToWorker(int destination, int worker, byte[] frame) {
        sendFrame(destination, frame, peer -> {
            Worker target = peer.workers.get(worker);
            target.loop().execute(() -> target.client().onFrame(frame));
        });
    }

    private void sendFrame(int destination, byte[] frame, Consumer<SimulatedRelay> receiver) {
        if (tasks.isAlive()) {
            context.sendFrame(node.getId(), destination, frame, peer -> receiver.accept(peer.getRelay()));
        }
    }

    @Override
    public void startPost(Post post, Consumer<Post.Result> callback) {
        context.approvalEndpoint()
                .receivePost(post, node, tasks, result -> loop.execute(() -> callback.accept(result)));
    }
}
