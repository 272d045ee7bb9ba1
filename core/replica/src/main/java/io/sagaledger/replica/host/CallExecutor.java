package io.sagaledger.replica.host;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.replica.admission.WriteForwarder;
import io.sagaledger.replica.cut.CutParticipant;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.reconciliation.ChannelInspector;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes a router's call on one replica, or refuses it so that the router tries another. */
final class CallExecutor {
    private final MachineProtocol protocol;
    private final int minActiveLevel;
    private final ReplicaView replica;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ResultResolver results;
    private final WriteForwarder writes;
    private final ReadBarrierQueue reads;
    private final LogTimeQueue timedReads;
    private final CutParticipant cuts;
    private final ChannelInspector inspector;

    CallExecutor(
            MachineProtocol protocol,
            int minActiveLevel,
            ReplicaView replica,
            Supplier<ReplicatedStateMachine> machine,
            ResultResolver results,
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
        this.writes = writes;
        this.reads = reads;
        this.timedReads = timedReads;
        this.cuts = cuts;
        this.inspector = inspector;
    }

    void executeCall(Call call, Consumer<Reply> callback) {
        if (!replica.isServing() && !canReadLocally(call)) {
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        int activeLevel = Math.max(minActiveLevel, machine.get().getFeatureLevel());
        if (call.getMinFeatureLevel() > activeLevel) {
            callback.accept(Reply.createRefusal(
                    Refusal.Kind.CONFLICT,
                    "The request needs feature_level=%d, but shard=%d has feature_level=%d. Finalize the upgrade first."
                            .formatted(call.getMinFeatureLevel(), replica.getShard(), activeLevel)));
            return;
        }
        switch (call) {
            case Call.Execute(Principal principal, MachineRequest request) ->
                executeRequest(principal, request, callback);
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

    /** A replica that is cut off still answers reads that accept stale results. */
    private boolean canReadLocally(Call call) {
        GroupStatus status = replica.getGroupStatus();
        return call.isLocalRead() && !status.hasQuorum() && !status.recovering() && !replica.isInstallingSnapshot();
    }

    private void executeRequest(Principal principal, MachineRequest request, Consumer<Reply> callback) {
        if (request instanceof CutRequest) {
            throw new MalformedDataException("request=%s does not execute on one shard".formatted(request));
        } else if (request.getWorkClass().isWrite()) {
            writes.submitWrite(principal, request, callback);
        } else if (request.confirmed()) {
            executeConfirmedRead(principal, request, callback);
        } else {
            executeLocalRead(principal, request, callback);
        }
    }

    private void executeConfirmedRead(Principal principal, MachineRequest read, Consumer<Reply> callback) {
        Runnable execution = () -> results.resolveReadResult(
                principal.participantId(), machine.get().executeRead(principal, read), callback);
        reads.add(read, () -> timedReads.add(read, execution, callback), callback);
    }

    /** A stale replica may not have applied the creation of the token, so only a confirmed read may reject it. */
    private void executeLocalRead(Principal principal, MachineRequest read, Consumer<Reply> callback) {
        timedReads.advanceLogFor(read);
        ApplyResult result = machine.get().executeRead(principal, read);
        if (!isUnauthorized(result)) {
            results.resolveReadResult(
                    principal.participantId(), replica.isServing() ? result : refuseWait(result), callback);
        } else if (replica.isServing()) {
            executeConfirmedRead(principal, read, callback);
        } else {
            callback.accept(Reply.Failed.NOT_SERVING);
        }
    }

    /** A replica that is cut off applies no entry that could end a wait, so the router must try another. */
    private static ApplyResult refuseWait(ApplyResult result) {
        return switch (result) {
            case ApplyResult.Pending _ -> new ApplyResult.Resubmit(false);
            case ApplyResult.GenerationRead(var read) ->
                new ApplyResult.GenerationRead(read.andThen(CallExecutor::refuseWait));
            default -> result;
        };
    }

    private boolean isUnauthorized(ApplyResult result) {
        return result instanceof ApplyResult.Ready(MachineResponse response) && protocol.isUnauthorized(response);
    }
}
