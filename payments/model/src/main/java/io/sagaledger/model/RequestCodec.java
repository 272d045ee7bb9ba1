package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/** The binary form of a {@link Request} in frames and log entries: a type tag, then the components in order. */
public final class RequestCodec {
    private static final int CREATE_TRANSFER = 1;
    private static final int CREATE_REFUND = 2;
    private static final int DEPOSIT = 3;
    private static final int WITHDRAW = 4;
    private static final int CREATE_ACCOUNT = 5;
    private static final int UPDATE_ACCOUNT = 6;
    private static final int ACCEPT_HOLD = 7;
    private static final int REJECT_HOLD = 8;
    private static final int SUBMIT_VERDICT = 9;
    private static final int PUT_PARTICIPANT = 10;
    private static final int CREATE_TOKEN = 11;
    private static final int REVOKE_TOKEN = 12;
    private static final int PUT_FEE = 13;
    private static final int PUT_PROPERTY = 14;
    private static final int GET_ACCOUNT = 15;
    private static final int LIST_ENTRIES = 16;
    private static final int GET_TRANSFER = 17;
    private static final int FIND_TRANSFER = 18;
    private static final int LIST_EVENTS = 19;
    private static final int GET_SETTINGS = 20;
    private static final int GET_ACCOUNTS = 21;
    private static final int GET_AUDIT = 22;
    private static final int GET_STATUS = 23;
    private static final int FIND_REFUND_PAYER = 24;
    private static final int RECORD_CANCEL_DELIVERED = 25;

    private static final AccountStatus[] ACCOUNT_STATUSES = AccountStatus.values();

    private RequestCodec() {}

    public static void writeRequest(Request request, ByteWriter writer) {
        switch (request) {
            case Request.Write write -> encodeWrite(write, writer);
            case Request.Read read -> encodeRead(read, writer);
            case Request.GetAccounts value -> {
                writer.writeByte(GET_ACCOUNTS);
                writer.writeVarLongs(value.accounts());
            }
            case Request.GetAudit value -> {
                writer.writeByte(GET_AUDIT);
                writer.writeBoolean(value.deep());
            }
            case Request.GetStatus _ -> writer.writeByte(GET_STATUS);
        }
    }

