package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Operations;
import io.sagaledger.settings.SettingsCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary form of a {@link Message}: a type code, then the components in order. The channel stores the length.  */
public final class MessageCodec implements RecordFormat<Message> {
    public static final MessageCodec INSTANCE = new MessageCodec();

    private static final int LEVEL_2_CREDIT_REQUEST = 1;
    private static final int LEVEL_2_CREDIT_REPLY = 2;
    private static final int LEVEL_1_SETTINGS_CHANGE = 3;
    private static final int SETTINGS_CONFIRMATION = 4;
    private static final int ALLOWANCE_REQUEST = 5;
    private static final int ALLOWANCE_GRANT = 6;
    private static final int ALLOWANCE_RECALL = 7;
    private static final int ALLOWANCE_RETURN = 8;
    private static final int SETTINGS_CHANGE = 9;
    private static final int LEVEL_2_STEP_REQUEST = 10;
    private static final int LEVEL_2_STEP_REPLY = 11;
    private static final int STEP_REQUEST = 12;
    private static final int STEP_REPLY = 13;
    private static final int CREDIT = 60;
    private static final int CLAIM_GRANT = 80;
    private static final int SETTINGS_SNAPSHOT = 20;
    private static final int QUOTA_REQUEST = 21;
    private static final int QUOTA_GRANT = 22;
    private static final int QUOTA_RECALL = 23;
    private static final int QUOTA_RETURN = 24;
    private static final int QUOTA_REQUEST_WITH_COUNT = 25;
    private static final int QUOTA_ACTIVITY = 26;
    private static final int SETTINGS_VERSION_JUMP = 27;
    private static final int REPEAT_CREDIT = 30;
    private static final int REPEAT_RESULT = 31;
    private static final int RECOUNT_REQUEST = 32;
    private static final int RECOUNT = 33;
    private static final int RECOUNT_REPLY = 34;
    private static final int MISSING_LEG = 35;
    private static final int BARRIER = 61;
    private static final int BARRIER_REPLY = 62;
    private static final int REFUSED_CREDIT = 63;
    private static final int WINDOW_PROGRESS = 100;
    private static final int MISSING_CREDITS = 64;

    private MessageCodec() {}

