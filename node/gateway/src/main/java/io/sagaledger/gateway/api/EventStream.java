package io.sagaledger.gateway.api;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code GET /v1/events}. It starts with an {@link EventReplay}, which has the stream's own position. Once that has caught up with the
 * {@link EventFeed}, the stream shares the position of its {@link EventRouter}, until it cannot take a round. A position advances only
 * together with the lines that it covers, so a cursor covers exactly the lines before it.
 */
final class EventStream implements ExchangeListener {
    private static final int HEARTBEAT_TICKS = 100;

    private final LoopContext context;
    private final EventRouter router;
    private final Exchange exchange;
    private final Credential credential;
    private final ParticipantQueue queue;
    private final EventSubscription subscription;
    private final boolean following;
    private final EventWriter writer;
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
        this.writer = new EventWriter(router, exchange, credential.principal());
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
        return writer.isBusy();
    }

    boolean isClientSlow() {
        return writer.isClientSlow();
    }

    /** Queues and concurrent reads only save time, so the streams of many participants must not take the memory of their payments. */
    boolean isMemoryPlentiful() {
        MemoryBudget budget = context.gateway().config().memoryBudget();
        return budget.getReservedBytes() < budget.getCapacityBytes() / 2;
    }

    @Override
    public void onContentSent() {
        writer.scheduleSlice();
        if (replay != null) {
            replay.startReads();
        }
    }

    @Override
    public void onClose() {
        router.removeStream(this);
        queue.releaseEventStream();
        writer.discardGroups();
        if (replay != null) {
            replay.discardBuffers();
        }
    }

    /** Takes this stream's {@code events} of the round that follows {@code previousPositions}, unless it has a replay. */
    void sendOrStartReplay(List<EventRound.Event> events, EventPositions previousPositions) {
        if (replay != null || isClosed()) {
            return;
        }
        List<Response.Transfer> transfers = new ArrayList<>(events.size());
        for (EventRound.Event event : events) {
            transfers.add(event.getTransfer());
        }
        long byteCount = EventPageReader.estimateBytes(transfers);
        if (isRevoked() || !tryAdmitFeedEvents(byteCount)) {
            replay = new EventReplay(context, this, queue, previousPositions.copy(), previousPositions.offsets());
            router.setReplaying(this, true);
            endIfRevoked();
            return;
        }
        sendWithCursor(transfers, byteCount);
    }

    /**
     * Charges events that the feed has read, if they can be sent now. The participant's backlog does not delay them: the replay that
     * would follow costs more than they do.
     */
    boolean tryAdmitFeedEvents(long byteCount) {
        return (!writer.isBusy() || (!writer.isClientSlow() && isMemoryPlentiful()))
                && getMemory().hasRoom(byteCount)
                && queue.tryChargeFeedEvents(byteCount);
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
            writer.addGroup(transfers, EventPageReader.estimateBytes(transfers), null);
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
            sendWithCursor(List.of(), 0);
            writer.endStream(problem);
        }
    }

    private void endGroup() {
        if (!isClosed()) {
            sendWithCursor(List.of(), 0);
            if (!following && replay != null && replay.isFinished()) {
                writer.endStream(null);
            }
        }
    }

    private void sendWithCursor(List<Response.Transfer> transfers, long byteCount) {
        lastCursorTick = router.getTick();
        writer.addGroup(
                transfers,
                byteCount,
                replay == null
                        ? router.getCursor(subscription.partition)
                        : router.encodeCursor(subscription.partition, replay.getPositions()));
    }
}
