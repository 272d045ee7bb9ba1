package io.sagaledger.engine.level1;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import java.util.Objects;

/** Changes a shard's state when it leaves level 1. Every replica runs it at the same log index. */
public final class Level1Migration {
    private Level1Migration() {}

    public static void migrateState(MachineState state, SagaEngine engine, long historyOffset) {
        restartStateHash(state, historyOffset);
        state.refunds.migrateLevel1Counters();
        state.level1Keys.onLevelEnded(
                state.sagas.getLastSequence(), state.sagas.getInFlightCount(), state.context.getTimeMillis());
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga saga = state.sagas.findBySlot(slot);
            if (saga != null && saga.definition.equals(Level1Definitions.HOLD)) {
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
                    if (state.level1Keys.containsSequence(saga.id.sequence())) {
                        engine.compensateSaga(
                                saga,
                                Objects.requireNonNull(
                                        state.ledger.getAccount(saga.payer).checkDebit(0, false)));
                    }
                });
    }

    /** The hash of level 1 omitted the settings. The new one starts from them and from a summary of everything else. */
    private static void restartStateHash(MachineState state, long historyOffset) {
        state.context.resetHashAndCounters();
        state.settings.hashSettings();
        ByteWriter summary = new ByteWriter();
        new Response.Audit(state.ledger.getAuditTotals(), state.sagas.getInFlightCount()).writeTo(summary);
        summary.writeVarLong(state.ledger.getAccountCount());
        summary.writeVarLong(state.sagas.getLastSequence());
        state.context.getStateHash().add(historyOffset, summary);
    }

    /** From level 2 on, the payer's shard authorizes an accept, so it must know the payee's participant. */
    private static void migrateHold(Saga saga, MachineState state, SagaEngine engine) {
        if (saga.state == TransferState.APPROVING) {
            saga.definition = SagaDefinitions.HOLD;
            saga.stepIndex = saga.definition.getStepIndex(Step.Name.APPROVE);
            state.sagas.storeSaga(saga);
        } else if (saga.state == TransferState.HELD) {
            saga.definition = Level1Definitions.MIGRATED_HOLD;
            saga.stepIndex = saga.definition.getStepIndex(Step.Name.RESOLVE_PAYEE);
            engine.runSaga(saga);
        }
    }
}
