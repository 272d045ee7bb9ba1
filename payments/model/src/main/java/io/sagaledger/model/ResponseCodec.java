package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.Objects;

/** The binary form of a {@link Response} in frames: a type code and a length, then the components in order. */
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
    private static final int HOLD_PAGE = 10;
    private static final int SETTINGS_EXCERPT = 11;
    private static final int ACCRUED_FEES = 12;
    private static final int REFUND_TOTAL = 14;
    private static final int RELEASED_HOLDS = 13;
    private static final int FOUND_TERMS = 65;
    private static final int EXPORT_PAGE = 66;
    private static final int LOSS_PAGE = 30;
    private static final int LOSS_BOOKING = 31;
    private static final int REFUND_ORIGINAL = 32;
    private static final int REFUND_CANDIDATE = 60;
    private static final int AUDIT_RECORDS = 40;
    private static final int ATTESTATION = 51;
    private static final int ACCOUNT_PROFILE = 53;
    private static final int POSITIONS = 80;
    private static final int ACCOUNT_PAGE = 81;
    private static final int GROUP_STATUS = 55;
    private static final int WITH_BRANCHES = 56;
    private static final int MOVEMENTS_APPLIED = 57;
    private static final int COMMITTED_GROUPS = 58;
    private static final int USAGE = 82;
    private static final int EXPOSURES = 210;
    private static final int BOOKED_SETTLEMENT = 211;
    private static final int SETTLEMENT_PAGE = 212;
    private static final int KEY_MATCH_PAGE = 116;
    private static final int WINDOW = 200;
    private static final int WINDOW_TOTALS = 201;
    private static final int WINDOW_PAGE = 202;
    private static final int ALIAS = 227;
    private static final int ALIAS_PAGE = 228;
    private static final int ALIAS_ATTESTATION = 229;
    private static final int CLAIM = 235;
    private static final int MESSAGE_OUTCOME = 239;

    private ResponseCodec() {}

    public static void writeResponse(Response response, ByteWriter writer) {
        int bodyStart = writer.beginRecord(getTypeCode(response));
        writeBody(response, writer);
        writer.endRecord(bodyStart);
    }

    private static int getTypeCode(Response response) {
        return switch (response) {
            case Response.Transfer _ -> TRANSFER;
            case Response.Account _ -> ACCOUNT;
            case Response.Problem _ -> PROBLEM;
            case Response.EntryPage _ -> ENTRY_PAGE;
            case Response.FoundTerms _ -> FOUND_TERMS;
            case Response.ExportPage _ -> EXPORT_PAGE;
            case Response.EventPage _ -> EVENT_PAGE;
            case Response.CurrentSettings _ -> CURRENT_SETTINGS;
            case Response.Accounts _ -> ACCOUNTS;
            case Response.Positions _ -> POSITIONS;
            case Response.Usage _ -> USAGE;
            case Response.Exposures _ -> EXPOSURES;
            case Response.BookedSettlement _ -> BOOKED_SETTLEMENT;
            case Response.SettlementPage _ -> SETTLEMENT_PAGE;
            case Response.Window _ -> WINDOW;
            case Response.WindowTotals _ -> WINDOW_TOTALS;
            case Response.WindowPage _ -> WINDOW_PAGE;
            case Response.AccountPage _ -> ACCOUNT_PAGE;
            case Response.KeyMatchPage _ -> KEY_MATCH_PAGE;
            case Response.Audit _ -> AUDIT;
            case Response.SiteStatus _ -> SITE_STATUS;
            case Response.HoldPage _ -> HOLD_PAGE;
            case Response.SettingsExcerpt _ -> SETTINGS_EXCERPT;
            case Response.AccruedFees _ -> ACCRUED_FEES;
            case Response.Claim _ -> CLAIM;
            case Response.MessageOutcome _ -> MESSAGE_OUTCOME;
            case Response.AccountProfile _ -> ACCOUNT_PROFILE;
            case Response.RefundTotal _ -> REFUND_TOTAL;
            case Response.Attestation _ -> ATTESTATION;
            case Response.Alias _ -> ALIAS;
            case Response.AliasPage _ -> ALIAS_PAGE;
            case Response.AliasAttestation _ -> ALIAS_ATTESTATION;
            case Response.ReleasedHolds _ -> RELEASED_HOLDS;
            case Response.AuditRecords _ -> AUDIT_RECORDS;
            case Response.LossPage _ -> LOSS_PAGE;
            case Response.GroupStatus _ -> GROUP_STATUS;
            case Response.WithBranches _ -> WITH_BRANCHES;
            case Response.MovementsApplied _ -> MOVEMENTS_APPLIED;
            case Response.CommittedGroups _ -> COMMITTED_GROUPS;
            case Response.RefundOriginal _ -> REFUND_ORIGINAL;
            case Response.RefundCandidate _ -> REFUND_CANDIDATE;
            case Response.LossBooking _ -> LOSS_BOOKING;
        };
    }

    private static void writeBody(Response response, ByteWriter writer) {
        switch (response) {
            case Response.Transfer value -> writeTransfer(value, writer);
            case Response.Account value -> writeAccount(value, writer);
            case Response.Problem value -> writeProblem(value, writer);
            case Response.EntryPage value -> {
                writer.writeList(value.entries(), AccountEntry::writeTo);
                writer.writeVarLong(value.nextCursor());
                writer.writeBoolean(value.truncated());
            }
            case Response.FoundTerms value -> writer.writeList(value.terms(), TransferTerms::writeTo);
            case Response.ExportPage value -> value.writeFields(writer);
            case Response.EventPage value -> {
                writer.writeList(value.transfers(), ResponseCodec::writeTransfer);
                writer.writeList(value.offsets(), (offset, output) -> output.writeVarLong(offset));
                writer.writeVarLong(value.nextOffset());
                writer.writeInt(value.checksum());
                writer.writeBoolean(value.hasMore());
                writer.writeVarLong(value.scannedCount());
            }
            case Response.CurrentSettings value -> value.settings().writeTo(writer);
            case Response.Accounts value -> writer.writeList(value.accounts(), ResponseCodec::writeAccount);
            case Response.AccountPage value -> {
                writer.writeList(value.accounts(), ResponseCodec::writeAccount);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.KeyMatchPage value -> {
                writer.writeList(value.matches(), Response.KeyMatchPage.Match::writeTo);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.Exposures value -> value.rows().writeTo(writer);
            case Response.BookedSettlement value -> {
                writer.writeString(value.participant());
                value.settlement().writeTo(writer);
            }
            case Response.SettlementPage value -> {
                writer.writeString(value.participant());
                writer.writeList(value.settlements(), Settlement::writeTo);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.Usage value -> value.rows().writeTo(writer);
            case Response.Window value -> {
                value.window().writeTo(writer);
                writer.writeNullable(value.totals(), ParticipantRows::writeTo);
            }
            case Response.WindowTotals value -> writer.writeNullable(value.rows(), ParticipantRows::writeTo);
            case Response.WindowPage value -> {
                writer.writeList(value.windows(), SettlementWindow::writeTo);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.Positions value -> {
                writer.writeVarLong(value.timeMillis());
                writer.writeSignedVarLong(value.participantId());
                value.rows().writeTo(writer);
            }
            case Response.Audit value -> {
                writer.writeMap(value.currencies(), ResponseCodec::writeTotals);
                writer.writeVarLong(value.inFlight());
                value.losses().writeTo(writer);
            }
            case Response.SiteStatus value -> writer.writeList(value.shards(), ShardStatus::writeTo);
            case Response.HoldPage value -> {
                writer.writeList(value.holds(), ResponseCodec::writeTransfer);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.SettingsExcerpt value -> value.excerpt().writeTo(writer);
            case Response.AuditRecords value -> {
                writer.writeList(value.records(), AuditLogRecord::writeTo);
                writer.writeVarLong(value.nextOffset());
            }
            case Response.GroupStatus value -> value.writeFields(writer);
            case Response.WithBranches value -> {
                writeResponse(value.result(), writer);
                writer.writeList(value.branches(), BranchCapture::writeTo);
                writer.writeBoolean(value.needsSupplement());
            }
            case Response.MovementsApplied _ -> {}
            case Response.CommittedGroups value -> writer.writeList(value.groupIds(), TransferId::writeTo);
            case Response.LossPage value -> {
                writer.writeList(value.losses(), Losses.Listing::writeTo);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.RefundOriginal value -> {
                writeTransfer(value.transfer(), writer);
                writer.writeSignedVarLong(value.payeeGeneration());
            }
            case Response.RefundCandidate value -> {
                writeTransfer(value.transfer(), writer);
                value.creditId().writeTo(writer);
            }
            case Response.LossBooking value -> {
                writer.writeVarLong(value.account());
                writer.writeString(value.key());
                writer.writeSignedVarLong(value.missingAmount());
                Counterparty.writeIfPresent(value.counterparty(), writer);
            }
            case Response.Attestation value -> value.writeFields(writer);
            case Response.Alias value -> value.writeFields(writer);
            case Response.AliasAttestation value -> value.writeFields(writer);
            case Response.AliasPage value -> {
                writer.writeList(value.aliases(), Response.Alias::writeFields);
                writer.writeVarLong(value.nextCursor());
            }
            case Response.ReleasedHolds value -> {
                writer.writeVarLong(value.count());
                writer.writeVarLong(value.nextSlot());
            }
            case Response.AccountProfile value -> {
                writer.writeString(value.currency());
                writer.writeVarLong(value.participantId());
            }
            case Response.Claim value -> value.writeFields(writer);
            case Response.MessageOutcome value -> value.writeFields(writer);
            case Response.RefundTotal value -> value.writeFields(writer);
            case Response.AccruedFees value -> {
                writer.writeString(value.currency());
                writer.writeVarLong(value.amount());
            }
        }
    }

    /** Returns {@code row} as an object. */
    public static Response decodeRow(ResponseRow row) {
        return switch (row.getTypeCode()) {
            case TransferResponseRow.TYPE_CODE -> new TransferResponseRow(row).toResponse();
            case AccountResponseRow.TYPE_CODE -> AccountResponseRow.getAccount(row);
            case ClaimResponseRow.TYPE_CODE -> ClaimResponseRow.getClaim(row);
            case AttestationRow.TYPE_CODE -> AttestationRow.getAttestation(row);
            case AliasAttestationRow.TYPE_CODE -> AliasAttestationRow.getAttestation(row);
            default ->
                throw new MalformedDataException(
                        "typeCode=%d is not a known response row".formatted(row.getTypeCode()));
        };
    }

    /** Puts {@code response} in {@code target}, or returns false if its type has no row. */
    public static boolean tryEncodeRow(Response response, ResponseRow target) {
        switch (response) {
            case Response.Transfer transfer -> TransferResponseRow.setTransfer(target, transfer);
            case Response.Account account -> AccountResponseRow.setAccount(target, account);
            case Response.Attestation hint -> AttestationRow.setAttestation(target, hint);
            case Response.AliasAttestation attestation -> AliasAttestationRow.setAttestation(target, attestation);
            default -> {
                return false;
            }
        }
        return true;
    }

    public static Response readResponse(ByteReader reader) {
        return readBody(reader.readByte(), reader.readSlice());
    }

    private static Response readBody(int typeCode, ByteReader reader) {
        return switch (typeCode) {
            case TRANSFER -> readTransfer(reader);
            case ACCOUNT -> readAccount(reader);
            case PROBLEM -> readProblemBody(reader);
            case ENTRY_PAGE ->
                new Response.EntryPage(
                        reader.readList(AccountEntry::readFrom), reader.readVarLong(), reader.readBoolean());
            case FOUND_TERMS -> new Response.FoundTerms(reader.readList(TransferTerms::readFrom));
            case EXPORT_PAGE -> Response.ExportPage.readFields(reader);
            case EVENT_PAGE ->
                new Response.EventPage(
                        reader.readList(ResponseCodec::readTransfer),
                        reader.readList(ByteReader::readVarLong),
                        reader.readVarLong(),
                        reader.readInt(),
                        reader.readBoolean(),
                        reader.readVarInt());
            case CURRENT_SETTINGS -> new Response.CurrentSettings(Settings.readFrom(reader));
            case ACCOUNTS -> new Response.Accounts(reader.readList(ResponseCodec::readAccount));
            case ACCOUNT_PAGE ->
                new Response.AccountPage(reader.readList(ResponseCodec::readAccount), reader.readVarLong());
            case KEY_MATCH_PAGE ->
                new Response.KeyMatchPage(reader.readList(Response.KeyMatchPage.Match::readFrom), reader.readVarLong());
            case EXPOSURES -> new Response.Exposures(ParticipantRows.readFrom(reader));
            case BOOKED_SETTLEMENT -> new Response.BookedSettlement(reader.readString(), Settlement.readFrom(reader));
            case SETTLEMENT_PAGE ->
                new Response.SettlementPage(
                        reader.readString(), reader.readList(Settlement::readFrom), reader.readVarLong());
            case USAGE -> new Response.Usage(ParticipantRows.readFrom(reader));
            case WINDOW ->
                new Response.Window(SettlementWindow.readFrom(reader), reader.readNullable(ParticipantRows::readFrom));
            case WINDOW_TOTALS -> new Response.WindowTotals(reader.readNullable(ParticipantRows::readFrom));
            case WINDOW_PAGE ->
                new Response.WindowPage(reader.readList(SettlementWindow::readFrom), reader.readVarLong());
            case POSITIONS ->
                new Response.Positions(
                        reader.readVarLong(), (int) reader.readSignedVarLong(), ParticipantRows.readFrom(reader));
            case AUDIT ->
                new Response.Audit(
                        reader.readMap(ResponseCodec::readTotals), reader.readVarLong(), Losses.readFrom(reader));
            case SITE_STATUS ->
                new Response.SiteStatus(
                        reader.readList(source -> ShardStatus.readFrom(source, SagaStatistics::readFrom)));
            case HOLD_PAGE -> new Response.HoldPage(reader.readList(ResponseCodec::readTransfer), reader.readVarLong());
            case SETTINGS_EXCERPT -> new Response.SettingsExcerpt(Settings.readFrom(reader));
            case AUDIT_RECORDS ->
                new Response.AuditRecords(reader.readList(AuditLogRecord::readFrom), reader.readVarLong());
            case GROUP_STATUS -> Response.GroupStatus.readFields(reader);
            case WITH_BRANCHES ->
                new Response.WithBranches(
                        readResponse(reader), reader.readList(BranchCapture::readFrom), reader.readBoolean());
            case COMMITTED_GROUPS -> new Response.CommittedGroups(reader.readList(TransferId::readFrom));
            case MOVEMENTS_APPLIED -> new Response.MovementsApplied();
            case LOSS_PAGE -> new Response.LossPage(reader.readList(Losses.Listing::readFrom), reader.readVarLong());
            case REFUND_ORIGINAL -> new Response.RefundOriginal(readTransfer(reader), reader.readSignedVarLong());
            case REFUND_CANDIDATE -> new Response.RefundCandidate(readTransfer(reader), TransferId.readFrom(reader));
            case LOSS_BOOKING ->
                new Response.LossBooking(
                        reader.readVarLong(),
                        reader.readString(),
                        reader.readSignedVarLong(),
                        Counterparty.readIfPresent(reader));
            case ATTESTATION -> Response.Attestation.readFields(reader);
            case ALIAS -> Response.Alias.readFields(reader);
            case ALIAS_PAGE ->
                new Response.AliasPage(reader.readList(Response.Alias::readFields), reader.readVarLong());
            case ALIAS_ATTESTATION -> Response.AliasAttestation.readFields(reader);
            case RELEASED_HOLDS -> new Response.ReleasedHolds(reader.readVarLong(), reader.readVarInt());
            case ACCOUNT_PROFILE -> new Response.AccountProfile(reader.readString(), reader.readVarInt());
            case MESSAGE_OUTCOME -> Response.MessageOutcome.readFields(reader);
            case CLAIM -> Response.Claim.readFields(reader);
            case REFUND_TOTAL -> Response.RefundTotal.readFields(reader);
            case ACCRUED_FEES -> new Response.AccruedFees(reader.readString(), reader.readVarLong());
            default -> throw new MalformedDataException("typeCode=%d is not a known response".formatted(typeCode));
        };
    }

    private static void writeAccount(Response.Account account, ByteWriter writer) {
        writer.writeVarLong(account.id());
        writer.writeString(account.currency());
        writer.writeVarLong(account.participantId());
        writer.writeVarLong(account.balance());
        writer.writeVarLong(account.held());
        writer.writeVarLong(account.sequence());
        account.operatorControls().writeTo(writer);
        account.participantControls().writeTo(writer);
        writer.writeNullableString(account.participant());
        writer.writeVarLong(account.version());
        writer.writeVarLong(account.dailyUsed());
    }

    private static Response.Account readAccount(ByteReader reader) {
        return new Response.Account(
                reader.readVarLong(),
                reader.readString(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                AccountControls.readFrom(reader),
                AccountControls.readFrom(reader),
                reader.readNullableString(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    static void writeTransfer(Response.Transfer transfer, ByteWriter writer) {
        transfer.id().writeTo(writer);
        writer.writeCode(transfer.kind());
        transfer.packedKey().writeTo(writer);
        writer.writeVarLong(transfer.payer());
        writer.writeVarLong(transfer.payee());
        writer.writeSignedVarLong(transfer.payerParticipantId());
        writer.writeSignedVarLong(transfer.payeeParticipantId());
        writer.writeVarLong(transfer.amount());
        writer.writeVarLong(transfer.fee());
        writer.writeString(transfer.currency());
        writer.writeCode(transfer.state());
        writer.writeVarLong(transfer.capturedAmount());
        writer.writeNullableCode(transfer.reason());
        writer.writeVarLong(transfer.deadlineMillis());
        writer.writeNullableString(transfer.reference());
        writer.writeNullable(transfer.refundOf(), TransferId::writeTo);
        StepList.copyOf(transfer.steps()).writeTo(writer);
        transfer.attributes().writeTo(writer);
        writer.writeBoolean(transfer.creditApprovalRequested());
        writer.writeVarLong(transfer.window());
    }

    static Response.Transfer readTransfer(ByteReader reader) {
        return new Response.Transfer(
                TransferId.readFrom(reader),
                reader.readCode(TransferKind.CODES),
                PackedKey.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                (int) reader.readSignedVarLong(),
                (int) reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readCode(TransferState.CODES),
                reader.readVarLong(),
                reader.readNullableCode(Reason.CODES),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readNullable(TransferId::readFrom),
                StepList.readFrom(reader),
                TransferAttributes.readFrom(reader),
                reader.readBoolean(),
                reader.readVarInt());
    }

    /** A release ignores the trailing fields that it does not know. */
    private static void writeProblem(Response.Problem problem, ByteWriter writer) {
        writer.writeCode(problem.code());
        writer.writeString(problem.detail());
        writer.writeNullableString(problem.field());
        boolean writesSubject = problem.subject() != null || problem.awaitsRepair();
        if (problem.definitive() || writesSubject) {
            writer.writeBoolean(problem.definitive());
        }
        if (writesSubject) {
            Objects.requireNonNullElse(problem.subject(), Response.Problem.Subject.NONE)
                    .writeTo(writer);
        }
        if (problem.awaitsRepair()) {
            writer.writeBoolean(true);
        }
    }

    /** Reads what {@link #writeResponse} wrote for a problem. */
    public static Response.Problem readProblem(ByteReader reader) {
        int typeCode = reader.readByte();
        if (typeCode != PROBLEM) {
            throw new MalformedDataException("typeCode=%d is not that of a problem".formatted(typeCode));
        }
        return readProblemBody(reader.readSlice());
    }

    private static Response.Problem readProblemBody(ByteReader reader) {
        ErrorCode code = reader.readCode(ErrorCode.CODES);
        String detail = reader.readString();
        String field = reader.readNullableString();
        boolean definitive = reader.hasRemaining() && reader.readBoolean();
        Response.Problem.Subject subject = reader.hasRemaining() ? Response.Problem.Subject.readFrom(reader) : null;
        boolean awaitsRepair = reader.hasRemaining() && reader.readBoolean();
        return new Response.Problem(
                code,
                detail,
                field,
                definitive,
                awaitsRepair && Response.Problem.Subject.NONE.equals(subject) ? null : subject,
                awaitsRepair);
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
