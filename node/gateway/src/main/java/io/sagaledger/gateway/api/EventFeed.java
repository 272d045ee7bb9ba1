package io.sagaledger.gateway.api;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the new events of each shard once for all streams of a node, and passes them in rounds to the {@link EventRouter} of each
 * event loop. Shards are read independently with local reads, so a slow shard delays only its own events. A replica that is cut off
 * answers those too, so a shard that shows nothing new is also read with confirmed reads. Any thread may subscribe; all state is
 * confined to one event loop.
 */
public final class EventFeed {
    /** No participant has this id. */
    private static final int MEMORY_SHARE_ID = Integer.MIN_VALUE + 1;

    private static final int MAX_PAGE_LIMIT = 4_096;

    /** A shard's read interval grows by one tick with each read that shows nothing new, up to this. */
    private static final int MAX_READ_INTERVAL_TICKS = 2;

    /** How long local reads of a shard may show nothing new before a confirmed read checks that. */
    private static final int CONFIRMATION_INTERVAL_TICKS = 20;

    /** How long a page waits for those of the other shards. A round costs each stream that has events in it one write and one cursor. */
    private static final long MAX_ROUND_DELAY_MILLIS = 40;

    private final LoopContext context;
    private final MemoryBudget.Reservation memory;
    private final EventSubscriptions subscriptions = new EventSubscriptions();
    private final Map<EventRouter, Integer> subscriptionCountsByRouter = new HashMap<>();

    /** Has only the shards with a subscription. */
    private final Map<Integer, ShardTail> tailsByShard = new HashMap<>();

    /** The tails that wait for memory, in the order in which they became ready. */
    private final LinkedHashSet<ShardTail> readyTails = new LinkedHashSet<>();

    private final EventPositions positions;
    private final long[] versions;
    private final List<EventRound.Page> unpublishedPages = new ArrayList<>();
    private long unpublishedBytes;
    private int openLocalReadCount;
    private @Nullable Future<?> roundTimer;
    private @Nullable Future<?> tickTimer;
    private long tick;

    public EventFeed(GatewayContext gateway, EventExecutor eventLoop) {
        context = LoopContext.create(gateway, eventLoop, new FlushQueue(eventLoop));
        memory = gateway.config().memoryBudget().createReservation(MEMORY_SHARE_ID);
        positions = EventPositions.createZeros(gateway.config().shardCount());
        versions = new long[gateway.config().shardCount()];
    }

    /** A shard that had no subscription is read from {@code endPositions}, which must not change afterwards. */
    void subscribe(EventRouter router, EventSubscription subscription, EventPositions endPositions) {
        runInLoop(context.eventLoop(), () -> {
            subscriptions.addSubscription(subscription);
            subscriptionCountsByRouter.merge(router, 1, Integer::sum);
            for (int shard : subscription.partition.listShards(versions.length)) {
                tailsByShard.computeIfAbsent(shard, _ -> new ShardTail(shard, endPositions)).subscriptionCount++;
            }
            if (tickTimer == null) {
                tickTimer = context.scheduleRepeatedly(this::onTick, EventPageReader.TICK_MILLIS);
            }
        });
    }

    void unsubscribe(EventRouter router, EventSubscription subscription) {
        runInLoop(context.eventLoop(), () -> {
            subscriptions.removeSubscription(subscription);
            subscriptionCountsByRouter.computeIfPresent(router, (_, count) -> count == 1 ? null : count - 1);
            for (int shard : subscription.partition.listShards(versions.length)) {
                ShardTail tail = tailsByShard.get(shard);
                if (tail != null
                        && !subscription.isIncludedIn(tail.firstVersion - 1)
                        && --tail.subscriptionCount == 0) {
                    tailsByShard.remove(shard);
                }
            }
            if (subscriptions.isEmpty() && tickTimer != null) {
                tickTimer.cancel(false);
                tickTimer = null;
            }
        });
    }

