package io.sagaledger.gateway.json;

import static io.sagaledger.gateway.json.JsonOutput.END_OBJECT;
import static io.sagaledger.gateway.json.JsonOutput.encodeTemplate;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.View;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes transfers, accounts and entries. These are on the hot path, so they use templates. */
public final class LedgerJson {
    private static final byte[] START_WITH_ID = encodeTemplate("{'id':");
    private static final byte[] KEY = encodeTemplate(",'key':");
    private static final byte[] TRANSACTION_ID = encodeTemplate(",'transaction_id':");
    private static final byte[] PAYER = encodeTemplate(",'payer':");
    private static final byte[] PAYEE = encodeTemplate(",'payee':");
    private static final byte[] PAYER_PARTICIPANT = encodeTemplate(",'payer_participant':");
    private static final byte[] PAYEE_PARTICIPANT = encodeTemplate(",'payee_participant':");
    private static final byte[] PAYER_ALIAS_HASH = encodeTemplate(",'payer_alias_hash':");
    private static final byte[] PAYEE_ALIAS_HASH = encodeTemplate(",'payee_alias_hash':");
    private static final byte[] REFUNDED_AMOUNT = encodeTemplate(",'refunded_amount':");
    private static final byte[] AMOUNT = encodeTemplate(",'amount':");
    private static final byte[] FEE = encodeTemplate(",'fee':");
    private static final byte[] CURRENCY = encodeTemplate(",'currency':");
    private static final byte[] CAPTURED_AMOUNT = encodeTemplate(",'captured_amount':");
    private static final byte[] NO_REASON = encodeTemplate(",'reason':null");
    private static final byte[] REASON_CODE = encodeTemplate(",'reason_code':");
    private static final byte[] METADATA = encodeTemplate(",'metadata':");
    private static final byte[] VOIDABLE = encodeTemplate(",'voidable':true");
    private static final byte[] DEADLINE = encodeTemplate(",'deadline':");
    private static final byte[] REFERENCE = encodeTemplate(",'reference':");
    private static final byte[] REFUND_OF = encodeTemplate(",'refund_of':");
    private static final byte[] WINDOW = encodeTemplate(",'window':");
    private static final byte[] GROUP_ID = encodeTemplate(",'group_id':");
    private static final byte[] LEG = encodeTemplate(",'leg':");
    private static final byte[] FAILED_LEG = encodeTemplate(",'failed_leg':");
    private static final byte[] LEGS = encodeTemplate(",'legs':[");
    private static final byte[] MISSING_LEGS = encodeTemplate(",'missing_legs':[");
    private static final byte[] NO_PREFIX = {};
    private static final byte[] STEPS = encodeTemplate(",'steps':[");
    private static final byte[] TIME = encodeTemplate(",'time':");
    static final byte[] BALANCE = encodeTemplate(",'balance':");
    static final byte[] HELD = encodeTemplate(",'held':");
    static final byte[] SEQUENCE = encodeTemplate(",'sequence':");
    private static final byte[] PARTICIPANT = encodeTemplate(",'participant':");
    private static final byte[] VERSION = encodeTemplate(",'version':");
    private static final byte[] DAILY_USED = encodeTemplate(",'daily_used':");
    private static final byte[] LIMITS_WITH_PER_TRANSFER = encodeTemplate(",'limits':{'per_transfer':");
    private static final byte[] LIMITS_WITH_DAILY = encodeTemplate(",'limits':{'daily':");
    private static final byte[] DAILY = encodeTemplate(",'daily':");
    private static final byte[] START_WITH_SEQUENCE = encodeTemplate("{'sequence':");
    private static final byte[] TRANSFER_ID = encodeTemplate(",'transfer_id':");
    private static final byte[] START_WITH_ACCOUNTS = encodeTemplate("{'accounts':[");
    private static final byte[] START_WITH_ENTRIES = encodeTemplate("{'entries':[");
    private static final byte[] START_WITH_HOLDS = encodeTemplate("{'holds':[");
    private static final byte[] START_WITH_RECALLS = encodeTemplate("{'recalls':[");
    static final byte[] NEXT_CURSOR = encodeTemplate(",'next_cursor':");
    private static final byte[] COUNTERPARTY = encodeTemplate(",'counterparty':");
    private static final byte[] NO_DETAILS = encodeTemplate(",'counterparty':null,'fee':null,'reference':null");
    private static final byte[] TRUNCATED = encodeTemplate(",'truncated':true");
    private static final byte[] NOT_TRUNCATED = encodeTemplate(",'truncated':false");
    private static final byte[] COMMA = encodeTemplate(",");
    private static final byte[] END_ARRAY = encodeTemplate("]");

