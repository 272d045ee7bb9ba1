package io.sagaledger.cli.export;

import static io.sagaledger.cli.export.Column.ValueType.IDENTIFIER;
import static io.sagaledger.cli.export.Column.ValueType.INTEGER;
import static io.sagaledger.cli.export.Column.ValueType.JSON;
import static io.sagaledger.cli.export.Column.ValueType.TIME;
import static io.sagaledger.cli.export.Column.ValueType.USER_TEXT;

import io.sagaledger.client.ApiJson;
import io.sagaledger.client.EntryPage;
import io.sagaledger.client.ExportPage;
import io.sagaledger.client.ExportPage.BalanceRow;
import io.sagaledger.client.ExportPage.EntryRow;
import io.sagaledger.client.ExportPage.TransferRow;
import io.sagaledger.client.Transfer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of each type of export, for all formats. */
final class Tables {
    static final List<Column<TransferRow>> TRANSFERS = List.of(
            ofTransfer("id", IDENTIFIER, Transfer::id),
            ofTransfer("kind", IDENTIFIER, Transfer::kind),
            ofTransfer("state", IDENTIFIER, transfer -> transfer.state().name().toLowerCase(Locale.ROOT)),
            new Column<>("started_at", TIME, TransferRow::startedAt),
            new Column<>("ended_at", TIME, TransferRow::endedAt),
            ofTransfer("payer", INTEGER, transfer -> transfer.payer() == 0 ? null : transfer.payer()),
            ofTransfer("payee", INTEGER, transfer -> transfer.payee() == 0 ? null : transfer.payee()),
            ofTransfer("payer_participant", USER_TEXT, Transfer::payerParticipant),
            ofTransfer("payee_participant", USER_TEXT, Transfer::payeeParticipant),
            ofTransfer("currency", IDENTIFIER, Transfer::currency),
            ofTransfer("amount", INTEGER, Transfer::amount),
            ofTransfer("captured_amount", INTEGER, Transfer::capturedAmount),
            ofTransfer("fee", INTEGER, Transfer::fee),
            ofTransfer("reason", IDENTIFIER, Transfer::reason),
            ofTransfer("reason_code", USER_TEXT, Transfer::reasonCode),
            ofTransfer("key", USER_TEXT, Transfer::key),
            ofTransfer("reference", USER_TEXT, Transfer::reference),
            ofTransfer("metadata", JSON, Tables::formatMetadata),
            ofTransfer("refund_of", IDENTIFIER, Transfer::refundOf),
            ofTransfer("group_id", IDENTIFIER, Transfer::groupId),
            ofTransfer("leg", INTEGER, Transfer::leg),
            ofTransfer("window", INTEGER, Transfer::window),
            ofTransfer("payer_alias_hash", IDENTIFIER, Transfer::payerAliasHash),
            ofTransfer("payee_alias_hash", IDENTIFIER, Transfer::payeeAliasHash),
            ofTransfer("transaction_id", USER_TEXT, Transfer::transactionId));

    private static final List<Column<EntryRow>> FIRST_ENTRY_COLUMNS = List.of(
            new Column<>("account", INTEGER, EntryRow::account),
            new Column<>("participant", USER_TEXT, EntryRow::participant),
            new Column<>("currency", IDENTIFIER, EntryRow::currency),
            ofEntry("sequence", INTEGER, EntryPage.Entry::sequence),
            ofEntry("time", TIME, EntryPage.Entry::time),
            ofEntry("type", IDENTIFIER, EntryPage.Entry::type),
            ofEntry("amount", INTEGER, EntryPage.Entry::amount),
            ofEntry("balance", INTEGER, EntryPage.Entry::balance),
            ofEntry("held", INTEGER, EntryPage.Entry::held),
            ofEntry("transfer_id", IDENTIFIER, EntryPage.Entry::transferId));

    private static final Column<EntryRow> ENTRY_WINDOW = ofEntry("window", INTEGER, EntryPage.Entry::window);

    static final List<Column<EntryRow>> ENTRIES =
            Stream.concat(FIRST_ENTRY_COLUMNS.stream(), Stream.of(ENTRY_WINDOW)).toList();

    static final List<Column<EntryRow>> DETAILED_ENTRIES = Stream.concat(
                    FIRST_ENTRY_COLUMNS.stream(),
                    Stream.of(
                            ofEntry("counterparty", INTEGER, EntryPage.Entry::counterparty),
                            ofEntry("fee", INTEGER, EntryPage.Entry::fee),
                            ofEntry("reference", USER_TEXT, EntryPage.Entry::reference),
                            ENTRY_WINDOW))
            .toList();

    static final List<Column<BalanceRow>> BALANCES = List.of(
            new Column<>("account", INTEGER, BalanceRow::account),
            new Column<>("participant", USER_TEXT, BalanceRow::participant),
            new Column<>("currency", IDENTIFIER, BalanceRow::currency),
            new Column<>("sequence", INTEGER, BalanceRow::sequence),
            new Column<>("balance", INTEGER, BalanceRow::balance),
            new Column<>("held", INTEGER, BalanceRow::held));

    private Tables() {}

    /** Presents opening balances like deposits, so that the transfers alone sum to every balance. */
    static List<TransferRow> listTransferRows(ExportPage page) {
        return Stream.concat(page.entries().stream().map(Tables::toOpeningRow), page.transfers().stream())
                .toList();
    }

    private static TransferRow toOpeningRow(EntryRow row) {
        long amount = row.entry().amount();
        return new TransferRow(
                row.entry().time(),
                row.entry().time(),
                new Transfer(
                        "opening-" + row.account(),
                        "opening",
                        null,
                        0,
                        row.account(),
                        null,
                        row.participant(),
                        amount,
                        0,
                        row.currency(),
                        Transfer.State.COMPLETED,
                        amount,
                        null,
                        null,
                        null,
                        null,
                        null,
                        Map.of(),
                        false,
                        null,
                        null,
                        null,
                        row.entry().window(),
                        null,
                        null,
                        null,
                        List.of()));
    }

    private static @Nullable String formatMetadata(Transfer transfer) {
        return transfer.metadata().isEmpty()
                ? null
                : new String(ApiJson.serialize(transfer.metadata()), StandardCharsets.UTF_8);
    }

    private static Column<TransferRow> ofTransfer(
            String name, Column.ValueType type, Function<Transfer, @Nullable Object> getter) {
        return new Column<>(name, type, row -> getter.apply(row.transfer()));
    }

    private static Column<EntryRow> ofEntry(
            String name, Column.ValueType type, Function<EntryPage.Entry, @Nullable Object> getter) {
        return new Column<>(name, type, row -> getter.apply(row.entry()));
    }
}
