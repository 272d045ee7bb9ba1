package io.sagaledger.gateway.http;

import io.sagaledger.memory.MemoryBudget;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Accounts for the memory of one request. Retained bytes are released together, once the response is sent or abandoned. */
public final class RequestMemory {
    public static final int ANONYMOUS = -1;

    /** The objects of a request in Netty and in the gateway. */
    private static final int OVERHEAD_BYTES = 1_024;

    private final ConnectionMemory connection;
    private final long headBytes;
    private MemoryBudget.@Nullable Reservation reservation;
    private long retainedBytes;
    /** The bytes that the request's operation holds until it ends, which include an estimate of the response. */
    private long operationBytes;

    private boolean released;
    private int participantId = ANONYMOUS;

    RequestMemory(ConnectionMemory connection, RequestHead head) {
        this.connection = connection;
        this.headBytes = OVERHEAD_BYTES + head.estimateBytes();
    }

    /** Moves the request of {@code participantId} from the anonymous memory to the share with {@code shareId}, if that has room. */
    public boolean tryAssignParticipant(int participantId, int shareId) {
        this.participantId = participantId;
        MemoryBudget.Reservation assigned = released ? null : connection.createRequestReservation(shareId);
        long byteCount = Math.max(retainedBytes, headBytes);
        if (assigned == null || !assigned.tryReserve(byteCount)) {
            return false;
        }
        connection.releaseAnonymous(retainedBytes);
        reservation = assigned;
        retainedBytes = byteCount;
        return true;
    }

    /** Returns the caller, even if its share had no room, or {@link #ANONYMOUS}. */
    public int getParticipantId() {
        return participantId;
    }

    /** Returns the reservation of an assigned request, for bytes that the caller releases itself. */
    public MemoryBudget.Reservation getReservation() {
        return Objects.requireNonNull(reservation, "the request has no participant");
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    /** Makes the caller responsible for releasing the retained bytes from {@link #getReservation}, and returns them. */
    public long takeRetainedBytes() {
        long byteCount = retainedBytes;
        retainedBytes = 0;
        return byteCount;
    }

    /** Reserves {@code resultBytes}, and keeps them and the request's bytes until {@link #endOperation}, even if the client disconnects. */
    public boolean tryStartOperation(long resultBytes) {
        if (!tryRetainBytes(resultBytes)) {
            return false;
        }
        operationBytes = takeRetainedBytes();
        return true;
    }

    /** Call it after the response was passed to the exchange. */
    public void endOperation() {
        getReservation().releaseBytes(operationBytes);
        operationBytes = 0;
    }

    /** Retains {@code byteCount} more bytes, and the head if it is not yet counted. */
    public boolean tryRetainBytes(long byteCount) {
        long addedBytes = retainedBytes == 0 ? headBytes + byteCount : byteCount;
        if (released
                || !(reservation == null
                        ? connection.tryReserveAnonymous(addedBytes)
                        : reservation.tryReserve(addedBytes))) {
            return false;
        }
        retainedBytes += addedBytes;
        return true;
    }

    /** Releases what an assigned request retains beyond its head and the objects that await its results. */
    public void releaseBodyBytes() {
        long byteCount = retainedBytes - headBytes - OVERHEAD_BYTES;
        if (byteCount > 0) {
            getReservation().releaseBytes(byteCount);
            retainedBytes -= byteCount;
        }
    }

    /** Refuses a participant's response only if it exceeds what its operation reserved, and the request {@code hadNoEffect}. */
    boolean tryRetainResponse(long byteCount, boolean hadNoEffect) {
        if (reservation == null) {
            return tryRetainBytes(byteCount);
        }
        long addedBytes = retainedBytes == 0 ? headBytes + byteCount : byteCount;
        if (hadNoEffect && addedBytes > operationBytes && !reservation.hasRoom(addedBytes - operationBytes)) {
            return false;
        }
        reservation.forceReserve(addedBytes);
        retainedBytes += addedBytes;
        return true;
    }

    void releaseRetainedBytes() {
        released = true;
        if (reservation == null) {
            connection.releaseAnonymous(retainedBytes);
        } else {
            reservation.releaseBytes(retainedBytes);
        }
        retainedBytes = 0;
    }
}