    private static final byte[][] KINDS = encodeTemplates(",'kind':'%s'", TransferKind.values());
    private static final byte[][] STATES = encodeTemplates(",'state':'%s'", TransferState.values());
    private static final byte[][] REASONS = encodeTemplates(",'reason':'%s'", Reason.values());
    private static final byte[][] STATUSES = encodeTemplates(",'status':'%s'", AccountStatus.values());
    private static final byte[][] ENTRY_TYPES = encodeTemplates(",'type':'%s'", AccountEntry.Type.values());
    private static final byte[][] OPERATOR_CONTROLS =
            encodeTemplates(",'operator_controls':{'status':'%s'", AccountStatus.values());
    private static final byte[][] PARTICIPANT_CONTROLS =
            encodeTemplates(",'participant_controls':{'status':'%s'", AccountStatus.values());

    /** By site and step name. */
    private static final byte[][][] STEP_STARTS = IntStream.range(0, NodeIds.SITE_COUNT)
            .mapToObj(site -> encodeTemplates(
                    "{'name':'%s','site':'" + NodeIds.formatSite(site) + "','epoch':", Step.Name.values()))
            .toArray(byte[][][]::new);

    @FunctionalInterface
    interface ElementWriter<T> {
        void writeElement(JsonOutput output, T element) throws IOException;
    }

    private LedgerJson() {}

    /** Returns, by ordinal, {@code format} with the lowercase name of each constant. */
    public static byte[][] encodeTemplates(String format, Enum<?>[] constants) {
        return Arrays.stream(constants)
                .map(constant ->
                        encodeTemplate(format.replace("%s", constant.name().toLowerCase(Locale.ROOT))))
                .toArray(byte[][]::new);
    }

    public static void writeTransfer(JsonOutput output, TransferView transfer, Principal viewer, boolean includeSteps)
            throws IOException {
        writeTransfer(output, transfer, 0, viewer, includeSteps);
    }

    public static void writeTransfer(
            JsonOutput output, TransferView transfer, long refundedAmount, Principal viewer, boolean includeSteps)
            throws IOException {
        output.writeTransferId(START_WITH_ID, transfer.id());
        output.writeTemplate(KINDS[transfer.kind().ordinal()]);
        output.writeKey(KEY, transfer.isKeyVisibleTo(viewer) ? transfer.packedKey() : null);
        if (transfer.isTransactionIdVisibleTo(viewer)) {
            output.writeKey(TRANSACTION_ID, transfer.packedKey());
        }
        writeAccountId(output, PAYER, transfer.payer());
        writeAccountId(output, PAYEE, transfer.payee());
        output.writeParticipant(PAYER_PARTICIPANT, transfer.payer() == 0 ? 0 : transfer.payerParticipantId());
        output.writeParticipant(PAYEE_PARTICIPANT, transfer.payee() == 0 ? 0 : transfer.payeeParticipantId());
        output.writeNumber(AMOUNT, transfer.amount());
        output.writeNumber(FEE, transfer.fee());
        output.writeString(CURRENCY, transfer.currency());
        output.writeTemplate(STATES[transfer.state().ordinal()]);
        output.writeNumber(CAPTURED_AMOUNT, transfer.capturedAmount());
        if (refundedAmount == View.RefundedTransfer.UNKNOWN_AMOUNT) {
            output.writeString(REFUNDED_AMOUNT, null);
        } else {
            output.writeNumber(REFUNDED_AMOUNT, refundedAmount);
        }
        output.writeTemplate(
                transfer.reason() == null
                        ? NO_REASON
                        : REASONS[transfer.reason().ordinal()]);
        output.writeString(REASON_CODE, transfer.reasonCode());
        output.writeTime(DEADLINE, transfer.deadlineMillis());
        writeWindow(output, transfer.window());
        if (transfer.reference() != null) {
            output.writeString(REFERENCE, transfer.reference());
        }
        if (!transfer.metadata().isEmpty()) {
            output.writeMetadata(METADATA, transfer.metadata());
        }
        writeAliasHash(output, PAYER_ALIAS_HASH, transfer.attributes().aliases().payer());
        writeAliasHash(output, PAYEE_ALIAS_HASH, transfer.attributes().aliases().payee());
        if (transfer.attributes().voidable()) {
            output.writeTemplate(VOIDABLE);
        }
        if (transfer.refundOf() != null) {
            output.writeTransferId(REFUND_OF, transfer.refundOf());
        }
        GroupMembership group = transfer.attributes().group();
        if (group != null && transfer.isKeyVisibleTo(viewer)) {
            output.writeTransferId(GROUP_ID, group.groupId());
            output.writeNumber(LEG, group.legIndex());
        }
        if (includeSteps) {
            writeArray(output, STEPS, transfer.steps(), LedgerJson::writeStep);
        }
        output.writeTemplate(END_OBJECT);
    }

