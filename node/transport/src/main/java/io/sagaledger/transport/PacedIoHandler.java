package io.sagaledger.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/**
 * Keeps a least interval between the polls of an event loop that has no queued task. Neither input nor new tasks wake the
 * thread during that interval, so they share one wakeup and one system call per socket.
 */
final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final PollPacer pacer;
    private long lastPollNanos = System.nanoTime();

    PacedIoHandler(IoHandler delegate, PollPacer pacer) {
        this.delegate = delegate;
        this.pacer = pacer;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock()) {
            pacer.awaitNextPoll(lastPollNanos);
            lastPollNanos = System.nanoTime();
        }
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        pacer.addCurrentThread();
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
