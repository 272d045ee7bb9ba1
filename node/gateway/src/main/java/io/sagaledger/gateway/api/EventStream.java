package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code GET /v1/events}. It starts with an {@link EventReplay}, which has the stream's own position. Once that has caught up with the
 * {@link EventFeed}, the stream shares the position of its {@link EventRouter}, until it cannot take a round. A position advances only
 * together with the lines that it covers, so a cursor covers exactly the lines before it.
 */
final class EventStream implements ExchangeListener {
    private static final byte[] START_WITH_TRANSFER = JsonOutput.encodeTemplate("{'transfer':");
    private static final byte[] START_WITH_CURSOR = JsonOutput.encodeTemplate("{'cursor':");
    private static final byte[] START_WITH_ERROR = JsonOutput.encodeTemplate("{'error':");
    private static final byte[] NO_PREFIX = {};
    private static final int CURSOR_LINE_OVERHEAD_BYTES = 16;

    /** Reading further ahead of the client gains nothing. */
    private static final long MAX_UNSENT_BYTES = 1L << 20;

    private static final int HEARTBEAT_TICKS = 100;

    private final LoopContext context;
    private final EventRouter router;
    private final Exchange exchange;
    private final Credential credential;
    private final ParticipantQueue queue;
    private final EventSubscription subscription;
    private final boolean following;
    private final FlushQueue.Flush flush;

    /** Null while the stream has caught up. */
    private @Nullable EventReplay replay;

    private long lastCursorTick;

    EventStream(
            EventRouter router,
            ApiRequest request,
            ParticipantQueue queue,
            EventSubscription subscription,
            boolean following) {
        this.context = router.getContext();
        this.router = router;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.queue = queue;
        this.subscription = subscription;
        this.following = following;
        this.flush = context.flushQueue().createFlush(this::endGroup);
    }

    /** Takes ownership of {@code start}. {@code end} has the confirmed ends of the shards. */
    void startStreaming(EventPositions start, EventPositions end) {
        EventReplay firstReplay = new EventReplay(context, this, queue, start, end.offsets());
        replay = firstReplay;
        router.addStream(this, end);
        exchange.setListener(this);
        exchange.startStream(Responder.NDJSON_HEAD);
        flush.scheduleFlush();
        firstReplay.startReads();
    }

    EventSubscription getSubscription() {
        return subscription;
    }

    boolean isFollowing() {
        return following;
    }

    boolean isClosed() {
        return exchange.isClosed();
    }

    MemoryBudget.Reservation getMemory() {
        return exchange.getMemory().getReservation();
    }

    boolean isWaitingForClient() {
        return exchange.getUnsentBytes() > MAX_UNSENT_BYTES;
    }

    @Override
    public void onContentSent() {
        if (replay != null) {
            replay.startReads();
        }
    }

    @Override
    public void onClose() {
        router.removeStream(this);
        queue.releaseEventStream();
        if (replay != null) {
            replay.discardBuffers();
        }
    }

    /** Takes this stream's {@code events} of the round that follows {@code previousPositions}, unless it has a replay. */
    void sendOrStartReplay(List<EventRound.Event> events, EventPositions previousPositions) {
        if (replay != null || isClosed()) {
            return;
        }
        List<Response.Transfer> transfers =
                events.stream().map(EventRound.Event::getTransfer).toList();
        long byteCount = EventPageReader.estimateBytes(transfers);
        if (isRevoked() || !tryAdmitFeedEvents(transfers.size(), byteCount)) {
            replay = new EventReplay(context, this, queue, previousPositions.copy(), previousPositions.offsets());
            router.setReplaying(this, true);
            endIfRevoked();
            return;
        }
        String cursor = router.getCursor(subscription.partition);
        ByteBuf lines = encodeTransfers(transfers, byteCount + cursor.length() + CURSOR_LINE_OVERHEAD_BYTES);
        appendCursor(lines, cursor);
        exchange.sendContent(lines);
    }

    /**
     * Charges events that the feed has read, if they can be sent now. The participant's backlog does not delay them: the replay that
     * would follow costs more than they do.
     */
    boolean tryAdmitFeedEvents(int eventCount, long byteCount) {
        return !isWaitingForClient()
                && getMemory().hasRoom(byteCount)
                && queue.tryChargeFeedEvents(eventCount, byteCount);
    }

    void continueReplay(EventRound round, List<EventRound.Event> events) {
        if (replay == null || !following || isClosed()) {
            return;
        }
        replay.addRound(round, events);
        endReplayIfCaughtUp();
    }

    void advanceReplayTick() {
        if (replay != null && !isClosed()) {
            replay.advanceTick();
            endReplayIfCaughtUp();
        }
    }

    private void endReplayIfCaughtUp() {
        if (replay != null && replay.hasCaughtUp()) {
            replay = null;
            router.setReplaying(this, false);
        }
    }

    /** Sends the events of a replay. Unless the stream has then ended, the replay must advance its position past them at once. */
    void sendTransfers(List<Response.Transfer> transfers) {
        endIfRevoked();
        if (!transfers.isEmpty() && !isClosed()) {
            exchange.sendContent(encodeTransfers(transfers, EventPageReader.estimateBytes(transfers)));
            flush.scheduleFlush();
        }
    }

    void scheduleCursor() {
        flush.scheduleFlush();
    }

    void scheduleHeartbeatDueBefore(long tick) {
        if (lastCursorTick + HEARTBEAT_TICKS < tick && exchange.getUnsentBytes() == 0) {
            flush.scheduleFlush();
        }
    }

    private boolean isRevoked() {
        return credential.isRevoked(context.gateway().settings());
    }

    void endIfRevoked() {
        if (isRevoked()) {
            endWithError(ApiException.of(Credential.INVALID_TOKEN));
        }
    }

    void endWithError(ApiException problem) {
        if (!isClosed()) {
            ByteBuf lines = encodeCursorLine();
            appendLine(lines, START_WITH_ERROR, output -> problem.writeBody(output, false));
            exchange.sendContent(lines);
            exchange.endStream();
        }
    }

    private void endGroup() {
        if (!isClosed()) {
            exchange.sendContent(encodeCursorLine());
            if (!following && replay != null && replay.isFinished()) {
                exchange.endStream();
            }
        }
    }

    private ByteBuf encodeTransfers(List<Response.Transfer> transfers, long capacityBytes) {
        ByteBuf lines = exchange.allocateBuffer(Math.toIntExact(capacityBytes));
        for (Response.Transfer transfer : transfers) {
            appendLine(
                    lines,
                    START_WITH_TRANSFER,
                    output -> LedgerJson.writeTransfer(output, transfer, credential.principal(), true));
        }
        return lines;
    }

    private ByteBuf encodeCursorLine() {
        String cursor = replay == null
                ? router.getCursor(subscription.partition)
                : router.encodeCursor(subscription.partition, replay.getPositions());
        ByteBuf line = exchange.allocateBuffer(cursor.length() + CURSOR_LINE_OVERHEAD_BYTES);
        appendCursor(line, cursor);
        return line;
    }

    private void appendCursor(ByteBuf buffer, String cursor) {
        lastCursorTick = router.getTick();
        appendLine(buffer, START_WITH_CURSOR, output -> output.writeString(NO_PREFIX, cursor));
    }

    private void appendLine(ByteBuf buffer, byte[] prefix, JsonOutput.ValueWriter valueWriter) {
        context.output().appendLine(buffer, output -> {
            output.writeTemplate(prefix);
            valueWriter.writeValue(output);
            output.writeTemplate(JsonOutput.END_OBJECT);
        });
    }
}
