package io.sagaledger.model.operation.window;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.api.RouteCall;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
        call.submitRequests(
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> new GetWindowTotals(shard, window, participantId))
                        .toList(),
                parts -> callback.accept(sumTotals(state, namesById, parts)));
    }

    private static Response sumTotals(SettlementWindow state, Map<Integer, String> namesById, List<Response> parts) {
        PositionTable totals = PositionTable.createWithCounts();
        for (Response part : parts) {
            if (!(part instanceof Response.WindowTotals(ParticipantRows rows))) {
                return part;
            }
            if (rows == null) {
                return new Response.Window(state);
            }
            totals.addRows(rows.values());
        }
        return new Response.Window(state, new ParticipantRows(namesById, totals.copyRows()));
    }
}
