package io.sagaledger.engine;

import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The short-lived working copy of a saga, deposit or withdrawal. Between log entries it is a row of {@link SagaTable}
 * while in flight, and a record of {@link TransferRecords} afterwards.
 */
final class Saga {
    static final int UNKNOWN_PARTICIPANT = -1;
    static final Settings.FeeSchedule NO_FEE = new Settings.FeeSchedule(0, 0);
    static final List<Step.Name> STEP_NAMES = List.of(Step.Name.values());

    final TransferId id;
    final TransferKind kind;
    final String currency;
    final long amount;
    /** The encoded {@link SagaDetails}. */
    final byte[] details;

    /** 0 for a deposit. */
    long payer;
    /** 0 for a withdrawal. */
    long payee;

    int payerParticipantId = UNKNOWN_PARTICIPANT;
    int payeeParticipantId = UNKNOWN_PARTICIPANT;
    long deadlineMillis;

    TransferState state = TransferState.HELD;

    @Nullable
    Reason reason;
    /** The amount that is being or has been credited, and otherwise 0. */
    long capturedAmount;
    /** The fee on {@code amount} while in flight, and the charged fee afterwards. */
    long fee;

    /** The schedule at the hold step. Like the next two fields, it is not kept in the history. */
    Settings.FeeSchedule feeSchedule = NO_FEE;

    boolean approvalRequested;
    int slot = SlotTable.NO_SLOT;

    /** By step ordinal, which is also the order of execution. */
    private final @Nullable Stamp[] steps = new Stamp[STEP_NAMES.size()];

    Saga(TransferId id, TransferKind kind, String currency, long amount, byte[] details) {
        this.id = id;
        this.kind = kind;
        this.currency = currency;
        this.amount = amount;
        this.details = details;
    }

    @Nullable
    Stamp findStep(Step.Name name) {
        return steps[name.ordinal()];
    }

    void setStep(Step.Name name, @Nullable Stamp stamp) {
        steps[name.ordinal()] = stamp;
    }

    Stamp getFirstStep() {
        for (Stamp stamp : steps) {
            if (stamp != null) {
                return stamp;
            }
        }
        throw new IllegalStateException("saga id=%s has no step".formatted(id.toApiString()));
    }

    long getHeldAmount() {
        return amount + fee;
    }

    /** Returns whether this saga was created with {@code key} in the scope of {@code account}. */
    boolean hasKey(long account, String key) {
        return account == (kind == TransferKind.DEPOSIT ? payee : payer)
                && SagaDetails.decode(details).key().equals(key);
    }

    Response.Transfer toResponse() {
        SagaDetails decoded = SagaDetails.decode(details);
        return new Response.Transfer(
                id,
                kind,
                decoded.key(),
                payer,
                payee,
                payerParticipantId,
                payeeParticipantId,
                amount,
                fee,
                currency,
                state,
                capturedAmount,
                reason,
                deadlineMillis,
                decoded.reference(),
                decoded.refundOf(),
                listSteps());
    }

    private List<Step> listSteps() {
        List<Step> executed = new ArrayList<>(steps.length);
        for (Step.Name name : STEP_NAMES) {
            Stamp stamp = findStep(name);
            if (stamp != null) {
                executed.add(new Step(name, stamp.site(), stamp.epoch(), stamp.timeMillis()));
            }
        }
        return executed;
    }
}
