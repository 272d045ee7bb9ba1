package io.sagaledger.gateway.json;

import static io.sagaledger.gateway.json.JsonOutput.END_OBJECT;
import static io.sagaledger.gateway.json.JsonOutput.encodeTemplate;

import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedBalance;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;

/** Writes the pages of an export. */
public final class ExportJson {
    private static final byte[] START_WITH_TRANSFERS = encodeTemplate("{'transfers':[");
    private static final byte[] ENTRIES = encodeTemplate(",'entries':[");
    private static final byte[] SHARD_COUNT = encodeTemplate(",'shard_count':");
    private static final byte[] REMAINING = encodeTemplate(",'remaining':");
    private static final byte[] BALANCES = encodeTemplate(",'balances':[");
    private static final byte[] START_WITH_STARTED_AT = encodeTemplate("{'started_at':");
    private static final byte[] ENDED_AT = encodeTemplate(",'ended_at':");
    private static final byte[] TRANSFER = encodeTemplate(",'transfer':");
    private static final byte[] START_WITH_ACCOUNT = encodeTemplate("{'account':");
    private static final byte[] PARTICIPANT = encodeTemplate(",'participant':");
    private static final byte[] CURRENCY = encodeTemplate(",'currency':");
    private static final byte[] ENTRY = encodeTemplate(",'entry':");

    private ExportJson() {}

    public static void writePage(JsonOutput output, Response.ExportPage page, int shardCount) throws IOException {
        var viewer = new Principal(page.viewerId(), 0);
        ExportCursor cursor = page.nextCursor();
        LedgerJson.writeArray(
                output, START_WITH_TRANSFERS, page.transfers(), (_, row) -> writeTransfer(output, row, viewer));
        LedgerJson.writeArray(output, ENTRIES, page.entries(), ExportJson::writeEntry);
        LedgerJson.writeArray(output, BALANCES, page.balances(), ExportJson::writeBalance);
        output.writeNumber(SHARD_COUNT, shardCount);
        output.writeNumber(REMAINING, cursor == null ? 0 : cursor.endOffset() - cursor.offset());
        LedgerJson.writeTruncated(output, page.truncated());
        output.writeString(LedgerJson.NEXT_CURSOR, cursor == null ? null : cursor.toApiString());
        output.writeTemplate(END_OBJECT);
    }

    private static void writeTransfer(JsonOutput output, ExportedTransfer row, Principal viewer) throws IOException {
        output.writeTime(START_WITH_STARTED_AT, row.startMillis());
        output.writeTime(ENDED_AT, row.endMillis());
        output.writeTemplate(TRANSFER);
        LedgerJson.writeTransfer(output, row.transfer(), View.RefundedTransfer.UNKNOWN_AMOUNT, viewer, false);
        output.writeTemplate(END_OBJECT);
    }

    private static void writeBalance(JsonOutput output, ExportedBalance row) throws IOException {
        output.writeNumber(START_WITH_ACCOUNT, row.account());
        output.writeString(PARTICIPANT, row.participant());
        output.writeString(CURRENCY, row.currency());
        output.writeNumber(LedgerJson.SEQUENCE, row.sequence());
        output.writeNumber(LedgerJson.BALANCE, row.balance());
        output.writeNumber(LedgerJson.HELD, row.held());
        output.writeTemplate(END_OBJECT);
    }

    private static void writeEntry(JsonOutput output, ExportedEntry row) throws IOException {
        output.writeNumber(START_WITH_ACCOUNT, row.account());
        output.writeString(PARTICIPANT, row.participant());
        output.writeString(CURRENCY, row.currency());
        output.writeTemplate(ENTRY);
        LedgerJson.writeEntry(output, row.entry());
        output.writeTemplate(END_OBJECT);
    }
}
