package io.sagaledger.gateway.http;

import io.sagaledger.memory.MemoryBudget;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one event loop spends for no participant: on connections that have presented no token, on requests whose
 * token awaits verification, and on public responses and refusals. Only their addresses tell such callers apart, so refusing new ones
 * would let one of them exclude all. Instead, connections are closed to make room: those of the address that holds the most, and of these large holders first, then the oldest.
 *
 * <p>Up to half of the limit is protected for a while from younger holders. Otherwise a pool that opens more connections at once than fit
 * would displace each of them with its own reconnections, and never finish a handshake.
 */
public final class AnonymousMemory {
    private static final int PARTICIPANT_ID = Integer.MIN_VALUE;
    private static final int BUDGET_TO_LIMIT_RATIO = 4;
    /** Holders in one size class are ordered by age, so that a new connection's first request does not make it the largest. */
    private static final long SIZE_CLASS_BYTES = 128 << 10;

    private static final long PROTECTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** One host can use every address of an IPv6 subnet. */
    private static final int MAX_PREFIX_BYTES = 8;

    private static final Comparator<Holder> HOLDER_ORDER = Comparator.<Holder>comparingLong(
                    holder -> -(holder.byteCount / SIZE_CLASS_BYTES))
            .thenComparingLong(holder -> holder.evictionOrderNanos)
            .thenComparingLong(holder -> holder.sequence);

    private final MemoryBudget.Reservation reservation;
    private final MemoryBudget budget;
    private final int eventLoopCount;
    private final LongSupplier nanoClock;
    private final Map<ByteBuffer, Source> sourcesByPrefix = new HashMap<>();
    private final TreeSet<Source> evictionOrder =
            new TreeSet<>(Comparator.<Source>comparingLong(source -> -(source.byteCount / SIZE_CLASS_BYTES))
                    .thenComparing(source -> source.holders.first(), HOLDER_ORDER));
    private long liveBytes;

    /** The part of {@code liveBytes} whose holders got protection. */
    private long protectedBytes;
    /** The bytes of evicted connections, which Netty frees only after it has read the event loop's other sockets. */
    private long evictedBytes;

    private long nextSequence;

    public AnonymousMemory(MemoryBudget budget, int eventLoopCount, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        reservation = budget.createReservation(PARTICIPANT_ID);
        this.budget = budget;
        this.eventLoopCount = eventLoopCount;
    }

    Holder createHolder(@Nullable SocketAddress remoteAddress, Runnable closeAction) {
        byte[] address = remoteAddress instanceof InetSocketAddress socket
                ? socket.getAddress().getAddress()
                : new byte[0];
        return new Holder(ByteBuffer.wrap(address, 0, Math.min(address.length, MAX_PREFIX_BYTES)), closeAction);
    }

    /** The live holders with one address prefix. It has at least one. */
    private static final class Source {
        private final TreeSet<Holder> holders = new TreeSet<>(HOLDER_ORDER);
        private long byteCount;
    }

    /** The anonymous bytes of one connection. */
    final class Holder {
        private final ByteBuffer prefix;
        private final Runnable closeAction;
        private long byteCount;
        private long evictionOrderNanos;
        private long sequence;
        private boolean hasProtection;
        private boolean evicted;

        private Holder(ByteBuffer prefix, Runnable closeAction) {
            this.prefix = prefix;
            this.closeAction = closeAction;
        }

        /** May close any connection of the event loop, including this one. */
        void addBytes(long addedBytes) {
            long limitBytes = budget.getCapacityBytes() / BUDGET_TO_LIMIT_RATIO / eventLoopCount;
            if (byteCount == 0) {
                hasProtection = protectedBytes + addedBytes <= limitBytes / 2;
                evictionOrderNanos = nanoClock.getAsLong() + (hasProtection ? PROTECTION_NANOS : 0);
                sequence = nextSequence++;
            }
            reservation.forceReserve(addedBytes);
            changeByteCount(addedBytes);
            while (liveBytes > limitBytes) {
                boolean evictOthers = evicted || evictedBytes <= limitBytes;
                (evictOthers ? evictionOrder.first().holders.first() : this).evictConnection();
            }
        }

        void releaseBytes(long releasedBytes) {
            if (releasedBytes > 0) {
                reservation.releaseBytes(releasedBytes);
                changeByteCount(-releasedBytes);
            }
        }

        private void changeByteCount(long deltaBytes) {
            if (evicted) {
                byteCount += deltaBytes;
                evictedBytes += deltaBytes;
                return;
            }
            setListed(false);
            byteCount += deltaBytes;
            liveBytes += deltaBytes;
            protectedBytes += hasProtection ? deltaBytes : 0;
            setListed(true);
        }

        /** Adds this holder to its source, or removes it. A holder without bytes is in no source. */
        private void setListed(boolean listed) {
            if (byteCount == 0) {
                return;
            }
            Source source = sourcesByPrefix.computeIfAbsent(prefix, _ -> new Source());
            if (!source.holders.isEmpty()) {
                evictionOrder.remove(source);
            }
            if (listed) {
                source.holders.add(this);
            } else {
                source.holders.remove(this);
            }
            source.byteCount += listed ? byteCount : -byteCount;
            if (source.holders.isEmpty()) {
                sourcesByPrefix.remove(prefix);
            } else {
                evictionOrder.add(source);
            }
        }

        private void evictConnection() {
            setListed(false);
            evicted = true;
            liveBytes -= byteCount;
            protectedBytes -= hasProtection ? byteCount : 0;
            evictedBytes += byteCount;
            closeAction.run();
        }
    }
}
