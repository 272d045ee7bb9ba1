package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.GroupOutbox;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.reconciliation.DeferredMessages;
import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Starts transfer groups, and passes their messages to this shard's coordinator or branches. */
public final class TransferGroups {
    private static final Response.Problem RECONCILIATION_IN_PROGRESS = new Response.Problem(
            ErrorCode.OVERLOADED,
            "A leg may retry a missing debit whose payee's shard is reconciling. The request had no effect.");

    private final MachineState state;
    private final KeyLookup keys;
    private final GroupOutbox outbox;
    private final GroupCoordinator coordinator;
    private final GroupBranches branches;
    private final SuspensionBarrier suspensions;
    private final DeferredMessages deferredMessages;

    TransferGroups(MachineState state, KeyLookup keys, GroupCoordinator coordinator, GroupBranches branches) {
        this.state = state;
        this.keys = keys;
        outbox = state.groupOutbox;
        this.coordinator = coordinator;
        this.branches = branches;
        suspensions = new SuspensionBarrier(state);
        deferredMessages = new DeferredMessages(state);
    }

    ApplyResult startGroup(Caller caller, CreateTransferGroup request) {
        int participantId = request.legs().getFirst().payerParticipantId();
        for (GroupLeg leg : request.legs()) {
            if (!caller.principal().canAccess(leg.payerParticipantId())) {
                return new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.FORBIDDEN, "account payer=" + leg.payer() + " belongs to another participant"));
            }
            if (leg.payerParticipantId() != participantId) {
                // No participant may read a group that has the payers of several.
                participantId = Principal.OPERATOR.participantId();
            }
        }
        Response.Problem problem = state.capacity.checkGroup(
                participantId, OpenGroup.listShards(request.legs(), state.context.getSharding()));
        if (problem == null) {
            problem = branches.checkCapacity(caller.principal(), participantId, request.legs());
        }
        if (problem == null
                && request.legs().stream().anyMatch(leg -> LostDebits.mayRetryReconcilingLoss(leg, state))) {
            problem = RECONCILIATION_IN_PROGRESS;
        }
        if (problem == null) {
            problem = branches.checkFirstLeg(request);
        }
        ApplyResult refusal = problem == null ? checkQuotas(request) : new ApplyResult.Ready(problem);
        if (refusal != null) {
            return refusal;
        }
        OpenGroup group = coordinator.createGroup(request, keys.getStoredKey(request), participantId);
        Response.Transfer firstLeg =
                branches.openBranch(coordinator.describeBranch(group, state.context.getShard()), false);

        applyLocalMessages();
        coordinator.openRemoteBranches(group.id());
        return new ApplyResult.Ready(Objects.requireNonNull(firstLeg));
    }

    private @Nullable ApplyResult checkQuotas(CreateTransferGroup request) {
        Map<Integer, Integer> legCountsByParticipantId = new TreeMap<>();
        request.legs().forEach(leg -> legCountsByParticipantId.merge(leg.payerParticipantId(), 1, Integer::sum));
        for (Map.Entry<Integer, Integer> entry : legCountsByParticipantId.entrySet()) {
            ApplyResult refusal = state.quotaAllowances.checkSagaQuota(entry.getKey(), entry.getValue(), request);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    void abortVotedLegs(long payer, Reason reason) {
        branches.abortVotedLegs(payer, reason);
    }

    public void applyMessage(int sourceShard, GroupMessage message) {
        if (deferredMessages.tryDeferMessage(message)) {
            return;
        }
        switch (message) {
            case GroupMessage.OpenBranch request -> branches.openBranch(request, false);
            case GroupMessage.OpenCommittedBranch(GroupMessage.OpenBranch request) ->
                branches.openBranch(request, true);
            case GroupMessage.BranchReport report -> coordinator.applyReport(sourceShard, report);
            case GroupMessage.AbortRequest request -> coordinator.applyAbortRequest(request);
            case GroupMessage.Decision decision -> branches.applyDecision(decision);
            case GroupMessage.CloseBranch(TransferId groupId) -> branches.closeBranch(groupId);
            case GroupMessage.ReconciliationQuery(TransferId groupId, long generation) ->
                outbox.sendToCoordinator(new GroupMessage.ReconciliationReply(groupId, generation));
            case GroupMessage.ReconciliationReply reply -> coordinator.applyReconciliationReply(sourceShard, reply);
        }
    }

    /** Applies the messages that this shard has sent to itself. Every command that can change a leg ends with it. */
    public void applyLocalMessages() {
        for (GroupMessage message = outbox.pollLocalMessage(); message != null; message = outbox.pollLocalMessage()) {
            applyMessage(state.context.getShard(), message);
        }
        suspensions.confirmEndedGroups();
    }

    /** Sends again what {@code peerShard} needs, after its channels were reset. */
    public void repeatMessages(int peerShard) {
        coordinator.repeatMessages(peerShard);
        branches.resumeBranches(peerShard);
        applyLocalMessages();
    }

    /** Applies the messages and decides the groups that have waited for a peer. */
    public void resumeGroups() {
        deferredMessages
                .removeMessages()
                .forEach(message -> applyMessage(message.groupId().shard(), message));
        applyLocalMessages();
        coordinator.resumeGroups();
        applyLocalMessages();
    }
}
