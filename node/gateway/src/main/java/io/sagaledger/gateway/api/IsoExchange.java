package io.sagaledger.gateway.api;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ResponseHead;
import io.sagaledger.gateway.iso.TransactionTranslator;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.json.TransferResult;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.OperationSource;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.RequestSubmitter;
import io.sagaledger.gateway.operation.RetryingSubmitter;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.InvalidTransaction;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.iso20022.write.MessageWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Admits and executes the transactions of one message in their order, and answers with one pacs.002 when all have ended. */
final class IsoExchange implements OperationSource {
    private static final ResponseHead HEAD = new ResponseHead(200, IsoEndpoint.CONTENT_TYPE, Map.of());
    private static final ResponseHead RETRY_HEAD =
            new ResponseHead(200, IsoEndpoint.CONTENT_TYPE, Map.of("retry-after", "1"));

    /** A transaction's values, its request, and its report as objects and as XML, without its details. */
    private static final int TRANSACTION_BYTES = 2 << 10;

    /** A larger message is a file, which yields to interactive work. */
    private static final int MAX_INTERACTIVE_COUNT = 100;

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final ParticipantQueue queue;
    private final RequestSource source;
    private final RetryingSubmitter retries;
    private final MemoryWaiter waiter;
    private final TransactionTranslator translator;
    private final List<Transaction> transactions;
    private final StatusReport[] reports;
    private int startedCount;
    private int endedCount;
    private boolean hasTemporaryError;

    IsoExchange(LoopContext context, ApiRequest request, TransactionTranslator translator) {
        this.context = context;
        this.translator = translator;
        exchange = request.exchange();
        credential = request.credential();
        queue = context.gateway().queues().getQueue(credential.principal());
        transactions = translator.getMessage().transactions();
        reports = new StatusReport[transactions.size()];
        if (reports.length == 1) {
            source = RequestSource.SINGLE_REQUEST;
        } else {
            source = reports.length <= MAX_INTERACTIVE_COUNT ? RequestSource.SMALL_BATCH : RequestSource.FILE;
        }
        retries = new RetryingSubmitter(
                context.backendClient().createSubmitter(source),
                context.eventLoop(),
                () -> exchange.isClosed() || !source.canWait());
        waiter = new MemoryWaiter(context, this::continueTransactions, queue, exchange.getMemory(), false);
    }

    /** Throws a 429 if the participant's memory has no room for the whole message. */
    void startTransactions() {
        long byteCount = 0;
        for (Transaction transaction : transactions) {
            byteCount += TRANSACTION_BYTES + 2L * getDetailBytes(transaction);
        }
        // A bank's own waiting payments must leave room for its verdicts, which end those of other banks.
        boolean takesReserve = translator.getMessage().type() != MessageType.STATUS_REPORT
                && queue.getOutstandingCount() > 0
                && !waiter.hasRoomForNewWork(byteCount);
        if (takesReserve || !exchange.getMemory().tryStartOperation(byteCount)) {
            throw MemoryWaiter.createRefusal();
        }
        continueTransactions();
    }

    private static int getDetailBytes(Transaction transaction) {
        return transaction instanceof CreditTransfer transfer
                ? transfer.details().getSizeBytes()
                : 0;
    }

    private void continueTransactions() {
        while (startedCount < reports.length) {
            if (!tryStartTransaction(startedCount)) {
                waiter.scheduleRetry();
                return;
            }
            waiter.resetDelay();
            startedCount++;
        }
    }

    /** Returns false if the transaction must wait for refused ones, or for the participant's limits. */
    private boolean tryStartTransaction(int index) {
        Transaction transaction = transactions.get(index);
        if (transaction instanceof InvalidTransaction invalid) {
            recordReport(index, translator.reportFault(invalid), ErrorCode.INVALID_REQUEST.getHttpStatus());
            return true;
        }
        if (exchange.isClosed() || credential.isRevoked(context.gateway().settings())) {
            recordResult(index, ApiException.of(Credential.INVALID_TOKEN));
            return true;
        }
        if (source.canWait() && (retries.hasWaitingRequests() || !queue.hasOperationCapacity())) {
            return false;
        }
        executeTransaction(index, transaction);
        return true;
    }

    private void executeTransaction(int index, Transaction transaction) {
        try {
            Fields fields = context.clearFields();
            Operation operation = translator.translateDirectly(transaction, fields);
            SubmitVerdict verdict = translator.findDirectVerdict(transaction);
            if (verdict != null) {
                context.executor().executeRow(this, index, verdict);
            } else if (operation != null) {
                context.executor().executeOperation(this, operation, fields, index, 0);
            } else {
                context.executor().executeCall(this, index, call -> translator.executeTransaction(index, call));
            }
        } catch (RuntimeException exception) {
            recordResult(index, Responder.describeFailure(exception));
        }
    }

    @Override
    public Exchange getExchange() {
        return exchange;
    }

    @Override
    public Principal getPrincipal() {
        return credential.principal();
    }

    @Override
    public ParticipantQueue getQueue() {
        return queue;
    }

    @Override
    public RequestSource getRequestSource() {
        return source;
    }

    @Override
    public RequestSubmitter getSubmitter() {
        return retries;
    }

    @Override
    public void onResult(long index, long reservedBytes, Result result) {
        queue.releaseOperations(1);
        recordResult((int) index, result);
    }

    private void recordResult(int index, Result result) {
        Transaction transaction = transactions.get(index);
        if (result instanceof TransferResult found) {
            recordReport(index, translator.reportTransfer(transaction, found.transfer()), result.getStatus());
            return;
        }
        // An overloaded site is the only other result of these operations.
        StatusReport report = translator.reportProblem(
                transaction, result instanceof ApiException problem ? problem.toProblem() : Backend.OVERLOADED);
        hasTemporaryError |= report.status() == PaymentStatus.PENDING;
        recordReport(index, report, result.getStatus());
    }

    private void recordReport(int index, StatusReport report, int httpStatus) {
        reports[index] = report;
        queue.recordResults(httpStatus, 1);
        context.gateway()
                .metrics()
                .getIsoMetrics()
                .recordTransaction(translator.getMessage().type(), report.status());
        if (++endedCount == reports.length) {
            sendReports();
        }
    }

    private void sendReports() {
        try {
            context.responder()
                    .sendDocument(
                            exchange,
                            hasTemporaryError ? RETRY_HEAD : HEAD,
                            MessageWriter.writeStatusReports(
                                    IsoEndpoint.createHeader(translator.getSenderBic()), Arrays.asList(reports)));
        } catch (RuntimeException exception) {
            context.responder().sendFailure(exchange, exception);
        }
        exchange.getMemory().endOperation();
    }
}
