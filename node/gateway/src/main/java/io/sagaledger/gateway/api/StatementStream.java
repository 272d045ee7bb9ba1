package io.sagaledger.gateway.api;

import io.netty.buffer.Unpooled;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.ResponseHead;
import io.sagaledger.gateway.iso.WindowStatement;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.operation.OperationSource;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.RetryingSubmitter;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.WindowCall;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestSource;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@code GET /v1/windows/{id}/statement}. It reads a page of the window's export whenever the client has taken the previous one. */
final class StatementStream implements ExchangeListener, OperationSource {
    private static final ResponseHead HEAD =
            new ResponseHead(200, IsoEndpoint.CONTENT_TYPE, Map.of("x-accel-buffering", "no"));
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementStream.class);
    private static final int PAGE_SIZE = 250;

    /** A page of transfers with the longest texts and metadata, and the buffer of its entries. */
    private static final long STREAM_BYTES = PAGE_SIZE * (6L << 10);

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final ParticipantQueue queue;
    private final RetryingSubmitter retries;
    private @Nullable WindowStatement statement;
    private boolean awaitsClient;

    private StatementStream(LoopContext context, ApiRequest request) {
        this.context = context;
        exchange = request.exchange();
        credential = request.credential();
        queue = context.gateway().queues().getQueue(credential.principal());
        retries = new RetryingSubmitter(
                context.backendClient().createSubmitter(RequestSource.FILE), context.eventLoop(), exchange::isClosed);
    }

    static void openStream(LoopContext context, ApiRequest request) {
        Fields fields = context.clearFields();
        request.pathParameters().forEach((name, value) -> fields.putParameter(name, value, FieldSet.of(Field.ID)));
        fields.putQuery(request.query(), FieldSet.of(Field.PARTICIPANT));
        int window = GetWindow.parseWindow(fields, Field.ID);
        String name = FieldParsers.parseOptionalParticipant(fields);
        if (name == null && request.credential().principal().isOperator()) {
            throw Fields.createViolation(Field.PARTICIPANT, "is required with an operator's token");
        }
        new StatementStream(context, request).readTotals(window, name);
    }

    private void readTotals(int window, @Nullable String name) {
        if (!exchange.getMemory().tryRetainBytes(STREAM_BYTES)) {
            throw MemoryWaiter.createRefusal();
        }
        exchange.suspendIdleTimeout();
        context.executor()
                .executeCall(
                        this,
                        0,
                        call -> new WindowCall(call, context.gateway().config().shardCount(), window, name)
                                .readWindow(response -> {
                                    if (response instanceof Response.Window totals) {
                                        // The BICs of all participants in the window are then known.
                                        context.executor().refreshSettings(() -> startResponse(totals, name, call));
                                    } else {
                                        call.sendView(response);
                                    }
                                }));
    }

    private void startResponse(Response.Window totals, @Nullable String name, RouteCall call) {
        Settings settings = context.gateway().settings().getNewest();
        Settings.Participant participant = name == null
                ? settings.participantsById().get(credential.principal().participantId())
                : settings.participants().get(name);
        if (participant == null) {
            call.sendView(Backend.OVERLOADED);
            return;
        }
        try {
            statement = new WindowStatement(
                    totals, settings, participant, context.gateway().config().shardCount());
        } catch (ApiException refusal) {
            call.sendView(refusal.toProblem());
            return;
        }
        call.sendView(totals);
    }

    /** Receives the end of the read of the totals. */
    @Override
    public void onResult(long index, long reservedBytes, Result result) {
        queue.releaseOperations(1);
        if (statement == null) {
            context.responder().sendResult(exchange, result);
        } else if (!exchange.isClosed()) {
            context.gateway().metrics().recordResults(HEAD.status(), 1);
            exchange.startStream(HEAD);
            exchange.setListener(this);
            sendOutput(statement);
        }
    }

    private void sendOutput(WindowStatement source) {
        byte[] output = source.takeOutput();
        if (output.length == 0) {
            readNextPage();
        } else {
            awaitsClient = true;
            exchange.sendContent(Unpooled.wrappedBuffer(output));
        }
    }

    @Override
    public void onContentSent() {
        if (awaitsClient && exchange.getUnsentBytes() == 0) {
            awaitsClient = false;
            readNextPage();
        }
    }

    private void readNextPage() {
        WindowStatement source = Objects.requireNonNull(statement);
        ExportHistory request = source.createPageRequest(PAGE_SIZE);
        if (request == null || exchange.isClosed()) {
            exchange.endStream();
        } else if (credential.isRevoked(context.gateway().settings())) {
            exchange.abortResponse();
        } else {
            submitPageRequest(source, request);
        }
    }

    private void submitPageRequest(WindowStatement source, ExportHistory request) {
        retries.submitRequest(credential.principal(), request, response -> {
            if (request.needsConfirmedRead(response)) {
                submitPageRequest(source, request.toConfirmedRead());
            } else {
                addPage(source, response);
            }
        });
    }

    /** XML has no place for an error after its start, so a failure aborts the response. */
    private void addPage(WindowStatement source, Response response) {
        if (exchange.isClosed()) {
            return;
        }
        if (!(response instanceof Response.ExportPage page)) {
            LOGGER.warn("Aborting a statement, because a page of its export got {}", response);
            exchange.abortResponse();
            return;
        }
        try {
            source.addPage(page);
        } catch (RuntimeException exception) {
            LOGGER.error("Aborting a statement", exception);
            exchange.abortResponse();
            return;
        }
        sendOutput(source);
    }

    @Override
    public Exchange getExchange() {
        return exchange;
    }

    @Override
    public Principal getPrincipal() {
        return credential.principal();
    }

    @Override
    public ParticipantQueue getQueue() {
        return queue;
    }
}