    public static Request readRequest(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case CREATE_TRANSFER ->
                new Request.CreateTransfer(
                        reader.readVarLong(),
                        KeyCodec.readKey(reader),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readNullableString(),
                        reader.readBoolean(),
                        reader.readBoolean());
            case CREATE_REFUND ->
                new Request.CreateRefund(
                        reader.readVarLong(),
                        KeyCodec.readKey(reader),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        TransferId.readFrom(reader),
                        reader.readVarLong(),
                        reader.readVarLong());
            case DEPOSIT -> new Request.Deposit(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
            case WITHDRAW -> new Request.Withdraw(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
            case CREATE_ACCOUNT ->
                new Request.CreateAccount(
                        reader.readVarLong(),
                        reader.readString(),
                        reader.readNullableString(),
                        reader.readVarLong(),
                        Limits.readFrom(reader));
            case UPDATE_ACCOUNT ->
                new Request.UpdateAccount(
                        reader.readVarLong(),
                        reader.readNullableEnum(ACCOUNT_STATUSES),
                        reader.readNullable(Limits::readFrom));
            case ACCEPT_HOLD -> new Request.AcceptHold(TransferId.readFrom(reader), reader.readVarLong());
            case REJECT_HOLD -> new Request.RejectHold(TransferId.readFrom(reader));
            case SUBMIT_VERDICT ->
                new Request.SubmitVerdict(TransferId.readFrom(reader), reader.readBoolean(), reader.readVarLong());
            case RECORD_CANCEL_DELIVERED ->
                new Request.RecordCancelDelivered(TransferId.readFrom(reader), reader.readVarLong());
            case PUT_PARTICIPANT ->
                new Request.PutParticipant(reader.readString(), reader.readNullableString(), reader.readString());
            case CREATE_TOKEN -> new Request.CreateToken(reader.readString(), reader.readString());
            case REVOKE_TOKEN -> new Request.RevokeToken(reader.readString(), reader.readVarInt());
            case PUT_FEE -> new Request.PutFee(reader.readString(), Settings.FeeSchedule.readFrom(reader));
            case PUT_PROPERTY ->
                new Request.PutProperty(reader.readString(), reader.readNullableString(), reader.readString());
            case GET_ACCOUNT -> new Request.GetAccount(reader.readVarLong(), reader.readBoolean());
            case LIST_ENTRIES ->
                new Request.ListEntries(
                        reader.readVarLong(), reader.readVarInt(), reader.readVarLong(), reader.readBoolean());
            case GET_TRANSFER -> new Request.GetTransfer(TransferId.readFrom(reader), reader.readBoolean());
            case FIND_TRANSFER ->
                new Request.FindTransfer(reader.readVarLong(), KeyCodec.readKey(reader), reader.readBoolean());
            case LIST_EVENTS ->
                new Request.ListEvents(
                        reader.readVarInt(), reader.readSignedVarLong(), reader.readVarInt(), reader.readBoolean());
            case FIND_REFUND_PAYER ->
                new Request.FindRefundPayer(reader.readVarInt(), TransferId.readFrom(reader), reader.readBoolean());
            case GET_SETTINGS -> new Request.GetSettings(reader.readBoolean());
            case GET_ACCOUNTS -> new Request.GetAccounts(reader.readVarLongs());
            case GET_AUDIT -> new Request.GetAudit(reader.readBoolean());
            case GET_STATUS -> new Request.GetStatus();
            default -> throw new MalformedDataException("unknown request tag=" + tag);
        };
    }

    private static void encodeWrite(Request.Write request, ByteWriter writer) {
        switch (request) {
            case Request.KeyedWrite write -> encodeKeyedWrite(write, writer);
            case Request.SettingsWrite write -> encodeSettingsWrite(write, writer);
            case Request.CreateAccount value -> {
                writer.writeByte(CREATE_ACCOUNT);
                writer.writeVarLong(value.account());
                writer.writeString(value.currency());
                writer.writeNullableString(value.participant());
                writer.writeVarLong(value.openingBalance());
                value.limits().writeTo(writer);
            }
            case Request.UpdateAccount value -> {
                writer.writeByte(UPDATE_ACCOUNT);
                writer.writeVarLong(value.account());
                writer.writeNullableEnum(value.status());
                writer.writeNullable(value.limits(), Limits::writeTo);
            }
            case Request.AcceptHold value -> {
                writer.writeByte(ACCEPT_HOLD);
                value.id().writeTo(writer);
                writer.writeVarLong(value.amount());
            }
            case Request.RejectHold value -> {
                writer.writeByte(REJECT_HOLD);
                value.id().writeTo(writer);
            }
            case Request.RecordCancelDelivered value -> {
                writer.writeByte(RECORD_CANCEL_DELIVERED);
                value.id().writeTo(writer);
                writer.writeVarLong(value.epoch());
            }
            case Request.SubmitVerdict value -> {
                writer.writeByte(SUBMIT_VERDICT);
                value.id().writeTo(writer);
                writer.writeBoolean(value.approved());
                writer.writeVarLong(value.epoch());
            }
        }
    }

    private static void encodeKeyedWrite(Request.KeyedWrite request, ByteWriter writer) {
        switch (request) {
            case Request.CreateTransfer value -> {
                writer.writeByte(CREATE_TRANSFER);
                writer.writeVarLong(value.account());
                KeyCodec.writeKey(value.key(), writer);
                writer.writeVarLong(value.payee());
                writer.writeVarLong(value.amount());
                writer.writeVarLong(value.timeoutMillis());
                writer.writeNullableString(value.reference());
                writer.writeBoolean(value.hold());
                writer.writeBoolean(value.waitForOutcome());
            }
            case Request.CreateRefund value -> {
                writer.writeByte(CREATE_REFUND);
                writer.writeVarLong(value.account());
                KeyCodec.writeKey(value.key(), writer);
                writer.writeVarLong(value.payee());
                writer.writeVarLong(value.amount());
                value.original().writeTo(writer);
                writer.writeVarLong(value.originalCapturedAmount());
                writer.writeVarLong(value.originalFinishedAtMillis());
            }
            case Request.Deposit value -> {
                writer.writeByte(DEPOSIT);
                writer.writeVarLong(value.account());
                KeyCodec.writeKey(value.key(), writer);
                writer.writeVarLong(value.amount());
            }
            case Request.Withdraw value -> {
                writer.writeByte(WITHDRAW);
                writer.writeVarLong(value.account());
                KeyCodec.writeKey(value.key(), writer);
                writer.writeVarLong(value.amount());
            }
        }
    }

    private static void encodeSettingsWrite(Request.SettingsWrite request, ByteWriter writer) {
        switch (request) {
            case Request.PutParticipant value -> {
                writer.writeByte(PUT_PARTICIPANT);
                writer.writeString(value.name());
                writer.writeNullableString(value.approvalUrl());
                writer.writeString(value.signingSecret());
            }
            case Request.CreateToken value -> {
                writer.writeByte(CREATE_TOKEN);
                writer.writeString(value.participant());
                writer.writeString(value.tokenHash());
            }
            case Request.RevokeToken value -> {
                writer.writeByte(REVOKE_TOKEN);
                writer.writeString(value.participant());
                writer.writeVarLong(value.tokenId());
            }
            case Request.PutFee value -> {
                writer.writeByte(PUT_FEE);
                writer.writeString(value.currency());
                value.schedule().writeTo(writer);
            }
            case Request.PutProperty value -> {
                writer.writeByte(PUT_PROPERTY);
                writer.writeString(value.name());
                writer.writeNullableString(value.expectedValue());
                writer.writeString(value.value());
            }
        }
    }

    private static void encodeRead(Request.Read request, ByteWriter writer) {
        switch (request) {
            case Request.GetAccount value -> {
                writer.writeByte(GET_ACCOUNT);
                writer.writeVarLong(value.account());
                writer.writeBoolean(value.confirmed());
            }
            case Request.ListEntries value -> {
                writer.writeByte(LIST_ENTRIES);
                writer.writeVarLong(value.account());
                writer.writeVarLong(value.limit());
                writer.writeVarLong(value.cursor());
                writer.writeBoolean(value.confirmed());
            }
            case Request.GetTransfer value -> {
                writer.writeByte(GET_TRANSFER);
                value.id().writeTo(writer);
                writer.writeBoolean(value.confirmed());
            }
            case Request.FindTransfer value -> {
                writer.writeByte(FIND_TRANSFER);
                writer.writeVarLong(value.account());
                KeyCodec.writeKey(value.key(), writer);
                writer.writeBoolean(value.confirmed());
            }
            case Request.FindRefundPayer value -> {
                writer.writeByte(FIND_REFUND_PAYER);
                writer.writeVarLong(value.shard());
                value.original().writeTo(writer);
                writer.writeBoolean(value.confirmed());
            }
            case Request.ListEvents value -> {
                writer.writeByte(LIST_EVENTS);
                writer.writeVarLong(value.shard());
                writer.writeSignedVarLong(value.offset());
                writer.writeVarLong(value.limit());
                writer.writeBoolean(value.confirmed());
            }
            case Request.GetSettings value -> {
                writer.writeByte(GET_SETTINGS);
                writer.writeBoolean(value.confirmed());
            }
        }
    }
}
