package io.sagaledger.engine.saga;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.table.Level1Keys;
import io.sagaledger.engine.table.PartialReplies;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Effect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs sagas through the steps of their definitions, and compensates them in reverse. It knows no particular step. */
public final class SagaEngine {
    private final MachineContext context;
    private final SagaTable sagas;
    private final PartialReplies partialReplies;
    private final Level1Keys level1Keys;
    private final StepContext stepContext;
    private final StepRequest workingRequest = StepRequest.createWorkingCopy();

    public SagaEngine(SagaTable sagas, PartialReplies partialReplies, Level1Keys level1Keys, StepContext stepContext) {
        this.sagas = sagas;
        this.partialReplies = partialReplies;
        this.level1Keys = level1Keys;
        this.stepContext = stepContext;
        context = stepContext.machine();
    }

    public StepContext getStepContext() {
        return stepContext;
    }

    /** Executes steps from the current one until the saga waits or ends. */
    public void runSaga(Saga saga) {
        continueSaga(saga, beginStep(saga));
    }

    /** Ends the current step with {@code firstResult}, and executes further steps until the saga waits or ends. */
    public void continueSaga(Saga saga, StepResult firstResult) {
        for (StepResult result = firstResult; result != StepResult.Progress.WAITING; result = beginStep(saga)) {
            if (result instanceof StepResult.Refused(Reason reason, boolean recorded)) {
                if (recorded) {
                    recordStep(saga);
                }
                compensateSaga(saga, reason);
                return;
            }
            if (result instanceof StepResult.Redirected(SagaDefinition definition, Step.Name step)) {
                saga.setDefinition(definition);
                saga.setStepIndex(definition.getStepIndex(step));
                if (expireIfOverdue(saga)) {
                    return;
                }
                continue;
            }
            if (result == StepResult.Progress.DONE) {
                recordStep(saga);
            }
            saga.setStepIndex(saga.getStepIndex() + 1);
            if (saga.getStepIndex() == saga.getDefinition().getStepCount()) {
                for (CompletionAction action : saga.getDefinition().completionActions) {
                    action.onSagaCompleted(saga, stepContext);
                }
                finishSaga(saga, TransferState.COMPLETED);
                return;
            }
        }
    }

    /** Undoes the steps of a saga whose pivot has not been and will never be executed. */
    public void compensateSaga(Saga saga, Reason reason) {
        if (saga.getDefinition().isAfterPivot(saga.getStepIndex())) {
            throw new IllegalStateException(
                    "step=%s of the saga with id=%s follows the pivot, but refused with reason=%s"
                            .formatted(
                                    saga.getCurrentStep().name(), saga.getId().toApiString(), reason));
        }
        // Another copy of the pacs.008 may hold the id or get it later. Only the request's worker can tell, so only its
        // response reports the outcome.
        if ((saga.isUnclaimed() || reason == Reason.DUPLICATE_TRANSACTION)
                && context.getRules().omitsUnclaimedNotices()) {
            saga.removePayerNotice();
        }
        if (saga.isUnclaimed()) {
            saga.markEndedUnclaimed(reason);
        }
        if (reason == Reason.DUPLICATE_TRANSACTION) {
            stepContext.claimGrants().countDuplicate();
        }
        saga.setReason(reason);
        // A local step that refuses has had no effect, whereas a waiting step may have had one.
        int lastIndex = saga.getCurrentStep().kind() == StepKind.LOCAL ? saga.getStepIndex() - 1 : saga.getStepIndex();
        for (int index = lastIndex; index >= 0; index--) {
            saga.getDefinition().getStep(index).compensation().compensateStep(saga, stepContext);
        }

        saga.setCapturedAmount(0);
        saga.setFee(0);
        finishSaga(saga, TransferState.COMPENSATED);
    }

    /** Returns whether {@code saga} has reached its deadline, which its timer can trail, and then compensates it unless its coordinator must decide. */
    public boolean expireIfOverdue(Saga saga) {
        boolean overdue = saga.isBeforePivot() && context.getTimeMillis() >= saga.getDeadlineMillis();
        if (overdue && !stepContext.legs().mayHaveVoted(saga)) {
            compensateSaga(saga, Reason.EXPIRED);
        }
        return overdue;
    }

