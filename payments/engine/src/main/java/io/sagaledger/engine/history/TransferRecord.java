package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Row;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.Step;
import io.sagaledger.model.StepStamps;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A transfer of any kind, as the typed view of a private {@link TransferRow}. */
public class TransferRecord {
    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    /** The length of encoded {@link SagaDetails} that have only a UUID. */
    private static final int PLAIN_DETAILS_BYTES = 19;

    protected final long[] values = new long[TransferRow.getColumnCount(STEP_NAMES.length)];

    /** The encoded {@link SagaDetails}, or null if they are only a UUID key, which the row holds. */
    protected byte @Nullable [] details;

    protected int shard;

    protected TransferRecord() {}

    /** Creates a transfer without parties, key or steps. */
    public TransferRecord(TransferId id, TransferKind kind, String currency, long amount) {
        initializeFields(id, kind, CurrencyCodes.toNumber(currency), amount);
    }

    protected final void initializeFields(TransferId id, TransferKind kind, long currencyNumber, long amount) {
        Arrays.fill(values, 0);
        details = null;
        shard = id.shard();
        TransferRow.SEQUENCE.set(values, id.sequence());
        TransferRow.KEY_HASH.set(values, id.keyHash());
        TransferRow.KIND.set(values, kind.getCode());
        TransferRow.CURRENCY.set(values, currencyNumber);
        setAmount(amount);
        setState(TransferState.APPROVING);
        setPayerParticipantId(Response.Transfer.UNKNOWN_PARTICIPANT);
        setPayeeParticipantId(Response.Transfer.UNKNOWN_PARTICIPANT);
    }

    public final TransferId getId() {
        return new TransferId(shard, getSequence(), getKeyHash());
    }

    public final long getSequence() {
        return TransferRow.SEQUENCE.get(values);
    }

    public final long getKeyHash() {
        return TransferRow.KEY_HASH.get(values);
    }

    public final TransferKind getKind() {
        return TransferKind.CODES.get((int) TransferRow.KIND.get(values));
    }

    public final long getCurrencyNumber() {
        return TransferRow.CURRENCY.get(values);
    }

    public final String getCurrency() {
        return CurrencyCodes.toCode(getCurrencyNumber());
    }

    public final long getAmount() {
        return TransferRow.AMOUNT.get(values);
    }

    public final void setAmount(long amount) {
        TransferRow.AMOUNT.set(values, amount);
    }

    /** Returns 0 for a deposit or a fee sweep. */
    public final long getPayer() {
        return TransferRow.PAYER.get(values);
    }

    public final void setPayer(long payer) {
        TransferRow.PAYER.set(values, payer);
    }

    /** Returns 0 for a withdrawal. */
    public final long getPayee() {
        return TransferRow.PAYEE.get(values);
    }

    public final void setPayee(long payee) {
        TransferRow.PAYEE.set(values, payee);
    }

    public final int getPayerParticipantId() {
        return (int) TransferRow.PAYER_PARTICIPANT_ID.get(values);
    }

    public final void setPayerParticipantId(int payerParticipantId) {
        TransferRow.PAYER_PARTICIPANT_ID.set(values, payerParticipantId);
    }

    public final int getPayeeParticipantId() {
        return (int) TransferRow.PAYEE_PARTICIPANT_ID.get(values);
    }

    public final void setPayeeParticipantId(int payeeParticipantId) {
        TransferRow.PAYEE_PARTICIPANT_ID.set(values, payeeParticipantId);
    }

    public final int getParticipantId(ApprovalRole role) {
        return role == ApprovalRole.PAYER ? getPayerParticipantId() : getPayeeParticipantId();
    }

    public final boolean isApprovalRequested(ApprovalRole role) {
        return (role == ApprovalRole.PAYER
                        ? TransferRow.APPROVAL_REQUESTED.get(values)
                        : TransferRow.CREDIT_APPROVAL_REQUESTED.get(values))
                != 0;
    }

    /** Returns whether outputs show that the payee's participant was asked. */
    protected boolean isCreditApprovalReported() {
        return isApprovalRequested(ApprovalRole.PAYEE);
    }

    public final void markApprovalRequested(ApprovalRole role) {
        (role == ApprovalRole.PAYER ? TransferRow.APPROVAL_REQUESTED : TransferRow.CREDIT_APPROVAL_REQUESTED)
                .set(values, 1);
    }

    public final long getDeadlineMillis() {
        return TransferRow.DEADLINE_MILLIS.get(values);
    }

    public final void setDeadlineMillis(long deadlineMillis) {
        TransferRow.DEADLINE_MILLIS.set(values, deadlineMillis);
    }

