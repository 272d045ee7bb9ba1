package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** The variable-length fields of a saga. They stay encoded unless a client reads the saga. */
public record SagaDetails(
        PackedKey key, @Nullable String reference, @Nullable TransferId refundOf) {
    private static final int TYPICAL_BYTES = 32;

    public byte[] encode() {
        ByteWriter writer = new ByteWriter(TYPICAL_BYTES);
        key.writeTo(writer);
        writer.writeNullableString(reference);
        writer.writeNullable(refundOf, TransferId::writeTo);
        return writer.toByteArray();
    }

    public static SagaDetails decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new SagaDetails(
                PackedKey.readFrom(reader), reader.readNullableString(), reader.readNullable(TransferId::readFrom));
    }
}
