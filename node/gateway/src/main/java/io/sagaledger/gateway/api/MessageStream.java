package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.Future;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.MessageStreams;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.FieldSet;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;

/** One {@code GET /v1/messages}. It is confined to its event loop, to which it moves the calls of the node. */
final class MessageStream implements ExchangeListener, MessageStreams.Listener {
    private static final byte[] START_WITH_STREAM = JsonOutput.encodeTemplate("{'stream':");
    private static final byte[] SITE = JsonOutput.encodeTemplate(",'site':");
    private static final byte[] START_WITH_ERROR = JsonOutput.encodeTemplate("{'error':");
    private static final int CONTROL_LINE_BYTES = 256;

    /** This object, its timer and the node's state of an idle stream. */
    private static final long STREAM_BYTES = 4 << 10;

    /** Lines behind more than this could not be acknowledged in time, so the node sends them another way. */
    private static final long MAX_UNSENT_BYTES = 256 << 10;

    private static final long TICK_MILLIS = 500;
    private static final int KEEP_ALIVE_TICKS = 20;

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final MessageStreams.Stream source;
    private final Future<?> timer;
    private boolean started;
    private boolean writable = true;
    private int idleTickCount;

    private MessageStream(LoopContext context, ApiRequest request, MessageStreams streams) {
        this.context = context;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.timer = context.scheduleRepeatedly(this::onTick, TICK_MILLIS);
        this.source = streams.openStream(credential.principal().participantId(), this);
    }

    static void openStream(LoopContext context, ApiRequest request) {
        context.clearFields().putQuery(request.query(), FieldSet.EMPTY);
        MessageAcknowledgements.checkParticipant(request.credential().principal());
        Exchange exchange = request.exchange();
        if (!exchange.getMemory().tryRetainBytes(STREAM_BYTES)) {
            throw MemoryWaiter.createRefusal();
        }
        exchange.suspendIdleTimeout();
        // This node may have yet to apply the token's revocation, or a change of the delivery.
        context.authenticator()
                .confirmToken(
                        exchange,
                        _ -> connectToNode(context, request),
                        failure -> context.responder().sendResult(exchange, failure));
    }

    private static void connectToNode(LoopContext context, ApiRequest request) {
        MessageStreams streams = context.gateway().backend().getMessageStreams();
        if (streams == null) {
            context.responder().sendResult(request.exchange(), createUnavailableProblem());
        } else {
            request.exchange().setListener(new MessageStream(context, request, streams));
        }
    }

    @Override
    public void onOpened(long streamId) {
        runOnEventLoop(() -> {
            started = true;
            exchange.startStream(Responder.NDJSON_HEAD);
            sendLine(output -> {
                output.writeString(START_WITH_STREAM, Long.toString(streamId));
                output.writeString(
                        SITE,
                        NodeIds.formatSite(
                                NodeIds.getSite(context.gateway().config().node())));
            });
        });
    }

    @Override
    public void onLines(byte[] lines) {
        runOnEventLoop(() -> {
            idleTickCount = 0;
            exchange.sendContent(Unpooled.wrappedBuffer(lines));
            updateWritability();
        });
    }

    @Override
    public void onClosed(MessageStreams.CloseReason reason) {
        runOnEventLoop(() -> endWithError(describeReason(reason)));
    }

    @Override
    public void onContentSent() {
        updateWritability();
    }

    @Override
    public void onClose() {
        timer.cancel(false);
        source.close();
    }

    /** Skips {@code task} if the stream has ended by then. */
    private void runOnEventLoop(Runnable task) {
        try {
            context.eventLoop().execute(() -> {
                endIfRevoked();
                if (!exchange.isClosed()) {
                    task.run();
                }
            });
        } catch (RejectedExecutionException _) {
            // The gateway has stopped, which has closed the connection.
        }
    }

    private void onTick() {
        endIfRevoked();
        if (started && ++idleTickCount >= KEEP_ALIVE_TICKS && exchange.getUnsentBytes() == 0) {
            idleTickCount = 0;
            exchange.sendContent(exchange.allocateBuffer(1).writeByte('\n'));
        }
    }

    /** A participant whose share of the memory is full still gets one write at a time, because its messages end its payments. */
    private void updateWritability() {
        long unsentBytes = exchange.getUnsentBytes();
        boolean nowWritable = unsentBytes == 0
                || (unsentBytes < MAX_UNSENT_BYTES
                        && exchange.getMemory().getReservation().hasRoom(MAX_UNSENT_BYTES));
        if (nowWritable != writable) {
            writable = nowWritable;
            source.setWritable(nowWritable);
        }
    }

    private void endIfRevoked() {
        if (!exchange.isClosed() && credential.isRevoked(context.gateway().settings())) {
            endWithError(ApiException.of(Credential.INVALID_TOKEN));
        }
    }

    private void endWithError(ApiException problem) {
        if (!started) {
            context.responder().sendResult(exchange, problem);
            return;
        }
        sendLine(output -> {
            output.writeTemplate(START_WITH_ERROR);
            problem.writeBody(output, false);
        });
        exchange.endStream();
    }

    /** {@code fieldWriter} writes an object without its end. */
    private void sendLine(JsonOutput.ValueWriter fieldWriter) {
        ByteBuf line = exchange.allocateBuffer(CONTROL_LINE_BYTES);
        context.output().appendLine(line, output -> {
            fieldWriter.writeValue(output);
            output.writeTemplate(JsonOutput.END_OBJECT);
        });
        exchange.sendContent(line);
    }

    private ApiException describeReason(MessageStreams.CloseReason reason) {
        // The token is valid, so its participant exists.
        Settings.Participant participant = Objects.requireNonNull(context.gateway()
                .settings()
                .getNewest()
                .participantsById()
                .get(credential.principal().participantId()));
        return switch (reason) {
            case TOO_MANY_STREAMS ->
                ApiException.of(
                        ErrorCode.QUOTA_EXCEEDED,
                        "participant=%s already has max_streams=%d message streams open"
                                .formatted(participant.name(), participant.maxStreams()));
            // The node's own settings can be older than those of a confirmed read.
            case NOT_PULLING ->
                participant.pullsMessages()
                        ? createUnavailableProblem()
                        : ApiException.of(
                                ErrorCode.INVALID_STATE,
                                "participant=%s has delivery=push; message streams need delivery=pull"
                                        .formatted(participant.name()));
            case NODE_UNAVAILABLE -> createUnavailableProblem();
            case NOT_ACKNOWLEDGED ->
                ApiException.of(
                        408,
                        "acknowledgement_timeout",
                        "a message was not acknowledged within 10 s; read the stream, and send acknowledge_messages");
            case INVALID_ACKNOWLEDGEMENT ->
                ApiException.of(
                        400,
                        "invalid_acknowledgement",
                        "an acknowledgement has a sequence that this stream has not sent; each stream counts from 1");
        };
    }

    private static ApiException createUnavailableProblem() {
        return ApiException.of(
                ErrorCode.NO_QUORUM, "this node is behind, stopping or without a majority; use another node");
    }
}
