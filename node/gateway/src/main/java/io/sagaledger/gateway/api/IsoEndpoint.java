package io.sagaledger.gateway.api;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ResponseHead;
import io.sagaledger.gateway.iso.MessageOptions;
import io.sagaledger.gateway.iso.TransactionTranslator;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.InvalidMessageException;
import io.sagaledger.iso20022.InvalidTransaction;
import io.sagaledger.iso20022.OutgoingHeader;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.iso20022.read.MessageReader;
import io.sagaledger.iso20022.write.MessageWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Settings;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/iso20022} on one event loop: reads a message and checks its sender. {@link IsoExchange} executes it. */
final class IsoEndpoint {
    static final String CONTENT_TYPE = "application/xml";

    private static final ResponseHead REJECTION_HEAD = new ResponseHead(400, CONTENT_TYPE, Map.of());

    /** Reading this many bytes takes under 1 ms. A larger message is read by {@link #LARGE_MESSAGE_READER}. */
    private static final int MAX_SMALL_MESSAGE_BYTES = 64 << 10;

    /** Admission sees only what a transaction stores, so larger ones are paced like invalid input. */
    private static final int MAX_USUAL_TRANSACTION_BYTES = 8 << 10;

    private static final long INVALID_MESSAGE_NANOS = 20_000;
    private static final long NANOS_PER_BYTE = 10;

    /** An element of the parsed tree, with an empty text. */
    private static final int ELEMENT_BYTES = 64;

    private static final ThreadLocal<MessageReader> READERS = ThreadLocal.withInitial(MessageReader::new);