    /** Stops the timer of each overdue saga that satisfies {@code isDeferred}, and expires the others. See also {@link OverdueClaim}. */
    public void expireOverdueSagas(int maxCount, Predicate<Saga> isDeferred) {
        for (int count = 0; count < maxCount; count++) {
            Saga saga = sagas.findOverdue();
            if (saga == null) {
                return;
            }
            if (context.getTimeMillis() < saga.getDeadlineMillis()
                    && saga.getDetails().attributes().hasTransactionId()) {
                sagas.setTimer(saga, saga.getDeadlineMillis());
                if (saga.isUnclaimed()) {
                    stepContext.claimGrants().countOverdueClaim();
                    context.emitEffect(new OverdueClaim(saga));
                }
            } else if (isDeferred.test(saga)) {
                sagas.setTimer(saga, SagaTable.STOPPED_TIMER_MILLIS);
            } else if (stepContext.legs().mayHaveVoted(saga)) {
                sagas.setTimer(saga, SagaTable.STOPPED_TIMER_MILLIS);
                stepContext.legs().requestExpiry(saga);
            } else {
                compensateSaga(saga, Reason.EXPIRED);
            }
        }
    }

    /** Executes a remote step for a saga of {@code sourceShard}. */
    public void applyRequest(int sourceShard, StepRequest request) {
        SagaDefinition definition = sagas.getDefinition(request.getDefinitionCode());
        if (!(definition.getStep(definition.getStepIndex(request.getStep())).action() instanceof RemoteAction action)) {
            throw new MalformedDataException("step=%s of %s is not remote".formatted(request.getStep(), definition));
        }
        context.sendMessage(sourceShard, executeRequest(definition, action, sourceShard, request));
    }

    private StepReply executeRequest(
            SagaDefinition definition, RemoteAction action, int sourceShard, StepRequest request) {
        if (definition.getKind().returnsOriginal()) {
            sagas.getRefundFilter().recordRefund(request.getPayee(), sagas.getLastSequence());
        }
        return action.executeRequest(sourceShard, request, stepContext);
    }

    /** Sends again the requests that {@code shard} has not answered, after its channels were reset. */
    public void repeatRequests(int shard) {
        sagas.forEachActiveSaga((step, _) -> step.kind() == StepKind.REMOTE, saga -> {
            var action = (RemoteAction) saga.getCurrentStep().action();
            int firstShard = getFirstShard(saga, action);
            if (shard >= firstShard
                    && shard < firstShard + getShardCount(action)
                    && !partialReplies.hasReplied(saga.getSequence(), shard)) {
                context.sendMessage(shard, createRequest(saga));
            }
        });
    }

    /** Returns the refusal of the first step of the new {@code saga}, or null. That step is a check, and has no effect. */
    public @Nullable Reason checkFirstStep(Saga saga) {
        return beginStep(saga) instanceof StepResult.Refused refusal ? refusal.reason() : null;
    }

    /** Executes the leading local steps of the new {@code saga}, and continues at the step {@code name}. Returns the refusal of the first step, which leaves no record. */
    public @Nullable Reason startAtStep(Saga saga, Step.Name name) {
        for (; saga.getCurrentStep().kind() == StepKind.LOCAL; saga.setStepIndex(saga.getStepIndex() + 1)) {
            if (beginStep(saga) instanceof StepResult.Refused refusal) {
                return refusal.reason();
            }
            recordStep(saga);
        }
        for (int index = saga.getDefinition().getStepIndex(name);
                saga.getStepIndex() < index;
                saga.setStepIndex(saga.getStepIndex() + 1)) {
            // The record shows that this saga awaited no decision, and so held only what it captures.
            if (saga.getCurrentStep().kind() != StepKind.AWAIT_DECISION) {
                recordStep(saga);
            }
        }
        runSaga(saga);
        return null;
    }

