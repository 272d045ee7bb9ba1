package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.OutgoingHeader;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.Statement;
import io.sagaledger.iso20022.write.StatementWriter;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.history.ExportHistory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes one participant's camt.053 of a closed window, from the pages of that window's export. It reads them once per currency. */
public final class WindowStatement {
    private static final int MAX_ACCOUNT_ID_LENGTH = 34;

    private final Settings settings;
    private final Settings.Participant participant;
    private final int window;
    private final int shardCount;
    private final ArrayDeque<Statement> statements = new ArrayDeque<>();
    private final StatementWriter writer;
    private int shard;
    private @Nullable ExportCursor cursor;

    /** Throws a 409 unless {@code totals} is a closed window whose positions are retained and fit the schema. */
    public WindowStatement(
            Response.Window totals, Settings settings, Settings.Participant participant, int shardCount) {
        this.settings = settings;
        this.participant = participant;
        this.shardCount = shardCount;
        SettlementWindow state = totals.window();
        window = state.id();
        if (totals.totals() == null) {
            throw ApiException.of(
                    ErrorCode.INVALID_STATE,
                    state.getState() == SettlementWindow.State.CLOSED
                            ? "the retention has deleted the payments of window=" + window
                            : "window=%d is not closed".formatted(window));
        }
        List<String> omittedCurrencies = new ArrayList<>();
        for (PositionTable.CountedPosition counted : totals.listPositions()) {
            PositionTable.Position position = counted.position();
            if (IsoCurrencies.CODES.contains(position.currency())) {
                addStatement(
                        state,
                        position.currency(),
                        toTotals(counted.receivedCount(), position.received()),
                        toTotals(counted.sentCount(), position.sent()));
            } else {
                omittedCurrencies.add(position.currency());
            }
        }
        boolean isEmpty = statements.isEmpty();
        if (isEmpty) {
            addStatement(state, Statement.NO_CURRENCY, Statement.Totals.ZERO, Statement.Totals.ZERO);
        }
        writer = new StatementWriter(
                new OutgoingHeader(
                        "W%d-P%d-%s".formatted(window, participant.id(), hashMutableContent(omittedCurrencies)),
                        Instant.ofEpochMilli(state.closedMillis()),
                        null,
                        participant.delivery().bic()),
                omittedCurrencies.isEmpty()
                        ? null
                        : "Payments in currencies outside ISO 4217 are only in the export: "
                                + String.join(" ", omittedCurrencies));
        writer.startStatement(statements.getFirst());
        if (isEmpty) {
            endStatement();
        }
    }

    /** A MsgId identifies one content. The BICs are not stored with the window, and a recovery can change its totals. */
    private String hashMutableContent(List<String> omittedCurrencies) {
        var content = new StringBuilder(String.join(" ", omittedCurrencies));
        statements.forEach(statement -> content.append(" %s %d %d %d %d"
                .formatted(
                        statement.currency(),
                        statement.credits().count(),
                        statement.credits().sum(),
                        statement.debits().count(),
                        statement.debits().sum())));
        new TreeMap<>(settings.participantsById()).forEach((id, other) -> {
            if (other.delivery().bic() != null) {
                content.append(' ')
                        .append(id)
                        .append(' ')
                        .append(other.delivery().bic());
            }
        });
        var checksum = new CRC32C();
        checksum.update(content.toString().getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }

    private void addStatement(
            SettlementWindow state, String currency, Statement.Totals credits, Statement.Totals debits) {
        String name = participant.name();
        statements.add(new Statement(
                "W%d-P%d-%s".formatted(window, participant.id(), currency),
                window,
                Instant.ofEpochMilli(state.openedMillis()),
                Instant.ofEpochMilli(state.cutoffMillis()),
                name.substring(0, Math.min(name.length(), MAX_ACCOUNT_ID_LENGTH)),
                currency,
                0,
                credits,
                debits));
    }

    private static Statement.Totals toTotals(long count, BigInteger sum) {
        if (sum.compareTo(BigInteger.valueOf(Amount.MAX_MINOR_UNITS)) > 0) {
            throw ApiException.of(
                    ErrorCode.INVALID_STATE,
                    "sum=%s exceeds the 18 digits of a camt.053; use the export".formatted(sum));
        }
        return new Statement.Totals(count, sum.longValueExact());
    }

    /** Returns the local read of the next page, or null if the document is complete. */
    public @Nullable ExportHistory createPageRequest(int limit) {
        return statements.isEmpty()
                ? null
                : new ExportHistory(
                        shard,
                        ExportHistory.Content.CLOSED_WINDOW,
                        TimeRange.ALL,
                        participant.name(),
                        0,
                        window,
                        limit,
                        cursor,
                        false);
    }

    /** Throws {@link IllegalStateException} if {@code page} ends a statement whose entries differ from its totals. */
    public void addPage(Response.ExportPage page) {
        for (ExportedTransfer exported : page.transfers()) {
            Response.Transfer transfer = exported.transfer();
            if (transfer.payer() != 0
                    && transfer.payee() != 0
                    && transfer.currency().equals(statements.getFirst().currency())) {
                if (transfer.payerParticipantId() == participant.id()) {
                    writeEntry(exported, false);
                }
                if (transfer.payeeParticipantId() == participant.id()) {
                    writeEntry(exported, true);
                }
            }
        }
        cursor = page.nextCursor();
        if (cursor == null && ++shard == shardCount) {
            endStatement();
        }
    }

    private void writeEntry(ExportedTransfer exported, boolean isCredit) {
        Response.Transfer transfer = exported.transfer();
        boolean isReturn = transfer.refundOf() != null;
        ApprovalRole role = isCredit ? ApprovalRole.PAYEE : ApprovalRole.PAYER;
        var details =
                new SagaDetails(transfer.packedKey(), transfer.reference(), transfer.refundOf(), transfer.attributes());
        PaymentReference payment =
                LedgerValues.toReference(transfer.id(), details, role, findBic(transfer.payerParticipantId()));
        writer.writeEntry(new Statement.Entry(
                payment.withClearingReference(transfer.id().toApiString()),
                transfer.capturedAmount(),
                isCredit,
                isReturn,
                Instant.ofEpochMilli(exported.endMillis()),
                findBic(transfer.payeeParticipantId())));
    }

    private @Nullable String findBic(int participantId) {
        Settings.Participant other = settings.participantsById().get(participantId);
        return other == null ? null : other.delivery().bic();
    }

    private void endStatement() {
        statements.removeFirst();
        shard = 0;
        if (statements.isEmpty()) {
            writer.endDocument();
        } else {
            writer.startStatement(statements.getFirst());
        }
    }

    /** Returns what was written since the previous call. It ends between two elements. */
    public byte[] takeOutput() {
        return writer.takeBytes();
    }
}
