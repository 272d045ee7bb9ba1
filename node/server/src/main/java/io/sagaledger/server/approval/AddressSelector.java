package io.sagaledger.server.approval;

import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The addresses of one host name. One that fails moves to the end. Confined to the resolver's event loop. */
final class AddressSelector {
    private static final long LOOKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Supplier<Future<List<InetSocketAddress>>> resolver;
    private final SequencedSet<InetSocketAddress> addresses = new LinkedHashSet<>();
    private Future<List<InetSocketAddress>> lookup;
    private long lookupNanos;

    AddressSelector(Supplier<Future<List<InetSocketAddress>>> resolver) {
        this.resolver = resolver;
        lookup = startLookup();
    }

    /** Returns the latest lookup, after starting one if that is due. The known addresses outlast a slow or failed lookup. */
    Future<?> refreshAddresses() {
        if (lookup.isDone() && (addresses.isEmpty() || System.nanoTime() - lookupNanos > LOOKUP_INTERVAL_NANOS)) {
            lookup = startLookup();
        }
        return lookup;
    }

    boolean hasAddress() {
        return !addresses.isEmpty();
    }

    InetSocketAddress getPreferredAddress() {
        return addresses.getFirst();
    }

    void recordFailure(InetSocketAddress address) {
        if (addresses.contains(address)) {
            addresses.addLast(address);
        }
    }

    private Future<List<InetSocketAddress>> startLookup() {
        lookupNanos = System.nanoTime();
        Future<List<InetSocketAddress>> result = resolver.get();
        return result.addListener(_ -> {
            if (result.isSuccess()) {
                addresses.retainAll(result.getNow());
                addresses.addAll(result.getNow());
            }
        });
    }
}
