package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardStatus;

/** The binary form of a {@link Response} in frames: a type tag, then the components in order. */
public final class ResponseCodec {
    private static final int TRANSFER = 1;
    private static final int ACCOUNT = 2;
    private static final int PROBLEM = 3;
    private static final int ENTRY_PAGE = 4;
    private static final int EVENT_PAGE = 5;
    private static final int CURRENT_SETTINGS = 6;
    private static final int ACCOUNTS = 7;
    private static final int AUDIT = 8;
    private static final int SITE_STATUS = 9;

    private static final ErrorCode[] ERROR_CODES = ErrorCode.values();
    private static final AccountStatus[] ACCOUNT_STATUSES = AccountStatus.values();
    private static final TransferKind[] KINDS = TransferKind.values();
    private static final TransferState[] STATES = TransferState.values();
    private static final Reason[] REASONS = Reason.values();
    private static final Step.Name[] STEP_NAMES = Step.Name.values();
    private static final AccountEntry.Type[] ENTRY_TYPES = AccountEntry.Type.values();

    private ResponseCodec() {}

    public static void writeResponse(Response response, ByteWriter writer) {
        switch (response) {
            case Response.Transfer value -> {
                writer.writeByte(TRANSFER);
                writeTransfer(value, writer);
            }
            case Response.Account value -> {
                writer.writeByte(ACCOUNT);
                writeAccount(value, writer);
            }
            case Response.Problem value -> {
                writer.writeByte(PROBLEM);
                writer.writeEnum(value.code());
                writer.writeString(value.detail());
                writer.writeNullableString(value.field());
            }
            case Response.EntryPage value -> {
                writer.writeByte(ENTRY_PAGE);
                writer.writeList(value.entries(), ResponseCodec::writeEntry);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.EventPage value -> {
                writer.writeByte(EVENT_PAGE);
                writer.writeList(value.transfers(), ResponseCodec::writeTransfer);
                writer.writeVarLong(value.nextOffset());
            }
            case Response.CurrentSettings value -> {
                writer.writeByte(CURRENT_SETTINGS);
                value.settings().writeTo(writer);
            }
            case Response.Accounts value -> {
                writer.writeByte(ACCOUNTS);
                writer.writeList(value.accounts(), ResponseCodec::writeAccount);
            }
            case Response.Audit value -> {
                writer.writeByte(AUDIT);
                writer.writeMap(value.currencies(), ResponseCodec::writeTotals);
                writer.writeVarLong(value.inFlight());
            }
            case Response.SiteStatus value -> {
                writer.writeByte(SITE_STATUS);
                writer.writeList(value.shards(), ShardStatus::writeTo);
            }
        }
    }

    public static Response readResponse(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case TRANSFER -> readTransfer(reader);
            case ACCOUNT -> readAccount(reader);
            case PROBLEM ->
                new Response.Problem(reader.readEnum(ERROR_CODES), reader.readString(), reader.readNullableString());
            case ENTRY_PAGE -> new Response.EntryPage(reader.readList(ResponseCodec::readEntry), reader.readVarLong());
            case EVENT_PAGE ->
                new Response.EventPage(reader.readList(ResponseCodec::readTransfer), reader.readVarLong());
            case CURRENT_SETTINGS -> new Response.CurrentSettings(Settings.readFrom(reader));
            case ACCOUNTS -> new Response.Accounts(reader.readList(ResponseCodec::readAccount));
            case AUDIT -> new Response.Audit(reader.readMap(ResponseCodec::readTotals), reader.readVarLong());
            case SITE_STATUS ->
                new Response.SiteStatus(
                        reader.readList(source -> ShardStatus.readFrom(source, SagaStatistics::readFrom)));
            default -> throw new MalformedDataException("unknown response tag=" + tag);
        };
    }

    private static void writeAccount(Response.Account account, ByteWriter writer) {
        writer.writeVarLong(account.id());
        writer.writeString(account.currency());
        writer.writeVarLong(account.participantId());
        writer.writeEnum(account.status());
        writer.writeVarLong(account.balance());
        writer.writeVarLong(account.held());
        writer.writeVarLong(account.sequence());
        account.limits().writeTo(writer);
    }

    private static Response.Account readAccount(ByteReader reader) {
        return new Response.Account(
                reader.readVarLong(),
                reader.readString(),
                reader.readVarInt(),
                reader.readEnum(ACCOUNT_STATUSES),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                Limits.readFrom(reader));
    }

    private static void writeTransfer(Response.Transfer transfer, ByteWriter writer) {
        transfer.id().writeTo(writer);
        writer.writeEnum(transfer.kind());
        KeyCodec.writeKey(transfer.key(), writer);
        writer.writeVarLong(transfer.payer());
        writer.writeVarLong(transfer.payee());
        writer.writeSignedVarLong(transfer.payerParticipantId());
        writer.writeSignedVarLong(transfer.payeeParticipantId());
        writer.writeVarLong(transfer.amount());
        writer.writeVarLong(transfer.fee());
        writer.writeString(transfer.currency());
        writer.writeEnum(transfer.state());
        writer.writeVarLong(transfer.capturedAmount());
        writer.writeNullableEnum(transfer.reason());
        writer.writeVarLong(transfer.deadlineMillis());
        writer.writeNullableString(transfer.reference());
        writer.writeNullable(transfer.refundOf(), TransferId::writeTo);
        writer.writeList(transfer.steps(), ResponseCodec::writeStep);
    }

    private static Response.Transfer readTransfer(ByteReader reader) {
        return new Response.Transfer(
                TransferId.readFrom(reader),
                reader.readEnum(KINDS),
                KeyCodec.readKey(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                (int) reader.readSignedVarLong(),
                (int) reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readEnum(STATES),
                reader.readVarLong(),
                reader.readNullableEnum(REASONS),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readNullable(TransferId::readFrom),
                reader.readList(ResponseCodec::readStep));
    }

    private static void writeStep(Step step, ByteWriter writer) {
        writer.writeEnum(step.name());
        writer.writeSignedVarLong(step.site());
        writer.writeVarLong(step.epoch());
        writer.writeVarLong(step.timeMillis());
    }

    private static Step readStep(ByteReader reader) {
        return new Step(
                reader.readEnum(STEP_NAMES),
                (int) reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    private static void writeEntry(AccountEntry entry, ByteWriter writer) {
        writer.writeVarLong(entry.sequence());
        writer.writeNullable(entry.transferId(), TransferId::writeTo);
        writer.writeEnum(entry.type());
        writer.writeVarLong(entry.amount());
        writer.writeVarLong(entry.balance());
        writer.writeVarLong(entry.held());
        writer.writeVarLong(entry.timeMillis());
    }

    private static AccountEntry readEntry(ByteReader reader) {
        return new AccountEntry(
                reader.readVarLong(),
                reader.readNullable(TransferId::readFrom),
                reader.readEnum(ENTRY_TYPES),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    private static void writeTotals(Response.Audit.Totals totals, ByteWriter writer) {
        writer.writeSignedVarLong(totals.issued());
        writer.writeSignedVarLong(totals.balances());
        writer.writeSignedVarLong(totals.openHolds());
    }

    private static Response.Audit.Totals readTotals(ByteReader reader) {
        return new Response.Audit.Totals(
                reader.readSignedVarLong(), reader.readSignedVarLong(), reader.readSignedVarLong());
    }
}
