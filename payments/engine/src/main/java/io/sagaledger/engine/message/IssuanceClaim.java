package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** Identifies a write that needs more issuance allowance than its shard has; {@code requestId} is its key hash or account id. */
public record IssuanceClaim(String currency, long amount, long requestId) {
    public void writeTo(ByteWriter writer) {
        writer.writeString(currency);
        writer.writeVarLong(amount);
        writer.writeLong(requestId);
    }

    public static IssuanceClaim readFrom(ByteReader reader) {
        return new IssuanceClaim(reader.readString(), reader.readVarLong(), reader.readLong());
    }
}