    /** Returns the amount that is being or has been credited, and otherwise 0. */
    public final long getCapturedAmount() {
        return TransferRow.CAPTURED_AMOUNT.get(values);
    }

    public final void setCapturedAmount(long capturedAmount) {
        TransferRow.CAPTURED_AMOUNT.set(values, capturedAmount);
    }

    /** Returns the fee on the whole amount while in flight, and the charged fee afterwards. */
    public final long getFee() {
        return TransferRow.FEE.get(values);
    }

    /** Returns the fee that a response shows. */
    protected long getReportedFee() {
        return getFee();
    }

    public final void setFee(long fee) {
        TransferRow.FEE.set(values, fee);
    }

    public final int getWindow() {
        return (int) TransferRow.WINDOW.get(values);
    }

    public final void setWindow(int window) {
        TransferRow.WINDOW.set(values, window);
    }

    /** The stamp of a transfer in flight is provisional, because its payee's shard can refuse it. */
    private int getReportedWindow() {
        return getState().isTerminal() ? getWindow() : SettlementWindow.NONE;
    }

    public final TransferState getState() {
        return TransferState.CODES.get((int) TransferRow.STATE.get(values));
    }

    public final void setState(TransferState state) {
        TransferRow.STATE.set(values, state.getCode());
    }

    public final @Nullable Reason getReason() {
        int number = (int) TransferRow.REASON.get(values);
        return number == 0 ? null : Reason.CODES.get(number - 1);
    }

    public final void setReason(@Nullable Reason reason) {
        TransferRow.REASON.set(values, reason == null ? 0 : reason.getCode() + 1);
    }

    public final SagaDetails getDetails() {
        return decodeDetails(details);
    }

    private SagaDetails decodeDetails(byte @Nullable [] encoded) {
        return encoded != null
                ? SagaDetails.decode(encoded)
                : new SagaDetails(
                        new PackedKey(
                                TransferRow.KEY_HIGH_BITS.get(values), TransferRow.KEY_LOW_BITS.get(values), null),
                        null,
                        null);
    }

    /** Like {@code getDetails().key()}, but decodes no other detail. */
    public final PackedKey getKey() {
        return details == null ? getDetails().key() : PackedKey.readFrom(new ByteReader(details));
    }

    /** Returns the details that the row does not hold. The caller must not modify them. */
    public final byte @Nullable [] getEncodedDetails() {
        return details;
    }

    public final void setDetails(SagaDetails newDetails) {
        PackedKey key = newDetails.key();
        boolean fitsInRow = newDetails.fitsInRow();
        TransferRow.KEY_HIGH_BITS.set(values, fitsInRow ? key.highBits() : 0);
        TransferRow.KEY_LOW_BITS.set(values, fitsInRow ? key.lowBits() : 0);
        details = fitsInRow ? null : newDetails.encode();
    }

    /** Records the {@code reason_code} of a verdict or a reject. Does nothing if {@code reasonCode} is null, and the first one stays. */
    public final void setDecisionReasonCode(@Nullable String reasonCode) {
        if (reasonCode == null) {
            return;
        }
        SagaDetails current = getDetails();
        if (current.attributes().decisionReasonCode() == null) {
            setDetails(current.withAttributes(current.attributes().withDecisionReasonCode(reasonCode)));
        }
    }

    /** Decodes only the key. */
    public final boolean hasTransactionId(String transactionId) {
        return details != null
                && SagaDetails.hasTransactionId(details)
                && getKey().toString().equals(transactionId);
    }

    /** Returns whether the payer's participant gets a notice of any outcome. */
    public final boolean notifiesPayer() {
        return details != null && SagaDetails.notifiesPayer(details);
    }

    /** Drops the parties and the remittance of a transfer that ends, so that neither its notices nor the history have them. */
    public final void removePaymentDetails() {
        if (details != null && SagaDetails.hasPaymentDetails(details)) {
            SagaDetails current = getDetails();
            IsoData iso = Objects.requireNonNull(current.attributes().iso());
            setDetails(current.withAttributes(current.attributes().withIso(iso.withoutPaymentDetails())));
        }
    }

    /** Like {@link #getDetailBytes}, after {@link #removePaymentDetails}. */
    public final int getRetainedDetailBytes() {
        IsoData iso = details != null && SagaDetails.hasPaymentDetails(details)
                ? getDetails().attributes().iso()
                : null;
        return getDetailBytes() - (iso == null ? 0 : iso.paymentDetails().length);
    }

