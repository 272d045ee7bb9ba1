package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Collection;
import java.util.List;

/** The participants whose events a read returns. The operator's id selects every event. Immutable. */
public final class EventSubscribers {
    private final ParticipantIdSet outcomeIds;
    private final ParticipantIdSet holdIds;

    private EventSubscribers(ParticipantIdSet outcomeIds, ParticipantIdSet holdIds) {
        this.outcomeIds = outcomeIds;
        this.holdIds = holdIds;
    }

    public static EventSubscribers of(
            Collection<Integer> outcomeParticipantIds, Collection<Integer> holdParticipantIds) {
        return new EventSubscribers(
                ParticipantIdSet.of(outcomeParticipantIds), ParticipantIdSet.of(holdParticipantIds));
    }

    public static EventSubscribers ofParticipant(int participantId, boolean includesHolds) {
        List<Integer> ids = List.of(participantId);
        return of(ids, includesHolds ? ids : List.of());
    }

    public boolean selectsOutcome(int payerParticipantId, int payeeParticipantId) {
        return containsParty(outcomeIds, payerParticipantId, payeeParticipantId);
    }

    public boolean selectsHoldNotice(int payerParticipantId, int payeeParticipantId) {
        return containsParty(holdIds, payerParticipantId, payeeParticipantId);
    }

    private static boolean containsParty(ParticipantIdSet ids, int payerParticipantId, int payeeParticipantId) {
        return ids.containsId(0) || ids.containsId(payerParticipantId) || ids.containsId(payeeParticipantId);
    }

    void writeTo(ByteWriter writer) {
        outcomeIds.writeTo(writer);
        holdIds.writeTo(writer);
    }

    static EventSubscribers readFrom(ByteReader reader) {
        return new EventSubscribers(ParticipantIdSet.readFrom(reader), ParticipantIdSet.readFrom(reader));
    }
}
