package io.sagaledger.engine.saga;

import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** The short-lived working copy of a saga. Between log entries it is a row of {@link SagaTable}, and at its end a history record. */
public final class Saga extends TransferRecord {
    /** Changes only when an upgrade migrates the saga. */
    public SagaDefinition definition;

    /** The step that is being executed or awaited. */
    public int stepIndex;

    /** The schedule at the saga's start. */
    public Settings.FeeSchedule feeSchedule = Settings.FeeSchedule.NONE;

    public boolean approvalRequested;

    /** The request that starts the saga, for the steps of its first commit. */
    public @Nullable Request request;

    /** Whether the operator submitted {@code request}. */
    public boolean startedByOperator;

    /** The payer, once its hold is settled. The settle entry follows the transfer's record, to which it points. */
    public @Nullable Account settledPayer;

    /** The shards that have yet to answer the present remote step. */
    public int pendingReplyCount;

    int slot = SlotTable.NO_SLOT;

    public Saga(TransferId id, SagaDefinition definition, String currency, long amount, byte[] details) {
        super(id, definition.getKind(), currency, amount, details);
        this.definition = definition;
    }

    public StepDefinition getCurrentStep() {
        return definition.getStep(stepIndex);
    }

    public long getHeldAmount() {
        return amount + fee;
    }

    /** Returns whether the saga is in flight and waits for a step of {@code kind}. */
    public boolean isWaitingFor(StepKind kind) {
        return !state.isTerminal() && getCurrentStep().kind() == kind;
    }

    /** Returns whether a reply that is on its way can tell who holds the payee. */
    public boolean isResolvingPayee() {
        return payeeParticipantId == Response.Transfer.UNKNOWN_PARTICIPANT && isWaitingFor(StepKind.REMOTE);
    }
}
