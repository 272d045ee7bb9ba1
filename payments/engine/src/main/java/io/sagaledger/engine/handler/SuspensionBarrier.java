package io.sagaledger.engine.handler;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.UpdateParticipant;
import java.util.NavigableSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Aborts the undecided groups that would pay from or to a suspended participant, or credit one without its new approval. A coordinator can commit until the abort request reaches
 * it, so the shard confirms the change only once those groups have ended. A suspension or a new credit approval also waits until the
 * credits that this shard sent under the earlier settings are applied. The hooks for settings run before the change is applied.
 */
public record SuspensionBarrier(MachineState state) {
    public void onSettingsChange(Request.SettingsWrite write) {
        Request change = write instanceof UpdateParticipant update ? update.change() : write;
        if (!(change instanceof PutParticipant put)) {
            return;
        }
        Settings settings = state.settings.getSettings();
        Settings.Participant participant = settings.participants().get(put.name());
        if (participant == null) {
            return;
        }
        if (put.controls().status() == ParticipantStatus.SUSPENDED) {
            awaitGroups(id -> id == participant.id());
        }
        Settings.Participant next = put.applyTo(settings).getParticipant(put.name());
        if (addsCreditApproval(next)) {
            awaitUnapprovedLegs(id -> id == participant.id());
        }
        if (restrictsCredits(next)) {
            state.barriers.startFlush();
        }
    }

    private boolean restrictsCredits(Settings.Participant next) {
        return (next.controls().status() == ParticipantStatus.SUSPENDED && !state.settings.isSuspended(next.id()))
                || addsCreditApproval(next);
    }

    private boolean addsCreditApproval(Settings.@Nullable Participant next) {
        return next != null
                && next.approvesRole(ApprovalRole.PAYEE)
                && !state.settings.hasApprovalEndpoint(ApprovalRole.PAYEE, next.id());
    }

    public void onSettingsSnapshot(Settings snapshot) {
        awaitGroups(id -> {
            Settings.Participant participant = snapshot.participantsById().get(id);
            return participant != null && participant.controls().status() == ParticipantStatus.SUSPENDED;
        });
        awaitUnapprovedLegs(id -> addsCreditApproval(snapshot.participantsById().get(id)));
        if (snapshot.participants().values().stream().anyMatch(this::restrictsCredits)) {
            state.barriers.startFlush();
        }
    }

    private void awaitGroups(IntPredicate isSuspended) {
        if (!state.context.getRules().endsGroupsOnSuspension()) {
            return;
        }
        for (Branch branch : state.groups.listBranches()) {
            if (tryAbortGroup(branch, id -> isSuspended.test(id) && !state.settings.isSuspended(id))) {
                state.suspendedGroupNumbers.add(state.groups.getGroupNumber(branch.getGroupId()));
            }
        }
    }

    /** Only the shard of a leg's payer knows whether it has passed {@code payee_approve}. One that has not will follow the new settings. */
    private void awaitUnapprovedLegs(IntPredicate needsApproval) {
        if (!state.context.getRules().endsGroupsOnCreditApproval()) {
            return;
        }
        for (Branch branch : state.groups.listBranches()) {
            for (GroupMessage.LegStatus status : branch.listStatuses()) {
                Saga leg = state.sagas.findById(status.id());
                if (leg != null
                        && leg.getState() != TransferState.APPROVING
                        && !leg.isApprovalRequested(ApprovalRole.PAYEE)
                        && needsApproval.test(leg.getPayeeParticipantId())) {
                    state.groupOutbox.sendToCoordinator(
                            new GroupMessage.AbortRequest(branch.getGroupId(), status.index(), Reason.PAYEE_DECLINED));
                    state.suspendedGroupNumbers.add(state.groups.getGroupNumber(branch.getGroupId()));
                    break;
                }
            }
        }
    }

    /** Precedes the branch's first report. A payee can have been resolved before its suspension, and before its shard had the branch. */
    void onBranchOpened(Branch branch) {
        if (state.context.getRules().endsGroupsOnSuspension()) {
            tryAbortGroup(branch, state.settings::isSuspended);
        }
    }

    /** Returns whether {@code branch} has yet to move the money of a suspended participant. A committed group ignores the request. */
    private boolean tryAbortGroup(Branch branch, IntPredicate isSuspended) {
        for (Branch.Side side : branch.sides()) {
            boolean debits =
                    side.isDebitPending() && isSuspended.test(side.leg().payerParticipantId());
            Account payee =
                    side.creditPending() ? state.ledger.findAccount(side.leg().payee()) : null;
            if (debits || (payee != null && isSuspended.test(payee.getParticipantId()))) {
                state.groupOutbox.sendToCoordinator(new GroupMessage.AbortRequest(
                        branch.getGroupId(),
                        side.leg().index(),
                        debits ? Reason.PAYER_SUSPENDED : Reason.PAYEE_SUSPENDED));
                return true;
            }
        }
        return false;
    }

    /** Sends the withheld confirmation once the last awaited branch is closed. */
    void confirmEndedGroups() {
        NavigableSet<Long> groupNumbers = state.suspendedGroupNumbers;
        while (!groupNumbers.isEmpty() && state.groups.findBranch(groupNumbers.first()) == null) {
            groupNumbers.removeFirst();
            sendWithheldConfirmation();
        }
    }

    public void applyBarrierReply(int sourceShard, Message.BarrierReply reply) {
        boolean wasFlushing = state.barriers.isFlushing();
        state.barriers.applyReply(sourceShard, reply);
        if (wasFlushing) {
            sendWithheldConfirmation();
        }
    }

    private void sendWithheldConfirmation() {
        if (state.canConfirmSettings()) {
            state.context.sendMessage(
                    state.context.getSharding().getControlShard(),
                    new Message.SettingsConfirmation(
                            state.settings.getSettings().version()));
        }
    }
}
