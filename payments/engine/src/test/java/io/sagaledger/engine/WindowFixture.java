package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.PositionTable.CountedPosition;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.ExportHistory.Content;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Closes, reads and exports the settlement windows of a {@link TestCluster}. */
record WindowFixture(TestCluster cluster) {
    static final int CONTROL_SHARD = TestCluster.SHARDING.getControlShard();

    CompletableFuture<Response> startClose(int window) {
        return cluster.startRequest(Principal.OPERATOR, new CloseWindow(window));
    }

    /** Runs the route, and so delivers all messages. */
    View callRoute(Principal caller, OperationSpec<?> spec, Map<Field, Object> fields) {
        return new TestRouteCall(cluster, caller, spec, fields).awaitResult();
    }

    Response.Window closeWindow(int window) {
        return (Response.Window) callRoute(Principal.OPERATOR, CloseWindow.SPEC, Map.of(Field.ID, (long) window));
    }

    Response.Window readWindow(int window) {
        return (Response.Window) callRoute(Principal.OPERATOR, GetWindow.SPEC, Map.of(Field.ID, (long) window));
    }

    /** Returns all windows, oldest first, and delivers no message. */
    List<SettlementWindow> listWindows() {
        return ((Response.WindowPage) cluster.submitRequest(new ListWindows(0, Integer.MAX_VALUE)))
                .windows()
                .reversed();
    }

    Response.Attestation attestPayee(long payee) {
        return (Response.Attestation) cluster.submitRequest(new FindPayee(payee));
    }

    /** Delivers all messages but those from {@code source} to {@code destination}. */
    void deliverAllExcept(int source, int destination) {
        ArrayDeque<TestReplica.SentMessage> outbox = cluster.getOwner(source).outbox;
        List<TestReplica.SentMessage> delayed = new ArrayList<>();
        for (boolean delivered = true; delivered; ) {
            delivered = false;
            for (int shard = 0; shard <= CONTROL_SHARD; shard++) {
                outbox.removeIf(message -> message.destination() == destination && delayed.add(message));
                delivered |= cluster.deliverMessage(shard);
            }
        }
        outbox.addAll(delayed);
    }

    List<Response.ExportPage> exportWindow(Content content, int window) {
        List<Response.ExportPage> pages = new ArrayList<>();
        for (int shard = 0; shard < CONTROL_SHARD; shard++) {
            ExportCursor cursor = null;
            do {
                pages.add((Response.ExportPage) cluster.submitRequest(
                        new ExportHistory(shard, content, TimeRange.ALL, null, 0, window, 7, cursor, true)));
                cursor = pages.getLast().nextCursor();
            } while (cursor != null);
        }
        return pages;
    }

    List<Response.Transfer> exportTransfers(int window) {
        return exportWindow(Content.TRANSFERS, window).stream()
                .flatMap(page -> page.listTransfers().stream())
                .toList();
    }

    List<ExportedEntry> exportEntries(int window) {
        return exportWindow(Content.ENTRIES, window).stream()
                .flatMap(page -> page.entries().stream())
                .toList();
    }

    /** Checks the totals of the closed {@code window} against its export, and that against the export of all windows. */
    void assertTotalsEqualExport(int window) {
        List<Response.Transfer> transfers = exportTransfers(window);
        assertThat(transfers)
                .isEqualTo(exportTransfers(0).stream()
                        .filter(transfer -> transfer.window() == window)
                        .toList());
        assertThat(exportWindow(Content.CLOSED_WINDOW, window))
                .allMatch(page -> page.entries().isEmpty())
                .flatMap(Response.ExportPage::listTransfers)
                .isEqualTo(transfers);
        assertThat(exportEntries(window))
                .isEqualTo(exportEntries(0).stream()
                        .filter(row -> row.entry().window() == window)
                        .toList());

        Map<Integer, Settings.Participant> participants =
                cluster.getOwner(CONTROL_SHARD).machine.getSettings().participantsById();
        Map<String, long[]> expected = new TreeMap<>();
        for (Response.Transfer transfer : transfers) {
            assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
            if (transfer.payer() != 0 && transfer.payee() != 0) {
                long[] payer = expected.computeIfAbsent(
                        participants.get(transfer.payerParticipantId()).name(), _ -> new long[5]);
                payer[0] += transfer.capturedAmount();
                payer[1]++;
                payer[2] += transfer.fee();
                long[] payee = expected.computeIfAbsent(
                        participants.get(transfer.payeeParticipantId()).name(), _ -> new long[5]);
                payee[3] += transfer.capturedAmount();
                payee[4]++;
            }
        }
        Map<String, long[]> actual = new TreeMap<>();
        for (CountedPosition counted : readWindow(window).listPositions()) {
            PositionTable.Position position = counted.position();
            actual.put(position.participant(), new long[] {
                position.sent().longValueExact(),
                counted.sentCount(),
                position.fees().longValueExact(),
                position.received().longValueExact(),
                counted.receivedCount()
            });
        }
        assertThat(actual).containsExactlyEntriesOf(expected);
    }

    /** Checks that both entries of every payment have its window. */
    void assertEntriesHaveTheirTransfersWindow() {
        for (ExportedEntry row : exportEntries(0)) {
            AccountEntry entry = row.entry();
            if (entry.type() == AccountEntry.Type.CREDIT || entry.type() == AccountEntry.Type.SETTLE) {
                assertThat(entry.window())
                        .as("%s", row)
                        .isEqualTo(cluster.getTransfer(entry.transferId()).window());
            }
        }
    }
}
