package io.sagaledger.simulator.cluster;

import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.simulator.runtime.EventLoop;
import java.util.function.Consumer;

/** A {@link ShardHost} and the event loop that drives it. */
final class ShardWorker {
    private final ShardHost host;
    private final EventLoop loop;

    ShardWorker(ShardHost host, EventLoop loop) {
        this.host = host;
        this.loop = loop;
        loop.startLoop(host::flushOutput);
    }

    ShardHost getHost() {
        return host;
    }

    void enqueueInput(Consumer<ShardHost> input) {
        loop.execute(() -> input.accept(host));
    }
}
