package io.sagaledger.gateway.api;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The event streams of one event loop. It passes each event of the {@link EventFeed} to the streams of its two participants, and keeps
 * the one position of all streams that have caught up, so a round costs nothing for a stream that has no event in it.
 */
final class EventRouter {
    private static final int HEARTBEAT_CHECK_TICKS = 10;

    private final LoopContext context;
    private final EventFeed feed;
    private final Set<EventStream> streams = new HashSet<>();
    private final Set<EventStream> replayingStreams = new LinkedHashSet<>();
    private final IntObjectHashMap<List<EventStream>> followersByParticipantId = new IntObjectHashMap<>();
    private final Map<EventPartition, String> cursorsByPartition = new HashMap<>();
    private EventPositions positions = EventPositions.createZeros(0);
    private @Nullable Future<?> timer;
    private long tick;
    private long checkedSettingsVersion;
    private @Nullable OperatorTokens checkedOperatorTokens;

    EventRouter(LoopContext context, EventFeed feed) {
        this.context = context;
        this.feed = feed;
    }

    LoopContext getContext() {
        return context;
    }

    EventExecutor getEventLoop() {
        return context.eventLoop();
    }

    long getTick() {
        return tick;
    }

    /** {@code endPositions} are the confirmed ends of the stream's shards when it opened. */
    void addStream(EventStream stream, EventPositions endPositions) {
        streams.add(stream);
        replayingStreams.add(stream);
        if (stream.isFollowing()) {
            EventSubscription subscription = stream.getSubscription();
            followersByParticipantId
                    .computeIfAbsent(subscription.principal.participantId(), _ -> new ArrayList<>())
                    .add(stream);
            feed.subscribe(this, subscription, endPositions);
        }
        if (timer == null) {
            timer = context.scheduleRepeatedly(this::onTick, EventPageReader.TICK_MILLIS);
        }
    }

    void removeStream(EventStream stream) {
        streams.remove(stream);
        replayingStreams.remove(stream);
        if (stream.isFollowing()) {
            EventSubscription subscription = stream.getSubscription();
            followersByParticipantId.computeIfPresent(subscription.principal.participantId(), (_, followers) -> {
                followers.remove(stream);
                return followers.isEmpty() ? null : followers;
            });
            feed.unsubscribe(this, subscription);
        }
        if (streams.isEmpty() && timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    void setReplaying(EventStream stream, boolean replaying) {
        if (replaying) {
            replayingStreams.add(stream);
        } else {
            replayingStreams.remove(stream);
        }
    }

    /** Returns the cursor of the streams that have caught up. */
    String getCursor(EventPartition partition) {
        return cursorsByPartition.computeIfAbsent(partition, _ -> encodeCursor(partition, positions));
    }

    String encodeCursor(EventPartition partition, EventPositions cursorPositions) {
        return EventCursor.create(partition, cursorPositions)
                .encodeCursor(context.gateway().config().historyOrigin());
    }

    void deliverRound(EventRound round) {
        Map<EventStream, List<EventRound.Event>> eventsByStream = new HashMap<>();
        round.pages().forEach(page -> routeEvents(page, eventsByStream));
        EventPositions previousPositions = positions;
        positions = round.positions();
        cursorsByPartition.clear();
        eventsByStream.forEach((stream, events) -> stream.sendOrStartReplay(events, previousPositions));
        for (EventStream stream : List.copyOf(replayingStreams)) {
            stream.continueReplay(round, eventsByStream.getOrDefault(stream, List.of()));
        }
    }

    private void routeEvents(EventRound.Page page, Map<EventStream, List<EventRound.Event>> eventsByStream) {
        int operatorId = Principal.OPERATOR.participantId();
        List<Response.Transfer> transfers = page.content().transfers();
        for (int index = 0; index < transfers.size(); index++) {
            int payerId = transfers.get(index).payerParticipantId();
            int payeeId = transfers.get(index).payeeParticipantId();
            routeEvent(operatorId, page, index, eventsByStream);
            if (payerId != operatorId) {
                routeEvent(payerId, page, index, eventsByStream);
            }
            if (payeeId != operatorId && payeeId != payerId) {
                routeEvent(payeeId, page, index, eventsByStream);
            }
        }
    }

    private void routeEvent(
            int participantId,
            EventRound.Page page,
            int index,
            Map<EventStream, List<EventRound.Event>> eventsByStream) {
        List<EventStream> followers = followersByParticipantId.get(participantId);
        if (followers == null) {
            return;
        }
        var event = new EventRound.Event(page, index);
        for (EventStream stream : followers) {
            EventSubscription subscription = stream.getSubscription();
            if (subscription.partition.containsShard(page.shard()) && subscription.selectsEvent(event.getTransfer())) {
                eventsByStream.computeIfAbsent(stream, _ -> new ArrayList<>()).add(event);
            }
        }
    }

    /** Ends the streams that depend on the feed for {@code shard}, and that it had in {@code version} of its subscribers. */
    void endFollowingStreams(int shard, long version, ApiException cause) {
        for (EventStream stream : List.copyOf(streams)) {
            EventSubscription subscription = stream.getSubscription();
            if (subscription.isIncludedIn(version) && subscription.partition.containsShard(shard)) {
                stream.endWithError(cause);
            }
        }
    }

    private void onTick() {
        tick++;
        if (!context.gateway().backend().getClusterView().hasQuorum()) {
            ApiException cause = ApiException.of(
                    ErrorCode.NO_QUORUM, "this node cannot reach a majority of sites; resume at another site");
            List.copyOf(streams).forEach(stream -> stream.endWithError(cause));
        }
        SettingsCache settings = context.gateway().settings();
        long settingsVersion = settings.getNewest().version();
        OperatorTokens operatorTokens = settings.getOperatorTokens();
        if (settingsVersion != checkedSettingsVersion || !operatorTokens.equals(checkedOperatorTokens)) {
            checkedSettingsVersion = settingsVersion;
            checkedOperatorTokens = operatorTokens;
            List.copyOf(streams).forEach(EventStream::endIfRevoked);
        }
        if (tick % HEARTBEAT_CHECK_TICKS == 0) {
            streams.forEach(stream -> stream.scheduleHeartbeatDueBefore(tick + HEARTBEAT_CHECK_TICKS));
        }
        List.copyOf(replayingStreams).forEach(EventStream::advanceReplayTick);
    }
}
