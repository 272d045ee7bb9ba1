package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The variable-length fields of a saga. They stay encoded unless a client reads the saga. */
public record SagaDetails(
        PackedKey key, @Nullable String reference, @Nullable TransferId refundOf, TransferAttributes attributes) {
    private static final int TYPICAL_BYTES = 32;
    private static final int ISO_KEY_AND_ALIAS_BYTES = 64;

    public SagaDetails(PackedKey key, @Nullable String reference, @Nullable TransferId refundOf) {
        this(key, reference, refundOf, TransferAttributes.NONE);
    }

    /** Returns whether there is only a key that is a UUID, which the row of a transfer holds. */
    public boolean fitsInRow() {
        return key.text() == null && reference == null && refundOf == null && attributes.isEmpty();
    }

    public SagaDetails withAttributes(TransferAttributes newAttributes) {
        return new SagaDetails(key, reference, refundOf, newAttributes);
    }

    /** Without attributes, the bytes are those of feature levels 1 and 2. */
    public byte[] encode() {
        ByteWriter writer = new ByteWriter(TYPICAL_BYTES
                + (reference == null ? 0 : reference.length())
                + attributes.metadata().getEncodedBytes()
                + (attributes.iso() == null
                        ? 0
                        : ISO_KEY_AND_ALIAS_BYTES + attributes.iso().estimateEncodedBytes()));
        key.writeTo(writer);
        writer.writeNullableString(reference);
        writer.writeNullable(refundOf, TransferId::writeTo);
        if (!attributes.isEmpty()) {
            attributes.writeTo(writer);
        }
        return writer.toByteArray();
    }

    public static SagaDetails decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new SagaDetails(
                PackedKey.readFrom(reader),
                reader.readNullableString(),
                reader.readNullable(TransferId::readFrom),
                reader.hasRemaining() ? TransferAttributes.readFrom(reader) : TransferAttributes.NONE);
    }

    /** Returns whether the encoding {@code bytes} has {@link IsoData#paymentDetails}. */
    public static boolean hasPaymentDetails(byte[] bytes) {
        return (readAttributeFlags(bytes) & TransferAttributes.PAYMENT_DETAILS_FLAG) != 0;
    }

    /** Returns {@link IsoData#notifiesPayer} of the encoding {@code bytes}. */
    public static boolean notifiesPayer(byte[] bytes) {
        return (readAttributeFlags(bytes) & TransferAttributes.NOTIFIES_PAYER_FLAG) != 0;
    }

    /** Returns {@link TransferAttributes#hasTransactionId} of the encoding {@code bytes}. */
    public static boolean hasTransactionId(byte[] bytes) {
        return (readAttributeFlags(bytes) & TransferAttributes.TRANSACTION_ID_FLAG) != 0;
    }

    private static int readAttributeFlags(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        PackedKey.skipEncoding(reader);
        if (reader.readBoolean()) {
            reader.skipBytes(reader.readVarInt());
        }
        var _ = reader.readNullable(TransferId::readFrom);
        return reader.hasRemaining() ? reader.readVarInt() : 0;
    }
}