    /** Returns the encoded details that a response shows. */
    protected byte @Nullable [] getReportedDetails() {
        return details;
    }

    /** Returns {@link #getEncodedDetails} with the mark of a transfer that lacks the claim of its transaction id. */
    protected final byte[] encodeUnclaimedDetails() {
        SagaDetails current = getDetails();
        return current.withAttributes(current.attributes().withTransactionIdState(TransactionIdState.UNCLAIMED))
                .encode();
    }

    /** Returns the length of the encoded {@link #getDetails}. */
    public final int getDetailBytes() {
        return details == null ? PLAIN_DETAILS_BYTES : details.length;
    }

    public final boolean hasStep(Step.Name name) {
        return getStampNumber(name) != 0;
    }

    public final @Nullable Stamp findStep(Step.Name name) {
        int number = getStampNumber(name);
        return number == 0 ? null : getStamp(number - 1);
    }

    /** Records a step. Consecutive steps of one commit share a stamp. */
    public final void setStep(Step.Name name, Stamp stamp) {
        int count = (int) TransferRow.STAMP_COUNT.get(values);
        int end = TransferRow.getColumnCount(count);
        if (count == 0 || values[end - 2] != stamp.packOwner() || values[end - 1] != stamp.timeMillis()) {
            values[end] = stamp.packOwner();
            values[end + 1] = stamp.timeMillis();
            TransferRow.STAMP_COUNT.set(values, ++count);
        }
        int shift = StepStamps.NUMBER_BITS * name.getCode();
        TransferRow.STAMP_NUMBERS.set(
                values,
                (TransferRow.STAMP_NUMBERS.get(values) & ~(StepStamps.NUMBER_MASK << shift)) | ((long) count << shift));
    }

    /** Returns this completed transfer as it would be if it still waited for its credit. */
    public final TransferRecord copyAsCrediting() {
        var copy = new TransferRecord();
        System.arraycopy(values, 0, copy.values, 0, values.length);
        copy.details = details;
        copy.shard = shard;
        copy.setState(TransferState.CREDITING);
        long removedNumbers = getStampMask(Step.Name.CREDIT) | getStampMask(Step.Name.SETTLE);
        TransferRow.STAMP_NUMBERS.set(copy.values, TransferRow.STAMP_NUMBERS.get(values) & ~removedNumbers);
        return copy;
    }

    private static long getStampMask(Step.Name name) {
        return StepStamps.NUMBER_MASK << (StepStamps.NUMBER_BITS * name.getCode());
    }

    /** Returns the stamp of the step {@code recall}, or else of the recorded step with the lowest code. A reused credit can be older and recorded before it. */
    public final Stamp getFirstStep() {
        long numbers = TransferRow.STAMP_NUMBERS.get(values);
        if (numbers == 0) {
            throw new IllegalStateException("transfer id=%s has no step".formatted(getId().toApiString()));
        }
        if (hasStep(Step.Name.RECALL)) {
            return getStamp(getStampNumber(Step.Name.RECALL) - 1);
        }
        int code = Long.numberOfTrailingZeros(numbers) / StepStamps.NUMBER_BITS;
        return getStamp(getStampNumber(Step.Name.CODES.get(code)) - 1);
    }

    /** Returns the time of the latest step. */
    public final long getLastStepMillis() {
        long timeMillis = Long.MIN_VALUE;
        for (int index = 0; index < TransferRow.STAMP_COUNT.get(values); index++) {
            timeMillis = Math.max(timeMillis, getStamp(index).timeMillis());
        }
        return timeMillis;
    }

    /** Returns the log time at which this terminal transfer ended. The stamp of a credit can be later, because it is another shard's. */
    final long getEndMillis() {
        Stamp end = findStep(hasStep(Step.Name.SETTLE) ? Step.Name.SETTLE : Step.Name.RELEASE);
        return end == null ? getLastStepMillis() : end.timeMillis();
    }

    /** Adds this completed payment to {@code positions}. */
    public final void addToPositions(PositionTable positions) {
        // A credit that a recovery of level 2 listed names no participant, and counts for the operator.
        positions.addPayment(
                getPayerParticipantId(),
                Math.max(0, getPayeeParticipantId()),
                getCurrencyNumber(),
                getCapturedAmount(),
                getFee());
    }

