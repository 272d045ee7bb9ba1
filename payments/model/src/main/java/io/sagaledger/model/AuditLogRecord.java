package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** A record of the audit log, at {@code offset} of its shard's history. {@code actor} is the name of the operator with {@code tokenId}. */
public record AuditLogRecord(long offset, long timeMillis, String actor, int tokenId, OperatorAction action) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(offset);
        writer.writeVarLong(timeMillis);
        writer.writeString(actor);
        writer.writeVarLong(tokenId);
        action.writeTo(writer);
    }

    static AuditLogRecord readFrom(ByteReader reader) {
        return new AuditLogRecord(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarInt(),
                OperatorAction.readFrom(reader));
    }
}
