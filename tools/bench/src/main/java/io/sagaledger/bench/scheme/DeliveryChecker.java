package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.metrics.ViolationLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks after the load that the banks got every notice and event that the outcomes imply, and none about another payment. */
final class DeliveryChecker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final GeneratorGroup group;
    private final PaymentRecords records;
    private final LineChecker lines;
    private final ViolationLog violationLog;
    private final Duration idleTimeout;

    /** By the generator of the payer's bank: the events that it must get. */
    private final List<EventDigest> expectedDigests;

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
        expectedDigests = Stream.generate(EventDigest::new).limit(group.count()).toList();
    }

    /** The outcome must be final: that of the answer or, without one, of the lookup. */
    void checkPayment(int workerIndex, long sequence, Bank payerBank, Outcome outcome) throws InterruptedException {
        boolean ownsPayer = payerBank.generatorIndex() == group.index();
        if (outcome.observation().isTerminal() && !ownsPayer) {
            expectedDigests.get(payerBank.generatorIndex()).addEvent(workerIndex, sequence, outcome);
        }
        PaymentRecords.Receipts receipts;
        PaymentRecords.Receipt missing;
        do {
            receipts = records.getReceipts(group.index(), workerIndex, sequence);
            missing = findMissingReceipt(receipts, outcome, ownsPayer);
        } while (missing != null && waitForLines());
        if (missing != null) {
            reportViolation(workerIndex, sequence, outcome, "no bank got its " + missing);
        } else if (!outcome.observation().provesExistence() && !receipts.isEmpty()) {
            reportViolation(workerIndex, sequence, outcome, "a bank got a line about it, although it does not exist");
        } else if (receipts.contradicts(outcome)) {
            reportViolation(workerIndex, sequence, outcome, "a bank got a line with another id or outcome");
        }
    }

    /** Returns the events that the banks of another generator must get as the payers of the checked payments. */
    EventDigest getExpectedDigest(int generatorIndex) {
        return expectedDigests.get(generatorIndex);
    }

    /** Compares the events about another generator's payments with its {@link #getExpectedDigest}. */
    void checkPayerEvents(int generatorIndex, long expectedCount, long expectedHash) throws InterruptedException {
        EventDigest received = lines.getPayerEventDigest(generatorIndex);
        boolean waiting = true;
        while (received.getCount() < expectedCount && waiting) {
            waiting = waitForLines();
        }
        if (received.getCount() != expectedCount || received.getHash() != expectedHash) {
            violationLog.addViolation(
                    "events about the payments of generator %d: expected count=%d and hash=%d, got count=%d and hash=%d"
                            .formatted(
                                    generatorIndex + 1,
                                    expectedCount,
                                    expectedHash,
                                    received.getCount(),
                                    received.getHash()));
        }
    }

    /** A payment can end without reaching the payee's bank, which then learns nothing of it. */
    private static PaymentRecords.@Nullable Receipt findMissingReceipt(
            PaymentRecords.Receipts receipts, Outcome outcome, boolean ownsPayer) {
        if (!outcome.observation().isTerminal()) {
            return null;
        }
        if (ownsPayer && !receipts.contains(PaymentRecords.Receipt.PAYER_EVENT)) {
            return PaymentRecords.Receipt.PAYER_EVENT;
        }
        if (outcome.observation() != Observation.COMPLETED && !receipts.contains(PaymentRecords.Receipt.REQUEST)) {
            return null;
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
