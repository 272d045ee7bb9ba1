package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Probes every shard before an event stream starts, so that an expired cursor or a missing quorum gets its own HTTP status.
 * The probes also find the confirmed end of each shard, for {@code cursor=now} and {@code follow=false}, and the
 * oldest record of each, so that every cursor of the stream names definite positions.
 */
final class EventStreamOpener {
    private static final String CURSOR_NOW = "now";

    private final LoopContext context;
    private final ApiRequest request;
    private final ParticipantQueue queue;
    private final boolean follow;
    private final boolean includesHolds;
    private final boolean startsAtEnd;
    private final @Nullable EventCursor resumedCursor;
    private final long[] startOffsets;
    private final int[] startChecksums;
    private final long[] endOffsets;
    private int pendingProbeCount;
    private @Nullable ApiException failure;

    private EventStreamOpener(LoopContext context, ApiRequest request) {
        Fields fields = context.clearFields();
        fields.putQuery(request.query(), Field.toMask(Field.CURSOR, Field.FOLLOW, Field.INCLUDE));
        String cursor = fields.hasValue(Field.CURSOR) ? fields.getString(Field.CURSOR) : null;
        int shardCount = context.gateway().config().shardCount();
        this.context = context;
        this.request = request;
        this.queue = context.gateway().queues().getQueue(request.credential().principal());
        this.follow = fields.getBooleanOrDefault(Field.FOLLOW, true);
        this.includesHolds = fields.hasValue(Field.INCLUDE);
        if (includesHolds && !fields.getString(Field.INCLUDE).equals("holds")) {
            throw Fields.createViolation(Field.INCLUDE, "must be holds");
        }
        this.startsAtEnd = CURSOR_NOW.equals(cursor);
        this.resumedCursor = cursor == null || startsAtEnd
                ? null
                : EventCursor.decodeCursor(
                        cursor, shardCount, context.gateway().config().historyOrigin());
        this.startOffsets = resumedCursor == null ? new long[shardCount] : resumedCursor.offsets();
        this.startChecksums = new int[shardCount];
        this.endOffsets = new long[shardCount];
    }

    static void openStream(LoopContext context, ApiRequest request) {
        new EventStreamOpener(context, request).sendProbes();
    }

    private void sendProbes() {
        queue.acquireEventStream();
        request.exchange().suspendIdleTimeout();
        // This node may have yet to apply the token's revocation.
        sendProbe(
                context.gateway().settings().createRefreshRequest(),
                response ->
                        context.gateway().settings().recordSettings(((Response.CurrentSettings) response).settings()));
        if (resumedCursor != null && resumedCursor.predatesGenerations()) {
            sendProbe(new GetAudit(false), response -> {
                if (!((Response.Audit) response).losses().gaps().isEmpty()) {
                    failure = Fields.createViolation(
                            Field.CURSOR,
                            "was issued by 0.1.0, and may cover writes that a recovery without all sites lost; use no cursor");
                }
            });
        }
        IntStream.range(0, endOffsets.length).forEach(shard -> {
            sendProbe(ListEvents.createEndQuery(shard), response -> {
                endOffsets[shard] = ((Response.EventPage) response).nextOffset();
                if (startsAtEnd) {
                    recordStart(shard, (Response.EventPage) response);
                }
            });
            if (!startsAtEnd) {
                sendProbe(
                        EventStream.createPositionQuery(shard, startOffsets[shard], true),
                        response -> recordStart(shard, (Response.EventPage) response));
            }
        });
    }

    private void recordStart(int shard, Response.EventPage page) {
        startOffsets[shard] = Math.max(startOffsets[shard], page.nextOffset());
        startChecksums[shard] = page.checksum();
    }

    private void sendProbe(Request probe, Consumer<Response> onSuccess) {
        pendingProbeCount++;
        // A shard runs one read of events per principal at a time, and a position can need the archive.
        Principal principal = probe instanceof ListEvents ? request.credential().principal() : Principal.OPERATOR;
        context.backendClient().submitRequest(principal, probe, response -> {
            if (response instanceof Response.Problem problem) {
                failure = ApiException.of(problem);
            } else {
                onSuccess.accept(response);
            }
            if (--pendingProbeCount == 0) {
                startStream();
            }
        });
    }

    private void startStream() {
        ApiException refusal = findRefusal();
        if (refusal != null) {
            context.responder().sendResult(request.exchange(), refusal);
        }
        if (request.exchange().isClosed()) {
            queue.releaseEventStream();
            return;
        }
        if (follow) {
            Arrays.fill(endOffsets, EventStream.NO_END_OFFSET);
        }
        new EventStream(context, request, queue, startOffsets, startChecksums, endOffsets, includesHolds)
                .startStreaming();
    }

    private @Nullable ApiException findRefusal() {
        if (request.credential().isRevoked(context.gateway().settings())) {
            return ApiException.of(Credential.INVALID_TOKEN);
        }
        if (failure != null || resumedCursor == null) {
            return failure;
        }
        if (IntStream.range(0, endOffsets.length).anyMatch(shard -> startOffsets[shard] > endOffsets[shard])) {
            return Fields.createViolation(Field.CURSOR, "is ahead of the history");
        }
        return resumedCursor.hasDivergedFrom(startChecksums)
                ? Fields.createViolation(
                        Field.CURSOR, "covers writes that a forced recovery lost; use an earlier cursor or none")
                : null;
    }
}
