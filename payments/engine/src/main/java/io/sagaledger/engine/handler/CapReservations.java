package io.sagaledger.engine.handler;

import io.sagaledger.engine.cap.NetDebitCaps;
import io.sagaledger.engine.cap.WaitingSagas;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.reconciliation.ChannelListener;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.ReserveCapStep;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.ApplyResult;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the messages of net debit caps, and continues the sagas that wait at the step {@code reserve_cap}. */
public final class CapReservations implements WaitingSagas, ChannelListener {
    private final MachineState state;
    private final NetDebitCaps caps;
    private final SagaEngine engine;
    private final TransferGroups groups;

    /** The sequence of the saga for which the present write's result waits, or 0. */
    private long awaitedSequence;

    private @Nullable Saga resumedAwaitedSaga;

    public CapReservations(MachineState state, SagaEngine engine, TransferGroups groups) {
        this.state = state;
        this.engine = engine;
        this.groups = groups;
        caps = state.caps;
    }

    public void applyMessage(int sourceShard, CapMessage message) {
        switch (message) {
            case CapMessage.Recount recount ->
                caps.allowances.applyRecount(sourceShard, recount, state.getNetSentAmount(recount.capId()));
            case CapMessage.RecountReply reply ->
                caps.pools.applyRecountReply(
                        sourceShard, reply.capId(), reply.number(), BigInteger.valueOf(reply.netDebit()));
            case CapMessage.WideRecountReply reply ->
                caps.pools.applyRecountReply(sourceShard, reply.capId(), reply.number(), reply.getNetDebit());
            case CapMessage.Target target -> caps.allowances.applyTarget(target);
            case CapMessage.Exchange exchange -> caps.pools.applyExchange(sourceShard, exchange, List.of());
            case CapMessage.RepeatedExchange repeated ->
                caps.pools.applyExchange(sourceShard, repeated.exchange(), repeated.arrivalRounds());
            case CapMessage.Grant grant -> caps.allowances.applyGrant(grant, this);
            case CapMessage.PayeeQuery(long payee, TransferId id) ->
                caps.outbox.sendMessage(
                        sourceShard,
                        new CapMessage.PayeeAnswer(
                                id, ReserveCapStep.findParticipantId(payee, engine.getStepContext())));
            case CapMessage.PayeeAnswer answer -> applyPayeeAnswer(answer);
        }
    }

    /** Ends a command: applies the shard's messages to itself, continues sagas and sends the exchanges that are due. */
    public void finishCommand() {
        while (caps.hasPendingWork()) {
            for (CapMessage message = caps.outbox.pollLocalMessage();
                    message != null;
                    message = caps.outbox.pollLocalMessage()) {
                applyMessage(state.context.getShard(), message);
            }
            caps.allowances.serveScheduledAllowances(
                    this, state.settings.getSettings().version());
            groups.applyLocalMessages();
        }
    }

    /** Returns what replaces the {@code result} of a write, because a pool on this shard can end its saga before the waiter exists. */
    public ApplyResult finishWrite(Caller caller, ApplyResult result) {
        if (!caps.hasPendingWork() || !(result instanceof ApplyResult.AwaitingState(long sequence, int stateMask))) {
            return result;
        }
        awaitedSequence = sequence;
        finishCommand();
        Saga saga = resumedAwaitedSaga;
        awaitedSequence = 0;
        resumedAwaitedSaga = null;
        return saga == null ? result : TransferResults.awaitState(state.context, caller, saga, stateMask);
    }

    private void applyPayeeAnswer(CapMessage.PayeeAnswer answer) {
        Saga saga = state.sagas.findById(answer.id());
        if (saga != null && isQueryingPayee(saga) && !engine.expireIfOverdue(saga)) {
            StepResult result = ReserveCapStep.reserveAmount(saga, answer.participantId(), engine.getStepContext());
            if (result != StepResult.Progress.WAITING) {
                continueSaga(saga, result);
            }
        }
    }

    private boolean isQueryingPayee(Saga saga) {
        return saga.isWaitingFor(StepKind.AWAIT_ALLOWANCE)
                && !caps.allowances.containsClaim(saga.getCapId(), saga.getSequence());
    }

    @Override
    public void resumeSaga(TransferId id, Outcome outcome) {
        Saga saga = Objects.requireNonNull(state.sagas.findById(id));
        if (id.sequence() == awaitedSequence) {
            resumedAwaitedSaga = saga;
        }
        if (engine.expireIfOverdue(saga)) {
            return;
        }
        if (outcome == Outcome.DECLINED && state.legs.mayHaveVoted(saga)) {
            // Its group can be committed, so the decision ends this step.
            state.legs.deferRefusal(saga, Reason.NET_DEBIT_CAP_EXCEEDED);
            return;
        }
        continueSaga(
                saga,
                switch (outcome) {
                    case RESERVED -> StepResult.Progress.DONE;
                    case DECLINED -> StepResult.ofCheck(Reason.NET_DEBIT_CAP_EXCEEDED);
                    case UNCAPPED -> StepResult.Progress.SKIPPED;
                });
    }

    /** The payer's participant can have been suspended during the wait. That ends a leg through its group. */
    private void continueSaga(Saga saga, StepResult result) {
        if (state.settings.isSuspended(saga.getPayerParticipantId())
                && !saga.isExemptFromSuspension()
                && !saga.getDefinition().isLeg()) {
            engine.compensateSaga(saga, Reason.PAYER_SUSPENDED);
            return;
        }
        if (result != StepResult.Progress.SKIPPED) {
            saga.setStep(Step.Name.RESERVE_CAP, Objects.requireNonNull(saga.findStep(Step.Name.HOLD)));
        }
        engine.continueSaga(saga, result);
    }

    @Override
    public void onChannelReset(int peerShard) {
        caps.applyChannelReset(peerShard);
        StepContext context = engine.getStepContext();
        state.sagas.forEachActiveSaga((step, _) -> step.kind() == StepKind.AWAIT_ALLOWANCE, saga -> {
            if (isQueryingPayee(saga) && ReserveCapStep.getPayeeShard(saga, context) == peerShard) {
                ReserveCapStep.sendPayeeQuery(saga, context);
            }
        });
    }

    @Override
    public void onResumption() {
        caps.resumeAfterRecovery();
        finishCommand();
    }
}