    public static void writeGroup(JsonOutput output, View.TransferGroup group, Principal viewer, boolean includeSteps)
            throws IOException {
        Response.GroupStatus status = group.status();
        output.writeTransferId(START_WITH_ID, status.id());
        output.writeTemplate(STATES[status.state().ordinal()]);
        output.writeTemplate(
                status.reason() == null ? NO_REASON : REASONS[status.reason().ordinal()]);
        if (status.failedLegIndex() == Response.GroupStatus.NO_LEG) {
            output.writeString(FAILED_LEG, null);
        } else {
            output.writeNumber(FAILED_LEG, status.failedLegIndex());
        }
        writeArray(
                output,
                LEGS,
                group.legs(),
                (_, leg) -> writeTransfer(
                        output, leg, group.refundedAmounts().getOrDefault(leg.id(), 0L), viewer, includeSteps));
        if (!group.missingLegIndexes().isEmpty()) {
            writeArray(
                    output,
                    MISSING_LEGS,
                    group.missingLegIndexes(),
                    (_, index) -> output.writeNumber(NO_PREFIX, index));
        }
        output.writeTemplate(END_OBJECT);
    }

    private static void writeAliasHash(JsonOutput output, byte[] prefix, @Nullable AliasHash hash) throws IOException {
        if (hash != null) {
            output.writeString(prefix, hash.toApiString());
        }
    }

    private static void writeWindow(JsonOutput output, int window) {
        if (window != SettlementWindow.NONE) {
            output.writeNumber(WINDOW, window);
        }
    }

    /** Writes null for the missing side of a deposit or withdrawal. */
    private static void writeAccountId(JsonOutput output, byte[] prefix, long accountId) throws IOException {
        if (accountId == 0) {
            output.writeString(prefix, null);
        } else {
            output.writeNumber(prefix, accountId);
        }
    }

    private static void writeStep(JsonOutput output, Step step) {
        output.writeNumber(STEP_STARTS[step.site()][step.name().ordinal()], step.epoch());
        output.writeTime(TIME, step.timeMillis());
        output.writeTemplate(END_OBJECT);
    }

    public static void writeAccount(JsonOutput output, Response.Account account) throws IOException {
        startAccount(output, account);
        output.writeNumber(SEQUENCE, account.sequence());
        writeLimits(output, account.limits());
        writeControls(output, OPERATOR_CONTROLS, account.operatorControls());
        writeControls(output, PARTICIPANT_CONTROLS, account.participantControls());
        output.writeString(PARTICIPANT, account.participant());
        output.writeNumber(VERSION, account.version());
        output.writeNumber(DAILY_USED, account.dailyUsed());
        output.writeTemplate(END_OBJECT);
    }

    private static void writeControls(JsonOutput output, byte[][] startsByStatus, AccountControls controls) {
        if (!controls.equals(AccountControls.NONE)) {
            output.writeTemplate(startsByStatus[controls.status().ordinal()]);
            writeLimits(output, controls.limits());
            output.writeTemplate(END_OBJECT);
        }
    }

