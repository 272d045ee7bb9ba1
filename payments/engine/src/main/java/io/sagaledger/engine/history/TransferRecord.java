package io.sagaledger.engine.history;

import io.sagaledger.engine.state.Stamp;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The short-lived working copy of what the history keeps of a transfer of any kind. */
public class TransferRecord {
    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    public final TransferId id;
    public final TransferKind kind;
    public final String currency;

    /** The encoded {@link SagaDetails}. */
    public final byte[] details;

    public long amount;

    /** 0 for a deposit or a fee sweep. */
    public long payer;

    /** 0 for a withdrawal. */
    public long payee;

    public int payerParticipantId = Response.Transfer.UNKNOWN_PARTICIPANT;
    public int payeeParticipantId = Response.Transfer.UNKNOWN_PARTICIPANT;
    public long deadlineMillis;
    public TransferState state = TransferState.APPROVING;
    public @Nullable Reason reason;

    /** The amount that is being or has been credited, and otherwise 0. */
    public long capturedAmount;

    /** The fee on {@code amount} while in flight, and the charged fee afterwards. */
    public long fee;

    private final @Nullable Stamp[] stampsByName = new Stamp[STEP_NAMES.length];

    public TransferRecord(TransferId id, TransferKind kind, String currency, long amount, byte[] details) {
        this.id = id;
        this.kind = kind;
        this.currency = currency;
        this.amount = amount;
        this.details = details;
    }

    public final @Nullable Stamp findStep(Step.Name name) {
        return stampsByName[name.ordinal()];
    }

    public final void setStep(Step.Name name, @Nullable Stamp stamp) {
        stampsByName[name.ordinal()] = stamp;
    }

    public final Stamp getFirstStep() {
        for (Stamp stamp : stampsByName) {
            if (stamp != null) {
                return stamp;
            }
        }
        throw new IllegalStateException("transfer id=%s has no step".formatted(id.toApiString()));
    }

    /** Returns the time of the latest step. */
    public final long getLastStepMillis() {
        long timeMillis = Long.MIN_VALUE;
        for (Stamp stamp : stampsByName) {
            timeMillis = stamp == null ? timeMillis : Math.max(timeMillis, stamp.timeMillis());
        }
        return timeMillis;
    }

    /** Returns whether this transfer was created with exactly {@code key} in the scope of {@code account}. */
    public final boolean hasKey(long account, String key) {
        return account == (payer == 0 ? payee : payer)
                && SagaDetails.decode(details).key().equals(key);
    }

    public final boolean isVisibleTo(Principal principal) {
        return kind.isVisibleTo(principal, payerParticipantId, payeeParticipantId, findStep(Step.Name.CREDIT) != null);
    }

    public final Response.Transfer toResponse() {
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
        List<Step> steps = new ArrayList<>(STEP_NAMES.length);
        for (Step.Name name : STEP_NAMES) {
            Stamp stamp = findStep(name);
            if (stamp != null) {
                steps.add(new Step(name, stamp.site(), stamp.epoch(), stamp.timeMillis()));
            }
        }
        return steps;
    }
}
