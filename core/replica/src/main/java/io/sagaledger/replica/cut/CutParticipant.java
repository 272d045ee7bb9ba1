package io.sagaledger.replica.cut;

import com.carrotsearch.hppc.IntIntHashMap;
import io.sagaledger.replica.channel.ChannelSuspensions;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One replica's part in reads at a consistent cut. */
public final class CutParticipant {
    private static final int MAX_OPEN_QUERIES = 1024;
    private static final long QUERY_TIMEOUT_NANOS = 8_000_000_000L;
    private static final long PROPOSAL_INTERVAL_NANOS = 300_000_000;

    private record MessageWaiter(long[] sequences, long deadlineNanos, Consumer<Reply> callback) {}

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ShardState> state;
    private final ResultResolver results;
    private final LongConsumer localOwner;
    private final Map<Long, CutQuery> queries = new LinkedHashMap<>();
    private final IntIntHashMap queryCountsByParticipantId = new IntIntHashMap();
    private final ArrayDeque<MessageWaiter> messageWaiters = new ArrayDeque<>();
    private int snapshotReadCount;
    private long requiredCutNumber;
    private long nextProposalNanos = Long.MIN_VALUE;

    public CutParticipant(
            HostContext context,
            ReplicaView replica,
            Supplier<ShardState> state,
            ResultResolver results,
            LongConsumer localOwner) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.results = results;
        this.localOwner = localOwner;
    }

    public Reply openCut(Call.OpenCut call) {
        int participantId = call.principal().participantId();
        // A participant may have as many as remain free, so there is always room for one that has fewer.
        if (queryCountsByParticipantId.get(participantId) >= MAX_OPEN_QUERIES - queries.size()) {
            return Reply.createRefusal(
                    Refusal.Kind.OVERLOADED,
                    "The shard has %d reads at a consistent cut in progress.".formatted(queries.size()));
        }
        if (hasSuspendedChannel(call.query()) || isExcessSnapshot(call)) {
            return Reply.Failed.NOT_SERVING;
        }
        long queryId = context.createUniqueId();
        var query = new CutQuery(
                queryId,
                call,
                context.getNowNanos() + QUERY_TIMEOUT_NANOS,
                context.getEnvironment().getCapacity().getMemoryBudget());
        if (!query.tryReserveMemory()) {
            return Reply.createRefusal(Refusal.Kind.OVERLOADED, "The caller's share of a node's memory is full.");
        }
        queries.put(queryId, query);
        queryCountsByParticipantId.addTo(participantId, 1);
        return new Reply.CutOpened(
                context.getConfig().node(), queryId, state.get().getChannels().getCutNumber());
    }

    /** A site that does not serve sends the queries of all its nodes to the nearest one, whose workers would stall on so many scans. */
    private boolean isExcessSnapshot(Call.OpenCut call) {
        return call.query().capturesSnapshot()
                && call.coordinatorSite() != context.getSite()
                && (snapshotReadCount > 0
                        || queries.values().stream()
                                .anyMatch(query -> query.call.query().capturesSnapshot()));
    }

    public void captureCut(Call.CaptureCut call, Consumer<Reply> callback) {
        CutQuery query = queries.get(call.queryId());
        if (query == null) {
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        query.setTargetCutNumber(call.cutNumber(), callback);
        if (query.findTargetCapture() == null
                && call.cutNumber() <= state.get().getChannels().getCutNumber()) {
            // A capture at a later cut would be inconsistent with the other shards.
            failQuery(query);
            return;
        }
        replyIfCaptured(query);
        requireCut(call.cutNumber());
    }

    public Reply supplementCut(Call.SupplementCut call) {
        CutQuery query = queries.get(call.queryId());
        CutQuery.Capture capture = query == null ? null : query.findTargetCapture();
        if (query == null || capture == null || capture.supplement() == null) {
            return Reply.Failed.NOT_SERVING;
        }
        removeQuery(query);
        return new Reply.Executed(capture.supplement().apply(call.summary()));
    }

    public Reply advanceCut(long cutNumber) {
        requireCut(cutNumber);
        return new Reply.CutOpened(
                context.getConfig().node(), 0, state.get().getChannels().getCutNumber());
    }

    /** Proposes {@code cutNumber} until the shard has reached it. */
    void requireCut(long cutNumber) {
        if (cutNumber > requiredCutNumber) {
            requiredCutNumber = cutNumber;
            proposeCut();
        }
    }

    public void awaitMessages(long[] sequences, Consumer<Reply> callback) {
        messageWaiters.add(new MessageWaiter(sequences, context.getNowNanos() + QUERY_TIMEOUT_NANOS, callback));
    }

    /** Called when the shard's cut number advances from {@code firstCutNumber - 1} to {@code lastCutNumber}. */
    public void onCuts(long firstCutNumber, long lastCutNumber) {
        List<CutQuery> dueQueries = queries.values().stream()
                .filter(query -> query.needsCapture(firstCutNumber, lastCutNumber))
                .toList();
        if (dueQueries.isEmpty()) {
            return;
        }
        long[] appliedSequences = state.get().getChannels().copyAppliedSequences();
        var outboxes = new OutboxIndex(context.getProtocol(), state.get().getChannels());

        for (CutQuery query : dueQueries) {
            if (hasSuspendedChannel(query.call.query())) {
                failQuery(query);
                continue;
            }
            ReplicatedStateMachine machine = state.get().getMachine();
            ApplyResult result = machine.captureCut(query.call.principal(), query.call.query());
            boolean needsSupplement =
                    result instanceof ApplyResult.Ready(MachineResponse part) && part.needsSupplement();
            var capture = new CutQuery.Capture(
                    firstCutNumber,
                    lastCutNumber,
                    context.getNowNanos(),
                    result,
                    needsSupplement ? machine.captureCutSupplement(query.call.query()) : null,
                    appliedSequences,
                    query.call.query().dependsOnMessages()
                            ? outboxes.listAffectingMessages(
                                    query.call.query(),
                                    query.call
                                            .query()
                                            .getShards(context.getTopology().sharding()))
                            : List.of());
            if (query.tryAddCapture(capture)) {
                replyIfCaptured(query);
            } else {
                failQuery(query);
            }
        }
    }

    /** The two ends of a suspended channel disagree on what is in transit. */
    private boolean hasSuspendedChannel(CutRequest query) {
        ChannelSuspensions suspensions = state.get().getChannels().getSuspensions();
        return suspensions.findSuspendedPeer(0) >= 0
                && query.getShards(context.getTopology().sharding()).stream().anyMatch(suspensions::isSuspended);
    }

    private void replyIfCaptured(CutQuery query) {
        CutQuery.Capture capture = query.findTargetCapture();
        if (capture != null) {
            if (capture.supplement() == null) {
                removeQuery(query);
            }
            int snapshotCount = query.call.query().capturesSnapshot() ? 1 : 0;
            snapshotReadCount += snapshotCount;
            results.resolveReadResult(Principal.OPERATOR.participantId(), capture.result(), reply -> {
                snapshotReadCount -= snapshotCount;
                query.sendReply(
                        reply instanceof Reply.Executed(MachineResponse response)
                                ? new Reply.CutCaptured(response, capture.appliedSequences(), capture.messages())
                                : reply);
            });
        }
    }

    /** Makes the coordinator start again. */
    private void failQuery(CutQuery query) {
        removeQuery(query);
        query.sendReply(Reply.Failed.NOT_SERVING);
    }

    private void removeQuery(CutQuery query) {
        int participantId = query.call.principal().participantId();
        if (queries.remove(query.id) != null && queryCountsByParticipantId.addTo(participantId, -1) == 0) {
            queryCountsByParticipantId.remove(participantId);
        }
        query.releaseMemory();
    }

    private void proposeCut() {
        if (requiredCutNumber <= state.get().getChannels().getCutNumber()) {
            return;
        }
        nextProposalNanos = context.getNowNanos() + PROPOSAL_INTERVAL_NANOS;

        PeerLink leader = replica.findLinkToLeader();
        if (replica.isOwner()) {
            localOwner.accept(requiredCutNumber);
        } else if (leader != null) {
            leader.beginMessage(MessageType.PROPOSE_CUT, replica.getShard()).writeVarLong(requiredCutNumber);
        }
    }

    public void onTick() {
        queries.values().forEach(query -> query.expireSnapshots(context.getNowNanos()));
        if (context.getNowNanos() >= nextProposalNanos) {
            proposeCut();
        }
        for (int remaining = messageWaiters.size(); remaining > 0; remaining--) {
            MessageWaiter waiter = messageWaiters.remove();
            if (IntStream.range(0, waiter.sequences().length)
                    .allMatch(source ->
                            state.get().getChannels().getAppliedSequence(source) >= waiter.sequences()[source])) {
                waiter.callback().accept(new Reply.MessagesApplied());
            } else {
                messageWaiters.add(waiter);
            }
        }
    }

    /** Fails the queries whose deadline is not after {@code timeNanos}. */
    public void expireCuts(long timeNanos) {
        for (CutQuery query : List.copyOf(queries.values())) {
            if (query.deadlineNanos <= timeNanos) {
                failQuery(query);
            }
        }
        while (!messageWaiters.isEmpty() && messageWaiters.element().deadlineNanos() <= timeNanos) {
            messageWaiters.remove().callback().accept(Reply.Failed.INTERRUPTED);
        }
    }
}
