package io.sagaledger.simulator.history;

import static io.sagaledger.simulator.runtime.Invariant.P13_WINDOWS;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Closes the last settlement window of a healed cluster, and checks all of them. */
final class WindowChecker {
    private record TotalKey(int participantId, String currency, String column) {}

    private final RecordingClient client;
    private final SimulatedNode node;
    private final int shardCount;

    /** Oldest first, and all closed. */
    private final List<SettlementWindow> windows;

    /** By window, the totals of each shard. */
    private final Map<Integer, List<Response.WindowTotals>> totalsByWindow = new HashMap<>();

    WindowChecker(SimulatedCluster cluster, RecordingClient client) {
        this.client = client;
        node = cluster.getNodes().getFirst();
        shardCount = cluster.getTopology().sharding().shardCount();
        int lastWindow = listWindows().size();
        client.executeRequest(node, new CloseWindow(lastWindow), Response.Window.class);
        windows = listWindows().subList(0, lastWindow);
    }

    private List<SettlementWindow> listWindows() {
        return client.executeRequest(node, new ListWindows(0, Integer.MAX_VALUE), Response.WindowPage.class)
                .windows()
                .reversed();
    }

    /** Compares each window's totals and export with the final {@code transfers}. This also holds after a recovery that lost entries. */
    void checkTotals(Collection<Response.Transfer> transfers) {
        List<GetWindowTotals> reads = new ArrayList<>();
        List<ExportHistory> exports = new ArrayList<>();
        for (SettlementWindow window : windows) {
            for (int shard = 0; shard < shardCount; shard++) {
                reads.add(new GetWindowTotals(shard, window.id(), Response.Positions.ALL_PARTICIPANTS));
                exports.add(createExport(shard, window.id(), null));
            }
        }
        List<Response.WindowTotals> totals = client.executeAll(node, reads, Response.WindowTotals.class);
        List<Response.ExportPage> firstPages = client.executeAll(node, exports, Response.ExportPage.class);
        for (int index = 0; index < reads.size(); index++) {
            GetWindowTotals read = reads.get(index);
            List<Response.Transfer> expected = transfers.stream()
                    .filter(transfer ->
                            transfer.window() == read.window() && transfer.id().shard() == read.shard())
                    .toList();
            List<Response.Transfer> exported = readAllPages(read, firstPages.get(index));
            P13_WINDOWS.checkCondition(
                    exported.equals(expected), "the export of %s has %s, expected %s", read, exported, expected);
            checkSums(read, totals.get(index), expected);
            totalsByWindow
                    .computeIfAbsent(read.window(), _ -> new ArrayList<>())
                    .add(totals.get(index));
        }
    }

    private static ExportHistory createExport(int shard, int window, @Nullable ExportCursor cursor) {
        return new ExportHistory(
                shard,
                ExportHistory.Content.TRANSFERS,
                TimeRange.ALL,
                null,
                0,
                window,
                ExportHistory.MAX_PAGE_SIZE,
                cursor,
                true);
    }

    private List<Response.Transfer> readAllPages(GetWindowTotals read, Response.ExportPage firstPage) {
        List<Response.Transfer> transfers = new ArrayList<>(firstPage.listTransfers());
        for (Response.ExportPage page = firstPage; page.nextCursor() != null; ) {
            page = client.executeRequest(
                    node, createExport(read.shard(), read.window(), page.nextCursor()), Response.ExportPage.class);
            transfers.addAll(page.listTransfers());
        }
        return transfers;
    }

    private void checkSums(GetWindowTotals read, Response.WindowTotals totals, List<Response.Transfer> transfers) {
        Map<TotalKey, Long> expected = new HashMap<>();
        Map<Integer, String> namesById = new HashMap<>();
        for (Response.Transfer transfer : transfers) {
            if (transfer.payer() != 0 && transfer.payee() != 0) {
                addTotals(
                        expected,
                        transfer.payerParticipantId(),
                        transfer.currency(),
                        Map.of("sent", transfer.capturedAmount(), "fees", transfer.fee(), "sentCount", 1L));
                addTotals(
                        expected,
                        transfer.payeeParticipantId(),
                        transfer.currency(),
                        Map.of("received", transfer.capturedAmount(), "receivedCount", 1L));
            }
        }
        expected.keySet().forEach(key -> namesById.put(key.participantId(), Integer.toString(key.participantId())));
        Map<TotalKey, Long> actual = new HashMap<>();
        var named = new ParticipantRows(
                namesById, Objects.requireNonNull(totals.rows()).values());
        for (PositionTable.CountedPosition counted :
                new Response.Window(windows.get(read.window() - 1), named).listPositions()) {
            PositionTable.Position position = counted.position();
            addTotals(
                    actual,
                    Integer.parseInt(Objects.requireNonNullElse(position.participant(), "-1")),
                    position.currency(),
                    Map.of(
                            "sent", position.sent().longValueExact(),
                            "received", position.received().longValueExact(),
                            "fees", position.fees().longValueExact(),
                            "sentCount", counted.sentCount(),
                            "receivedCount", counted.receivedCount()));
        }
        P13_WINDOWS.checkCondition(
                actual.equals(expected), "%s has the totals %s, expected %s", read, actual, expected);
    }

