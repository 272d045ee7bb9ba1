package io.sagaledger.model.operation.window;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.api.RouteCall;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a window from the control shard and, if it is closed, sums the totals of all account shards. */
public record WindowCall(
        RouteCall call,
        int shardCount,
        int window,
        @Nullable String participant) {
    void closeWindow() {
        call.submitRequest(call.getPrincipal(), new CloseWindow(window), response -> {
            if (response.isProblem()) {
                call.sendView(response);
            } else {
                readWindow(result -> call.sendView(
                        result instanceof Response.Problem problem
                                ? new Response.Problem(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "window=%d is closed, but the read of its totals failed: %s"
                                                .formatted(window, problem.detail()))
                                : result));
            }
        });
    }

    /** Passes a {@link Response.Window} or a problem to {@code callback}. */
    public void readWindow(Consumer<Response> callback) {
        call.submitRequest(call.getPrincipal(), new GetWindow(window, participant), response -> {
            if (!(response instanceof Response.Window(SettlementWindow state, ParticipantRows names))
                    || names == null) {
                callback.accept(response);
            } else if (state.getState() == SettlementWindow.State.CLOSED) {
                readTotals(state, names.namesById(), callback);
            } else {
                callback.accept(new Response.Window(state));
            }
        });
    }

    private void readTotals(SettlementWindow state, Map<Integer, String> namesById, Consumer<Response> callback) {
        int participantId = participant == null
                ? Response.Positions.ALL_PARTICIPANTS
                : namesById.keySet().iterator().next();
        var sum = new TotalsSum(state, namesById, shardCount, callback);
        call.runFanOut(shardCount, () -> {
            for (int shard = 0; shard < shardCount; shard++) {
                call.submitRequest(
                        call.getPrincipal(), new GetWindowTotals(shard, window, participantId), sum::addPart);
            }
        });
    }

    /** Adds each part when it arrives, because the parts of hundreds of shards with thousands of participants exceed 100 MB. */
    private static final class TotalsSum {
        private final SettlementWindow state;
        private final Map<Integer, String> namesById;
        private final Consumer<Response> callback;
        private final PositionTable totals = PositionTable.createWithCounts();
        private int pendingCount;

        /** A problem, or the window without totals if a shard has deleted its part. */
        private @Nullable Response incompleteResult;

        TotalsSum(SettlementWindow state, Map<Integer, String> namesById, int partCount, Consumer<Response> callback) {
            this.state = state;
            this.namesById = namesById;
            this.callback = callback;
            pendingCount = partCount;
        }

        void addPart(Response part) {
            if (!(part instanceof Response.WindowTotals(ParticipantRows rows))) {
                incompleteResult = part;
            } else if (rows == null) {
                incompleteResult = new Response.Window(state);
            } else {
                totals.addRows(rows.values());
            }
            if (--pendingCount == 0) {
                callback.accept(
                        incompleteResult != null
                                ? incompleteResult
                                : new Response.Window(state, new ParticipantRows(namesById, totals.copyRows())));
            }
        }
    }
}
