package io.sagaledger.engine.level1;

import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.Level1Definitions;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import java.util.Objects;

/** Changes a shard's state when it leaves level 1. Every replica runs it at the same log index. */
public final class Level1Migration {
    private Level1Migration() {}

    public static void migrateState(MachineState state, SagaEngine engine) {
        state.context.resetFencedDecisionCount();
        state.refunds.migrateLevel1Counters();
        state.level1Keys.onLevelEnded(
                state.sagas.getLastSequence(), state.sagas.getInFlightCount(), state.context.getTimeMillis());
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga saga = state.sagas.findBySlot(slot);
            if (saga != null && saga.getDefinition().equals(Level1Definitions.HOLD)) {
                migrateHold(saga, state, engine);
            }
        }
    }

    /** Compensates the sagas of level 1 that are still approving although the operator has frozen or closed their payer. */
    public static void endBlockedApprovals(MachineState state, SagaEngine engine) {
        state.sagas.forEachActiveSaga(
                (step, payer) -> step.waitingState() == TransferState.APPROVING
                        && state.ledger.getAccount(payer).isLockedByOperator(),
                saga -> {
                    // A later saga is the operator's own refund from the frozen account.
                    if (state.level1Keys.containsSequence(saga.getSequence())) {
                        engine.compensateSaga(
                                saga,
                                Objects.requireNonNull(
                                        state.ledger.getAccount(saga.getPayer()).checkDebit(0, false)));
                    }
                });
    }

    /** From level 2 on, the payer's shard authorizes an accept, so it must know the payee's participant. */
    private static void migrateHold(Saga saga, MachineState state, SagaEngine engine) {
        if (saga.getState() == TransferState.APPROVING) {
            saga.setDefinition(SagaDefinitions.HOLD);
            saga.setStepIndex(saga.getDefinition().getStepIndex(Step.Name.APPROVE));
            state.sagas.storeSaga(saga);
        } else if (saga.getState() == TransferState.HELD) {
            saga.setDefinition(Level1Definitions.MIGRATED_HOLD);
            saga.setStepIndex(saga.getDefinition().getStepIndex(Step.Name.RESOLVE_PAYEE));
            engine.runSaga(saga);
        }
    }
}
