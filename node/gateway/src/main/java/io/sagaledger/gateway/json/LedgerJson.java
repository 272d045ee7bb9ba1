package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.util.List;

/** Writes transfers, accounts and entries. These are on the hot path, so their field names are pre-encoded. */
public final class LedgerJson {
    private static final SerializableString ID = new SerializedString("id");
    private static final SerializableString KIND = new SerializedString("kind");
    private static final SerializableString KEY = new SerializedString("key");
    private static final SerializableString PAYER = new SerializedString("payer");
    private static final SerializableString PAYEE = new SerializedString("payee");
    private static final SerializableString AMOUNT = new SerializedString("amount");
    private static final SerializableString FEE = new SerializedString("fee");
    private static final SerializableString CURRENCY = new SerializedString("currency");
    private static final SerializableString STATE = new SerializedString("state");
    private static final SerializableString CAPTURED_AMOUNT = new SerializedString("captured_amount");
    private static final SerializableString REASON = new SerializedString("reason");
    private static final SerializableString DEADLINE = new SerializedString("deadline");
    private static final SerializableString REFERENCE = new SerializedString("reference");
    private static final SerializableString REFUND_OF = new SerializedString("refund_of");
    private static final SerializableString STEPS = new SerializedString("steps");
    private static final SerializableString NAME = new SerializedString("name");
    private static final SerializableString SITE = new SerializedString("site");
    private static final SerializableString EPOCH = new SerializedString("epoch");
    private static final SerializableString TIME = new SerializedString("time");
    private static final SerializableString STATUS = new SerializedString("status");
    private static final SerializableString BALANCE = new SerializedString("balance");
    private static final SerializableString HELD = new SerializedString("held");
    private static final SerializableString SEQUENCE = new SerializedString("sequence");
    private static final SerializableString LIMITS = new SerializedString("limits");
    private static final SerializableString PER_TRANSFER = new SerializedString("per_transfer");
    private static final SerializableString DAILY = new SerializedString("daily");
    private static final SerializableString TRANSFER_ID = new SerializedString("transfer_id");
    private static final SerializableString TYPE = new SerializedString("type");

    private static final SerializableString[] KINDS = JsonOutput.encodeNames(TransferKind.values());
    private static final SerializableString[] STATES = JsonOutput.encodeNames(TransferState.values());
    private static final SerializableString[] REASONS = JsonOutput.encodeNames(Reason.values());
    private static final SerializableString[] STEP_NAMES = JsonOutput.encodeNames(Step.Name.values());
    private static final SerializableString[] STATUSES = JsonOutput.encodeNames(AccountStatus.values());
    private static final SerializableString[] ENTRY_TYPES = JsonOutput.encodeNames(AccountEntry.Type.values());

    private LedgerJson() {}

