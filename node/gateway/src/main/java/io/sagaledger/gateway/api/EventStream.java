package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code GET /v1/events}. Each shard is polled independently with local reads, so a slow shard delays only its own
 * events. A replica that is cut off answers those too, so a shard that shows nothing new is also polled with confirmed reads. A shard's offset advances only after its page is written, so a cursor covers exactly the lines before it.
 */
final class EventStream implements ExchangeListener {
    static final long NO_END_OFFSET = Long.MAX_VALUE;

    private static final byte[] START_WITH_TRANSFER = JsonOutput.encodeTemplate("{'transfer':");
    private static final byte[] START_WITH_CURSOR = JsonOutput.encodeTemplate("{'cursor':");
    private static final byte[] START_WITH_ERROR = JsonOutput.encodeTemplate("{'error':");
    private static final int PAGE_TRANSFER_COUNT = 256;
    private static final int ESTIMATED_LINE_BYTES = 700;
    /** A page as objects and as JSON. */
    private static final long PAGE_MEMORY_BYTES =
            3L * PAGE_TRANSFER_COUNT * ESTIMATED_LINE_BYTES + Response.EventPage.MAX_METADATA_BYTES;
    /** A page of one transfer. */
    private static final long PROBE_MEMORY_BYTES = 32 << 10;

    /** Reading further ahead of the client gains nothing. */
    private static final long MAX_UNSENT_BYTES = 1L << 20;

    private static final long TICK_MILLIS = 100;
    /** A shard's poll interval grows by one tick with each empty page, up to this. */
    private static final int MAX_POLL_INTERVAL_TICKS = 5;

    private static final int HEARTBEAT_TICKS = 100;

    /** How long local reads of a shard may show nothing new before a confirmed read checks that. */
    private static final int CONFIRMATION_INTERVAL_TICKS = 20;
    /** After a shard has failed for this long, the stream ends so that the client changes site. */
    private static final int FAILURE_TIMEOUT_TICKS = 50;
    /** A replica keeps an expired file for a minute after a read of it, so a stream that waits for its client reads this often. */
    private static final int LEASE_RENEWAL_TICKS = 50;

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final ParticipantQueue queue;
    private final boolean includesHolds;
    private final long[] offsets;
    private final int[] checksums;
    private final List<ShardPoller> pollers;
    private final FlushQueue.Flush flush;
    private final Future<?> timer;
    /** The first shard to poll, which is the one that last had to wait, so that busy shards cannot starve it. */
    private int firstShard;

    private int pendingPageCount;
    private boolean waitingForCapacity;
    private long tick;
    private long lastCursorTick;

    EventStream(
            LoopContext context,
            ApiRequest request,
            ParticipantQueue queue,
            long[] offsets,
            int[] checksums,
            long[] endOffsets,
            boolean includesHolds) {
        this.includesHolds = includesHolds;
        this.context = context;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.queue = queue;
        this.offsets = offsets;
        this.checksums = checksums;
        this.pollers = IntStream.range(0, offsets.length)
                .mapToObj(shard -> new ShardPoller(shard, endOffsets[shard]))
                .toList();
        this.flush = context.flushQueue().createFlush(this::endGroup);
        this.timer = context.scheduleRepeatedly(this::onTick, TICK_MILLIS);
    }

    /** Returns a read of no transfers, whose page continues at {@code offset}, or at the oldest record if that is 0. */
    static Request createPositionQuery(int shard, long offset, boolean confirmed) {
        return new ListEvents(shard, offset, 0, confirmed);
    }

    void startStreaming() {
        exchange.setListener(this);
        exchange.startStream(Responder.NDJSON_HEAD);
        flush.scheduleFlush();
        pollShards();
    }

    @Override
    public void onContentSent() {
        pollShards();
    }

    @Override
    public void onClose() {
        timer.cancel(false);
        queue.releaseEventStream();
    }

    private void onTick() {
        tick++;
        if (!context.gateway().backend().getClusterView().hasQuorum()) {
            endWithError(ApiException.of(
                    ErrorCode.NO_QUORUM, "this node cannot reach a majority of sites; resume at another site"));
        }
        endIfRevoked();
        pollers.forEach(ShardPoller::endIfUnreachable);
        if (tick - lastCursorTick >= HEARTBEAT_TICKS && exchange.getUnsentBytes() == 0) {
            flush.scheduleFlush();
        }
        pollShards();
        if (tick % LEASE_RENEWAL_TICKS == 0 && (isWaitingForClient() || waitingForCapacity)) {
            pollers.forEach(ShardPoller::renewLease);
        }
    }

