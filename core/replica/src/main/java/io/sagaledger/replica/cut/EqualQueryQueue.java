package io.sagaledger.replica.cut;

import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the concurrent runs of one caller's equal queries, because every shard captures each run on its apply thread. The further ones
 * share the next run, whose cut follows the arrival of them all.
 */
public final class EqualQueryQueue {
    static final int MAX_RUN_COUNT = 2;

    private record Key(Principal principal, CutRequest query) {}

    private static final class Runs {
        int runningCount;
        List<Consumer<MachineResponse>> waitingCallbacks = new ArrayList<>(1);
    }

    private final SnapshotQueryQueue.QueryRunner runner;
    private final Map<Key, Runs> runsByKey = new HashMap<>();

    public EqualQueryQueue(SnapshotQueryQueue.QueryRunner runner) {
        this.runner = runner;
    }

    public void addQuery(Principal principal, CutRequest query, Consumer<MachineResponse> callback) {
        var key = new Key(principal, query);
        Runs runs = runsByKey.computeIfAbsent(key, _ -> new Runs());
        runs.waitingCallbacks.add(callback);
        if (runs.runningCount < MAX_RUN_COUNT) {
            startRun(key, runs);
        }
    }

    private void startRun(Key key, Runs runs) {
        List<Consumer<MachineResponse>> callbacks = runs.waitingCallbacks;
        runs.waitingCallbacks = new ArrayList<>(1);
        runs.runningCount++;
        runner.runQuery(key.principal(), key.query(), response -> {
            runs.runningCount--;
            if (!runs.waitingCallbacks.isEmpty()) {
                startRun(key, runs);
            } else if (runs.runningCount == 0) {
                runsByKey.remove(key);
            }
            callbacks.forEach(callback -> callback.accept(response));
        });
    }
}
