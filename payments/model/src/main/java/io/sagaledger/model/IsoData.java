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
 * @param detailsHash of the agents, the parties' names and the remittance of a pacs.008, or {@link #NO_DETAILS_HASH} below feature level 6
 * @param creationMillis the {@code CreDtTm} of that pacs.008, or 0 below feature level 6
 * @param creditorAgentId the participant that must hold the payee's alias, or 0 for any. Only the worker that resolves the alias gets it.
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
        byte[] paymentDetails,
        long detailsHash,
        long creationMillis,
        int creditorAgentId) {
    public static final long NO_DETAILS_HASH = 0;
    public static final IsoData EMPTY = new IsoData(null, 0, null, null, null, null, null, false, new byte[0]);

    /** The {@code returnKey} of a recall whose accept a forced recovery has lost, so that it is unknown whether a pacs.004 was that accept. */
    public static final String LOST_RETURN_KEY = "lost";

    private static final int TYPICAL_IDENTIFIER_BYTES = 64;

    private static final int NOTIFIES_PAYER_FLAG = 1;
    private static final int DETAILS_HASH_FLAG = 2;
    private static final int CREDITOR_AGENT_FLAG = 4;
    private static final int CREATION_TIME_FLAG = 8;

    public IsoData(
            @Nullable String messageId,
            int messageVersion,
            @Nullable String instructionId,
            @Nullable UUID uetr,
            @Nullable String originalTransactionId,
            @Nullable String originalReference,
            @Nullable String returnKey,
            boolean notifiesPayer,
            byte[] paymentDetails) {
        this(
                messageId,
                messageVersion,
                instructionId,
                uetr,
                originalTransactionId,
                originalReference,
                returnKey,
                notifiesPayer,
                paymentDetails,
                NO_DETAILS_HASH,
                0,
                0);
    }

    public IsoData withoutPaymentDetails() {
        return copyWith(returnKey, notifiesPayer, EMPTY.paymentDetails, detailsHash, creationMillis, creditorAgentId);
    }

    public IsoData withPayerNotice() {
        return copyWith(returnKey, true, paymentDetails, detailsHash, creationMillis, creditorAgentId);
    }

    public IsoData withoutPayerNotice() {
        return copyWith(returnKey, false, paymentDetails, detailsHash, creationMillis, creditorAgentId);
    }

    public IsoData withDetailsHash(long hash) {
        return copyWith(returnKey, notifiesPayer, paymentDetails, hash, creationMillis, creditorAgentId);
    }

    public IsoData withCreationMillis(long timeMillis) {
        return copyWith(returnKey, notifiesPayer, paymentDetails, detailsHash, timeMillis, creditorAgentId);
    }

    public IsoData withCreditorAgent(int participantId) {
        return copyWith(returnKey, notifiesPayer, paymentDetails, detailsHash, creationMillis, participantId);
    }

    private IsoData copyWith(
            @Nullable String newReturnKey,
            boolean newNotifiesPayer,
            byte[] newDetails,
            long newDetailsHash,
            long newCreationMillis,
            int newCreditorAgentId) {
        return new IsoData(
                messageId,
                messageVersion,
                instructionId,
                uetr,
                originalTransactionId,
                originalReference,
                newReturnKey,
                newNotifiesPayer,
                newDetails,
                newDetailsHash,
                newCreationMillis,
                newCreditorAgentId);
    }

    /** Returns whether this and {@code other} can belong to copies of one transaction of a pacs.008. A copy may have another header. */
    public boolean isSamePayment(IsoData other) {
        return Objects.equals(uetr, other.uetr)
                && (detailsHash == other.detailsHash
                        || detailsHash == NO_DETAILS_HASH
                        || other.detailsHash == NO_DETAILS_HASH);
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
        return copyWith(key, notifiesPayer, paymentDetails, detailsHash, creationMillis, creditorAgentId);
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
        writer.writeByte((notifiesPayer ? NOTIFIES_PAYER_FLAG : 0)
                | (detailsHash == NO_DETAILS_HASH ? 0 : DETAILS_HASH_FLAG)
                | (creationMillis == 0 ? 0 : CREATION_TIME_FLAG)
                | (creditorAgentId == 0 ? 0 : CREDITOR_AGENT_FLAG));
        writer.writeBytes(paymentDetails);
        if (detailsHash != NO_DETAILS_HASH) {
            writer.writeLong(detailsHash);
        }
        if (creationMillis != 0) {
            writer.writeSignedVarLong(creationMillis);
        }
        if (creditorAgentId != 0) {
            writer.writeVarLong(creditorAgentId);
        }
    }

    public static IsoData readFrom(ByteReader reader) {
        String messageId = reader.readNullableString();
        int messageVersion = reader.readVarInt();
        String instructionId = reader.readNullableString();
        UUID uetr = reader.readNullable(source -> new UUID(source.readLong(), source.readLong()));
        String originalTransactionId = reader.readNullableString();
        String originalReference = reader.readNullableString();
        String returnKey = reader.readNullableString();
        int flags = reader.readByte();
        return new IsoData(
                messageId,
                messageVersion,
                instructionId,
                uetr,
                originalTransactionId,
                originalReference,
                returnKey,
                (flags & NOTIFIES_PAYER_FLAG) != 0,
                reader.readBytes(),
                (flags & DETAILS_HASH_FLAG) == 0 ? NO_DETAILS_HASH : reader.readLong(),
                (flags & CREATION_TIME_FLAG) == 0 ? 0 : reader.readSignedVarLong(),
                (flags & CREDITOR_AGENT_FLAG) == 0 ? 0 : reader.readVarInt());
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
