package io.sagaledger.server;

import io.sagaledger.gateway.Release;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.health.Watchdog;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Node} at a time, and replaces it when its recovery id changes, so that no cache or connection outlives that id. Thread-safe. */
final class NodeSupervisor implements AutoCloseable {
    final NodeConfig config;
    final Release release;

    /** Receives uncaught errors and failed disk writes on any thread, and must end the process. */
    final Consumer<Throwable> onFatalError;

    /** The operators' calls that await the audit log. A forced recovery can be recorded only after the restart that it causes. */
    final Queue<RecordAction> unrecordedActions = new ConcurrentLinkedQueue<>();

    private final Supplier<Watchdog> watchdogFactory;

    /** Null once stopped. */
    private @Nullable Node node;

    NodeSupervisor(
            NodeConfig config, Release release, Supplier<Watchdog> watchdogFactory, Consumer<Throwable> onFatalError) {
        this.config = config;
        this.release = release;
        this.watchdogFactory = watchdogFactory;
        this.onFatalError = onFatalError;
    }

    /** Returns once the node's API listens; it becomes ready later. */
    synchronized void startNode() throws IOException {
        node = Node.start(this, watchdogFactory.get());
    }

    synchronized Node getNode() {
        return Objects.requireNonNull(node);
    }

    /** Does not block, so a thread of the node may call it. */
    void requestRestart() {
        Thread.ofPlatform().name("restart").daemon(false).start(this::restartNode);
    }

    private synchronized void restartNode() {
        try {
            if (node != null) {
                close();
                startNode();
            }
        } catch (IOException | RuntimeException exception) {
            onFatalError.accept(exception);
        }
    }

    /** See {@link Node#stopGracefully}. */
    synchronized void stopGracefully() throws InterruptedException {
        if (node != null) {
            node.stopGracefully();
            node = null;
        }
    }

    /** See {@link Node#close}. */
    @Override
    public synchronized void close() {
        if (node != null) {
            node.close();
            node = null;
        }
    }
}
