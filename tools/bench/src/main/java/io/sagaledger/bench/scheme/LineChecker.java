package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.metrics.ViolationLog;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Checks each answer, request, notice and event when it arrives, and records it. Thread-safe. */
final class LineChecker {
    static final long UNKNOWN_DELAY = -1;

    /** Passes a receipt to the {@link #recordForeignReceipt} of the generator that sent the payment. */
    @FunctionalInterface
    interface ForeignReceiptSink {
        void addReceipt(int generatorIndex, ReceiptReport report);
    }

    private final SchemeConfig config;
    private final GeneratorGroup group;
    private final FeeSchedule fees;
    private final PaymentRecords records;
    private final ForeignReceiptSink foreignReceipts;
    private final ViolationLog violationLog;
    private final LongAdder receiptCount = new LongAdder();

    LineChecker(
            SchemeConfig config,
            FeeSchedule fees,
            PaymentRecords records,
            ForeignReceiptSink foreignReceipts,
            ViolationLog violationLog) {
        this.config = config;
        this.fees = fees;
        this.records = records;
        this.foreignReceipts = foreignReceipts;
        this.violationLog = violationLog;
        group = config.group();
    }

    /** Returns the delay that the payee's bank drew, or {@link #UNKNOWN_DELAY} until another generator's endpoint has reported it. */
    long findDelayNanos(PaymentReference reference) {
        PaymentRecords.Decision decision = records.findDecision(reference);
        if (decision != null) {
            return decision.delayNanos();
        }
        return config.getBank(reference.payeeBankIndex()).pulls() ? reference.computePullDelayNanos() : UNKNOWN_DELAY;
    }

    /** Records the request in a post to an endpoint, which has passed {@link #checkMessage}, and returns the payment's first decision. */
    PaymentRecords.Decision decidePostedRequest(
            PaymentReference reference, Result request, long nowNanos, long delayNanos) {
        PaymentRecords.Decision decision = records.putFirstDecision(reference, nowNanos, delayNanos);
        if (reference.generatorIndex() != group.index()) {
            var outcome = new Outcome(
                    Observation.ACKNOWLEDGED, Outcome.fromResult(request).idHash());
            foreignReceipts.addReceipt(
                    reference.generatorIndex(),
                    new ReceiptReport(
                            reference.workerIndex(),
                            reference.sequence(),
                            PaymentRecords.Receipt.REQUEST,
                            outcome,
                            true,
                            decision.delayNanos()));
        }
        return decision;
    }

    /** Records a line that another generator's bank has received about a payment of this one. */
    void recordForeignReceipt(ReceiptReport report) {
        if (report.delayNanos() > 0) {
            records.putForeignDelay(group.index(), report.workerIndex(), report.sequence(), report.delayNanos());
        }
        String expected = recordOwnReceipt(report);
        if (expected != null) {
            violationLog.addViolation("line at another generator: expected %s, got %s".formatted(expected, report));
        }
    }

    /** Returns the number of distinct lines that banks have received about this generator's payments. */
    long getReceiptCount() {
        return receiptCount.sum();
    }

    static boolean isDeclinedByBank(Result transfer) {
        return transfer.reason.equals("payee_declined") && transfer.reasonCode.equals(PaymentReference.DECLINE_CODE);
    }

    /** Checks a transfer in the answer to a payment, a read or a verdict. Returns null after a violation. */
    @Nullable
    PaymentReference checkAnswer(Result transfer, long nowNanos) {
        PaymentReference reference = PaymentReference.parseReference(transfer.reference);
        String expected = findTransferMismatch(reference, transfer, nowNanos);
        if (expected != null) {
            violationLog.addViolation("answer:  expected %s, got %s".formatted(expected, transfer));
            return null;
        }
        return reference;
    }

    /** Like {@link #checkAnswer} for a transaction of a pacs.002, which has no amounts. The payment's events have those. */
    @Nullable
    PaymentReference checkStatusReport(Result report, long nowNanos) {
        PaymentReference reference = PaymentReference.parseReference(report.reference);
        boolean completed = report.state == SagaState.COMPLETED;
        String expected = null;
        if (reference == null || !report.state.isTerminal()) {
            expected = "the request's EndToEndId, and ACSC or RJCT";
        } else if (completed || isDeclinedByBank(report)) {
            expected = findVerdictMismatch(reference, completed, nowNanos);
        }
        if (expected != null) {
            violationLog.addViolation("pacs.002: expected %s, got %s".formatted(expected, report));
            return null;
        }
        return reference;
    }

    /** Checks a request or a notice. Returns null after a violation, and for a line that an earlier run has left. */
    @Nullable
    PaymentReference checkMessage(Bank bank, Result message, long nowNanos) {
        PaymentReference reference = PaymentReference.parseReference(message.reference);
        if (reference != null && reference.runTag() != (int) group.runId()) {
            return null;
        }
        String expected = findMessageMismatch(bank, reference, message, nowNanos);
        if (expected != null) {
            violationLog.addViolation("message to bank=%s: expected %s, got %s".formatted(bank, expected, message));
            return null;
        }
        return reference;
    }