    public static void writeTransfer(
            JsonOutput output, Response.Transfer transfer, Principal viewer, boolean includeSteps) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        output.writeString(ID, transfer.id().toApiString());
        output.writeEnum(KIND, KINDS, transfer.kind());
        output.writeString(KEY, transfer.isKeyVisibleTo(viewer) ? transfer.key() : null);
        writeAccountId(output, PAYER, transfer.payer());
        writeAccountId(output, PAYEE, transfer.payee());
        output.writeNumber(AMOUNT, transfer.amount());
        output.writeNumber(FEE, transfer.fee());
        output.writeString(CURRENCY, transfer.currency());
        output.writeEnum(STATE, STATES, transfer.state());
        output.writeNumber(CAPTURED_AMOUNT, transfer.capturedAmount());
        output.writeEnum(REASON, REASONS, transfer.reason());
        output.writeTime(DEADLINE, transfer.deadlineMillis());
        if (transfer.reference() != null) {
            output.writeString(REFERENCE, transfer.reference());
        }
        if (transfer.refundOf() != null) {
            output.writeString(REFUND_OF, transfer.refundOf().toApiString());
        }
        if (includeSteps) {
            writeSteps(output, transfer.steps());
        }
        json.writeEndObject();
    }

    /** Writes null for the missing side of a deposit or withdrawal. */
    private static void writeAccountId(JsonOutput output, SerializableString name, long accountId) throws IOException {
        if (accountId == 0) {
            output.writeString(name, null);
        } else {
            output.writeNumber(name, accountId);
        }
    }

    private static void writeSteps(JsonOutput output, List<Step> steps) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeFieldName(STEPS);
        json.writeStartArray();
        for (Step step : steps) {
            json.writeStartObject();
            output.writeEnum(NAME, STEP_NAMES, step.name());
            output.writeString(SITE, NodeIds.formatSite(step.site()));
            output.writeNumber(EPOCH, step.epoch());
            output.writeTime(TIME, step.timeMillis());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    public static void writeAccount(JsonOutput output, Response.Account account) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        writeBalanceFields(output, account);
        output.writeNumber(SEQUENCE, account.sequence());
        writeLimits(output, account.limits());
        writeControls(output, "operator_controls", account.operatorControls());
        writeControls(output, "participant_controls", account.participantControls());
        json.writeEndObject();
    }

    private static void writeControls(JsonOutput output, String name, AccountControls controls) throws IOException {
        if (!controls.equals(AccountControls.NONE)) {
            output.getGenerator().writeObjectFieldStart(name);
            output.writeEnum(STATUS, STATUSES, controls.status());
            writeLimits(output, controls.limits());
            output.getGenerator().writeEndObject();
        }
    }

    private static void writeLimits(JsonOutput output, Limits limits) throws IOException {
        if (!limits.equals(Limits.NONE)) {
            JsonGenerator json = output.getGenerator();
            json.writeFieldName(LIMITS);
            json.writeStartObject();
            writeLimit(output, PER_TRANSFER, limits.perTransfer());
            writeLimit(output, DAILY, limits.daily());
            json.writeEndObject();
        }
    }

    private static void writeLimit(JsonOutput output, SerializableString name, long limit) throws IOException {
        if (limit != Limits.UNLIMITED) {
            output.writeNumber(name, limit);
        }
    }

    public static void writeAccounts(JsonOutput output, Response.Accounts accounts) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        json.writeArrayFieldStart("accounts");
        for (Response.Account account : accounts.accounts()) {
            json.writeStartObject();
            writeBalanceFields(output, account);
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeBalanceFields(JsonOutput output, Response.Account account) throws IOException {
        output.writeNumber(ID, account.id());
        output.writeString(CURRENCY, account.currency());
        output.writeEnum(STATUS, STATUSES, account.status());
        output.writeNumber(BALANCE, account.balance());
        output.writeNumber(HELD, account.held());
    }

    public static void writeEntries(JsonOutput output, Response.EntryPage page) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        json.writeArrayFieldStart("entries");
        for (AccountEntry entry : page.entries()) {
            json.writeStartObject();
            output.writeNumber(SEQUENCE, entry.sequence());
            output.writeString(
                    TRANSFER_ID,
                    entry.transferId() == null ? null : entry.transferId().toApiString());
            output.writeEnum(TYPE, ENTRY_TYPES, entry.type());
            output.writeNumber(AMOUNT, entry.amount());
            output.writeNumber(BALANCE, entry.balance());
            output.writeNumber(HELD, entry.held());
            output.writeTime(TIME, entry.timeMillis());
            json.writeEndObject();
        }
        json.writeEndArray();
        finishPage(json, page.nextCursor());
    }

    public static void writeHolds(JsonOutput output, Response.HoldPage page, Principal viewer, boolean includeSteps)
            throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        json.writeArrayFieldStart("holds");
        for (Response.Transfer hold : page.holds()) {
            writeTransfer(output, hold, viewer, includeSteps);
        }
        json.writeEndArray();
        finishPage(json, page.nextCursor());
    }

    private static void finishPage(JsonGenerator json, long nextCursor) throws IOException {
        json.writeStringField("next_cursor", nextCursor == 0 ? null : Long.toString(nextCursor));
        json.writeEndObject();
    }
}
