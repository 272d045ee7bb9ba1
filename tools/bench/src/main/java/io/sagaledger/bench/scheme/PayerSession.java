package io.sagaledger.bench.scheme;

import io.sagaledger.bench.load.Recorder;
import java.util.Queue;

/**
 * What the payments and reads of one worker use.
 *
 * @param unmeasuredPayments those that were answered before another generator reported their delay
 */
record PayerSession(
        SentPayments payments,
        PayerClients payers,
        Queue<PaymentOperation> unmeasuredPayments,
        LineChecker lines,
        FaultScope faults,
        CapUsage caps,
        Recorder recorder) {}
