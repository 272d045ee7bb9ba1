package io.sagaledger.engine.table;

import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.replica.machine.EndpointCall;
import org.jspecify.annotations.Nullable;

/**
 * A call that the owner must make to the endpoint of the participant in {@code role}.
 *
 * @param payeeParticipantId is not positive in a line to the payer while it is unknown
 * @param description null in a notice of feature level 1 or 2
 */
public record ApprovalTask(
        Type type,
        ApprovalRole role,
        int payerParticipantId,
        int payeeParticipantId,
        TransferId id,
        long payer,
        long payee,
        long amount,
        long deadlineMillis,
        @Nullable Description description)
        implements EndpointCall {
    /** The longest line without a key of text, a reference or metadata. */
    private static final int FIXED_LINE_BYTES = 740;

    private static final int JSON_ESCAPE_BYTES = 6;
    private static final int TRANSACTION_ID_BYTES = 56;
    private static final int GROUP_FIELDS_BYTES = 64;
    private static final int ISO_FIELDS_BYTES = 192;

    /** Recall notices have their own queues, because they can go to the other role's endpoint. */
    private static final int RECALL_ENDPOINT_OFFSET = ApprovalRole.values().length;

    /** Likewise for the outcomes of a participant's own ISO 20022 messages. */
    private static final int SENDER_OUTCOME_ENDPOINT_INDEX = 2 * RECALL_ENDPOINT_OFFSET;

    public enum Type {
        /** Asks for a verdict. */
        REQUEST,
        /** Reports that the saga was compensated. */
        CANCEL_NOTICE,
        /** Reports that the saga has completed. */
        CREDIT_NOTICE,
        /** These three are notices for both sides of a recall. */
        RECALL_REQUESTED,
        RECALL_COMPLETED,
        RECALL_COMPENSATED
    }

    /**
     * The fields that the notices of feature levels 1 and 2 lack.
     *
     * @param verdictMillis for statistics: in a notice to a payee, the log time from the previous step to its verdict; otherwise 0
     */
    public record Description(
            TransferKind kind,
            long currencyNumber,
            @Nullable Reason reason,
            SagaDetails details,
            int verdictMillis) {}

    public static ApprovalTask createRequest(ApprovalRole role, TransferRecord transfer) {
        return new ApprovalTask(
                Type.REQUEST,
                role,
                transfer.getPayerParticipantId(),
                role == ApprovalRole.PAYEE
                        ? transfer.getPayeeParticipantId()
                        : transfer.getReportedPayeeParticipantId(),
                transfer.getId(),
                transfer.getPayer(),
                transfer.getPayee(),
                transfer.getAmount(),
                transfer.getDeadlineMillis(),
                new Description(
                        transfer.getKind(),
                        transfer.getCurrencyNumber(),
                        transfer.getReason(),
                        transfer.getDetails(),
                        0));
    }

    @Override
    public int participantId() {
        return role == ApprovalRole.PAYER ? payerParticipantId : payeeParticipantId;
    }

    @Override
    public boolean isNotice() {
        return type != Type.REQUEST;
    }

    public boolean isRecallNotice() {
        return description != null && description.kind() == TransferKind.RECALL;
    }

    /** Identifies a notice among those for {@code role}. It is the saga's sequence, unless the saga has a further notice. */
    public long getNoticeNumber() {
        return id.sequence() | (type == Type.RECALL_REQUESTED ? OutcomeNotices.RECALL_REQUEST_FLAG : 0);
    }

    @Override
    public long getNoticeId() {
        return OutcomeNotices.toKey(role, getNoticeNumber());
    }

    /** Returns whether this is the outcome of an ISO 20022 message, which its sender gets whether or not it approves debits. */
    public boolean isSenderOutcome() {
        IsoData iso =
                description == null ? null : description.details().attributes().iso();
        return iso != null && iso.notifiesPayer() && role == ApprovalRole.PAYER && isNotice() && !isRecallNotice();
    }

    /** Returns the role whose endpoint or streams get this call, or null if {@code participant} has none for it. */
    public @Nullable ApprovalRole findEndpointRole(Settings.Participant participant) {
        if (isRecallNotice() || isSenderOutcome()) {
            return participant.findRecallEndpoint(role);
        }
        boolean readsOwnOutcomes =
                role == ApprovalRole.PAYER && participant.delivery().iso20022();
        return participant.approvesRole(role) || readsOwnOutcomes ? role : null;
    }

    @Override
    public int estimateBytes() {
        if (description == null) {
            return FIXED_LINE_BYTES;
        }
        SagaDetails details = description.details();
        return FIXED_LINE_BYTES
                + estimateTextBytes(details.key().text())
                + (details.attributes().hasTransactionId()
                        ? TRANSACTION_ID_BYTES + estimateTextBytes(details.key().text())
                        : 0)
                + estimateTextBytes(details.reference())
                + (details.attributes().group() == null ? 0 : GROUP_FIELDS_BYTES)
                + details.attributes().metadata().estimateJsonBytes()
                + estimateIsoBytes(details.attributes().iso());
    }

    /** Covers the summary in JSON. Only streams carry documents, and they have no limit on a batch of lines. */
    private static int estimateIsoBytes(@Nullable IsoData iso) {
        return iso == null ? 0 : ISO_FIELDS_BYTES + JSON_ESCAPE_BYTES * iso.paymentDetails().length;
    }

    private static int estimateTextBytes(@Nullable String text) {
        return text == null ? 0 : JSON_ESCAPE_BYTES * text.length();
    }

    @Override
    public int getEndpointIndex() {
        return computeEndpointIndex(role, isRecallNotice(), isSenderOutcome());
    }

    static int computeEndpointIndex(ApprovalRole role, boolean isRecallNotice, boolean isSenderOutcome) {
        if (isRecallNotice) {
            return RECALL_ENDPOINT_OFFSET + role.getCode();
        }
        return isSenderOutcome ? SENDER_OUTCOME_ENDPOINT_INDEX : role.getCode();
    }
}
