package io.sagaledger.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that a node spends on work in progress. Work reserves its bytes before it allocates them. Thread-safe.
 *
 * <p>A participant may hold at most as many bytes as remain free, so there is always room for one that holds fewer. The
 * same rule applies among the reservations of a participant, so that its stalled work leaves room for its other work. One
 * participant therefore gets at most half of the capacity, and one reservation at most a third.
 */
public final class MemoryBudget {
    private final long maxCapacityBytes;
    private volatile long capacityBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final Map<Integer, AtomicLong> bytesByParticipant = new ConcurrentHashMap<>();

    public MemoryBudget(long capacityBytes) {
        if (capacityBytes <= 0) {
            throw new IllegalArgumentException("capacityBytes=%d must be positive".formatted(capacityBytes));
        }
        this.capacityBytes = capacityBytes;
        maxCapacityBytes = capacityBytes;
    }

    /** Sets the capacity, up to the initial one. Reservations beyond it stay valid. */
    void limitCapacity(long limitBytes) {
        capacityBytes = Math.min(maxCapacityBytes, limitBytes);
    }

    public long getMaxCapacityBytes() {
        return maxCapacityBytes;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public long getReservedBytes(int participantId) {
        AtomicLong participantBytes = bytesByParticipant.get(participantId);
        return participantBytes == null ? 0 : participantBytes.get();
    }

    /** Returns an empty reservation. Work that belongs to no participant uses an id that no participant has. */
    public Reservation createReservation(int participantId) {
        AtomicLong participantBytes = bytesByParticipant.get(participantId);
        return new Reservation(
                participantBytes != null
                        ? participantBytes
                        : bytesByParticipant.computeIfAbsent(participantId, _ -> new AtomicLong()));
    }

    /** The bytes of one unit of work, such as a request. Confined to one thread at a time. */
    public final class Reservation {
        private final AtomicLong participantBytes;
        private long ownBytes;

        private Reservation(AtomicLong participantBytes) {
            this.participantBytes = participantBytes;
        }

        /** Returns whether {@link #tryReserve} would succeed now. */
        public boolean hasRoom(long byteCount) {
            return isFair(ownBytes + byteCount, participantBytes.get() + byteCount, reservedBytes.get() + byteCount);
        }

        /** Returns the most that the participant may hold beside what the others hold now. */
        public long getShareBytes() {
            return (capacityBytes - reservedBytes.get() + participantBytes.get()) / 2;
        }

        public boolean tryReserve(long byteCount) {
            if (!hasRoom(byteCount)) {
                return false;
            }
            ownBytes += byteCount;
            // Another thread may have taken the same room.
            if (isFair(ownBytes, participantBytes.addAndGet(byteCount), reservedBytes.addAndGet(byteCount))) {
                return true;
            }
            releaseBytes(byteCount);
            return false;
        }

        /** Counts bytes that are already allocated, such as a result that replaces its estimate. May exceed the capacity. */
        public void forceReserve(long byteCount) {
            ownBytes += byteCount;
            participantBytes.addAndGet(byteCount);
            reservedBytes.addAndGet(byteCount);
        }

        public void releaseBytes(long byteCount) {
            if (byteCount > ownBytes) {
                throw new IllegalStateException("byteCount=%d exceeds ownBytes=%d".formatted(byteCount, ownBytes));
            }
            forceReserve(-byteCount);
        }

        public void releaseAllBytes() {
            releaseBytes(ownBytes);
        }

        private boolean isFair(long newOwnBytes, long newParticipantBytes, long newReservedBytes) {
            return newOwnBytes + newParticipantBytes <= capacityBytes - newReservedBytes;
        }
    }
}
