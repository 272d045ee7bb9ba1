package io.sagaledger.replica.host;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.replica.admission.WriteForwarder;
import io.sagaledger.replica.cut.CutParticipant;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.reconciliation.ChannelInspector;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.result.ReadRows;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes a router's call on one replica, or refuses it so that the router tries another. */
final class CallExecutor {
    private final MachineProtocol protocol;
    private final int minActiveLevel;
    private final ReplicaView replica;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ResultResolver results;
    private final ReplyDispatcher replies;
    private final WriteForwarder writes;
    private final ReadBarrierQueue reads;
    private final ReadRows localReads;
    private final LogTimeQueue timedReads;
    private final CutParticipant cuts;
    private final ChannelInspector inspector;

    CallExecutor(
            MachineProtocol protocol,
            int minActiveLevel,
            ReplicaView replica,
            Supplier<ReplicatedStateMachine> machine,
            ResultResolver results,
            ReplyDispatcher replies,
            WriteForwarder writes,
            ReadBarrierQueue reads,
            LogTimeQueue timedReads,
            CutParticipant cuts,
            ChannelInspector inspector) {
        this.protocol = protocol;
        this.minActiveLevel = minActiveLevel;
        this.replica = replica;
        this.machine = machine;
        this.results = results;
        this.replies = replies;
        this.writes = writes;
        this.reads = reads;
        localReads = new ReadRows(protocol.getRequestFormat(), replies);
        this.timedReads = timedReads;
        this.cuts = cuts;
        this.inspector = inspector;
    }

    void executeCall(Call call, Consumer<Reply> callback) {
        Reply refusal = findRefusal(false, call.getMinFeatureLevel());
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        switch (call) {
            case Call.OpenCut open -> reads.add(() -> callback.accept(cuts.openCut(open)), callback);
            case Call.CaptureCut capture -> cuts.captureCut(capture, callback);
            case Call.SupplementCut supplement -> callback.accept(cuts.supplementCut(supplement));
            case Call.AdvanceCut(long cutNumber) -> callback.accept(cuts.advanceCut(cutNumber));
            case Call.AwaitMessages(long[] sequences) -> cuts.awaitMessages(sequences, callback);
            case Call.InspectChannel inspection -> inspector.inspectChannel(inspection, callback);
            case Call.RelayInspection relay -> inspector.relayInspection(relay, callback);
            case Call.GetStatus _ ->
                throw new IllegalArgumentException("call=%s needs no serving replica".formatted(call));
        }
    }

    /** Replies to an address of the {@link ReplyDispatcher}. */
    void executeRequest(RequestRow request, int sink, long callId) {
        Reply refusal = findRefusal(!request.isConfirmed(), request.getMinFeatureLevel());
        if (refusal != null) {
            replies.sendReply(sink, callId, refusal);
        } else if (request.isWrite()) {
            writes.submitWrite(request, sink, callId);
        } else if (request.isConfirmed()) {
            reads.addRow(request, sink, callId);
        } else {
            localReads.addRead(request, sink, callId);
        }
    }

    private @Nullable Reply findRefusal(boolean isLocalRead, int minFeatureLevel) {
        if (!replica.isServing() && !(isLocalRead && canReadLocally())) {
            return Reply.Failed.NOT_SERVING;
        }
        if (minFeatureLevel <= minActiveLevel) {
            return null;
        }
        int activeLevel = Math.max(minActiveLevel, machine.get().getFeatureLevel());
        return minFeatureLevel <= activeLevel
                ? null
                : Reply.createRefusal(
                        Refusal.Kind.CONFLICT,
                        "The request needs feature_level=%d, but shard=%d has feature_level=%d. Finalize the upgrade first."
                                .formatted(minFeatureLevel, replica.getShard(), activeLevel));
    }

    /** A replica that is cut off still answers reads that accept stale results. */
    private boolean canReadLocally() {
        GroupStatus status = replica.getGroupStatus();
        return !status.hasQuorum() && !status.recovering() && !replica.isInstallingSnapshot();
    }

    /** Executes the reads that need no barrier. */
    void flushLocalReads() {
        if (localReads.size() == 0) {
            return;
        }
        if (replica.isServing() || canReadLocally()) {
            localReads.executeReads(localReads.size(), machine.get(), this::executeLocalRead);
        } else {
            failLocalReads();
        }
    }

    boolean hasLocalReads() {
        return localReads.size() > 0;
    }

    void failLocalReads() {
        localReads.failReads(localReads.size());
    }

    private void confirmRead(Principal principal, MachineRequest read, int sink, long callId) {
        reads.add(() -> executeConfirmedRead(principal, read, sink, callId), replies.createCallback(sink, callId));
    }

    void executeConfirmedRead(Principal principal, MachineRequest read, int sink, long callId) {
        if (timedReads.hasReachedTimeOf(read)) {
            answerRead(principal, read, sink, callId);
        } else {
            timedReads.add(read, () -> answerRead(principal, read, sink, callId), replies.createCallback(sink, callId));
        }
    }

    private void answerRead(Principal principal, MachineRequest read, int sink, long callId) {
        results.resolveReadResult(
                principal.participantId(), read, machine.get().executeRead(principal, read), sink, callId);
    }

    /** A stale replica may not have applied the creation of the token, so only a confirmed read may reject it. */
    private void executeLocalRead(Principal principal, MachineRequest read, int sink, long callId) {
        if (read.needsQuorum() && !replica.isServing()) {
            // NOT_SERVING would make the router avoid this replica for the other local reads too.
            replies.sendReply(
                    sink,
                    callId,
                    Reply.createRefusal(
                            Refusal.Kind.NO_QUORUM,
                            "The replica of shard=%d has no quorum.".formatted(replica.getShard())));
            return;
        }
        timedReads.advanceLogFor(read);
        ApplyResult result = machine.get().executeRead(principal, read);
        if (!isUnauthorized(result)) {
            results.resolveReadResult(
                    principal.participantId(), read, replica.isServing() ? result : refuseWait(result), sink, callId);
        } else if (replica.isServing()) {
            confirmRead(principal, read, sink, callId);
        } else {
            replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
        }
    }

    /** A replica that is cut off applies no entry that could end a wait, so the router must try another. */
    private static ApplyResult refuseWait(ApplyResult result) {
        return switch (result) {
            case ApplyResult.Pending _, ApplyResult.AwaitingState _ -> new ApplyResult.Resubmit(false);
            case ApplyResult.GenerationRead(var read) ->
                new ApplyResult.GenerationRead(read.andThen(CallExecutor::refuseWait));
            default -> result;
        };
    }

    private boolean isUnauthorized(ApplyResult result) {
        return result instanceof ApplyResult.Ready(MachineResponse response) && protocol.isUnauthorized(response);
    }
}
