package io.sagaledger.gateway.http;

import io.sagaledger.memory.MemoryBudget;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for a connection's own buffers, and for its requests that belong to no participant. The buffers count at their
 * peak size, because codecs keep what they have allocated. They are anonymous until the first authenticated request, and
 * whatever its participant has no room for stays anonymous.
 */
final class ConnectionMemory {
    /** Enough for a browser that loads the console, or for about 400 requests whose token awaits verification. */
    private static final long MAX_ANONYMOUS_REQUEST_BYTES = 512 << 10;

    private final MemoryBudget budget;
    private final AnonymousMemory.Holder anonymous;
    private final IntConsumer ownerListener;
    private MemoryBudget.@Nullable Reservation owner;
    private long ownedBufferBytes;
    private long anonymousBufferBytes;
    private long anonymousRequestBytes;
    private long peakUsageBytes;
    private boolean released;

    /** {@code ownerListener} gets the id of the share that takes over the buffers, once. */
    ConnectionMemory(MemoryBudget budget, AnonymousMemory.Holder anonymous, IntConsumer ownerListener) {
        this.ownerListener = ownerListener;
        this.budget = budget;
        this.anonymous = anonymous;
    }

    /** Reports the present size of the buffers that grow with the traffic. May close the connection. */
    void recordBufferUsage(long usageBytes) {
        long growthBytes = usageBytes - peakUsageBytes;
        if (growthBytes > 0) {
            peakUsageBytes = usageBytes;
            addBufferBytes(growthBytes);
        }
    }

    /** May close the connection. */
    void addBufferBytes(long byteCount) {
        if (released) {
            return;
        }
        if (owner != null && owner.tryReserve(byteCount)) {
            ownedBufferBytes += byteCount;
        } else {
            anonymousBufferBytes += byteCount;
            anonymous.addBytes(byteCount);
        }
    }

    /** Returns a reservation for a request of {@code participantId}, or null if that participant has no room for the connection. */
    MemoryBudget.@Nullable Reservation createRequestReservation(int participantId) {
        if (anonymousBufferBytes > 0) {
            MemoryBudget.Reservation candidate = owner == null ? budget.createReservation(participantId) : owner;
            if (candidate.tryReserve(anonymousBufferBytes)) {
                if (owner == null) {
                    ownerListener.accept(participantId);
                }
                owner = candidate;
                ownedBufferBytes += anonymousBufferBytes;
                anonymous.releaseBytes(anonymousBufferBytes);
                anonymousBufferBytes = 0;
            }
        }
        return owner == null ? null : budget.createReservation(participantId);
    }

    /** May close the connection. */
    boolean tryReserveAnonymous(long byteCount) {
        if (anonymousRequestBytes + byteCount > MAX_ANONYMOUS_REQUEST_BYTES) {
            return false;
        }
        anonymousRequestBytes += byteCount;
        anonymous.addBytes(byteCount);
        return true;
    }

    void releaseAnonymous(long byteCount) {
        anonymousRequestBytes -= byteCount;
        anonymous.releaseBytes(byteCount);
    }

    void releaseBuffers() {
        released = true;
        anonymous.releaseBytes(anonymousBufferBytes);
        anonymousBufferBytes = 0;
        if (owner != null) {
            owner.releaseBytes(ownedBufferBytes);
            ownedBufferBytes = 0;
        }
    }
}
