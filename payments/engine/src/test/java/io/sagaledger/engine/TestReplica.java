package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A state machine with its history and recorded outputs. */
final class TestReplica {
    /** Has four values, so most keys collide, and a lookup takes time in proportion to the number of keys. */
    static final KeyHasher COLLIDING_HASHER = (_, key) -> key.hashCode() & 3;

    record SentMessage(int destination, byte[] bytes) {}

    final MemoryHistory history = new MemoryHistory();
    final ArrayDeque<SentMessage> outbox = new ArrayDeque<>();
    final List<Response.Transfer> changes = new ArrayList<>();
    final List<ApprovalTask> tasks = new ArrayList<>();
    /** Stands for the channel state of the runtime. */
    final long[] generations = new long[TestCluster.SHARDING.getGroupCount()];

    PaymentMachine machine;

    private final SagaConfig config;
    private final boolean owner;
    private final KeyHasher keyHasher;
    private final Map<Long, List<Waiter>> waitersByKey = new HashMap<>();

    /** That of the latest state change. */
    private int changedStateBit;

    private record Waiter(ApplyResult.Pending pending, CompletableFuture<Response> response) {}

    TestReplica(SagaConfig config, boolean owner) {
        this(config, owner, COLLIDING_HASHER);
    }

    TestReplica(SagaConfig config, boolean owner, KeyHasher keyHasher) {
        this.keyHasher = keyHasher;
        this.config = config;
        this.owner = owner;
        machine = new PaymentMachine(createState(), history);
        machine.attachGenerations(queriedShard -> generations[queriedShard]);
    }

    static ArrayDeque<ByteReader> encodeChunks(Snapshot snapshot) {
        ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
        snapshot.writeChunks(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        return chunks;
    }

    boolean isOwner() {
        return owner;
    }

    void restartFromSnapshot() {
        restoreMachine(encodeChunks(machine.takeSnapshot()));
    }

    void restoreBackup() {
        var state = new DetachedState(config, encodeChunks(machine.takeSnapshot())::remove);
        state.markWindowsRecovered();
        restoreMachine(encodeChunks(state.takeSnapshot()));
    }

    /** Returns an action that discards everything that the replica applies from now on. */
    Runnable prepareRollback() {
        ArrayDeque<ByteReader> chunks = encodeChunks(machine.takeSnapshot());
        long endOffset = history.getNextOffset();
        return () -> {
            history.truncateRecords(endOffset);
            restoreMachine(chunks);
        };
    }

    private void restoreMachine(ArrayDeque<ByteReader> chunks) {
        MachineState state = createState();
        state.restore(new ChunkReader(chunks::remove));
        assertThat(chunks).isEmpty();
        machine = new PaymentMachine(state, history);
        machine.attachGenerations(queriedShard -> generations[queriedShard]);
    }

    /** Returns the response that a client would get, which is null if the replica would submit the request again. */
    CompletableFuture<Response> resolveResult(ApplyResult result) {
        return switch (result) {
            case ApplyResult.Ready ready -> CompletableFuture.completedFuture((Response) ready.response());
            case ApplyResult.ReadyRow ready ->
                CompletableFuture.completedFuture(ResponseCodec.decodeRow(ready.response()));
            case ApplyResult.AwaitingState(long waitKey, int stateMask) ->
                resolveResult(
                        new ApplyResult.Pending(waitKey, change -> (stateMask & changedStateBit) != 0 ? change : null));
            case ApplyResult.Deferred deferred -> resolveResult(deferred.task().apply(history));
            case ApplyResult.GenerationRead pending ->
                resolveResult(pending.read().apply(shard -> generations[shard]));
            case ApplyResult.BulkRead bulk -> resolveResult(bulk.read());
            case ApplyResult.Resubmit _ -> CompletableFuture.completedFuture(null);
            case ApplyResult.Pending pending -> {
                var waiter = new Waiter(pending, new CompletableFuture<>());
                waitersByKey
                        .computeIfAbsent(pending.waitKey(), _ -> new ArrayList<>())
                        .add(waiter);
                yield waiter.response();
            }
        };
    }

    private void handleEffect(Effect effect) {
        switch (effect) {
            case Effect.SendMessage send ->
                outbox.add(
                        new SentMessage(send.destinationShard(), send.message().toByteArray()));
            case Effect.CallEndpoint call ->
                tasks.add((ApprovalTask) call.call().get());
            case Effect.SkipEndpointCall _ -> {}
            case Effect.StateChange change -> {
                changedStateBit = 1 << change.getStateCode();
                notifyWaiters(change.getWaitKey(), decodeChange(change));
            }
            case Effect.NotifyWaiter notification ->
                notifyWaiters(notification.waitKey(), notification.response().get());
        }
    }

    /** Also checks that a saga's row and its object show the same. */
    private static Response decodeChange(Effect.StateChange change) {
        var row = new ResponseRow();
        change.writeResponse(row);
        Response response = ResponseCodec.decodeRow(row);
        Response expected = change instanceof Saga saga ? saga.toResponse() : response;
        if (!response.equals(expected)) {
            throw new AssertionError("the row shows %s, expected %s".formatted(response, expected));
        }
        return response;
    }

    private void notifyWaiters(long waitKey, MachineResponse change) {
        if (change instanceof Response.Transfer transfer) {
            changes.add(transfer);
        }
        for (Waiter waiter : waitersByKey.getOrDefault(waitKey, List.of())) {
            if (waiter.pending().resolver().apply(change) instanceof Response response) {
                waiter.response().complete(response);
            }
        }
    }

    private MachineState createState() {
        return new MachineState(config, this::handleEffect, keyHasher);
    }
}
