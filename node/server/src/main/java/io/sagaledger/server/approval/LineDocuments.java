package io.sagaledger.server.approval;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.CurrencyExponents;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.OutgoingHeader;
import io.sagaledger.iso20022.PaymentDetails;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.schema.SimpleTypes;
import io.sagaledger.iso20022.write.MessageWriter;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the ISO 20022 message of a line. Each has one transaction, and the same {@code MsgId} whenever it is repeated. */
final class LineDocuments {
    private static final StatusReason ACCEPTED_RECALL = new StatusReason("FOCR", null);

    private final ApprovalTask task;
    private final ApprovalTask.Description description;
    private final SagaDetails details;
    private final Settings settings;
    private final Amount amount;

    private LineDocuments(ApprovalTask task, ApprovalTask.Description description, Settings settings, String currency) {
        this.task = task;
        this.description = description;
        this.settings = settings;
        details = description.details();
        amount = new Amount(task.amount(), currency);
    }

    /** Returns null unless the line's participant has chosen ISO 20022, and a message exists for the line and its currency. */
    static byte @Nullable [] writeDocument(ApprovalTask task, ApprovalTask.Description description, Settings settings) {
        Settings.Participant receiver = settings.participantsById().get(task.participantId());
        if (receiver == null || !receiver.delivery().iso20022()) {
            return null;
        }
        String currency = CurrencyCodes.toCode(description.currencyNumber());
        return CurrencyExponents.getExponent(currency) == CurrencyExponents.UNDEFINED
                ? null
                : new LineDocuments(task, description, settings, currency).writeMessage();
    }

    /** The payer of a recall is the bank that decides it. */
    private byte @Nullable [] writeMessage() {
        boolean isForPayer = task.role() == ApprovalRole.PAYER;
        return switch (task.type()) {
            case REQUEST -> {
                if (isForPayer) {
                    yield null;
                }
                yield details.refundOf() == null ? writeCreditTransfer() : writeReturn("", createSenderReason());
            }
            case CREDIT_NOTICE, CANCEL_NOTICE -> writeOutcome();
            case RECALL_REQUESTED ->
                isForPayer || task.payerParticipantId() == task.payeeParticipantId() ? writeRecallRequest() : null;
            case RECALL_COMPLETED -> isForPayer ? writeOutcome() : writeReturn(getOutcomePrefix(), ACCEPTED_RECALL);
            case RECALL_COMPENSATED -> writeRecallRejection();
        };
    }

    private byte[] writeRecallRequest() {
        long originalAmount =
                Objects.requireNonNull(details.attributes().recalled()).capturedAmount();
        var request = new RecallRequest(
                createReference().withAmount(new Amount(originalAmount, amount.currency())),
                task.id().toApiString(),
                createSenderReason());
        return MessageWriter.writeRecallRequests(
                createHeader("", findBic(task.payeeParticipantId())), List.of(request));
    }

    private byte[] writeRecallRejection() {
        StatusReason reason = ReasonCodes.toRecallRejectionReason(Objects.requireNonNull(description.reason()));
        var resolution = new RecallResolution(
                createReference(),
                task.id().toApiString(),
                RecallResolution.Status.REJECTED,
                new StatusReason(
                        Objects.requireNonNullElse(details.attributes().decisionReasonCode(), reason.code()),
                        reason.text()));
        return MessageWriter.writeRecallResolutions(
                createHeader(getOutcomePrefix(), findBic(task.payerParticipantId())), List.of(resolution));
    }

    /** Gives the outcomes for the debtor's and the creditor's bank other message ids than the request. */
    private String getOutcomePrefix() {
        return task.role() == ApprovalRole.PAYER ? "D-" : "C-";
    }

    private byte[] writeCreditTransfer() {
        IsoData iso = details.attributes().iso();
        var transfer = new CreditTransfer(
                createReference(),
                amount,
                new AccountId(AccountId.Scheme.OTHER, Long.toString(task.payer())),
                new AccountId(AccountId.Scheme.OTHER, Long.toString(task.payee())),
                findBic(task.payeeParticipantId()),
                iso == null
                        ? PaymentDetails.ofRemittance(Objects.requireNonNullElse(details.reference(), ""))
                        : PaymentDetails.copyOf(iso.paymentDetails(), 0, iso.paymentDetails().length));
        return MessageWriter.writeCreditTransfers(
                createHeader("", findBic(task.payerParticipantId())), List.of(transfer));
    }

    private byte[] writeReturn(String idPrefix, StatusReason reason) {
        var paymentReturn = new PaymentReturn(createReference(), task.id().toApiString(), amount, reason);
        return MessageWriter.writeReturns(
                createHeader(idPrefix, findBic(task.payerParticipantId())), List.of(paymentReturn));
    }

    private byte[] writeOutcome() {
        Reason reason = description.reason();
        PaymentReference payment = createReference();
        if (details.refundOf() != null) {
            // The status is that of the return, so it must not name the original's message and id.
            String id = task.id().toApiString();
            payment = new PaymentReference(
                    new MessageReference(id, MessageType.PAYMENT_RETURN.getDefinition()),
                    null,
                    payment.endToEndId(),
                    id,
                    null,
                    id,
                    null);
        }
        var report = reason == null
                ? new StatusReport(payment, PaymentStatus.SETTLED, null)
                : new StatusReport(
                        payment, PaymentStatus.REJECTED, LedgerValues.toStatusReason(reason, details.attributes()));
        return MessageWriter.writeStatusReports(createHeader(getOutcomePrefix(), null), List.of(report));
    }

    private PaymentReference createReference() {
        int debtorAgentId = details.refundOf() == null ? task.payerParticipantId() : task.payeeParticipantId();
        return LedgerValues.toReference(task.id(), details, task.role(), findBic(debtorAgentId));
    }

    private StatusReason createSenderReason() {
        String code = details.attributes().refundReasonCode();
        return new StatusReason(code != null ? code : ReasonCodes.UNSPECIFIED, details.reference());
    }

    private OutgoingHeader createHeader(String idPrefix, @Nullable String senderBic) {
        return new OutgoingHeader(formatMessageId(idPrefix), Instant.now(), senderBic, findBic(task.participantId()));
    }

    /** After a generation, a transfer id can leave no room for {@code idPrefix}. Components of a fixed width need no separators. */
    private String formatMessageId(String idPrefix) {
        TransferId id = task.id();
        String messageId = idPrefix + id.toApiString();
        return idPrefix.isEmpty() || SimpleTypes.TEXT_35.validator().test(messageId)
                ? messageId
                : "%c%03x%015x%016x".formatted(idPrefix.charAt(0), id.shard(), id.sequence(), id.keyHash());
    }

    private @Nullable String findBic(int participantId) {
        Settings.Participant participant = settings.participantsById().get(participantId);
        return participant == null ? null : participant.delivery().bic();
    }
}
