package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Reason;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Sharding;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** After a forced recovery, defers the abort of a saga and the outcome of a group until the peers that can know their lost steps have reported. */
public record DeferredAborts(MachineState state) {
    public boolean isAwaitingPeers(Saga saga) {
        return !state.awaitedPeers.isEmpty() && getUnreconciled().dependsOn(saga, state.awaitedPeers::containsPeer);
    }

    /** Compensates {@code saga} now, or once its peers have reported that it was not credited. */
    public void abortSaga(SagaEngine engine, Saga saga, Reason reason) {
        if (isAwaitingPeers(saga)) {
            state.awaitedPeers.deferSagaAbort(saga.getId(), reason);
        } else {
            engine.compensateSaga(saga, reason);
        }
    }

    /** Applies the aborts and restarts the timers of the sagas that no longer wait. */
    void resumeSagas(SagaEngine engine) {
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga saga = state.sagas.findBySlot(slot);
            if (saga == null || isAwaitingPeers(saga)) {
                continue;
            }
            Reason reason = state.awaitedPeers.findSagaAbort(saga.getId());
            if (reason != null && (saga.isBeforePivot() || saga.isWaitingFor(StepKind.AWAIT_DECISION))) {
                engine.compensateSaga(saga, reason);
            } else if (saga.isBeforePivot() && saga.getDeadlineMillis() <= state.context.getTimeMillis()) {
                state.sagas.setTimer(saga, saga.getDeadlineMillis());
            }
        }
    }

    /** Queries the resumed {@code peerShard} for each older group of which it pays a leg to a third shard, whose credit can be the only proof of the commit. */
    void sendQueries(int peerShard) {
        Sharding sharding = state.context.getSharding();
        for (OpenGroup group : state.groups.listGroups()) {
            if (group.outcome() == null
                    && getUnreconciled().precedesGeneration(group.id())
                    && group.legs().stream()
                            .filter(leg -> sharding.getShard(leg.payer()) == peerShard)
                            .map(leg -> sharding.getShard(leg.payee()))
                            .anyMatch(shard -> shard != peerShard && shard != state.context.getShard())) {
                sendQuery(group, peerShard);
            }
        }
    }

    /** Defers the abort of {@code group} until {@code peerShard} has replied. */
    public void sendQuery(OpenGroup group, int peerShard) {
        state.awaitedPeers.addQuery(group.id(), peerShard);
        state.groupOutbox.sendMessage(
                peerShard, new GroupMessage.ReconciliationQuery(group.id(), state.awaitedPeers.getGeneration()));
    }

    /** Returns the outcome that the undecided {@code group} gets now in place of {@code proposed}, or null if it stays undecided. */
    public OpenGroup.@Nullable Outcome selectOutcome(OpenGroup group, OpenGroup.@Nullable Outcome proposed) {
        if (!getUnreconciled().precedesGeneration(group.id())) {
            return proposed;
        }
        if (hasLostCommit(group)) {
            return OpenGroup.Outcome.COMMIT;
        }
        OpenGroup.Outcome deferred = state.awaitedPeers.findGroupAbort(group.id());
        OpenGroup.Outcome outcome = deferred == null ? proposed : deferred;
        if (outcome != null && outcome.reason() == null) {
            return awaitsPayerShard(group) ? null : outcome;
        }
        if (outcome == null
                || OpenGroup.listShards(group.legs(), state.context.getSharding()).stream()
                        .noneMatch(shard -> state.awaitedPeers.containsPeer(shard)
                                || state.awaitedPeers.containsQuery(group.id(), shard))) {
            return outcome;
        }
        state.awaitedPeers.deferGroupAbort(group.id(), outcome);
        return null;
    }

    /** A lost entry can have aborted the legs that an awaited shard pays, so their votes do not count. */
    private boolean awaitsPayerShard(OpenGroup group) {
        return group.legs().stream()
                .anyMatch(leg -> state.awaitedPeers.containsPeer(
                        state.context.getSharding().getShard(leg.payer())));
    }

    /** Returns whether a leg has passed the commit of {@code group}, and every other leg can still follow. */
    private boolean hasLostCommit(OpenGroup group) {
        Branch branch = state.groups.findBranch(group.id());
        // Without an earlier gap there is no earlier attempt, so an adopted leg was paid by this group.
        boolean mayBeRetry =
                state.losses.getTotals().gaps().stream().anyMatch(gap -> gap.endMillis() <= group.startMillis());
        List<TransferState> legStates = Stream.concat(
                        group.legStatuses().listStatuses().stream(),
                        branch == null ? Stream.empty() : branch.listStatuses().stream())
                .filter(status -> !mayBeRetry || !status.isAdopted())
                .map(LegStatus::state)
                .toList();
        return !legStates.contains(TransferState.COMPENSATED)
                && (legStates.contains(TransferState.CREDITING) || legStates.contains(TransferState.COMPLETED));
    }

    private UnreconciledSagas getUnreconciled() {
        return new UnreconciledSagas(state, state.awaitedPeers.getGeneration());
    }
}
