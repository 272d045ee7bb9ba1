package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The authenticated caller. Shards check that {@code tokenId} is still valid when they apply a request. */
public record Principal(int participantId, int tokenId) {
    /** The cluster itself, with an operator's rights and no token. Participant id 0 also owns whatever was created without a participant. */
    public static final Principal OPERATOR = new Principal(0, 0);

    public boolean isOperator() {
        return participantId == 0;
    }

    public boolean canAccess(int ownerParticipantId) {
        return isOperator() || participantId == ownerParticipantId;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        writer.writeVarLong(tokenId);
    }

    public static Principal readFrom(ByteReader reader) {
        return new Principal(reader.readVarInt(), reader.readVarInt());
    }
}
