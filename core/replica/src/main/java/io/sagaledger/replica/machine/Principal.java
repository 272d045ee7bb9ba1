package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated caller. Shards check that {@code tokenId} is still valid when they apply a request.
 *
 * @param tokenChecksum a non-negative value that distinguishes the token from a lost one with the same id, or 0 if the id alone counts
 */
public record Principal(int participantId, int tokenId, int tokenChecksum) {
    /** The cluster itself, with an operator's rights and no token. Participant id 0 also owns whatever was created without a participant. */
    public static final Principal OPERATOR = new Principal(0, 0);

    /** By the low bits of the token id, which are nearly consecutive. An element is immutable, so a race only repeats an allocation. */
    private static final @Nullable Principal[] CACHE = new Principal[1 << 14];

    public Principal(int participantId, int tokenId) {
        this(participantId, tokenId, 0);
    }

    /** Reverses {@link #encodeToken}. */
    public static Principal decodeToken(int participantId, long token) {
        if (token < 0 || (int) token < 0) {
            throw new MalformedDataException("token=%d has a negative id or checksum".formatted(token));
        }
        int index = (int) token & (CACHE.length - 1);
        Principal cached = CACHE[index];
        if (cached == null || cached.participantId != participantId || cached.encodeToken() != token) {
            cached = new Principal(participantId, (int) token, (int) (token >>> Integer.SIZE));
            CACHE[index] = cached;
        }
        return cached;
    }

    /** Returns {@code tokenId} with {@code tokenChecksum} in the upper half. */
    public long encodeToken() {
        return ((long) tokenChecksum << Integer.SIZE) | tokenId;
    }

    public boolean isOperator() {
        return participantId == 0;
    }

    public boolean canAccess(int ownerParticipantId) {
        return isOperator() || participantId == ownerParticipantId;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        writer.writeVarLong(encodeToken());
    }

    public static Principal readFrom(ByteReader reader) {
        return decodeToken(reader.readVarInt(), reader.readVarLong());
    }
}
