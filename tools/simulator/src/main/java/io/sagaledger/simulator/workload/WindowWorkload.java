package io.sagaledger.simulator.workload;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.function.Consumer;

/** An operator who closes the open settlement window at random times, also while earlier ones are closing, and reads its totals at once. */
record WindowWorkload(WorkloadClient client, int shardCount) {
    private static final int MAX_CLOSING_COUNT = 3;

    void startClose() {
        submitRequest(new ListWindows(0, MAX_CLOSING_COUNT + 1), this::closeOpenWindow);
    }

    private void closeOpenWindow(Operation list) {
        if (list.getResponse() instanceof Response.WindowPage(List<SettlementWindow> windows, long _)
                && !windows.isEmpty()
                && (windows.size() <= MAX_CLOSING_COUNT
                        || windows.getLast().getState() == SettlementWindow.State.CLOSED)) {
            submitRequest(new CloseWindow(windows.getFirst().id()), this::readTotals);
        }
    }

    private void readTotals(Operation close) {
        if (close.getResponse() instanceof Response.Window closed) {
            int shard = closed.window().id() % shardCount;
            submitRequest(
                    new GetWindowTotals(shard, closed.window().id(), Response.Positions.ALL_PARTICIPANTS), _ -> {});
        }
    }

    private void submitRequest(Request request, Consumer<Operation> onResponse) {
        client.submitRequest(client.chooseNode(), Principal.OPERATOR, request, onResponse);
    }
}
