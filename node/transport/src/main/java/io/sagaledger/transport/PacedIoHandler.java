package io.sagaledger.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps a least interval between the polls of an event loop that has no queued task. Neither input nor new tasks wake the
 * thread during that interval, so they share one wakeup and one system call per socket.
 */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final LongSupplier intervalNanos;
    private long lastPollNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, LongSupplier intervalNanos) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock()) {
            LockSupport.parkNanos(lastPollNanos + intervalNanos.getAsLong() - System.nanoTime());
            lastPollNanos = System.nanoTime();
        }
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }
}
