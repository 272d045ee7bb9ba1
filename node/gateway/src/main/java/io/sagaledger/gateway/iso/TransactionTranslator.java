package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.InvalidTransaction;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.StatusRequest;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes the transactions of one message as operations of the API, and turns their results into status reports. Confined to one event loop. */
public final class TransactionTranslator {
    private final Settings.Participant sender;
    private final IncomingMessage message;
    private final PaymentFinder finder;

    /** These two are null unless the message moves money. */
    private final @Nullable MessageValidity validity;

    private final @Nullable CreditTransferTranslator creditTransfers;
    private final RecallTranslator recalls;
    private final Supplier<Fields> fieldsFactory;

    /** {@code fieldsFactory} returns empty fields, which are valid until its next call. */
    public TransactionTranslator(
            SettingsCache settings,
            Settings.Participant sender,
            IncomingMessage message,
            MessageOptions options,
            Instant now,
            Supplier<Fields> fieldsFactory) {
        this.sender = sender;
        this.message = message;
        this.fieldsFactory = fieldsFactory;
        validity = message.type().movesMoney()
                ? MessageValidity.of(Objects.requireNonNull(message.creationTime()), settings.getNewest(), now)
                : null;
        finder =
                new PaymentFinder(settings, sender, message, fieldsFactory.get().getShardCount());
        creditTransfers = validity == null
                ? null
                : new CreditTransferTranslator(settings, sender, options, validity, fieldsFactory);
        recalls = new RecallTranslator(message, finder, fieldsFactory);
    }

    public IncomingMessage getMessage() {
        return message;
    }

    public @Nullable String getSenderBic() {
        return sender.delivery().bic();
    }

    /** If one operation executes {@code transaction}, as it does for a payment by IBAN, fills {@code fields} and returns it. */
    public @Nullable Operation translateDirectly(Transaction transaction, Fields fields) {
        if (transaction instanceof CreditTransfer transfer
                && creditTransfers != null
                && creditTransfers.isDirect(transfer)) {
            creditTransfers.fillFields(transfer, fields);
            return CreditTransferTranslator.CREATE_TRANSFER;
        }
        return null;
    }

    /** Returns the verdict that {@code transaction} is, if it needs no read of its payment. */
    public @Nullable SubmitVerdict findDirectVerdict(Transaction transaction) {
        if (!(transaction instanceof StatusReport report) || report.status() == PaymentStatus.PENDING) {
            return null;
        }
        TransferId id = finder.findTransferId(report.payment());
        return id != null && !finder.hasTwoIds(report.payment())
                ? createVerdict(report, id).withExpected(finder.createExpectation(report.payment()))
                : null;
    }

    /** Ends {@code call} with a transfer or a problem. It serves the transaction at {@code index} if that is not direct. */
    public void executeTransaction(int index, RouteCall call) {
        switch (message.transactions().get(index)) {
            case CreditTransfer transfer ->
                Objects.requireNonNull(creditTransfers).executeTransfer(transfer, call);
            case StatusReport report -> submitVerdict(report, call);
            case StatusRequest request -> new StatusRequestTranslator(finder).findStatus(request.payment(), call);
            case PaymentReturn _ ->
                new ReturnTranslator(message, index, Objects.requireNonNull(validity), finder, fieldsFactory, call)
                        .returnPayment();
            case RecallRequest request -> recalls.requestRecall(request, index, call);
            case RecallResolution resolution -> recalls.resolveRecall(resolution, index, call);
            case InvalidTransaction _ -> throw new IllegalArgumentException("an InvalidTransaction cannot be executed");
        }
    }

    private void submitVerdict(StatusReport report, RouteCall call) {
        if (report.status() == PaymentStatus.PENDING) {
            finder.findPayment(report.payment(), call, call::sendView);
        } else {
            finder.findPayment(
                    report.payment(), call, transfer -> call.submitRequest(createVerdict(report, transfer.id())));
        }
    }

    private static SubmitVerdict createVerdict(StatusReport report, TransferId id) {
        boolean approved = report.status() != PaymentStatus.REJECTED;
        return new SubmitVerdict(
                id,
                ApprovalRole.PAYEE,
                approved,
                SubmitVerdict.CURRENT_EPOCH,
                approved ? null : LedgerValues.toReasonCode(report.reason()),
                report.payment().txId());
    }

    public StatusReport reportTransfer(Transaction transaction, TransferView transfer) {
        PaymentReference payment = getReportedReference(transaction, false);
        boolean isAccepted = transaction instanceof RecallResolution || RecallTranslator.isOpenRecall(transfer);
        return isAccepted
                ? new StatusReport(
                        payment.withClearingReference(transfer.id().toApiString()), PaymentStatus.ACCEPTED, null)
                : LedgerValues.toStatusReport(payment, transfer);
    }

    public StatusReport reportProblem(Transaction transaction, Response.Problem problem) {
        return ReasonCodes.toStatusReport(getReportedReference(transaction, true), problem);
    }

    public StatusReport reportFault(InvalidTransaction transaction) {
        return new StatusReport(getReportedReference(transaction, true), PaymentStatus.REJECTED, transaction.reason());
    }

    /** A status that is not the payment's own names the sender's message, so that the rejection of a recall does not read as that of its payment. */
    private PaymentReference getReportedReference(Transaction transaction, boolean hasFailed) {
        PaymentReference payment = transaction.payment();
        boolean describesPayment =
                !hasFailed && (transaction instanceof StatusRequest || transaction instanceof StatusReport);
        return describesPayment ? payment : payment.withMessage(message.reference());
    }
}