    public final TransferTerms toTerms() {
        // Only the retry of a missing debit completes a hold without an accept, and it holds just the captured amount.
        boolean heldCapturedAmount =
                getKind() == TransferKind.HOLD && getState() == TransferState.COMPLETED && !hasStep(Step.Name.ACCEPT);
        long amount = heldCapturedAmount ? getCapturedAmount() : getAmount();
        return new TransferTerms(
                getId(),
                getPayer(),
                getPayee(),
                getKind() == TransferKind.RECALL ? TransferTerms.FREE_OF_FEES : amount,
                getCapturedAmount(),
                getState().isTerminal(),
                getDetails().reference());
    }

    /** Returns whether this transfer was created with exactly {@code key} in the scope of {@code account}. */
    public final boolean hasKey(long account, PackedKey key) {
        if (account != (getPayer() == 0 || getKind() == TransferKind.DEPOSIT ? getPayee() : getPayer())
                || getKind() == TransferKind.RECALL) {
            return false;
        }
        SagaDetails decoded = getDetails();
        // Every leg shows the key of its group, but only the first one is found by it.
        GroupMembership group = decoded.attributes().group();
        return decoded.key().equals(key) && (group == null || group.legIndex() == 0);
    }

    public final boolean isRecallOf(TransferId original) {
        return getKind() == TransferKind.RECALL && original.equals(getDetails().refundOf());
    }

    public final int getRequesterId() {
        return getKind().selectRequesterId(getPayerParticipantId(), getPayeeParticipantId());
    }

    public final boolean isVisibleTo(Principal principal) {
        return getKind()
                .isVisibleTo(
                        principal,
                        getPayerParticipantId(),
                        getPayeeParticipantId(),
                        hasStep(Step.Name.CREDIT) || isCreditApprovalReported());
    }

    public final Response.Transfer toResponse() {
        SagaDetails decoded = decodeDetails(getReportedDetails());
        return new Response.Transfer(
                getId(),
                getKind(),
                decoded.key(),
                getPayer(),
                getPayee(),
                getPayerParticipantId(),
                getReportedPayeeParticipantId(),
                getAmount(),
                getReportedFee(),
                getCurrency(),
                getState(),
                getCapturedAmount(),
                getReason(),
                getDeadlineMillis(),
                decoded.reference(),
                decoded.refundOf(),
                StepStamps.listSteps(
                        TransferRow.STAMP_NUMBERS.get(values), new Row(values, 0), TransferRow.getColumnCount(0)),
                decoded.attributes(),
                isCreditApprovalReported(),
                getReportedWindow());
    }

    /** Like {@link #toResponse}, as a {@link TransferResponseRow}. */
    public final void writeResponse(ResponseRow target) {
        TransferResponseRow.startRow(
                target, TransferRow.STAMP_NUMBERS.get(values), values, TransferRow.getColumnCount(0), (int)
                        TransferRow.STAMP_COUNT.get(values));
        TransferResponseRow.setIdentity(target, shard, getSequence(), getKeyHash(), getKind());
        TransferResponseRow.setDetails(
                target,
                TransferRow.KEY_HIGH_BITS.get(values),
                TransferRow.KEY_LOW_BITS.get(values),
                getReportedDetails());
        TransferResponseRow.setParties(
                target, getPayer(), getPayee(), getPayerParticipantId(), getReportedPayeeParticipantId());
        TransferResponseRow.setAmounts(target, getCurrencyNumber(), getAmount(), getReportedFee(), getCapturedAmount());
        TransferResponseRow.setProgress(
                target, getState(), getReason(), isCreditApprovalReported(), getDeadlineMillis(), getReportedWindow());
    }

    /** Returns {@link Response.Transfer#UNKNOWN_PARTICIPANT} until the saga has reached its payee. */
    public final int getReportedPayeeParticipantId() {
        return hasOnlyAttestedPayee() ? Response.Transfer.UNKNOWN_PARTICIPANT : getPayeeParticipantId();
    }

    /** Returns whether this is a transfer that has not reached its payee, so that at most an attestation names the payee's participant. */
    private boolean hasOnlyAttestedPayee() {
        if (getKind() != TransferKind.TRANSFER
                || hasStep(Step.Name.CREDIT)
                || isCreditApprovalReported()
                || (details != null && getDetails().attributes().group() != null)) {
            return false;
        }
        return switch (getReason()) {
            case PAYEE_CLOSED, PAYEE_SUSPENDED, PAYEE_DECLINED, CURRENCY_MISMATCH -> false;
            case null, default -> true;
        };
    }

    private int getStampNumber(Step.Name name) {
        return StepStamps.getNumber(TransferRow.STAMP_NUMBERS.get(values), name);
    }

    private Stamp getStamp(int index) {
        int column = TransferRow.getColumnCount(index);
        return Stamp.fromPackedOwner(values[column], values[column + 1]);
    }
}