    /** Its queue is bounded by the memory that each waiting message has reserved. */
    private static final Executor LARGE_MESSAGE_READER = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("iso20022-reader").factory());

    private final LoopContext context;

    IsoEndpoint(LoopContext context) {
        this.context = context;
    }

    static OutgoingHeader createHeader(@Nullable String receiverBic) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String messageId =
                HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
        return new OutgoingHeader(messageId, Instant.now(), null, receiverBic);
    }

    void serveRequest(ApiRequest request) {
        if (request.credential().principal().isOperator()) {
            throw ApiException.of(
                    ErrorCode.FORBIDDEN, "an ISO 20022 message needs the token of the participant that sends it");
        }
        Fields fields = context.clearFields();
        fields.putQuery(request.query(), MessageOptions.PARAMETERS);
        MessageOptions options = MessageOptions.parseFields(fields);
        BodyAggregator.readBody(
                context,
                request,
                MessageReader.MAX_MESSAGE_BYTES,
                body -> new Reading(request, options, body).startReading());
    }

    /** One request, from the end of its body to the start of its transactions. */
    private final class Reading {
        private final ApiRequest request;
        private final Exchange exchange;
        private final MessageOptions options;
        private final ParticipantQueue queue;
        private final byte[] body;

        Reading(ApiRequest request, MessageOptions options, byte[] body) {
            this.request = request;
            this.options = options;
            this.body = body;
            exchange = request.exchange();
            queue = context.gateway().queues().getQueue(request.credential().principal());
        }

        void startReading() {
            boolean isSmall = body.length <= MAX_SMALL_MESSAGE_BYTES;
            // The reservation outlasts a disconnect, because the body stays reachable.
            if (!exchange.getMemory().tryStartOperation(isSmall ? body.length : estimateTreeBytes())) {
                throw MemoryWaiter.createRefusal();
            }
            Runnable task =
                    isSmall ? () -> readMessage().run() : () -> LARGE_MESSAGE_READER.execute(this::readLargeMessage);
            // Invalid input reaches no shard, so no admission limit slows its sender.
            long delayNanos = queue.chargeUnusableLine(0);
            if (delayNanos == 0) {
                task.run();
            } else {
                var _ = context.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        private long estimateTreeBytes() {
            int tagCount = 0;
            for (byte value : body) {
                tagCount += value == '<' ? 1 : 0;
            }
            return 2L * body.length + (long) ELEMENT_BYTES * Math.min(tagCount, MessageReader.MAX_ELEMENT_COUNT);
        }

        private void readLargeMessage() {
            Runnable continuation = readMessage();
            try {
                context.eventLoop().execute(continuation);
            } catch (RejectedExecutionException _) {
                // The gateway has stopped, which has closed the connection.
            }
        }

        /** Runs on any thread, and returns what the event loop does next. */
        private Runnable readMessage() {
            try {
                IncomingMessage message = READERS.get()
                        .readMessage(body, 0, body.length, exchange.getHead().findCharset());
                return () -> checkSettings(message);
            } catch (InvalidMessageException fault) {
                return () -> finishReading(() -> rejectMessage(fault));
            } catch (RuntimeException failure) {
                return () -> finishReading(() -> context.responder().sendFailure(exchange, failure));
            }
        }

        /** This node may have yet to apply the change that added a BIC, so only confirmed settings may refuse one. */
        private void checkSettings(IncomingMessage message) {
            Runnable next = () -> finishReading(() -> executeMessage(message));
            if (findSenderViolation(message) == null
                    && message.transactions().stream().allMatch(this::hasKnownAgents)) {
                next.run();
            } else {
                chargeInvalidInput(0);
                context.executor()
                        .confirmSettings(
                                next,
                                problem -> finishReading(() -> {
                                    throw ApiException.of(problem);
                                }));
            }
        }

        private boolean hasKnownAgents(Transaction transaction) {
            return isKnownBic(transaction.payment().debtorAgentBic())
                    && (!(transaction instanceof CreditTransfer transfer) || isKnownBic(transfer.creditorAgentBic()));
        }

        private boolean isKnownBic(@Nullable String bic) {
            return bic == null || context.gateway().settings().findParticipantByBic(bic) != null;
        }

        private void finishReading(Runnable action) {
            exchange.getMemory().endOperation();
            try {
                if (!exchange.isClosed()) {
                    action.run();
                }
            } catch (RuntimeException exception) {
                context.responder().sendFailure(exchange, exception);
            }
        }

        /** The token is valid, so its participant exists. */
        private Settings.Participant getSender() {
            return Objects.requireNonNull(context.gateway()
                    .settings()
                    .getNewest()
                    .participantsById()
                    .get(request.credential().principal().participantId()));
        }

        private @Nullable String findSenderViolation(IncomingMessage message) {
            Settings.Participant sender = getSender();
            if (sender.delivery().bic() == null) {
                return "participant=%s has no bic; the operator must set one".formatted(sender.name());
            }
            Settings.Participant named = message.senderBic() == null
                    ? sender
                    : context.gateway().settings().findParticipantByBic(message.senderBic());
            return named != null && named.id() == sender.id()
                    ? null
                    : "the message is from bic=%s, but the token belongs to bic=%s"
                            .formatted(message.senderBic(), sender.delivery().bic());
        }

        private void executeMessage(IncomingMessage message) {
            String violation = findSenderViolation(message);
            if (violation != null) {
                chargeInvalidInput(body.length);
                throw ApiException.of(ErrorCode.FORBIDDEN, violation);
            }
            int bytesPerTransaction = body.length / message.transactions().size();
            for (Transaction transaction : message.transactions()) {
                if (transaction instanceof InvalidTransaction || bytesPerTransaction > MAX_USUAL_TRANSACTION_BYTES) {
                    chargeInvalidInput(bytesPerTransaction);
                }
            }
            var translator = new TransactionTranslator(
                    context.gateway().settings(),
                    getSender(),
                    message,
                    options,
                    Instant.ofEpochMilli(context.gateway().backend().getLogTimeMillis()),
                    context::clearFields);
            new IsoExchange(context, request, translator).startTransactions();
        }

        private void rejectMessage(InvalidMessageException fault) {
            chargeInvalidInput(body.length);
            context.gateway().metrics().getIsoMetrics().recordInvalidMessage();
            queue.recordResults(REJECTION_HEAD.status(), 1);
            context.responder()
                    .sendDocument(
                            exchange,
                            REJECTION_HEAD,
                            MessageWriter.writeMessageRejection(
                                    createHeader(getSender().delivery().bic()),
                                    fault.getReference(),
                                    fault.getReason()));
        }

        private void chargeInvalidInput(int byteCount) {
            var _ = queue.chargeUnusableLine(INVALID_MESSAGE_NANOS + NANOS_PER_BYTE * byteCount);
        }
    }
}
