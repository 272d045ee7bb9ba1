package io.sagaledger.bench.scheme;

import io.sagaledger.bench.load.Recorder;

/** What the payments and reads of one worker use. */
record PayerSession(
        SentPayments payments,
        PayerClients payers,
        PaymentRecords records,
        LineChecker lines,
        FaultScope faults,
        CapUsage caps,
        Recorder recorder) {}
