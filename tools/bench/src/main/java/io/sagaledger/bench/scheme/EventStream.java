package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.ExpiryProbe;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.client.LineStream;
import io.sagaledger.bench.client.NameTable;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.ResultParser;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.metrics.LatencyKind;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;

/** Reads one partition of a bank's {@code /v1/events}, and resumes it from its last cursor. */
final class EventStream implements LineStream.Listener {
    private enum Field {
        OTHER,
        TRANSFER,
        CURSOR
    }

    private static final NameTable<Field> FIELDS = new NameTable<>(Field.OTHER);

    /** Parsing a time costs more than the rest of an event, so the lag is sampled. */
    private static final int EVENTS_PER_LAG_SAMPLE = 16;

    private final Bank bank;
    private final BankWorker worker;
    private final String partitionQuery;
    private String cursor;
    private int responseCount;

    EventStream(Bank bank, int partition, BankWorker worker, String cursor) {
        int partitionCount = bank.roles().followers().size();
        partitionQuery =
                partitionCount == 1 ? "" : "&partition=%d&partition_count=%d".formatted(partition, partitionCount);
        this.bank = bank;
        this.worker = worker;
        this.cursor = cursor;
    }

    @Override
    public String getPath() {
        return "/v1/events?cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8) + partitionQuery;
    }

    @Override
    public void onOpen(Node node) {
        responseCount++;
    }

    @Override
    public void readLines(JsonLineReader reader) throws IOException {
        long nowNanos = System.nanoTime();
        while (reader.hasNextLine()) {
            for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
                switch (reader.readFieldName(FIELDS)) {
                    case TRANSFER -> readTransfer(reader, nowNanos);
                    case CURSOR -> cursor = reader.readString();
                    case OTHER -> reader.skipValue();
                }
            }
        }
    }

    private void readTransfer(JsonLineReader reader, long nowNanos) throws IOException {
        var transfer = new Result();
        ResultParser.readBody(reader, transfer);
        // After the load, each generator opens holds of one cent to check that they expire.
        if (transfer.reference.isEmpty() && transfer.amount == ExpiryProbe.HOLD_AMOUNT) {
            return;
        }
        worker.getContext().lines().checkEvent(bank, transfer, responseCount > 1, nowNanos);
        if (worker.getRandom().nextInt(EVENTS_PER_LAG_SAMPLE) == 0 && !transfer.lastStepTime.isEmpty()) {
            long lagNanos = Duration.between(Instant.parse(transfer.lastStepTime), Instant.now())
                    .toNanos();
            worker.getRecorder().timeline().recordLatency(LatencyKind.EVENT_LAG, nowNanos - lagNanos, nowNanos);
        }
    }
}
