package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The position of a stream that has not caught up with the {@link EventFeed}, and the reads that close the gap. It reads a shard only
 * while it knows of records that it lacks. Meanwhile it buffers its events from the feed, so that the gap does not grow while it reads.
 */
final class EventReplay {
    /** A shard is read one page at a time, which takes up to 100 ms on a busy node, and a large participant has 4,000 new events/s in each. */
    private static final int MAX_PAGE_LIMIT = 1_024;

    /** Beyond both of these limits, the buffers are discarded and start again at a later round. */
    private static final long MAX_BUFFERED_BYTES = 4L << 20;

    /** A large participant's new events arrive about as fast as a replay reads, so it catches up only if its buffers outlast the gap. */
    private static final int MAX_BUFFERED_TICKS = 100;

    /** A replica keeps an expired file for a minute after a read of it, so a stream that waits for its client reads this often. */
    private static final int LEASE_RENEWAL_TICKS = 50;

    private final LoopContext context;
    private final EventStream stream;
    private final EventSubscription subscription;
    private final ParticipantQueue queue;
    private final EventPositions positions;

    /** The shards of the stream's partition, in ascending order. */
    private final List<ShardReplay> shards;

    private @Nullable EventRound lastRound;

    /** The index of the first shard to read, which is the one that last had to wait, so that busy shards cannot starve it. */
    private int firstIndex;

    private int openReadCount;
    private boolean waitingForCapacity;
    private long reservedBufferBytes;
    private long tick;

    /** The last tick in which the buffers were empty. */
    private long emptyBufferTick;

    /** {@code endOffsets} are offsets that the shards have reached. */
    EventReplay(
            LoopContext context,
            EventStream stream,
            ParticipantQueue queue,
            EventPositions positions,
            long[] endOffsets) {
        this.context = context;
        this.stream = stream;
        this.subscription = stream.getSubscription();
        this.queue = queue;
        this.positions = positions;
        shards = Arrays.stream(subscription.partition.listShards(endOffsets.length))
                .mapToObj(shard -> new ShardReplay(shard, endOffsets[shard]))
                .toList();
    }

    EventPositions getPositions() {
        return positions;
    }

    boolean isFinished() {
        return shards.stream().noneMatch(ShardReplay::hasGap);
    }

    /** Returns whether the position is that of the last round, and all later rounds have the stream's events. */
    boolean hasCaughtUp() {
        EventRound round = lastRound;
        return round != null
                && openReadCount == 0
                && shards.stream()
                        .allMatch(replay -> !replay.hasBuffer
                                && subscription.isIncludedIn(round.versions()[replay.shard])
                                && replay.getOffset() == round.positions().offsets()[replay.shard]);
    }

    /** {@code events} are those of {@code round} that the stream selects. */
    void addRound(EventRound round, List<EventRound.Event> events) {
        lastRound = round;
        if (stream.isClientSlow()) {
            discardBuffers();
            return;
        }
        for (EventRound.Page page : round.pages()) {
            if (subscription.partition.containsShard(page.shard()) && subscription.isIncludedIn(page.version())) {
                getShard(page.shard()).bufferPage(page);
            }
        }
        for (EventRound.Event event : events) {
            if (subscription.isIncludedIn(event.page().version())) {
                getShard(event.page().shard()).bufferEvent(event);
            }
        }
        sendBuffers();
        startReads();
    }

    private ShardReplay getShard(int shard) {
        return shards.get(shard / subscription.partition.count());
    }

    /** Sends the buffers that no gap precedes, and keeps the others if their memory is available. */
    private void sendBuffers() {
        releaseBufferMemory();
        long bufferedBytes = 0;
        for (ShardReplay replay : shards) {
            replay.sendBuffer();
            bufferedBytes += replay.bufferedBytes;
        }
        if (bufferedBytes == 0) {
            emptyBufferTick = tick;
            return;
        }
        if ((bufferedBytes <= MAX_BUFFERED_BYTES || tick - emptyBufferTick <= MAX_BUFFERED_TICKS)
                && !stream.isClosed()
                && stream.isMemoryPlentiful()
                && stream.getMemory().tryReserve(bufferedBytes)) {
            reservedBufferBytes = bufferedBytes;
        } else {
            discardBuffers();
        }
    }

    void discardBuffers() {
        releaseBufferMemory();
        shards.forEach(ShardReplay::clearBuffer);
        emptyBufferTick = tick;
    }

    private void releaseBufferMemory() {
        stream.getMemory().releaseBytes(reservedBufferBytes);
        reservedBufferBytes = 0;
    }

    void advanceTick() {
        tick++;
        if (openReadCount > 0 || !stream.isWaitingForClient()) {
            shards.forEach(replay -> replay.reader.advanceTick());
            sendBuffers();
            startReads();
        }
        if (tick % LEASE_RENEWAL_TICKS == 0 && (stream.isWaitingForClient() || waitingForCapacity)) {
            shards.forEach(ShardReplay::renewLease);
        }
    }

