package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.Principal;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Probes every shard before an event stream starts, so that an expired cursor or a missing quorum gets its own HTTP status.
 * The probes also find the confirmed end of each shard, for {@code cursor=now} and {@code follow=false}, and the
 * oldest record of each, so that every cursor of the stream names definite positions.
 */
final class EventStreamOpener {
    private static final String CURSOR_NOW = "now";

    private static final FieldSet QUERY_FIELDS =
            FieldSet.of(Field.CURSOR, Field.FROM, Field.FOLLOW, Field.INCLUDE, Field.PARTITION, Field.PARTITION_COUNT);

    private final LoopContext context;
    private final EventRouter router;
    private final ApiRequest request;
    private final ParticipantQueue queue;
    private final EventSubscription subscription;
    private final boolean follow;
    private final boolean startsAtEnd;

    /** 0 without a start time. */
    private final long fromMillis;

    private final @Nullable EventCursor resumedCursor;

    /** The checksums of a cursor span all of its shards, even if the stream selects only some. */
    private final int[] probedShards;

    private final EventPositions start;
    private final EventPositions end;
    private int pendingProbeCount;
    private @Nullable ApiException failure;

    private EventStreamOpener(EventRouter router, ApiRequest request) {
        this.context = router.getContext();
        this.router = router;
        this.request = request;
        Fields fields = context.clearFields();
        fields.putQuery(request.query(), QUERY_FIELDS);
        String cursor = fields.hasValue(Field.CURSOR) ? fields.getString(Field.CURSOR) : null;
        int shardCount = context.gateway().config().shardCount();
        this.queue = context.gateway().queues().getQueue(request.credential().principal());
        this.follow = fields.getBooleanOrDefault(Field.FOLLOW, true);
        Set<TransferKind> heldKinds = parseHeldKinds(fields);
        if (cursor != null && fields.hasValue(Field.FROM)) {
            throw Fields.createViolation(Field.FROM, "cannot be combined with cursor");
        }
        this.fromMillis = fields.hasValue(Field.FROM)
                ? Math.max(1, TimeRange.parseFields(fields).fromMillis())
                : 0;
        long logTimeMillis = context.gateway().backend().getLogTimeMillis();
        if (fromMillis > logTimeMillis + TimeRange.MAX_CLIENT_CLOCK_LEAD_MILLIS) {
            throw Fields.createViolation(
                    Field.FROM,
                    "must not be in the future; the cluster's time is %s. Use cursor=now for new events."
                            .formatted(Instant.ofEpochMilli(logTimeMillis)));
        }
        EventPartition partition = EventPartition.parseFields(fields);
        this.subscription = new EventSubscription(request.credential().principal(), heldKinds, partition);
        this.startsAtEnd = CURSOR_NOW.equals(cursor);
        this.resumedCursor = cursor == null || startsAtEnd
                ? null
                : EventCursor.decodeCursor(
                        cursor, shardCount, context.gateway().config().historyOrigin());
        EventPartition probed = resumedCursor == null ? partition : resumedCursor.partition();
        if (!probed.containsPartition(partition)) {
            throw Fields.createViolation(
                    Field.CURSOR,
                    "covers only partition=%d of partition_count=%d".formatted(probed.index(), probed.count()));
        }
        this.probedShards = probed.listShards(shardCount);
        this.start = EventPositions.createZeros(shardCount);
        this.end = EventPositions.createZeros(shardCount);
    }

    static void openStream(EventRouter router, ApiRequest request) {
        new EventStreamOpener(router, request).sendProbes();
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
        for (int shard : probedShards) {
            sendProbe(ListEvents.createEndQuery(shard), response -> {
                recordPosition(end, shard, response);
                if (startsAtEnd) {
                    recordPosition(start, shard, response);
                }
            });
            if (!startsAtEnd) {
                start.offsets()[shard] = resumedCursor == null ? 0 : resumedCursor.getOffset(shard);
                sendProbe(
                        fromMillis > 0
                                ? ListEvents.createTimeQuery(shard, fromMillis)
                                : new ListEvents(shard, start.offsets()[shard], 0, true),
                        response -> recordPosition(start, shard, response));
            }
        }
    }

    private static void recordPosition(EventPositions positions, int shard, Response response) {
        var page = (Response.EventPage) response;
        positions.setPosition(shard, Math.max(positions.offsets()[shard], page.nextOffset()), page.checksum());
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
        new EventStream(router, request, queue, subscription, follow).startStreaming(start, end);
    }

    private @Nullable ApiException findRefusal() {
        if (request.credential().isRevoked(context.gateway().settings())) {
            return ApiException.of(Credential.INVALID_TOKEN);
        }
        if (failure != null || resumedCursor == null) {
            return failure;
        }
        if (Arrays.stream(probedShards).anyMatch(shard -> start.offsets()[shard] > end.offsets()[shard])) {
            return Fields.createViolation(Field.CURSOR, "is ahead of the history");
        }
        return resumedCursor.hasDivergedFrom(start)
                ? Fields.createViolation(
                        Field.CURSOR, "covers writes that a forced recovery lost; use an earlier cursor or none")
                : null;
    }

    private static Set<TransferKind> parseHeldKinds(Fields fields) {
        if (!fields.hasValue(Field.INCLUDE)) {
            return Set.of();
        }
        return switch (fields.getString(Field.INCLUDE)) {
            case "holds" -> Set.of(TransferKind.HOLD);
            case "recalls" -> Set.of(TransferKind.RECALL);
            case "holds,recalls", "recalls,holds" -> Set.of(TransferKind.HOLD, TransferKind.RECALL);
            default -> throw Fields.createViolation(Field.INCLUDE, "must be holds, recalls or holds,recalls");
        };
    }
}
