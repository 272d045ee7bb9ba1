package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest.AcknowledgeMessages;
import io.sagaledger.bench.client.ApiRequest.SubmitCreditVerdict;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.client.LineStream;
import io.sagaledger.bench.client.MessageType;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.ResultParser;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads one of a bank's {@code /v1/messages} streams, acknowledges its lines, and sends each verdict at the stream's site when it is due. */
final class MessageStream implements LineStream.Listener {
    private static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** That of the Java client. */
    private static final long ACKNOWLEDGEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Bank bank;
    private final BankWorker worker;
    private final FailoverClient client;
    private final @Nullable IsoBank isoBank;
    private String streamId = "";
    private long sequence;
    private long acknowledgedSequence;
    private boolean acknowledgementScheduled;

    MessageStream(Bank bank, BankWorker worker, FailoverClient client) {
        this(bank, worker, client, null);
    }

    MessageStream(Bank bank, BankWorker worker, FailoverClient client, @Nullable IsoBank isoBank) {
        this.isoBank = isoBank;
        this.bank = bank;
        this.worker = worker;
        this.client = client;
    }

    @Override
    public String getPath() {
        return "/v1/messages";
    }

    @Override
    public void onOpen(Node node) {
        sequence = 0;
        acknowledgedSequence = 0;
    }

    @Override
    public void readLines(JsonLineReader reader) throws IOException {
        long nowNanos = System.nanoTime();

        while (reader.hasNextLine()) {
            var line = new Result();
            ResultParser.readBody(reader, line);
            if (!line.streamId.isEmpty()) {
                streamId = line.streamId;
            } else if (line.code.isEmpty()) {
                readMessage(line, nowNanos);
            } else if (line.code.equals("invalid_acknowledgement")) {
                reportViolation("no error for acknowledgements of received lines", line);
            }
        }
        if (sequence != acknowledgedSequence && !acknowledgementScheduled) {
            acknowledgementScheduled = true;
            worker.scheduleAnswer(bank, nowNanos + ACKNOWLEDGEMENT_DELAY_NANOS, this::sendAcknowledgement);
        }
    }

    private void sendAcknowledgement() {
        acknowledgementScheduled = false;
        if (sequence != acknowledgedSequence) {
            acknowledgedSequence = sequence;
            long nowNanos = System.nanoTime();
            client.submitOperation(new Acknowledgement(nowNanos), nowNanos);
        }
    }

    private void readMessage(Result message, long nowNanos) {
        if (message.sequence != sequence + 1) {
            reportViolation("sequence=%d instead of %d".formatted(sequence + 1, message.sequence), message);
        }
        sequence = message.sequence;
        PaymentReference reference = worker.getContext().lines().checkMessage(bank, message, nowNanos);
        if (reference != null && message.type == MessageType.APPROVE_CREDIT) {
            long dueNanos = worker.getContext()
                    .records()
                    .putFirstDecision(reference, nowNanos, reference.computePullDelayNanos())
                    .dueNanos();
            if (isoBank != null) {
                isoBank.scheduleVerdict(message, reference, Math.max(dueNanos, nowNanos));
                return;
            }
            var request = new SubmitCreditVerdict(
                    message.transferId, message.epoch, reference.isDeclined() ? PaymentReference.DECLINE_CODE : null);
            worker.scheduleAnswer(bank, Math.max(dueNanos, nowNanos), () -> sendVerdict(request));
        } else if (reference != null && isoBank != null) {
            isoBank.checkNotice(message);
        }
    }

    private void sendVerdict(SubmitCreditVerdict request) {
        long nowNanos = System.nanoTime();
        client.submitOperation(new VerdictOperation(request, nowNanos), nowNanos);
    }

    private void reportViolation(String expected, Result line) {
        worker.getContext()
                .violationLog()
                .addViolation("message stream of bank=%s: expected %s, got %s".formatted(bank, expected, line));
    }

    private final class Acknowledgement extends MeasuredOperation {
        Acknowledgement(long scheduledNanos) {
            super(
                    new AcknowledgeMessages(streamId, sequence),
                    scheduledNanos,
                    LatencyKind.MESSAGE_ACKNOWLEDGEMENT,
                    worker.getRecorder());
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            recordLatency(nowNanos);
            if (result.status != Result.OK) {
                reportViolation("status=200", result);
            }
        }
    }

    private final class VerdictOperation extends MeasuredOperation {
        VerdictOperation(SubmitCreditVerdict request, long scheduledNanos) {
            super(request, scheduledNanos, LatencyKind.VERDICT, worker.getRecorder());
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            super.onOverloaded(code, nowNanos);
            return BACKOFF_NANOS;
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            recordLatency(nowNanos);
            if (result.code.equals("stale_epoch")) {
                worker.getRecorder().timeline().incrementCounter(Counter.STALE_VERDICT, nowNanos);
            } else if (result.status != Result.OK
                    || !result.transferId.equals(((SubmitCreditVerdict) getRequest()).transferId())) {
                reportViolation("status=200 and the verdict's transfer", result);
            } else if (result.state.isTerminal()) {
                worker.getContext().lines().checkAnswer(result, nowNanos);
            }
        }
    }
}