    private static void runInLoop(EventExecutor eventLoop, Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping, and closes all streams.
        }
    }

    private void onTick() {
        tick++;
        for (ShardTail tail : List.copyOf(tailsByShard.values())) {
            tail.reader.advanceTick();
            if (tail.reader.isReady()) {
                readyTails.add(tail);
            }
        }
        startReads();
    }

    private void startReads() {
        while (!readyTails.isEmpty()
                && (readyTails.getFirst().isClosed() || readyTails.getFirst().tryStartRead())) {
            readyTails.removeFirst();
        }
    }

    private void scheduleRound() {
        if (roundTimer == null) {
            roundTimer =
                    context.eventLoop().schedule(this::publishRound, MAX_ROUND_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** The pages count as the feed's memory until every router has them, so a slow event loop slows the reads. */
    private void publishRound() {
        Objects.requireNonNull(roundTimer).cancel(false);
        roundTimer = null;
        var round = new EventRound(List.copyOf(unpublishedPages), positions.copy(), versions.clone());
        long roundBytes = unpublishedBytes;
        unpublishedPages.clear();
        unpublishedBytes = 0;
        var remainingCount = new AtomicInteger(subscriptionCountsByRouter.size() + 1);
        Runnable release = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                runInLoop(context.eventLoop(), () -> {
                    memory.releaseBytes(roundBytes);
                    startReads();
                });
            }
        };
        for (EventRouter router : subscriptionCountsByRouter.keySet()) {
            runInLoop(router.getEventLoop(), () -> {
                try {
                    router.deliverRound(round);
                } finally {
                    release.run();
                }
            });
        }
        release.run();
    }

    /** Follows the end of one shard's history. */
    private final class ShardTail implements EventPageReader.Owner {
        final int shard;
        final EventPageReader reader;

        /** Earlier subscriptions belong to a tail that has lost the shard. */
        final long firstVersion = subscriptions.getVersion();

        int subscriptionCount;

        private long readVersion;
        private int intervalTicks;
        private boolean confirmed;
        private long nextConfirmationTick = tick + CONFIRMATION_INTERVAL_TICKS;

        ShardTail(int shard, EventPositions start) {
            this.shard = shard;
            reader = new EventPageReader(context, shard, MAX_PAGE_LIMIT, memory, this);
            positions.setPosition(shard, start.offsets()[shard], start.checksums()[shard]);
        }

        boolean isClosed() {
            return subscriptionCount == 0;
        }

        boolean tryStartRead() {
            readVersion = subscriptions.getVersion();
            boolean started = reader.tryStartRead(limit -> ListEvents.createSharedRead(
                    shard, positions.offsets()[shard], limit, confirmed, subscriptions.getSubscribers(shard)));
            openLocalReadCount += started && !confirmed ? 1 : 0;
            return started;
        }

        @Override
        public void submitRead(ListEvents read, Consumer<Response> callback) {
            context.backendClient().submitNodeRequest(read, callback);
        }

        @Override
        public void onReadEnded(Response.@Nullable EventPage page) {
            openLocalReadCount -= confirmed ? 0 : 1;
            if (page != null && !isClosed()) {
                addPage(page);
            }
            startReads();
            if (openLocalReadCount == 0 && roundTimer != null) {
                publishRound();
            }
        }

        private void addPage(Response.EventPage page) {
            long startOffset = positions.offsets()[shard];
            // A replica that lags behind the position must not move it back.
            boolean advanced = page.nextOffset() > startOffset;
            if (advanced) {
                long pageBytes = EventPageReader.estimateBytes(page.transfers());
                memory.forceReserve(pageBytes);
                unpublishedBytes += pageBytes;
                unpublishedPages.add(new EventRound.Page(shard, startOffset, readVersion, page));
                positions.setPosition(shard, page.nextOffset(), page.checksum());
            }
            if (advanced || versions[shard] != readVersion) {
                versions[shard] = readVersion;
                scheduleRound();
            }
            boolean continues = advanced && page.hasMore();
            selectNextConsistency(advanced, continues);
            intervalTicks = advanced ? 1 : Math.min(intervalTicks + 1, MAX_READ_INTERVAL_TICKS);
            if (continues) {
                readyTails.add(this);
            } else {
                reader.delayNextRead(intervalTicks);
            }
        }

        /** While only confirmed reads advance, they alternate with local ones, so that the feed notices when those work again. */
        private void selectNextConsistency(boolean advanced, boolean continues) {
            if (confirmed || advanced) {
                nextConfirmationTick = confirmed && advanced ? tick : tick + CONFIRMATION_INTERVAL_TICKS;
            }
            confirmed = confirmed ? continues : tick >= nextConfirmationTick;
        }

        @Override
        public void onShardLost(ApiException cause) {
            if (!isClosed()) {
                // Otherwise clients that reconnect at once would keep this tail, and its failure, for ever.
                subscriptionCount = 0;
                tailsByShard.remove(shard);
                long version = subscriptions.getVersion();
                for (EventRouter router : subscriptionCountsByRouter.keySet()) {
                    runInLoop(router.getEventLoop(), () -> router.endFollowingStreams(shard, version, cause));
                }
            }
        }
    }
}
