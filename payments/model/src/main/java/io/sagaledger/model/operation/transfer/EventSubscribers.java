package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.BitSet;

/**
 * The participants whose events a read returns, as the words of two bit sets of participant ids. The operator's bit selects every
 * event. The arrays are never changed.
 */
public record EventSubscribers(long[] outcomeWords, long[] holdWords) {
    public static EventSubscribers of(BitSet outcomeParticipantIds, BitSet holdParticipantIds) {
        return new EventSubscribers(outcomeParticipantIds.toLongArray(), holdParticipantIds.toLongArray());
    }

    public static EventSubscribers ofParticipant(int participantId, boolean includesHolds) {
        BitSet ids = new BitSet();
        ids.set(participantId);
        return of(ids, includesHolds ? ids : new BitSet());
    }

    public boolean selectsOutcome(int payerParticipantId, int payeeParticipantId) {
        return containsParty(outcomeWords, payerParticipantId, payeeParticipantId);
    }

    public boolean selectsHoldNotice(int payerParticipantId, int payeeParticipantId) {
        return containsParty(holdWords, payerParticipantId, payeeParticipantId);
    }

    private static boolean containsParty(long[] words, int payerParticipantId, int payeeParticipantId) {
        return containsId(words, 0) || containsId(words, payerParticipantId) || containsId(words, payeeParticipantId);
    }

    private static boolean containsId(long[] words, int id) {
        return id >= 0 && id / Long.SIZE < words.length && (words[id / Long.SIZE] & (1L << id)) != 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeBytes(BitSet.valueOf(outcomeWords).toByteArray());
        writer.writeBytes(BitSet.valueOf(holdWords).toByteArray());
    }

    static EventSubscribers readFrom(ByteReader reader) {
        return of(BitSet.valueOf(reader.readBytes()), BitSet.valueOf(reader.readBytes()));
    }
}