    private boolean isWaitingForClient() {
        return exchange.getUnsentBytes() > MAX_UNSENT_BYTES;
    }

    private void pollShards() {
        waitingForCapacity = false;
        for (int count = 0; count < pollers.size(); count++) {
            ShardPoller poller = pollers.get((firstShard + count) % pollers.size());
            if (poller.isDue()) {
                if ((!poller.isProbe() && pendingPageCount >= queue.getMaxEventPageCount())
                        || queue.checkBacklog(WorkClass.READ, poller.getSource()) != ParticipantQueue.Outcome.ADMITTED
                        || !exchange.getMemory().getReservation().tryReserve(poller.getMemoryBytes())) {
                    firstShard = poller.shard;
                    waitingForCapacity = true;
                    return;
                }
                poller.requestPage();
            }
        }
    }

    private void sendTransfers(List<Response.Transfer> transfers) {
        if (transfers.isEmpty()) {
            return;
        }
        ByteBuf lines = exchange.allocateBuffer(transfers.size() * ESTIMATED_LINE_BYTES);
        for (Response.Transfer transfer : transfers) {
            appendLine(
                    lines,
                    START_WITH_TRANSFER,
                    output -> LedgerJson.writeTransfer(output, transfer, credential.principal(), true));
        }
        exchange.sendContent(lines);
        flush.scheduleFlush();
    }

    private void endGroup() {
        sendCursor();
        if (pollers.stream().allMatch(ShardPoller::isFinished)) {
            exchange.endStream();
        }
    }

    private void sendCursor() {
        lastCursorTick = tick;
        String cursor = EventCursor.create(
                        offsets, checksums, context.gateway().backend().getFeatureLevel())
                .encodeCursor(context.gateway().config().historyOrigin());
        sendLine(START_WITH_CURSOR, output -> output.writeWithGenerator(json -> json.writeString(cursor)));
    }

    private void endIfRevoked() {
        if (credential.isRevoked(context.gateway().settings())) {
            endWithError(ApiException.of(Credential.INVALID_TOKEN));
        }
    }

    private void endWithError(ApiException problem) {
        sendCursor();
        sendLine(START_WITH_ERROR, output -> problem.writeBody(output, false));
        exchange.endStream();
    }

    private void sendLine(byte[] prefix, JsonOutput.ValueWriter valueWriter) {
        ByteBuf line = exchange.allocateBuffer(ESTIMATED_LINE_BYTES);
        appendLine(line, prefix, valueWriter);
        exchange.sendContent(line);
    }

    private void appendLine(ByteBuf buffer, byte[] prefix, JsonOutput.ValueWriter valueWriter) {
        context.output().appendLine(buffer, output -> {
            output.writeTemplate(prefix);
            valueWriter.writeValue(output);
            output.writeTemplate(JsonOutput.END_OBJECT);
        });
    }

    /** Reads the pages of one shard, one at a time. */
    private final class ShardPoller {
        private final int shard;
        private final long endOffset;
        private boolean pageInFlight;
        private long nextPollTick;
        private int pollIntervalTicks;
        /** The response to the last read, if that failed. */
        private Response.@Nullable Problem lastFailure;
        /** The ticks since the last page, without those in which a read waited for the client or for capacity. */
        private long unansweredTicks;

        private boolean confirmed;
        private boolean confirmedReadAdvanced;
        private long nextConfirmationTick = CONFIRMATION_INTERVAL_TICKS;

        ShardPoller(int shard, long endOffset) {
            this.shard = shard;
            this.endOffset = endOffset;
        }

        boolean isFinished() {
            return offsets[shard] >= endOffset;
        }

        boolean isDue() {
            return !pageInFlight
                    && tick >= nextPollTick
                    && !isFinished()
                    && !exchange.isClosed()
                    && !isWaitingForClient();
        }

        /** A replay, whose pages are full, uses only what the participant's other work leaves of its share. */
        ParticipantQueue.Source getSource() {
            return pollIntervalTicks == 0 ? ParticipantQueue.Source.FILE : ParticipantQueue.Source.STREAM;
        }

        /** A confirmed read of an idle shard takes a round trip, so it asks for one transfer and does not count as a page. */
        boolean isProbe() {
            return confirmed && !confirmedReadAdvanced;
        }

        private int getLimit() {
            return isProbe() ? 1 : PAGE_TRANSFER_COUNT;
        }

        long getMemoryBytes() {
            return isProbe() ? PROBE_MEMORY_BYTES : PAGE_MEMORY_BYTES;
        }

        private void releaseRead() {
            exchange.getMemory().getReservation().releaseBytes(getMemoryBytes());
            pendingPageCount -= isProbe() ? 0 : 1;
        }

