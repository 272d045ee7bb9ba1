package io.sagaledger.replica.cut;

import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A query that is registered with one replica. A channel message can start a cut before the coordinator selects
 * it, so until then the query is captured at every cut that the coordinator may select.
 */
final class CutQuery {
    /**
     * A capture that is a snapshot keeps a copy of every page that is accessed. Such queries therefore use only cut
     * numbers that are multiples of this, and the frequent cuts of other queries cost them nothing.
     */
    private static final long SNAPSHOT_CUT_STRIDE = 64;

    /** Exceeds a coordinator's first round, also when another site serves a shard. */
    private static final long UNCLAIMED_SNAPSHOT_TIMEOUT_NANOS = 500_000_000;

    /** The objects of a query, or of a capture, without their contents. */
    private static final long OVERHEAD_BYTES = 192;

    private static final long MESSAGE_OVERHEAD_BYTES = 48;

    /** The query's result at every cut number from {@code firstCutNumber} to {@code lastCutNumber}. */
    record Capture(
            long firstCutNumber,
            long lastCutNumber,
            long timeNanos,
            ApplyResult result,
            @Nullable UnaryOperator<MachineResponse> supplement,
            long[] appliedSequences,
            List<Reply.OutboxMessage> messages) {
        boolean includesCut(long cutNumber) {
            return firstCutNumber <= cutNumber && cutNumber <= lastCutNumber;
        }

        /** Excludes a snapshot, which {@link SnapshotQueryQueue} bounds. */
        long estimateHeapBytes() {
            long resultBytes =
                    result instanceof ApplyResult.Ready(MachineResponse response) ? response.estimateHeapBytes() : 0;
            return OVERHEAD_BYTES
                    + resultBytes
                    + (long) Long.BYTES * appliedSequences.length
                    + messages.stream()
                            .mapToLong(message -> MESSAGE_OVERHEAD_BYTES + message.payload().length)
                            .sum();
        }
    }

    final long id;
    final Call.OpenCut call;
    final long deadlineNanos;
    private final List<Capture> captures = new ArrayList<>();
    private final MemoryBudget.Reservation memory;
    private long targetCutNumber;
    private boolean replied;
    private @Nullable Consumer<Reply> callback;

    CutQuery(long id, Call.OpenCut call, long deadlineNanos, MemoryBudget budget) {
        memory = budget.createReservation(call.principal().participantId());
        this.id = id;
        this.call = call;
        this.deadlineNanos = deadlineNanos;
    }

    /** Returns the lowest cut number from {@code minCutNumber} that a coordinator may select for {@code query}. */
    static long selectCutNumber(CutRequest query, long minCutNumber) {
        return query.capturesSnapshot()
                ? Math.ceilDiv(minCutNumber, SNAPSHOT_CUT_STRIDE) * SNAPSHOT_CUT_STRIDE
                : minCutNumber;
    }

    void setTargetCutNumber(long cutNumber, Consumer<Reply> onReply) {
        targetCutNumber = cutNumber;
        callback = onReply;
        captures.removeIf(capture -> !capture.includesCut(cutNumber));
    }

    /** Returns whether the query may need a cut from {@code firstCutNumber} to {@code lastCutNumber}. */
    boolean needsCapture(long firstCutNumber, long lastCutNumber) {
        return !replied
                && (callback == null ? selectCutNumber(call.query(), firstCutNumber) : targetCutNumber)
                        <= lastCutNumber;
    }

    /** Reserves the query's own memory from its participant's share. */
    boolean tryReserveMemory() {
        return memory.tryReserve(OVERHEAD_BYTES + call.query().estimateHeapBytes());
    }

    /** Returns false if {@code capture} does not fit in the participant's share of the memory. */
    boolean tryAddCapture(Capture capture) {
        return memory.tryReserve(capture.estimateHeapBytes()) && captures.add(capture);
    }

    void releaseMemory() {
        memory.releaseAllBytes();
    }

    @Nullable
    Capture findTargetCapture() {
        return callback == null || captures.isEmpty() ? null : captures.getFirst();
    }

    void expireSnapshots(long nowNanos) {
        if (call.query().capturesSnapshot()) {
            captures.removeIf(capture -> nowNanos - capture.timeNanos() > UNCLAIMED_SNAPSHOT_TIMEOUT_NANOS);
        }
    }

    /** Does nothing unless a call waits for a reply. */
    void sendReply(Reply reply) {
        if (callback != null && !replied) {
            replied = true;
            callback.accept(reply);
        }
    }
}
