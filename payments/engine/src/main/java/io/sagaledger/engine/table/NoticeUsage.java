package io.sagaledger.engine.table;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import io.sagaledger.model.ApprovalRole;

/** Counts the {@link OutcomeNotices} of each endpoint, and of each payer's participant at a credit endpoint. No snapshot has it. */
final class NoticeUsage {
    /** Beyond the limits of a credit endpoint, each payer's participant may still have this fraction of them. */
    static final int PAYER_SHARE_DIVISOR = 2;

    private static final long SHARE_COUNT = OutcomeNotices.MAX_COUNT_PER_ENDPOINT / PAYER_SHARE_DIVISOR;
    private static final long SHARE_BYTES = OutcomeNotices.MAX_DETAIL_BYTES_PER_ENDPOINT / PAYER_SHARE_DIVISOR;

    /** A pair's count takes these low bits of its value, and its detail bytes take the others. */
    private static final int COUNT_BITS = 28;

    private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
    private static final Endpoint UNUSED = new Endpoint();

    /** One object, so that a notice costs one lookup. */
    static final class Endpoint {
        long count;
        long detailBytes;

        // These count each payer up to its share. Sagas in flight can take one bulk sender far beyond it.
        long cappedCount;
        long cappedDetailBytes;
    }

    private final IntObjectHashMap<Endpoint> endpointsById = new IntObjectHashMap<>();
    private final LongLongHashMap usagesByPair = new LongLongHashMap();
    private long totalCount;
    private long totalDetailBytes;

    /** The caller must not modify the result. */
    Endpoint getEndpoint(ApprovalRole role, int participantId) {
        return endpointsById.getOrDefault(toEndpointId(role, participantId), UNUSED);
    }

    long getPairCount(int payerParticipantId, int payeeParticipantId) {
        return usagesByPair.get(toPairId(payerParticipantId, payeeParticipantId)) & COUNT_MASK;
    }

    long getPairDetailBytes(int payerParticipantId, int payeeParticipantId) {
        return usagesByPair.get(toPairId(payerParticipantId, payeeParticipantId)) >>> COUNT_BITS;
    }

    long getTotalCount() {
        return totalCount;
    }

    long getTotalDetailBytes() {
        return totalDetailBytes;
    }

    /** Adds a notice if {@code sign} is 1, and removes one if it is -1. A notice to a payer needs no {@code payeeParticipantId}. */
    void countNotice(ApprovalRole role, int payerParticipantId, int payeeParticipantId, long detailBytes, int sign) {
        int endpointId = toEndpointId(role, role == ApprovalRole.PAYER ? payerParticipantId : payeeParticipantId);
        Endpoint endpoint = endpointsById.get(endpointId);
        if (endpoint == null) {
            endpoint = new Endpoint();
            endpointsById.put(endpointId, endpoint);
        }
        endpoint.count += sign;
        endpoint.detailBytes += sign * detailBytes;
        totalCount += sign;
        totalDetailBytes += sign * detailBytes;
        if (role == ApprovalRole.PAYEE) {
            long pairId = toPairId(payerParticipantId, payeeParticipantId);
            long pair = usagesByPair.addTo(pairId, sign * ((detailBytes << COUNT_BITS) + 1));
            endpoint.cappedCount += computeCappedDelta(pair & COUNT_MASK, sign, SHARE_COUNT);
            endpoint.cappedDetailBytes += computeCappedDelta(pair >>> COUNT_BITS, sign * detailBytes, SHARE_BYTES);
            if (pair == 0) {
                usagesByPair.remove(pairId);
            }
        }
    }

    /** Returns the part of {@code delta}, which {@code amount} includes, that lies within {@code share}. */
    private static long computeCappedDelta(long amount, long delta, long share) {
        return Math.min(share, amount) - Math.min(share, amount - delta);
    }

    static long toPairId(int payerParticipantId, int payeeParticipantId) {
        return ((long) payerParticipantId << Integer.SIZE) | payeeParticipantId;
    }

    private static int toEndpointId(ApprovalRole role, int participantId) {
        return role == ApprovalRole.PAYER ? participantId : ~participantId;
    }
}
