package io.sagaledger.server.approval;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.MessageStreams;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.DeliveryStatistics;
import io.sagaledger.relay.Post;
import io.sagaledger.relay.Relay;
import io.sagaledger.relay.RelayClient;
import io.sagaledger.relay.RelayEnvironment;
import io.sagaledger.relay.RelayLimits;
import io.sagaledger.relay.Routes;
import io.sagaledger.server.thread.Actor;
import io.sagaledger.server.thread.NodeThreads;
import io.sagaledger.transport.FrameReceiver;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Connects the node's {@link Relay}, and the {@link RelayClient} of each worker, to its threads and sockets. */
public final class NodeRelay implements RelayEnvironment {
    /** Addresses a frame of {@link Lane#RELAY} to the relay. The workers follow, from 1. */
    private static final int RELAY_ADDRESS = 0;

    /** A post takes about 100 microseconds of CPU time, so this rate takes a tenth of the cores. */
    private static final int POSTS_PER_CORE_SECOND = 1_000;

    private static final int WAITING_HEAP_DIVISOR = 64;

    /** The thread-safe sources of what the relay needs to know of its node. */
    public record NodeState(
            Supplier<Settings> settings, Supplier<Collection<Integer>> nodes, LongSupplier logTimeMillis) {}

    private final int node;
    private final NodeState state;
    private final NodeThreads threads;
    private final PeerTransport transport;
    private final ApprovalPoster poster;
    private final Relay relay;
    private final List<ApprovalCodec> codecs;
    private final List<RelayClient> clients;
    private volatile BooleanSupplier isHealthy = () -> false;
    private volatile FrameReceiver localReceiver = (_, _, _, _) -> {};

    /** Passes a task to an actor, or drops it as a congested network would. */
    public interface FrameQueue {
        <T> void queueFrame(Actor<T> actor, byte[] payload, Consumer<T> handler);
    }

    public NodeRelay(
            int node,
            NodeState state,
            NodeThreads threads,
            PeerTransport transport,
            ApprovalPoster poster,
            int maxConnectionCount) {
        this.node = node;
        this.state = state;
        this.threads = threads;
        this.transport = transport;
        this.poster = poster;
        long processId = new SecureRandom().nextLong();
        var limits = new RelayLimits(
                maxConnectionCount,
                POSTS_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors(),
                Runtime.getRuntime().maxMemory() / WAITING_HEAP_DIVISOR);
        relay = new Relay(node, processId, limits, this);
        codecs = threads.workers.stream()
                .map(_ -> new ApprovalCodec(NodeIds.getSite(node)))
                .toList();
        clients = IntStream.range(0, threads.workers.size())
                .mapToObj(worker -> new RelayClient(
                        worker,
                        processId,
                        relay::getRoutes,
                        this::sendToRelay,
                        codecs.get(worker),
                        relay.getStatistics()))
                .toList();
    }

    /** Starts the relay. {@code receiver} takes the frames between it and this node's workers. */
    public void startRelay(FrameReceiver receiver, BooleanSupplier isNodeHealthy, Runnable recordCycle) {
        localReceiver = receiver;
        isHealthy = isNodeHealthy;
        threads.relay.start(relay, _ -> {
            recordCycle.run();
            return relay.flushOutput();
        });
    }

    /** Only the thread of {@code worker} may use the result. */
    public RelayClient getClient(int worker) {
        return clients.get(worker);
    }

    public MessageStreams getStreams() {
        return new RelayStreams(threads.relay);
    }

    public Routes getRoutes() {
        return relay.getRoutes();
    }

    public DeliveryStatistics getStatistics() {
        return relay.getStatistics();
    }

    public long getFormatFailureCount() {
        return codecs.stream().mapToLong(ApprovalCodec::getFormatFailureCount).sum();
    }

    /** Queues a frame of {@link Lane#RELAY} for the thread that handles it. */
    public void dispatchFrame(int sourceNode, int address, byte[] payload, FrameQueue queue) {
        if (address == RELAY_ADDRESS) {
            queue.queueFrame(threads.relay, payload, _ -> relay.onFrame(sourceNode, payload));
        } else {
            queue.queueFrame(
                    threads.workers.get(address - 1),
                    payload,
                    _ -> getClient(address - 1).onFrame(payload));
        }
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getLogTimeMillis() {
        return state.logTimeMillis().getAsLong();
    }

    @Override
    public Settings getSettings() {
        return state.settings().get();
    }

    @Override
    public boolean isHealthy() {
        return isHealthy.getAsBoolean();
    }

    @Override
    public Collection<Integer> listNodes() {
        return state.nodes().get();
    }

    @Override
    public void sendToRelay(int destination, byte[] frame) {
        sendFrame(destination, RELAY_ADDRESS, frame);
    }

    @Override
    public void sendToWorker(int destination, int worker, byte[] frame) {
        sendFrame(destination, worker + 1, frame);
    }

    private void sendFrame(int destination, int address, byte[] frame) {
        if (destination == node) {
            localReceiver.onFrame(node, Lane.RELAY, address, frame);
        } else {
            transport.sendFrame(destination, Lane.RELAY, address, frame);
        }
    }

    @Override
    public void startPost(Post post, Consumer<Post.Result> callback) {
        var _ = poster.sendPost(post)
                .handle(ApprovalPoster::toResult)
                .thenAccept(result -> threads.relay.postTask(_ -> callback.accept(result)));
    }
}
