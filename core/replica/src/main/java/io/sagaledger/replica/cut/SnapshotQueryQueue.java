package io.sagaledger.replica.cut;

import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Runs the queries that capture a snapshot one at a time, because each reads all tables. Equal queries that wait
 * together share one run, whose cut follows the arrival of them all.
 */
public final class SnapshotQueryQueue {
    /** Starts a query, and calls {@code callback} exactly once. */
    @FunctionalInterface
    public interface QueryRunner {
        void runQuery(Principal principal, CutRequest query, Consumer<MachineResponse> callback);
    }

    private record Key(Principal principal, CutRequest query) {}

    private final QueryRunner runner;
    private final SequencedMap<Key, List<Consumer<MachineResponse>>> waitingCallbacks = new LinkedHashMap<>();
    private boolean running;

    public SnapshotQueryQueue(QueryRunner runner) {
        this.runner = runner;
    }

    public void addQuery(Principal principal, CutRequest query, Consumer<MachineResponse> callback) {
        waitingCallbacks
                .computeIfAbsent(new Key(principal, query), _ -> new ArrayList<>())
                .add(callback);
        startNextQuery();
    }

    private void startNextQuery() {
        if (running || waitingCallbacks.isEmpty()) {
            return;
        }
        running = true;
        var next = waitingCallbacks.pollFirstEntry();
        runner.runQuery(next.getKey().principal(), next.getKey().query(), response -> {
            running = false;
            next.getValue().forEach(callback -> callback.accept(response));
            startNextQuery();
        });
    }
}