    /** An event may repeat only on a stream that has {@code resumed} from a cursor. */
    void checkEvent(Bank bank, Result transfer, boolean resumed, long nowNanos) {
        PaymentReference reference = PaymentReference.parseReference(transfer.reference);
        String expected = findTransferMismatch(reference, transfer, nowNanos);
        if (expected == null) {
            expected = recordEvent(bank, Objects.requireNonNull(reference), transfer, resumed);
        }
        if (expected != null) {
            violationLog.addViolation("event of bank=%s: expected %s, got %s".formatted(bank, expected, transfer));
        }
    }

    private @Nullable String findTransferMismatch(
            @Nullable PaymentReference reference, Result transfer, long nowNanos) {
        if (reference == null || !reference.matchesFields(transfer)) {
            return "the request's payer, payee, amount, reference and metadata";
        }
        if (!transfer.state.isTerminal()) {
            return "a terminal state";
        }
        boolean completed = transfer.state == SagaState.COMPLETED;
        if (completed
                && (transfer.capturedAmount != transfer.amount || transfer.fee != fees.computeFee(transfer.amount))) {
            return "the whole amount and fee=" + fees.computeFee(transfer.amount);
        }
        return completed || isDeclinedByBank(transfer) ? findVerdictMismatch(reference, completed, nowNanos) : null;
    }

    private @Nullable String findVerdictMismatch(PaymentReference reference, boolean approved, long nowNanos) {
        if (reference.isDeclined() == approved) {
            return approved ? "the decline of the payee's bank" : "the approval of the payee's bank";
        }
        if (!config.getBank(reference.payeeBankIndex()).roles().isOnlyReceiver(group.index())) {
            return null;
        }
        PaymentRecords.Decision decision = records.findDecision(reference);
        return decision == null || nowNanos - decision.dueNanos() < 0
                ? "no outcome before the verdict of the payee's bank"
                : null;
    }

    private @Nullable String findMessageMismatch(
            Bank bank, @Nullable PaymentReference reference, Result message, long nowNanos) {
        if (reference == null || !reference.matchesFields(message)) {
            return "the request's payer, payee, amount, reference and metadata";
        }
        if (reference.payeeBankIndex() != bank.index()) {
            return "a payment to this bank";
        }
        return switch (message.type) {
            case NONE -> "type=approve_credit, credited or cancel";
            case APPROVE_CREDIT ->
                recordMessage(reference, PaymentRecords.Receipt.REQUEST, Observation.ACKNOWLEDGED, message);
            case CANCEL -> recordMessage(reference, PaymentRecords.Receipt.NOTICE, Observation.COMPENSATED, message);
            case CREDITED -> {
                String expected = findVerdictMismatch(reference, true, nowNanos);
                yield expected != null
                        ? expected
                        : recordMessage(reference, PaymentRecords.Receipt.NOTICE, Observation.COMPLETED, message);
            }
        };
    }

    private @Nullable String recordMessage(
            PaymentReference reference, PaymentRecords.Receipt receipt, Observation observation, Result message) {
        return recordLine(
                reference,
                receipt,
                new Outcome(observation, Outcome.fromResult(message).idHash()),
                true);
    }

    private @Nullable String recordEvent(Bank bank, PaymentReference reference, Result transfer, boolean resumed) {
        Outcome outcome = Outcome.fromResult(transfer);
        String expected = null;
        if (reference.payerBankIndex() == bank.index()) {
            expected = recordLine(reference, PaymentRecords.Receipt.PAYER_EVENT, outcome, resumed);
        } else if (reference.payeeBankIndex() != bank.index()) {
            return "a payment from or to this bank";
        }
        return expected == null && reference.payeeBankIndex() == bank.index()
                ? recordLine(reference, PaymentRecords.Receipt.PAYEE_EVENT, outcome, resumed)
                : expected;
    }

    private @Nullable String recordLine(
            PaymentReference reference, PaymentRecords.Receipt receipt, Outcome outcome, boolean mayRepeat) {
        var report = new ReceiptReport(reference.workerIndex(), reference.sequence(), receipt, outcome, mayRepeat, 0);
        if (reference.generatorIndex() == group.index()) {
            return recordOwnReceipt(report);
        }
        foreignReceipts.addReceipt(reference.generatorIndex(), report);
        return null;
    }

    private @Nullable String recordOwnReceipt(ReceiptReport report) {
        PaymentRecords.Receipts earlier = records.addReceipt(
                group.index(), report.workerIndex(), report.sequence(), report.receipt(), report.outcome());
        if (earlier.contradicts(report.outcome())) {
            return "the id and the outcome of the earlier lines";
        }
        if (earlier.contains(report.receipt())) {
            return report.mayRepeat() ? null : "each transfer once on a stream that has not resumed";
        }
        receiptCount.increment();
        return null;
    }
}
