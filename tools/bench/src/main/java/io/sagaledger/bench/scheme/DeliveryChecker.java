package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.metrics.ViolationLog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Checks after the load that the banks got every notice and event that the outcomes imply, and none about another payment. */
final class DeliveryChecker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final GeneratorGroup group;
    private final PaymentRecords records;
    private final LineChecker lines;
    private final ViolationLog violationLog;
    private final Duration idleTimeout;

    private long lastReceiptCount = -1;
    private long lastReceiptNanos;

    /** A missing line is a violation once no bank has received a new one for {@code idleTimeout}. */
    DeliveryChecker(
            GeneratorGroup group,
            PaymentRecords records,
            LineChecker lines,
            ViolationLog violationLog,
            Duration idleTimeout) {
        this.group = group;
        this.records = records;
        this.lines = lines;
        this.violationLog = violationLog;
        this.idleTimeout = idleTimeout;
    }

    /** The outcome must be final: that of the answer or, without one, of the lookup. */
    void checkPayment(int workerIndex, long sequence, Outcome outcome) throws InterruptedException {
        PaymentRecords.Receipts receipts;
        PaymentRecords.Receipt missing;
        do {
            receipts = records.getReceipts(group.index(), workerIndex, sequence);
            missing = findMissingReceipt(receipts, outcome);
        } while (missing != null && waitForLines());
        if (missing != null) {
            reportViolation(workerIndex, sequence, outcome, "no bank got its " + missing);
        } else if (!outcome.observation().provesExistence() && !receipts.isEmpty()) {
            reportViolation(workerIndex, sequence, outcome, "a bank got a line about it, although it does not exist");
        } else if (receipts.contradicts(outcome)) {
            reportViolation(workerIndex, sequence, outcome, "a bank got a line with another id or outcome");
        }
    }

    /** A payment can end without reaching the payee's bank, which then learns nothing of it. */
    private static PaymentRecords.@Nullable Receipt findMissingReceipt(
            PaymentRecords.Receipts receipts, Outcome outcome) {
        if (!outcome.observation().isTerminal()) {
            return null;
        }
        if (!receipts.contains(PaymentRecords.Receipt.PAYER_EVENT)) {
            return PaymentRecords.Receipt.PAYER_EVENT;
        }
        if (!receipts.contains(PaymentRecords.Receipt.REQUEST)) {
            return outcome.observation() == Observation.COMPLETED ? PaymentRecords.Receipt.REQUEST : null;
        }
        if (!receipts.contains(PaymentRecords.Receipt.NOTICE)) {
            return PaymentRecords.Receipt.NOTICE;
        }
        return receipts.contains(PaymentRecords.Receipt.PAYEE_EVENT) ? null : PaymentRecords.Receipt.PAYEE_EVENT;
    }

    /** Returns false, without waiting, once the banks have been idle for the timeout. */
    private boolean waitForLines() throws InterruptedException {
        long receiptCount = lines.getReceiptCount();
        if (receiptCount != lastReceiptCount) {
            lastReceiptCount = receiptCount;
            lastReceiptNanos = System.nanoTime();
        }
        if (System.nanoTime() - lastReceiptNanos >= idleTimeout.toNanos()) {
            return false;
        }
        Thread.sleep(POLL_INTERVAL);
        return true;
    }

    private void reportViolation(int workerIndex, long sequence, Outcome outcome, String problem) {
        violationLog.addViolation("payment with worker=%d sequence=%d is %s, but %s"
                .formatted(workerIndex, sequence, outcome.observation(), problem));
    }
}