    /** Like {@link #startAtStep}, but {@code check} replaces the first step, and its refusal compensates {@code saga}. */
    public void startWithCheck(Saga saga, StepAction check, Step.Name name) {
        if (check.executeStep(saga, stepContext) instanceof StepResult.Refused refusal) {
            continueSaga(saga, refusal);
            return;
        }
        recordStep(saga);
        saga.setStepIndex(saga.getStepIndex() + 1);
        // Only the first step can refuse.
        var _ = startAtStep(saga, name);
    }

    /** Continues {@code saga} at the step {@code name}. No reply to its current step may be on its way, unless that resolves the payee of a leg. */
    public void skipToStep(Saga saga, Step.Name name) {
        for (int index = saga.getDefinition().getStepIndex(name);
                saga.getStepIndex() < index;
                saga.setStepIndex(saga.getStepIndex() + 1)) {
            recordStep(saga);
        }
        runSaga(saga);
    }

    public void applyReply(int sourceShard, StepReply reply) {
        Saga saga = sagas.findForCommand(reply.getSlot());
        if (saga == null || saga.getSequence() != reply.getSequence()) {
            checkSagaCanEndWithout(reply);
        } else if (saga.getCurrentStep().name() != reply.getStep()) {
            // The commit lets a leg that has lost its vote skip the resolution of its payee.
            if (!saga.getDefinition().isLeg() || reply.getStep() != Step.Name.RESOLVE_PAYEE) {
                throw new IllegalStateException("%s does not match the step=%s of the saga with id=%s"
                        .formatted(
                                reply,
                                saga.getCurrentStep().name(),
                                saga.getId().toApiString()));
            }
        } else if (!expireIfOverdue(saga)) {
            StepResult result = countReply(saga, sourceShard, reply);
            if (result == StepResult.Progress.WAITING) {
                storeWaitingSaga(saga);
            }
            continueSaga(saga, result);
        }
    }

    /** A saga can expire while it waits for a step before its pivot. A pivot's reply without a saga would lose money. */
    private void checkSagaCanEndWithout(StepReply reply) {
        SagaDefinition definition = sagas.getDefinition(reply.getDefinitionCode());
        if (!definition.isBeforePivot(definition.getStepIndex(reply.getStep()))) {
            throw new IllegalStateException("%s matches no saga in flight".formatted(reply));
        }
    }

    /** Returns the calls of the sagas that wait for a verdict, in deadline order. */
    public List<ApprovalTask> listEndpointCalls() {
        List<ApprovalTask> calls = new ArrayList<>();
        sagas.forEachActiveSaga((step, _) -> step.kind() == StepKind.CALL_ENDPOINT, saga -> {
            if (mayCallEndpoint(saga)) {
                calls.add(((EndpointAction) saga.getCurrentStep().action()).createCall(saga));
            }
        });
        // Activation order is nearly deadline order, so this takes about linear time.
        calls.sort(Comparator.comparingLong(ApprovalTask::deadlineMillis));
        return calls;
    }

    private StepResult beginStep(Saga saga) {
        StepAction action = saga.getCurrentStep().action();
        StepResult result = action.executeStep(saga, stepContext);
        if (result != StepResult.Progress.WAITING) {
            return result;
        }
        stepContext.recordHold(saga);
        if (action instanceof RemoteAction remoteAction) {
            return callShards(saga, remoteAction);
        }
        storeWaitingSaga(saga);
        callEndpoint(saga);
        return result;
    }

    /** Has the owner make the call for which {@code saga} waits, if there is one and it {@link #mayCallEndpoint}. */
    public void callEndpoint(Saga saga) {
        if (saga.getCurrentStep().action() instanceof EndpointAction action && mayCallEndpoint(saga)) {
            context.emitEffect(new Effect.CallEndpoint(() -> action.createCall(saga)));
        }
    }

    /** No bank is asked about a transfer that may be a duplicate. The result can differ between replicas. */
    public boolean mayCallEndpoint(Saga saga) {
        return !saga.isUnclaimed() || stepContext.claimGrants().isGrantProposed(saga);
    }

