package io.sagaledger.relay;

import io.sagaledger.model.Settings;
import java.util.Collection;
import java.util.function.Consumer;

/** The inputs and outputs of a {@link Relay}. No method blocks, and callbacks run later on the relay's thread. */
public interface RelayEnvironment {
    /** Returns the monotonic time on the clock of this node's workers. */
    long getNanoTime();

    long getLogTimeMillis();

    /** Returns the newest settings that this node has applied. */
    Settings getSettings();

    /** Returns whether this node is worth sending lines to, apart from its connections to other nodes. */
    boolean isHealthy();

    /** Returns the nodes of the cluster. */
    Collection<Integer> listNodes();

    /** Sends a frame to {@link Relay#onFrame} of another node. A frame may be lost, delayed or reordered, but not duplicated. */
    void sendToRelay(int node, byte[] frame);

    /** Likewise to {@link RelayClient#onFrame}, possibly of this node. */
    void sendToWorker(int node, int worker, byte[] frame);

    /** Calls {@code callback} exactly once, within a bounded time. */
    void startPost(Post post, Consumer<Post.Result> callback);
}
