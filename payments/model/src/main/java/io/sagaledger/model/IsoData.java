package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What ISO 20022 messages need of a transfer besides its public fields. In a refund or a recall, the identifiers are those of the original.
 *
 * @param messageId with {@code messageVersion}, the pacs.008 that carried the payment; null if it arrived as JSON
 * @param originalTransactionId only in a refund or a recall, like {@code originalReference}
 * @param returnKey identifies the pacs.004 that caused the refund or accepted the recall, or the camt.029 that rejected it
 * @param notifiesPayer whether the payer's participant gets a notice of any outcome
 * @param paymentDetails the encoded parties and remittance, which only the payee's participant needs. A terminal transfer has none.
 */
@SuppressWarnings("ArrayRecordComponent") // The array is never modified, and equals compares its content.
public record IsoData(
        @Nullable String messageId,
        int messageVersion,
        @Nullable String instructionId,
        @Nullable UUID uetr,
        @Nullable String originalTransactionId,
        @Nullable String originalReference,
        @Nullable String returnKey,
        boolean notifiesPayer,
        byte[] paymentDetails) {
    public static final IsoData EMPTY = new IsoData(null, 0, null, null, null, null, null, false, new byte[0]);

    /** The {@code returnKey} of a recall whose accept a forced recovery has lost, so that it is unknown whether a pacs.004 was that accept. */
    public static final String LOST_RETURN_KEY = "lost";

    private static final int TYPICAL_IDENTIFIER_BYTES = 64;

    public IsoData withoutPaymentDetails() {
        return new IsoData(
                messageId,
                messageVersion,
                instructionId,
                uetr,
                originalTransactionId,
                originalReference,
                returnKey,
                notifiesPayer,
                EMPTY.paymentDetails);
    }

    /** Returns the data of a refund or a recall of {@code original}, or null if no bank has an identifier of its own for that. */
    public static @Nullable IsoData ofReturn(TransferView original, @Nullable String returnKey) {
        IsoData data = original.attributes().iso();
        if (data == null && original.getTransactionId() == null) {
            return returnKey == null ? null : EMPTY.withReturnKey(returnKey);
        }
        IsoData ids = Objects.requireNonNullElse(data, EMPTY);
        return new IsoData(
                ids.messageId,
                ids.messageVersion,
                ids.instructionId,
                ids.uetr,
                original.getTransactionId(),
                original.reference(),
                returnKey,
                false,
                EMPTY.paymentDetails);
    }

    public IsoData withReturnKey(String key) {
        return new IsoData(
                messageId,
                messageVersion,
                instructionId,
                uetr,
                originalTransactionId,
                originalReference,
                key,
                notifiesPayer,
                paymentDetails);
    }

    public int estimateEncodedBytes() {
        return TYPICAL_IDENTIFIER_BYTES + paymentDetails.length;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeNullableString(messageId);
        writer.writeVarLong(messageVersion);
        writer.writeNullableString(instructionId);
        writer.writeNullable(uetr, (value, target) -> {
            target.writeLong(value.getMostSignificantBits());
            target.writeLong(value.getLeastSignificantBits());
        });
        writer.writeNullableString(originalTransactionId);
        writer.writeNullableString(originalReference);
        writer.writeNullableString(returnKey);
        writer.writeBoolean(notifiesPayer);
        writer.writeBytes(paymentDetails);
    }

    public static IsoData readFrom(ByteReader reader) {
        return new IsoData(
                reader.readNullableString(),
                reader.readVarInt(),
                reader.readNullableString(),
                reader.readNullable(source -> new UUID(source.readLong(), source.readLong())),
                reader.readNullableString(),
                reader.readNullableString(),
                reader.readNullableString(),
                reader.readBoolean(),
                reader.readBytes());
    }

    private byte[] encode() {
        var writer = new ByteWriter(estimateEncodedBytes());
        writeTo(writer);
        return writer.toByteArray();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof IsoData data && Arrays.equals(encode(), data.encode());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encode());
    }

    /** Omits the details, which are personal data. */
    @Override
    public String toString() {
        return "IsoData[messageId=%s, uetr=%s, paymentDetails=%d bytes]"
                .formatted(messageId, uetr, paymentDetails.length);
    }
}