    private static void addTotals(
            Map<TotalKey, Long> totals, int participantId, String currency, Map<String, Long> valuesByColumn) {
        valuesByColumn.forEach((column, value) -> {
            if (value != 0) {
                totals.merge(new TotalKey(participantId, currency, column), value, Long::sum);
            }
        });
    }

    /** A requested recovery does not happen if the absent nodes return first. */
    void checkRecoveryMarks() {
        boolean wasForced = node.getStartupRecovery().id() != 0;
        P13_WINDOWS.checkCondition(
                windows.stream().anyMatch(SettlementWindow::recovered) == wasForced,
                "the marks of %s contradict wasForced=%s",
                windows,
                wasForced);
    }

    /** Follows {@link #checkTotals}, and checks what holds unless entries were lost. */
    void checkStamps(FinalLedger ledger, List<Operation> operations, Observations observations, WriteIndex writes) {

        ledger.getTransfers().forEach(transfer -> checkStamp(transfer, ledger));
        ledger.getLegsByGroupId()
                .forEach((id, legs) -> P13_WINDOWS.checkCondition(
                        legs.stream().map(Response.Transfer::window).distinct().count() == 1,
                        "the legs of %s have different windows: %s",
                        id,
                        legs));
        ledger.getAccounts().forEach(account -> checkFunding(account, ledger.getEntries(account)));

        long[] startTimes = new long[windows.size() + 1];
        long[] endTimes = new long[windows.size() + 1];
        Arrays.fill(startTimes, Observations.NEVER);
        Arrays.fill(endTimes, Observations.NEVER);
        for (Operation operation : operations) {
            if (operation.getRequest() instanceof CloseWindow(int window) && operation.mayHaveEffect()) {
                startTimes[window] = Math.min(startTimes[window], operation.getStartTime());
                endTimes[window] = Math.min(endTimes[window], operation.getEffectDeadline());
            } else if (operation.getRequest() instanceof GetWindowTotals read && operation.isSuccessful()) {
                Response.WindowTotals last = Objects.requireNonNull(totalsByWindow.get(read.window()))
                        .get(read.shard());
                P13_WINDOWS.checkCondition(
                        last.equals(operation.getResponse()), "%s differs from the final totals %s", operation, last);
            }
        }
        for (Response.Transfer transfer : ledger.getTransfers()) {
            int window = transfer.window();
            P13_WINDOWS.checkCondition(
                    window == SettlementWindow.NONE || writes.getStartTime(transfer) < endTimes[window],
                    "%s started after its window was closed",
                    transfer);
            P13_WINDOWS.checkCondition(
                    window <= 1 || observations.findTerminalTime(transfer.id()) > startTimes[window - 1],
                    "%s ended before its window was opened",
                    transfer);
        }
    }

    private void checkStamp(Response.Transfer transfer, FinalLedger ledger) {
        P13_WINDOWS.checkCondition(
                transfer.state() == TransferState.COMPLETED
                        ? transfer.window() >= 1 && transfer.window() <= windows.size()
                        : transfer.window() == SettlementWindow.NONE,
                "%s has a wrong window",
                transfer);
        for (FinalLedger.Posting posting : ledger.getPostings(transfer.id())) {
            AccountEntry.Type type = posting.entry().type();
            P13_WINDOWS.checkCondition(
                    type == AccountEntry.Type.HOLD
                            || type == AccountEntry.Type.RELEASE
                            || posting.entry().window() == transfer.window(),
                    "%s has another window than %s",
                    posting,
                    transfer);
        }
    }

    /** No window ends with a debit whose funds arrive in a later one. */
    private static void checkFunding(long account, List<AccountEntry> entries) {
        Map<Integer, Long> changesByWindow = new TreeMap<>();
        for (AccountEntry entry : entries) {
            long change = switch (entry.type()) {
                case OPENING, DEPOSIT, CREDIT -> entry.amount();
                case SETTLE, WITHDRAWAL -> -entry.amount();
                case HOLD, RELEASE -> 0;
            };
            changesByWindow.merge(entry.window(), change, Long::sum);
        }
        long funds = 0;
        for (long change : changesByWindow.values()) {
            funds += change;
            P13_WINDOWS.checkCondition(
                    funds >= 0, "account=%s is overdrawn after a window: %s", account, changesByWindow);
        }
    }
}
