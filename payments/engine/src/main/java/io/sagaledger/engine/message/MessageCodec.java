package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.capacity.QuotaId;
import io.sagaledger.engine.issuance.IssuanceClaim;
import io.sagaledger.engine.level1.Level1Requests;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Operations;

/** The binary form of a {@link Message}: a type code, then the components in order. The channel stores the length. The prefetcher reads the leading components of the credit messages. */
public final class MessageCodec {
    /** A credit has type codes of its own, which save the step's code. */
    public static final int CREDIT_REQUEST = 1;

    public static final int CREDIT_REPLY = 2;
    private static final int LEVEL_1_SETTINGS_CHANGE = 3;
    private static final int SETTINGS_CONFIRMATION = 4;
    private static final int ALLOWANCE_REQUEST = 5;
    private static final int ALLOWANCE_GRANT = 6;
    private static final int ALLOWANCE_RECALL = 7;
    private static final int ALLOWANCE_RETURN = 8;
    private static final int SETTINGS_CHANGE = 9;
    private static final int STEP_REQUEST = 10;
    private static final int STEP_REPLY = 11;
    private static final int SETTINGS_SNAPSHOT = 20;
    private static final int QUOTA_REQUEST = 21;
    private static final int QUOTA_GRANT = 22;
    private static final int QUOTA_RECALL = 23;
    private static final int QUOTA_RETURN = 24;
    private static final int REPEAT_CREDIT = 30;
    private static final int REPEAT_RESULT = 31;

    private MessageCodec() {}

    public static void writeMessage(Message message, ByteWriter writer) {
        switch (message) {
            case Message.StepRequest request -> writeStepRequest(request, writer);
            case Message.StepReply reply -> writeStepReply(reply, writer);
            case Message.SettingsChange(Request.SettingsWrite write) -> {
                writer.writeByte(SETTINGS_CHANGE);
                write.writeTo(writer);
            }
            case Message.RepeatCredit(Losses.Transfer credit) -> {
                writer.writeByte(REPEAT_CREDIT);
                credit.writeTo(writer);
            }
            case Message.RepeatResult(TransferId id, long creditMillis) -> {
                writer.writeByte(REPEAT_RESULT);
                id.writeTo(writer);
                writer.writeVarLong(creditMillis);
            }
            case Message.QuotaRequest(QuotaId id) -> {
                writer.writeByte(QUOTA_REQUEST);
                id.writeTo(writer);
            }
            case Message.QuotaGrant(QuotaId id, long maxUsage) -> {
                writer.writeByte(QUOTA_GRANT);
                id.writeTo(writer);
                writer.writeVarLong(maxUsage);
            }
            case Message.QuotaRecall(QuotaId id, long round) -> {
                writer.writeByte(QUOTA_RECALL);
                id.writeTo(writer);
                writer.writeVarLong(round);
            }
            case Message.QuotaReturn(QuotaId id, long round, long maxUsage) -> {
                writer.writeByte(QUOTA_RETURN);
                id.writeTo(writer);
                writer.writeVarLong(round);
                writer.writeVarLong(maxUsage);
            }
            case Message.SettingsSnapshot(Settings settings) -> {
                writer.writeByte(SETTINGS_SNAPSHOT);
                settings.writeTo(writer);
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

    public static Message readMessage(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case CREDIT_REQUEST -> readStepRequest(Step.Name.CREDIT, reader);
            case CREDIT_REPLY -> readStepReply(Step.Name.CREDIT, reader);
            case STEP_REQUEST -> readStepRequest(reader.readCode(Step.Name.CODES), reader);
            case STEP_REPLY -> readStepReply(reader.readCode(Step.Name.CODES), reader);
            case SETTINGS_CHANGE -> toSettingsChange(Operations.readRequest(reader));
            case LEVEL_1_SETTINGS_CHANGE -> toSettingsChange(Level1Requests.readWrite(reader));
            case REPEAT_CREDIT -> new Message.RepeatCredit(Losses.Transfer.readFrom(reader));
            case REPEAT_RESULT -> new Message.RepeatResult(TransferId.readFrom(reader), reader.readVarLong());
            case QUOTA_REQUEST -> new Message.QuotaRequest(QuotaId.readFrom(reader));
            case QUOTA_GRANT -> new Message.QuotaGrant(QuotaId.readFrom(reader), reader.readVarLong());
            case QUOTA_RECALL -> new Message.QuotaRecall(QuotaId.readFrom(reader), reader.readVarLong());
            case QUOTA_RETURN ->
                new Message.QuotaReturn(QuotaId.readFrom(reader), reader.readVarLong(), reader.readVarLong());
            case SETTINGS_CONFIRMATION -> new Message.SettingsConfirmation(reader.readVarLong());
            case ALLOWANCE_REQUEST ->
                new Message.AllowanceRequest(IssuanceClaim.readFrom(reader), reader.readBoolean());
            case ALLOWANCE_GRANT -> new Message.AllowanceGrant(IssuanceClaim.readFrom(reader), reader.readVarLong());
            case SETTINGS_SNAPSHOT -> new Message.SettingsSnapshot(Settings.readFrom(reader));
            case ALLOWANCE_RECALL -> new Message.AllowanceRecall(reader.readString());
            case ALLOWANCE_RETURN ->
                new Message.AllowanceReturn(reader.readString(), reader.readVarLong(), reader.readVarLong());
            default -> throw new MalformedDataException("unknown message tag=" + tag);
        };
    }

    private static void writeStepType(Step.Name step, int creditTypeCode, int typeCode, ByteWriter writer) {
        if (step == Step.Name.CREDIT) {
            writer.writeByte(creditTypeCode);
        } else {
            writer.writeByte(typeCode);
            writer.writeCode(step);
        }
    }

    private static void writeStepRequest(Message.StepRequest request, ByteWriter writer) {
        writeStepType(request.step(), CREDIT_REQUEST, STEP_REQUEST, writer);
        writer.writeVarLong(request.payee());
        writer.writeVarLong(request.slot());
        request.id().writeTo(writer);
        writer.writeVarLong(request.payer());
        writer.writeString(request.currency());
        writer.writeVarLong(request.amount());
    }

    private static Message readStepRequest(Step.Name step, ByteReader reader) {
        return new Message.StepRequest(
                step,
                reader.readVarLong(),
                reader.readVarInt(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarLong());
    }

    private static void writeStepReply(Message.StepReply reply, ByteWriter writer) {
        writeStepType(reply.step(), CREDIT_REPLY, STEP_REPLY, writer);
        writer.writeVarLong(reply.payer());
        writer.writeVarLong(reply.slot());
        writer.writeVarLong(reply.sequence());
        writer.writeString(reply.currency());
        writer.writeVarLong(reply.amount());
        writer.writeNullableCode(reply.refusal());
        writer.writeSignedVarLong(reply.payeeParticipantId());
        reply.stamp().writeTo(writer, 0);
    }

    private static Message readStepReply(Step.Name step, ByteReader reader) {
        return new Message.StepReply(
                step,
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarLong(),
                reader.readNullableCode(Reason.CODES),
                (int) reader.readSignedVarLong(),
                Stamp.readFrom(reader, 0));
    }

    private static Message toSettingsChange(Request request) {
        if (request instanceof Request.SettingsWrite write) {
            return new Message.SettingsChange(write);
        }
        throw new MalformedDataException("request type=%s is not a settings write"
                .formatted(request.getClass().getSimpleName()));
    }
}
