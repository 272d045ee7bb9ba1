package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.history.WindowRecord;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.WindowRegistry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.replica.machine.ApplyResult;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Lists and closes settlement windows on the control shard, and reads their totals on an account shard. */
record WindowOperations(MachineState state) {
    /** Each takes the memory of its totals on every replica. */
    private static final int MAX_CLOSING_COUNT = 16;

    /** Bounds the empty windows that a mistyped id creates. */
    private static final int MAX_LOST_COUNT = 1_024;

    ApplyResult closeWindow(Caller caller, CloseWindow request) {
        WindowRegistry registry = state.windowRegistry;
        int window = request.window();
        // No surviving replica may know the lost windows, but the operator, who has closed them, does.
        boolean mayHaveLostWindows =
                registry.describeWindow(registry.getOpenWindow()).recovered();
        if (window > registry.getOpenWindow() + (mayHaveLostWindows ? MAX_LOST_COUNT : 0)) {
            return new ApplyResult.Ready(createWindowNotFound(window));
        }
        if (window <= registry.getClosedWindow()) {
            return new ApplyResult.Ready(new Response.Window(registry.describeWindow(window)));
        }
        if (window >= registry.getOpenWindow()) {
            if (registry.getOpenWindow() - registry.getClosedWindow() > MAX_CLOSING_COUNT) {
                return new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "%d windows from window=%d on are still closing, because a shard is unavailable"
                                .formatted(MAX_CLOSING_COUNT, registry.getClosedWindow() + 1)));
            }
            if (window > registry.getOpenWindow()) {
                registry.openLostWindows(window);
                registry.openNextWindow();
            } else if (mayHaveLostWindows && state.context.getRules().marksReusedWindowIds()) {
                // Until the operator has skipped the lost ids, the next one can be among them.
                registry.openNextWindow();
                registry.markOpenWindow();
            } else {
                registry.openNextWindow();
            }
        }
        return new ApplyResult.Pending(WindowRegistry.getWaitKey(window), closed -> closed);
    }

    ApplyResult listWindows(Caller caller, ListWindows request) {
        WindowRegistry registry = state.windowRegistry;
        if (request.newestWindow() > registry.getOpenWindow()) {
            return new ApplyResult.Ready(Problems.createInvalidCursor(request.newestWindow()));
        }
        int newestWindow = request.newestWindow() == 0 ? registry.getOpenWindow() : (int) request.newestWindow();
        int nextWindow = Math.max(0, newestWindow - request.limit());
        return new ApplyResult.Ready(new Response.WindowPage(
                IntStream.rangeClosed(nextWindow + 1, newestWindow)
                        .mapToObj(registry::describeWindow)
                        .toList()
                        .reversed(),
                nextWindow));
    }

    ApplyResult getWindow(Caller caller, GetWindow request) {
        Settings settings = state.settings.getSettings();
        return Authorizer.readForParticipant(settings, caller.principal(), request.participant(), participant -> {
            if (request.window() > state.windowRegistry.getOpenWindow()) {
                return createWindowNotFound(request.window());
            }
            return new Response.Window(
                    state.windowRegistry.describeWindow(request.window()),
                    new ParticipantReports(state)
                            .addNames(
                                    participant == null
                                            ? settings.participants().values()
                                            : List.of(participant),
                                    new long[0]));
        });
    }

    ApplyResult getTotals(Caller caller, GetWindowTotals request) {
        int window = request.window();
        if (window > state.context.getWindows().getSealedWindow()) {
            return new ApplyResult.Ready(new Response.Problem(
                    ErrorCode.NO_QUORUM,
                    "shard=%d has not sealed window=%d again since its recovery"
                            .formatted(state.context.getShard(), window)));
        }
        int participantId = caller.principal().isOperator()
                ? request.participantId()
                : caller.principal().participantId();
        KeyHasher hasher = state.context.getKeyHasher();
        return caller.readInBulk(history -> {
            WindowRecord record = WindowRecord.findByWindow(history, hasher, window);
            long[] rows = record == null ? null : record.readTotals(history, participantId);
            return new Response.WindowTotals(rows == null ? null : new ParticipantRows(Map.of(), rows));
        });
    }

    private Response.Problem createWindowNotFound(int window) {
        return new Response.Problem(
                ErrorCode.WINDOW_NOT_FOUND,
                "window=%d does not exist; the open window is %d"
                        .formatted(window, state.windowRegistry.getOpenWindow()));
    }
}
