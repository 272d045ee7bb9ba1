package io.sagaledger.gateway.operation;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentStatus;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts the ISO 20022 messages that participants send. Thread-safe. */
public final class IsoMetrics {
    private static final String PREFIX = "sagaledger_gateway_iso20022_";
    private static final int STATUS_COUNT = PaymentStatus.values().length;

    private final LongAdder[] transactionCounts = Stream.generate(LongAdder::new)
            .limit((long) MessageType.values().length * STATUS_COUNT)
            .toArray(LongAdder[]::new);
    private final LongAdder invalidMessageCount = new LongAdder();

    public void recordTransaction(MessageType type, PaymentStatus status) {
        getCounter(type, status).increment();
    }

    public void recordInvalidMessage() {
        invalidMessageCount.increment();
    }

    private LongAdder getCounter(MessageType type, PaymentStatus status) {
        return transactionCounts[type.ordinal() * STATUS_COUNT + status.ordinal()];
    }

    MetricSnapshot collectTransactions() {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name(PREFIX + "transactions")
                .help("Received ISO 20022 transactions, by message and by the status in the response.");
        for (MessageType type : MessageType.values()) {
            for (PaymentStatus status : PaymentStatus.values()) {
                long count = getCounter(type, status).sum();
                if (count > 0) {
                    counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(Labels.of("message", type.getName(), "status", status.getCode()))
                            .value((double) count)
                            .build());
                }
            }
        }
        return counter.build();
    }

    MetricSnapshot collectInvalidMessages() {
        return CounterSnapshot.builder()
                .name(PREFIX + "invalid_messages")
                .help("ISO 20022 messages that were rejected as a whole.")
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value((double) invalidMessageCount.sum())
                        .build())
                .build();
    }
}