    public static void writeMessage(Message message, ByteWriter writer) {
        switch (message) {
            case Credit credit -> writeRow(CREDIT, credit, writer);
            case ClaimGrant grant -> writeRow(CLAIM_GRANT, grant, writer);
            case StepRequest request -> writeRow(STEP_REQUEST, request, writer);
            case StepReply reply -> writeRow(STEP_REPLY, reply, writer);
            case Message.ForCap cap -> ((CapMessage) cap).writeTo(writer);
            case Message.ForGroup group -> ((GroupMessage) group).writeTo(writer);
            case Message.SettingsChange(Request.SettingsWrite write) -> {
                writer.writeByte(SETTINGS_CHANGE);
                write.writeTo(writer);
            }
            case Message.RepeatCredit(Losses.Transfer credit) -> {
                writer.writeByte(REPEAT_CREDIT);
                credit.writeTo(writer);
            }
            case Message.RefusedCredit(Losses.Transfer credit) -> {
                writer.writeByte(REFUSED_CREDIT);
                credit.writeTo(writer);
            }
            case Message.Barrier(long number, long bucketMask, List<Integer> aliasFingerprints) -> {
                writer.writeByte(BARRIER);
                writer.writeVarLong(number);
                writer.writeLong(bucketMask);
                writer.writeList(aliasFingerprints, (fingerprint, target) -> target.writeInt(fingerprint));
            }
            case Message.BarrierReply(long answeredNumber, long senderNumber) -> {
                writer.writeByte(BARRIER_REPLY);
                writer.writeVarLong(answeredNumber);
                writer.writeVarLong(senderNumber);
            }
            case Message.MissingCredits(long firstMillis) -> {
                writer.writeByte(MISSING_CREDITS);
                writer.writeVarLong(firstMillis);
            }
            case Message.RepeatResult(TransferId id, long creditMillis) -> {
                writer.writeByte(REPEAT_RESULT);
                id.writeTo(writer);
                writer.writeVarLong(creditMillis);
            }
            case Message.QuotaRequest(QuotaId id, int count) -> {
                writer.writeByte(count == 1 ? QUOTA_REQUEST : QUOTA_REQUEST_WITH_COUNT);
                id.writeTo(writer);
                if (count != 1) {
                    writer.writeVarLong(count);
                }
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
            case Message.QuotaActivity(QuotaId id, long round) -> {
                writer.writeByte(QUOTA_ACTIVITY);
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
            case Message.SettingsVersionJump(long version, int featureLevel) -> {
                writer.writeByte(SETTINGS_VERSION_JUMP);
                writer.writeVarLong(version);
                writer.writeVarLong(featureLevel);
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
            case Message.MissingLeg(TransferId groupId, TransferId legId, boolean resolved) -> {
                writer.writeByte(MISSING_LEG);
                groupId.writeTo(writer);
                legId.writeTo(writer);
                writer.writeBoolean(resolved);
            }
            case Message.WindowProgress progress -> {
                writer.writeByte(WINDOW_PROGRESS);
                writer.writeVarLong(progress.openWindow());
                writer.writeVarLong(progress.drainedWindow());
                writer.writeVarLong(progress.sealedWindow());
                writer.writeVarLong(progress.firstRecoveredWindow());
            }
            case Message.RecountRequest(String currency) -> {
                writer.writeByte(RECOUNT_REQUEST);
                writer.writeString(currency);
            }
            case Message.Recount(String currency, long round) -> {
                writer.writeByte(RECOUNT);
                writer.writeString(currency);
                writer.writeVarLong(round);
            }
            case Message.RecountReply(String currency, long round, long usedAmount) -> {
                writer.writeByte(RECOUNT_REPLY);
                writer.writeString(currency);
                writer.writeVarLong(round);
                writer.writeSignedVarLong(usedAmount);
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

    private static void writeRow(int typeCode, Message.WithRow message, ByteWriter writer) {
        writer.writeByte(typeCode);
        INSTANCE.getLayout(typeCode).writeRow(message.row(), writer);
    }

    /** Returns null if {@code message} has another type. */
    public static @Nullable ClaimGrant readIfClaimGrant(ByteReader message) {
        return message.getArray()[message.getPosition()] == CLAIM_GRANT ? (ClaimGrant) readMessage(message) : null;
    }

    public static Message readMessage(ByteReader reader) {
        return INSTANCE.readBody(reader.readByte(), reader);
    }

    @Override
    public RowLayout getLayout(int typeCode) {
        return switch (typeCode) {
            case CREDIT -> Credit.LAYOUT;
            case CLAIM_GRANT -> ClaimGrant.LAYOUT;
            case STEP_REQUEST -> StepRequest.LAYOUT;
            case STEP_REPLY -> StepReply.LAYOUT;
            default -> RowLayout.EMPTY;
        };
    }

    @Override
    public Message decodeRecord(int typeCode, Row row, ByteReader tail) {
        return switch (typeCode) {
            case CREDIT -> new Credit(row);
            case CLAIM_GRANT -> new ClaimGrant(row);
            case STEP_REQUEST -> new StepRequest(row);
            case STEP_REPLY -> new StepReply(row);
            default -> readComponents(typeCode, tail);
        };
    }

    private static Message readComponents(int tag, ByteReader reader) {
        return switch (tag) {
            case LEVEL_2_CREDIT_REQUEST -> Level2StepMessages.readRequest(Step.Name.CREDIT, reader);
            case LEVEL_2_CREDIT_REPLY -> Level2StepMessages.readReply(Step.Name.CREDIT, reader);
            case LEVEL_2_STEP_REQUEST -> Level2StepMessages.readRequest(reader.readCode(Step.Name.CODES), reader);
            case LEVEL_2_STEP_REPLY -> Level2StepMessages.readReply(reader.readCode(Step.Name.CODES), reader);
            case SETTINGS_CHANGE -> toSettingsChange(Operations.readRequest(reader));
            case LEVEL_1_SETTINGS_CHANGE -> toSettingsChange(Level1Requests.readWrite(reader));
            case REPEAT_CREDIT -> new Message.RepeatCredit(Losses.Transfer.readFrom(reader));
            case REFUSED_CREDIT -> new Message.RefusedCredit(Losses.Transfer.readFrom(reader));
            case BARRIER ->
                new Message.Barrier(reader.readVarLong(), reader.readLong(), reader.readList(ByteReader::readInt));
            case BARRIER_REPLY -> new Message.BarrierReply(reader.readVarLong(), reader.readVarLong());
            case MISSING_CREDITS -> new Message.MissingCredits(reader.readVarLong());
            case REPEAT_RESULT -> new Message.RepeatResult(TransferId.readFrom(reader), reader.readVarLong());
            case QUOTA_REQUEST -> new Message.QuotaRequest(QuotaId.readFrom(reader), 1);
            case QUOTA_REQUEST_WITH_COUNT -> new Message.QuotaRequest(QuotaId.readFrom(reader), reader.readVarInt());
            case QUOTA_GRANT -> new Message.QuotaGrant(QuotaId.readFrom(reader), reader.readVarLong());
            case QUOTA_RECALL -> new Message.QuotaRecall(QuotaId.readFrom(reader), reader.readVarLong());
            case QUOTA_ACTIVITY -> new Message.QuotaActivity(QuotaId.readFrom(reader), reader.readVarLong());
            case QUOTA_RETURN ->
                new Message.QuotaReturn(QuotaId.readFrom(reader), reader.readVarLong(), reader.readVarLong());
            case SETTINGS_CONFIRMATION -> new Message.SettingsConfirmation(reader.readVarLong());
            case ALLOWANCE_REQUEST ->
                new Message.AllowanceRequest(IssuanceClaim.readFrom(reader), reader.readBoolean());
            case ALLOWANCE_GRANT -> new Message.AllowanceGrant(IssuanceClaim.readFrom(reader), reader.readVarLong());
            case SETTINGS_VERSION_JUMP -> new Message.SettingsVersionJump(reader.readVarLong(), reader.readVarInt());
            case SETTINGS_SNAPSHOT -> new Message.SettingsSnapshot(SettingsCache.SHARED.readSettings(reader));
            case MISSING_LEG ->
                new Message.MissingLeg(TransferId.readFrom(reader), TransferId.readFrom(reader), reader.readBoolean());
            case WINDOW_PROGRESS ->
                new Message.WindowProgress(
                        reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
            case RECOUNT_REQUEST -> new Message.RecountRequest(reader.readString());
            case RECOUNT -> new Message.Recount(reader.readString(), reader.readVarLong());
            case RECOUNT_REPLY ->
                new Message.RecountReply(reader.readString(), reader.readVarLong(), reader.readSignedVarLong());
            case ALLOWANCE_RECALL -> new Message.AllowanceRecall(reader.readString());
            case ALLOWANCE_RETURN ->
                new Message.AllowanceReturn(reader.readString(), reader.readVarLong(), reader.readVarLong());
            default ->
                CapMessage.hasTypeCode(tag) ? CapMessage.readBody(tag, reader) : GroupMessage.readBody(tag, reader);
        };
    }

    private static Message toSettingsChange(Request request) {
        if (request instanceof Request.SettingsWrite write) {
            return new Message.SettingsChange(write);
        }
        throw new MalformedDataException("request type=%s is not a settings write"
                .formatted(request.getClass().getSimpleName()));
    }
}
