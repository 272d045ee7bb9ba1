package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;
import io.sagaledger.model.TransferId;

/** The binary form of a {@link Message}: a type tag, then the components in order. {@link Prefetcher} reads the leading components of the credit messages. */
final class MessageCodec {
    static final int CREDIT_REQUEST = 1;
    static final int CREDIT_REPLY = 2;
    private static final int SETTINGS_CHANGE = 3;
    private static final int SETTINGS_CONFIRMATION = 4;
    private static final int ALLOWANCE_REQUEST = 5;
    private static final int ALLOWANCE_GRANT = 6;
    private static final int ALLOWANCE_RECALL = 7;
    private static final int ALLOWANCE_RETURN = 8;

    private static final Reason[] REASONS = Reason.values();

    private MessageCodec() {}

    static void writeMessage(Message message, ByteWriter writer) {
        switch (message) {
            case Message.CreditRequest request -> writeCreditRequest(request, writer);
            case Message.CreditReply reply -> writeCreditReply(reply, writer);
            case Message.SettingsChange(Request.SettingsWrite write) -> {
                writer.writeByte(SETTINGS_CHANGE);
                RequestCodec.writeRequest(write, writer);
            }
            case Message.SettingsConfirmation(long version) -> {
                writer.writeByte(SETTINGS_CONFIRMATION);
                writer.writeVarLong(version);
            }
            case Message.AllowanceRequest(IssuanceClaim claim, boolean withSurplus) -> {
                writer.writeByte(ALLOWANCE_REQUEST);
                claim.writeTo(writer);
                writer.writeBoolean(withSurplus);
            }
            case Message.AllowanceGrant(IssuanceClaim claim, long amount) -> {
                writer.writeByte(ALLOWANCE_GRANT);
                claim.writeTo(writer);
                writer.writeVarLong(amount);
            }
            case Message.AllowanceRecall(String currency) -> {
                writer.writeByte(ALLOWANCE_RECALL);
                writer.writeString(currency);
            }
            case Message.AllowanceReturn(String currency, long amount, long reservedAmount) -> {
                writer.writeByte(ALLOWANCE_RETURN);
                writer.writeString(currency);
                writer.writeVarLong(amount);
                writer.writeVarLong(reservedAmount);
            }
        }
    }

    static Message readMessage(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case CREDIT_REQUEST -> readCreditRequest(reader);
            case CREDIT_REPLY -> readCreditReply(reader);
            case SETTINGS_CHANGE -> readSettingsChange(reader);
            case SETTINGS_CONFIRMATION -> new Message.SettingsConfirmation(reader.readVarLong());
            case ALLOWANCE_REQUEST ->
                new Message.AllowanceRequest(IssuanceClaim.readFrom(reader), reader.readBoolean());
            case ALLOWANCE_GRANT -> new Message.AllowanceGrant(IssuanceClaim.readFrom(reader), reader.readVarLong());
            case ALLOWANCE_RECALL -> new Message.AllowanceRecall(reader.readString());
            case ALLOWANCE_RETURN ->
                new Message.AllowanceReturn(reader.readString(), reader.readVarLong(), reader.readVarLong());
            default -> throw new MalformedDataException("unknown message tag=" + tag);
        };
    }

    private static void writeCreditRequest(Message.CreditRequest request, ByteWriter writer) {
        writer.writeByte(CREDIT_REQUEST);
        writer.writeVarLong(request.payee());
        writer.writeVarLong(request.slot());
        request.id().writeTo(writer);
        writer.writeVarLong(request.payer());
        writer.writeString(request.currency());
        writer.writeVarLong(request.amount());
    }

    private static Message readCreditRequest(ByteReader reader) {
        return new Message.CreditRequest(
                reader.readVarLong(),
                reader.readVarInt(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarLong());
    }

    private static void writeCreditReply(Message.CreditReply reply, ByteWriter writer) {
        writer.writeByte(CREDIT_REPLY);
        writer.writeVarLong(reply.payer());
        writer.writeVarLong(reply.slot());
        writer.writeVarLong(reply.sequence());
        writer.writeString(reply.currency());
        writer.writeVarLong(reply.amount());
        writer.writeNullableEnum(reply.refusal());
        writer.writeSignedVarLong(reply.payeeParticipantId());
        reply.stamp().writeTo(writer, 0);
    }

    private static Message readCreditReply(ByteReader reader) {
        return new Message.CreditReply(
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarLong(),
                reader.readNullableEnum(REASONS),
                (int) reader.readSignedVarLong(),
                Stamp.readFrom(reader, 0));
    }

    private static Message readSettingsChange(ByteReader reader) {
        Request request = RequestCodec.readRequest(reader);
        if (request instanceof Request.SettingsWrite write) {
            return new Message.SettingsChange(write);
        }
        throw new MalformedDataException("request type=%s is not a settings write"
                .formatted(request.getClass().getSimpleName()));
    }
}
