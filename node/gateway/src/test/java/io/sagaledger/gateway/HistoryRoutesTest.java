package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.TIME_MILLIS;
import static io.sagaledger.gateway.FakeBackend.TRANSFER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedBalance;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.GetTransferTerms;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.replica.routing.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryRoutesTest extends GatewayTestBase {
    private static final AccountEntry CREDIT =
            new AccountEntry(1, TRANSFER_ID, AccountEntry.Type.CREDIT, 5, 5, 0, TIME_MILLIS, 0);

    @Test
    void parsesOffsetsAndFractionsOfTimes() throws Exception {
        assertThat(sendAsOperator(
                                "GET /v1/accounts/1/entries?from=1970-01-01T01:00:01+01:00&to=1970-01-01t00:00:02.0001z",
                                "")
                        .status())
                .isEqualTo(200);
        assertThat(backend.requests).last().isEqualTo(new ListEntries(1, 100, 0, true, new TimeRange(1_000, 2_001)));
    }

    @Test
    void parsesLeapSecondsAndLongFractions() throws Exception {
        for (Map.Entry<String, Long> example : Map.of(
                        "1972-06-30T23:59:60Z", 78_796_800_000L,
                        "1972-06-30T15:59:60.5-08:00", 78_796_800_000L,
                        "1970-01-01T00:00:01.0020000000Z", 1_002L,
                        "1970-01-01T00:00:01.002000000001Z", 1_003L,
                        "1970-01-01T00:00:01.9999999999Z", 2_000L)
                .entrySet()) {
            assertThat(sendAsOperator("GET /v1/accounts/1/entries?to=" + example.getKey(), "")
                            .status())
                    .as(example.getKey())
                    .isEqualTo(200);
            assertThat(backend.requests)
                    .last()
                    .isEqualTo(new ListEntries(1, 100, 0, true, new TimeRange(0, example.getValue())));
        }
    }

    @Test
    void namesTheInvalidParameter() throws Exception {
        for (Map.Entry<String, String> example : Map.of(
                        "accounts/1/entries?from=2027-01-01", "from",
                        "accounts/1/entries?to=%2B999999999-01-01T00:00:00Z", "to",
                        "accounts/1/entries?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z", "to",
                        "export/entries", "shard",
                        "export/entries?shard=9999", "shard",
                        "export/transfers?shard=0&cursor=0-1-00000000", "cursor",
                        "export/balances?shard=0&from=2027-01-01T00:00:00Z", "from")
                .entrySet()) {
            assertThat(sendAsOperator("GET /v1/" + example.getKey(), "").getText("field"))
                    .as(example.getKey())
                    .isEqualTo(example.getValue());
        }
    }

    @Test
    void confirmsAPageAndItsDetailsIfTheReplicasAreBehind() throws Exception {
        var page = new Response.ExportPage(
                List.of(new ExportedTransfer(
                        TIME_MILLIS, TIME_MILLIS, FakeBackend.createTransfer("key", TransferState.COMPLETED, 2, null))),
                List.of(new ExportedEntry(2, "bank", "EUR", CREDIT)),
                List.of(new ExportedBalance(2, null, "EUR", 1, 5, 0)),
                2,
                1,
                new ExportCursor(5, 9, -1),
                false);
        backend.override = request -> switch (request) {
            case ExportHistory read -> read.confirmed() ? page : Problems.createInvalidCursor(1);
            case GetTransferTerms read ->
                new Response.FoundTerms(
                        read.confirmed()
                                ? List.of(new TransferTerms(TRANSFER_ID, 1, 2, 5, 5, true, "rent"))
                                : List.of());
            default -> null;
        };

        Reply reply = sendAsOperator("GET /v1/export/entries?shard=0&details=true&cursor=1-9-00000001", "");

        assertThat(reply.body().at("/entries/0/entry").toString())
                .endsWith(toJson("'counterparty':1,'fee':0,'reference':'rent'}"));
        assertThat(reply.body().at("/transfers/0/transfer/key").isNull())
                .as("the key is hidden from the payee")
                .isTrue();
        assertThat(ExportCursor.parse(reply.getText("next_cursor"))).isEqualTo(page.nextCursor());
    }

    @Test
    void confirmsOnlyThePagesOfACamt053ThatTheNearestReplicaRefuses() throws Exception {
        Response.Transfer payment = FakeBackend.createCompletedTransfer("key");
        Map<Integer, String> namesById = Map.of(payment.payerParticipantId(), "bank");
        PositionTable totals = PositionTable.createWithCounts();
        totals.addPayment(
                payment.payerParticipantId(),
                payment.payeeParticipantId(),
                CurrencyCodes.toNumber(payment.currency()),
                payment.capturedAmount(),
                0);
        int laggingShard = 1;
        backend.override = request -> switch (request) {
            case GetWindow _ ->
                new Response.Window(
                        new SettlementWindow(1, TIME_MILLIS, TIME_MILLIS, TIME_MILLIS, false),
                        new ParticipantRows(namesById, new long[0]));
            case GetWindowTotals read ->
                new Response.WindowTotals(new ParticipantRows(
                        Map.of(),
                        read.shard() == laggingShard ? totals.copyRows(payment.payerParticipantId()) : new long[0]));
            case ExportHistory read
            when read.shard() == laggingShard && !read.confirmed() ->
                new Response.Problem(ErrorCode.INVALID_STATE, "not sealed");
            case ExportHistory read ->
                new Response.ExportPage(
                        read.shard() == laggingShard
                                ? List.of(new ExportedTransfer(TIME_MILLIS, TIME_MILLIS, payment))
                                : List.of(),
                        List.of(),
                        List.of(),
                        payment.payerParticipantId(),
                        1,
                        null,
                        false);
            default -> null;
        };

        String document = sendUnchecked(buildRequest(FakeBackend.PAYER_TOKEN, "GET /v1/windows/1/statement", ""))
                .body();

        assertThat(document).contains(TRANSFER_ID.toApiString()).endsWith("</Document>");
        assertThat(backend.requests)
                .filteredOn(ExportHistory.class::isInstance)
                .extracting(Request::confirmed)
                .containsExactly(false, false, true, false);
    }

    @Test
    void shortensOnlyPagesWhoseReferencesExceedTheReservedMemory() throws Exception {
        for (String target : List.of("accounts/2/entries?limit=", "export/entries?shard=0&details=true&limit=")) {
            serveEntries("r".repeat(255));
            assertThat(sendAsOperator("GET /v1/" + target + 1_000, "")
                            .body()
                            .get("entries")
                            .size())
                    .isEqualTo(1_000);

            serveEntries(Character.toString(0x1F600).repeat(255));
            assertThat(sendAsOperator("GET /v1/" + target + 200, "")
                            .body()
                            .get("entries")
                            .size())
                    .isEqualTo(200);
            Reply reply = sendAsOperator("GET /v1/" + target + 1_000, "");
            int entryCount = reply.body().get("entries").size();
            assertThat(entryCount)
                    .as("entries of 1 KiB of heap and 3 KiB of JSON")
                    .isBetween(200, 250);
            assertThat(reply.getText("next_cursor"))
                    .isIn(Integer.toString(entryCount), new ExportCursor(entryCount, 5_000, -1).toApiString());
        }
    }

    /** Serves full pages, whose cursors are their entry counts. */
    private void serveEntries(String reference) {
        backend.override = request -> switch (request) {
            case ListEntries read ->
                new Response.EntryPage(Collections.nCopies(read.limit(), CREDIT), read.limit(), false);
            case ExportHistory read ->
                new Response.ExportPage(
                        List.of(),
                        Collections.nCopies(read.limit(), new ExportedEntry(2, "bank", "EUR", CREDIT)),
                        List.of(),
                        0,
                        1,
                        new ExportCursor(read.limit(), 5_000, -1),
                        false);
            case GetTransferTerms _ ->
                new Response.FoundTerms(List.of(new TransferTerms(TRANSFER_ID, 1, 2, 5, 5, true, reference)));
            default -> null;
        };
    }

    @Test
    void pacesPagesThatScanRecordsAndReturnNone() throws Exception {
        backend.override = request -> request instanceof ExportHistory
                ? new Response.ExportPage(List.of(), List.of(), List.of(), 0, 5_000_000, null, false)
                : null;
        sendAsOperator("GET /v1/export/transfers?shard=0", "");
        long startNanos = System.nanoTime();

        sendAsOperator("GET /v1/export/transfers?shard=0", "");
        sendAsOperator("GET /v1/export/transfers?shard=0", "");

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(400));
    }

    @Test
    void failsOnlyAConfirmedStatementWhoseTransferIsUnreachable() throws Exception {
        backend.override = request -> switch (request) {
            case ListEntries _ -> new Response.EntryPage(List.of(CREDIT), 0, false);
            case GetTransferTerms _ -> new Response.Problem(ErrorCode.NO_QUORUM, "detail");
            default -> null;
        };

        assertThat(sendAsOperator("GET /v1/accounts/2/entries", "").status()).isEqualTo(503);
        assertThat(sendAsOperator("GET /v1/accounts/2/entries?consistency=local", "")
                        .body()
                        .at("/entries/0/fee")
                        .isNull())
                .isTrue();
    }
}