        void requestPage() {
            pageInFlight = true;
            pendingPageCount += isProbe() ? 0 : 1;
            long delayNanos = getSource() == ParticipantQueue.Source.FILE ? queue.reserveReplayPage() : 0;
            if (delayNanos == 0) {
                submitRead();
            } else {
                var _ = context.eventLoop().schedule(this::submitRead, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        private void submitRead() {
            Request request = new ListEvents(shard, offsets[shard], getLimit(), confirmed, includesHolds);
            context.backendClient().submitRequest(credential.principal(), request, this::onResponse);
        }

        /**
         * Call it once per tick. The router can take several times {@link #FAILURE_TIMEOUT_TICKS} to fail one read. A first attempt
         * at a page has no timeout here, because it can wait for the archive.
         */
        void endIfUnreachable() {
            if (!pageInFlight && tick > nextPollTick) {
                return;
            }
            unansweredTicks++;
            if (unansweredTicks == FAILURE_TIMEOUT_TICKS / 2 && pageInFlight && isProbe() && lastFailure == null) {
                checkReachability();
            }
            if (unansweredTicks <= FAILURE_TIMEOUT_TICKS || exchange.isClosed()) {
                return;
            }
            if (lastFailure != null) {
                endWithError(ApiException.of(lastFailure));
            } else if (isProbe()) {
                endWithError(ApiException.of(
                        ErrorCode.NO_QUORUM,
                        "shard=%d has not answered a confirmed read; resume at another site".formatted(shard)));
            }
        }

        /** A probe that finds a record waits behind its participant's reads of the archive. A read beyond the end of the history does not. */
        private void checkReachability() {
            Request request = new ListEvents(shard, Long.MAX_VALUE, 1, true);
            context.backendClient().submitRequest(credential.principal(), request, response -> {
                if (response instanceof Response.EventPage && lastFailure == null) {
                    unansweredTicks = 0;
                }
            });
        }

        /** Ignores the response, because the next poll meets any failure that lasts. */
        void renewLease() {
            if (!isFinished()) {
                context.backendClient()
                        .submitRequest(
                                credential.principal(), createPositionQuery(shard, offsets[shard], false), _ -> {});
            }
        }

        private void onResponse(Response response) {
            if (!(response instanceof Response.EventPage page)) {
                onFailure((Response.Problem) response);
            } else if (context.executor().needsNewerSettings(page)) {
                context.executor().refreshSettings(() -> onPage(page));
            } else {
                onPage(page);
            }
        }

        private void onPage(Response.EventPage page) {
            endIfRevoked();
            sendTransfers(page.transfers().stream()
                    .filter(transfer -> transfer.isVisibleTo(credential.principal()))
                    .toList());
            releaseRead();
            boolean full = page.isFull(getLimit());
            // A replica that lags behind the cursor must not move it back.
            boolean advanced = page.nextOffset() > offsets[shard];
            selectNextConsistency(advanced, full);
            if (advanced) {
                offsets[shard] = page.nextOffset();
                checksums[shard] = page.checksum();
            }
            if (isFinished()) {
                flush.scheduleFlush();
            }
            lastFailure = null;
            unansweredTicks = 0;
            if (page.transfers().isEmpty()) {
                schedulePoll(pollIntervalTicks + 1);
            } else {
                schedulePoll(full ? 0 : 1);
            }
        }

        /** While only confirmed reads advance, they alternate with local ones, so that the stream notices when those work again. */
        private void selectNextConsistency(boolean advanced, boolean full) {
            if (confirmed || advanced) {
                nextConfirmationTick = confirmed && advanced ? tick : tick + CONFIRMATION_INTERVAL_TICKS;
            }
            confirmedReadAdvanced = confirmed ? advanced : confirmedReadAdvanced && !advanced;
            confirmed = confirmed ? full : tick >= nextConfirmationTick;
        }

        private void onFailure(Response.Problem problem) {
            releaseRead();
            lastFailure = problem;
            boolean retryable = switch (problem.code()) {
                case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN -> unansweredTicks <= FAILURE_TIMEOUT_TICKS;
                default -> false;
            };
            if (retryable) {
                schedulePoll(pollIntervalTicks + 1);
            } else {
                endWithError(ApiException.of(problem));
            }
        }

        private void schedulePoll(int intervalTicks) {
            pageInFlight = false;
            pollIntervalTicks = Math.min(intervalTicks, MAX_POLL_INTERVAL_TICKS);
            nextPollTick = tick + pollIntervalTicks;
            pollShards();
        }
    }
}
