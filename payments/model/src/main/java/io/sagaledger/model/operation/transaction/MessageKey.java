package io.sagaledger.model.operation.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;

/**
 * Names one message of a participant.
 *
 * @param contentHash distinguishes the messages that share {@code id}
 */
public record MessageKey(int participantId, PackedKey id, long contentHash) {
    /** The {@code contentHash} of the record that marks a transaction id as having stored outcomes. */
    public static final long MARKER_HASH = -1;

    public MessageKey toMarkerKey() {
        return new MessageKey(participantId, id, MARKER_HASH);
    }

    /** Returns the key of only those copies that have the creation time {@code creationMillis}. */
    public MessageKey toTimedKey(long creationMillis) {
        return new MessageKey(
                participantId, id, Hashing.komihash5_0().hashLongLongToLong(contentHash, creationMillis) >>> 1);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        id.writeTo(writer);
        writer.writeLong(contentHash);
    }

    public static MessageKey readFrom(ByteReader reader) {
        return new MessageKey(reader.readVarInt(), PackedKey.readFrom(reader), reader.readLong());
    }
}