    /** Executes the step on the saga's own shard at once, and sends it to the others. */
    private StepResult callShards(Saga saga, RemoteAction action) {
        int firstShard = getFirstShard(saga, action);
        int endShard = firstShard + getShardCount(action);
        int ownShard = context.getShard();
        saga.setPendingReplyCount(endShard - firstShard);
        if (ownShard >= firstShard && ownShard < endShard) {
            StepResult result = countReply(
                    saga, ownShard, executeRequest(saga.getDefinition(), action, ownShard, createRequest(saga)));
            if (result != StepResult.Progress.WAITING) {
                return result;
            }
        }
        storeWaitingSaga(saga);
        for (int shard = firstShard; shard < endShard; shard++) {
            if (shard != ownShard) {
                context.sendMessage(shard, createRequest(saga));
            }
        }
        return StepResult.Progress.WAITING;
    }

    /** The shards that execute {@code action} are consecutive. */
    private int getFirstShard(Saga saga, RemoteAction action) {
        return action.runsOnAllShards() ? 0 : context.getSharding().getShard(saga.getPayee());
    }

    private int getShardCount(RemoteAction action) {
        return action.runsOnAllShards() ? context.getSharding().shardCount() : 1;
    }

    private StepResult countReply(Saga saga, int sourceShard, StepReply reply) {
        partialReplies.recordReply(saga.getSequence(), sourceShard, saga.getPendingReplyCount() == 1);
        StepResult result =
                ((RemoteAction) saga.getCurrentStep().action()).applyReply(saga, sourceShard, reply, stepContext);
        saga.setPendingReplyCount(saga.getPendingReplyCount() - 1);
        return saga.getPendingReplyCount() > 0 ? StepResult.Progress.WAITING : result;
    }

    /** The result is valid until the next call. */
    private StepRequest createRequest(Saga saga) {
        return workingRequest
                .startRequest(
                        saga.getDefinition().getCode(),
                        saga.getCurrentStep().name(),
                        saga.slot,
                        saga.getSequence(),
                        saga.getKeyHash())
                .setGroupNumber(
                        saga.getDefinition().isLeg() ? stepContext.legs().getGroupNumber(saga) : 0)
                .setWindow(saga.getDefinition().isLeg() ? saga.getWindow() : SettlementWindow.NONE)
                .setSenderMillis(context.getRules().measuresPeerLead() ? context.getTimeMillis() : 0)
                .setTerms(saga.getPayer(), saga.getPayee(), saga.getCurrencyNumber(), saga.getCapturedAmount());
    }

    /** Keeps the stamp of a step that has recorded that of another shard. */
    private void recordStep(Saga saga) {
        Step.Name name = saga.getCurrentStep().name();
        if (!saga.hasStep(name) && name != Step.Name.CLAIM) {
            saga.setStep(name, context.getStamp());
        }
    }

    public void storeWaitingSaga(Saga saga) {
        storeSaga(saga, Objects.requireNonNull(saga.getCurrentStep().waitingState()));
    }

    private void finishSaga(Saga saga, TransferState terminalState) {
        if (saga.notifiesPayer() && !stepContext.notices().containsNotice(ApprovalRole.PAYER, saga.getSequence())) {
            stepContext.notices().sendNotice(ApprovalRole.PAYER, saga);
        }
        long recordOffset = stepContext.history().appendTransfer(saga);
        Account payer = saga.settledPayer;
        long settledAmount = saga.getCapturedAmount() + saga.getFee();
        if (payer != null && saga.hasUnrecordedHold) {
            stepContext.history().appendHoldAndSettleEntries(payer, settledAmount, recordOffset);
        } else if (payer != null) {
            stepContext.history().appendSettleEntry(payer, settledAmount, recordOffset);
        }
        level1Keys.onSagaEnded(saga.getSequence(), context.getTimeMillis());
        storeSaga(saga, terminalState);
    }

    private void storeSaga(Saga saga, TransferState state) {
        // No client can wait for a saga that has not been stored before.
        boolean wasInFlight = saga.slot != SlotTable.NO_SLOT;
        saga.setState(state);
        sagas.storeSaga(saga);
        if (saga.getDefinition().isLeg()) {
            stepContext.legs().recordState(saga);
        }
        if (wasInFlight) {
            context.emitEffect(saga);
        }
    }
}
