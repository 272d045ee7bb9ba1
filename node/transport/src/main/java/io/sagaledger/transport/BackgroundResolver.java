package io.sagaledger.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;

/** Resolves host names off the event loop. Netty's default resolver blocks it, so slow DNS would stall every connection. */
public final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
    public static final BackgroundResolver INSTANCE = new BackgroundResolver();

    private BackgroundResolver() {}

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
        return new InetNameResolver(executor) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                runLookup(host, () -> InetAddress.getAllByName(host)[0], promise);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                runLookup(host, () -> List.of(InetAddress.getAllByName(host)), promise);
            }
        }.asAddressResolver();
    }

    // Callers bound their concurrent connection attempts, which bounds the number of threads.
    private static <T> void runLookup(String host, Callable<T> lookup, Promise<T> promise) {
        Runnable task = () -> {
            try {
                promise.trySuccess(lookup.call());
            } catch (Exception exception) {
                promise.tryFailure(exception);
            }
        };
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            task.run();
        } else {
            Thread.ofPlatform().name("resolver").daemon().start(task);
        }
    }
}