    private static void writeLimits(JsonOutput output, Limits limits) {
        boolean hasPerTransfer = limits.perTransfer() != Limits.UNLIMITED;
        boolean hasDaily = limits.daily() != Limits.UNLIMITED;
        if (hasPerTransfer) {
            output.writeNumber(LIMITS_WITH_PER_TRANSFER, limits.perTransfer());
        }
        if (hasDaily) {
            output.writeNumber(hasPerTransfer ? DAILY : LIMITS_WITH_DAILY, limits.daily());
        }
        if (hasPerTransfer || hasDaily) {
            output.writeTemplate(END_OBJECT);
        }
    }

    public static void writeAccountPage(JsonOutput output, Response.AccountPage page) throws IOException {
        writeArray(output, START_WITH_ACCOUNTS, page.accounts(), LedgerJson::writeAccount);
        finishPage(output, page.nextCursor());
    }

    public static void writeAccounts(JsonOutput output, Response.Accounts accounts) throws IOException {
        writeArray(output, START_WITH_ACCOUNTS, accounts.accounts(), LedgerJson::writeAccountSummary);
        output.writeTemplate(END_OBJECT);
    }

    private static void writeAccountSummary(JsonOutput output, Response.Account account) throws IOException {
        startAccount(output, account);
        output.writeTemplate(END_OBJECT);
    }

    private static void startAccount(JsonOutput output, Response.Account account) throws IOException {
        output.writeNumber(START_WITH_ID, account.id());
        output.writeString(CURRENCY, account.currency());
        output.writeTemplate(STATUSES[account.status().ordinal()]);
        output.writeNumber(BALANCE, account.balance());
        output.writeNumber(HELD, account.held());
    }

    public static void writeEntries(JsonOutput output, Response.EntryPage page) throws IOException {
        writeArray(output, START_WITH_ENTRIES, page.entries(), LedgerJson::writeEntry);
        writeTruncated(output, page.truncated());
        finishPage(output, page.nextCursor());
    }

    static void writeTruncated(JsonOutput output, boolean truncated) {
        output.writeTemplate(truncated ? TRUNCATED : NOT_TRUNCATED);
    }

    static void writeEntry(JsonOutput output, AccountEntry entry) throws IOException {
        output.writeNumber(START_WITH_SEQUENCE, entry.sequence());
        output.writeTransferId(TRANSFER_ID, entry.transferId());
        output.writeTemplate(ENTRY_TYPES[entry.type().ordinal()]);
        output.writeNumber(AMOUNT, entry.amount());
        output.writeNumber(BALANCE, entry.balance());
        output.writeNumber(HELD, entry.held());
        output.writeTime(TIME, entry.timeMillis());
        writeWindow(output, entry.window());
        AccountEntry.Details details = entry.details();
        if (details == null) {
            output.writeTemplate(NO_DETAILS);
        } else {
            writeAccountId(output, COUNTERPARTY, details.counterparty());
            output.writeNumber(FEE, details.fee());
            output.writeString(REFERENCE, details.reference());
        }
        output.writeTemplate(END_OBJECT);
    }

    public static void writeHolds(JsonOutput output, Response.HoldPage page, Principal viewer, boolean includeSteps)
            throws IOException {
        writeOpenSagas(output, START_WITH_HOLDS, page, viewer, includeSteps);
    }

    public static void writeRecalls(JsonOutput output, Response.HoldPage page, Principal viewer, boolean includeSteps)
            throws IOException {
        writeOpenSagas(output, START_WITH_RECALLS, page, viewer, includeSteps);
    }

    private static void writeOpenSagas(
            JsonOutput output, byte[] start, Response.HoldPage page, Principal viewer, boolean includeSteps)
            throws IOException {
        writeArray(output, start, page.holds(), (_, hold) -> writeTransfer(output, hold, viewer, includeSteps));
        finishPage(output, page.nextCursor());
    }

    private static void finishPage(JsonOutput output, long nextCursor) throws IOException {
        output.writeString(NEXT_CURSOR, nextCursor == 0 ? null : Long.toString(nextCursor));
        output.writeTemplate(END_OBJECT);
    }

    /** {@code prefix} ends with the opening bracket. */
    static <T> void writeArray(JsonOutput output, byte[] prefix, List<T> elements, ElementWriter<T> writer)
            throws IOException {
        output.writeTemplate(prefix);
        for (int index = 0; index < elements.size(); index++) {
            if (index > 0) {
                output.writeTemplate(COMMA);
            }
            writer.writeElement(output, elements.get(index));
        }
        output.writeTemplate(END_ARRAY);
    }
}