    void startReads() {
        waitingForCapacity = false;
        if (stream.isClosed() || stream.isWaitingForClient()) {
            return;
        }
        for (int count = 0; count < shards.size(); count++) {
            int index = (firstIndex + count) % shards.size();
            ShardReplay replay = shards.get(index);
            if (replay.hasGap() && replay.reader.isReady() && !replay.tryStartRead()) {
                firstIndex = index;
                waitingForCapacity = true;
                return;
            }
        }
    }

    private final class ShardReplay implements EventPageReader.Owner {
        final int shard;
        final EventPageReader reader;
        private final long initialEndOffset;

        /** The stream's events from {@code bufferStartOffset} to {@code bufferEndOffset}, if {@code hasBuffer}. */
        private final List<Response.Transfer> bufferedTransfers = new ArrayList<>();

        private final List<Long> bufferedOffsets = new ArrayList<>();
        private long bufferStartOffset;
        private long bufferEndOffset;
        private int bufferEndChecksum;
        boolean hasBuffer;
        long bufferedBytes;

        /** While the pages are full, they are spaced by their CPU time. */
        private boolean paced = true;

        private boolean confirmed;

        ShardReplay(int shard, long initialEndOffset) {
            this.shard = shard;
            this.initialEndOffset = initialEndOffset;
            reader = new EventPageReader(context, shard, MAX_PAGE_LIMIT, stream.getMemory(), this);
        }

        long getOffset() {
            return positions.offsets()[shard];
        }

        boolean hasGap() {
            if (hasBuffer) {
                return getOffset() < bufferStartOffset;
            }
            return getOffset() < initialEndOffset
                    || (lastRound != null
                            && subscription.isIncludedIn(lastRound.versions()[shard])
                            && getOffset() < lastRound.positions().offsets()[shard]);
        }

        void bufferPage(EventRound.Page page) {
            if (!hasBuffer) {
                bufferStartOffset = page.startOffset();
            }
            hasBuffer = true;
            bufferEndOffset = page.content().nextOffset();
            bufferEndChecksum = page.content().checksum();
        }

        void bufferEvent(EventRound.Event event) {
            bufferedTransfers.add(event.getTransfer());
            bufferedOffsets.add(event.getOffset());
            bufferedBytes += EventPageReader.estimateBytes(List.of(event.getTransfer()));
        }

        void sendBuffer() {
            if (hasBuffer && !hasGap() && (bufferedBytes == 0 || stream.tryAdmitFeedEvents(bufferedBytes))) {
                sendEvents(bufferedTransfers, bufferedOffsets, bufferEndOffset, bufferEndChecksum);
                clearBuffer();
            }
        }

        void clearBuffer() {
            bufferedTransfers.clear();
            bufferedOffsets.clear();
            bufferedBytes = 0;
            hasBuffer = false;
        }

        /** Sends the events that the position does not cover yet, and advances it to {@code nextOffset}. They must start at or before it. */
        private void sendEvents(List<Response.Transfer> transfers, List<Long> offsets, long nextOffset, int checksum) {
            if (nextOffset > getOffset()) {
                stream.sendTransfers(IntStream.range(0, transfers.size())
                        .filter(index -> offsets.get(index) >= getOffset())
                        .mapToObj(transfers::get)
                        .filter(subscription::selectsEvent)
                        .toList());
                positions.setPosition(shard, nextOffset, checksum);
            }
        }

        boolean tryStartRead() {
            if (openReadCount >= queue.getMaxEventPageCount()
                    || (openReadCount > 0 && !stream.isMemoryPlentiful())
                    || !reader.tryStartRead(limit ->
                            new ListEvents(shard, getOffset(), limit, confirmed, subscription.includesHolds))) {
                return false;
            }
            openReadCount++;
            return true;
        }

        @Override
        public void submitRead(ListEvents read, Consumer<Response> callback) {
            long delayNanos = paced ? queue.reserveReplayPage() : 0;
            Runnable submission = () -> context.backendClient().submitRequest(subscription.principal, read, callback);
            if (delayNanos == 0) {
                submission.run();
            } else {
                var _ = context.eventLoop().schedule(submission, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public void onReadEnded(Response.@Nullable EventPage page) {
            openReadCount--;
            paced = page != null && page.hasMore();
            if (page != null) {
                sendEvents(page.transfers(), page.offsets(), page.nextOffset(), page.checksum());
                // A page that ends before a known record came from a replica that lags or is cut off.
                boolean lagging = hasGap() && !page.hasMore();
                reader.delayNextRead(lagging && confirmed ? 1 : 0);
                confirmed = confirmed ? page.hasMore() : lagging;
                if (!hasGap() && !stream.isFollowing()) {
                    stream.scheduleCursor();
                }
            }
            startReads();
        }

        @Override
        public void onShardLost(ApiException cause) {
            stream.endWithError(cause);
        }

        /** Ignores the response, because the next read meets any failure that lasts. */
        void renewLease() {
            if (hasGap() || stream.isFollowing()) {
                context.backendClient()
                        .submitRequest(subscription.principal, new ListEvents(shard, getOffset(), 0, false), _ -> {});
            }
        }
    }
}
