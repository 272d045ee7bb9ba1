package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads the event pages of one shard, one at a time. It sizes each page and its memory by the previous one, and detects a lost shard. */
final class EventPageReader {
    /** The interval of {@link #advanceTick}. */
    static final long TICK_MILLIS = 100;

    /** A transfer without its metadata, either as objects or as JSON. */
    static final int ESTIMATED_EVENT_BYTES = 700;

    /** The transfer that exceeds the metadata limit of a page, as objects and as JSON. */
    private static final int PAGE_OVERHEAD_BYTES = 32 << 10;

    private static final int MIN_LIMIT = 16;
    private static final int MAX_RETRY_DELAY_TICKS = 5;

    /** After a shard has failed for this long, its streams end so that their clients change site. */
    private static final int FAILURE_TIMEOUT_TICKS = 50;

    interface Owner {
        void submitRead(ListEvents read, Consumer<Response> callback);

        /** Is called when the read's memory is released. {@code page} is null if the read failed and can be repeated. */
        void onReadEnded(Response.@Nullable EventPage page);

        void onShardLost(ApiException cause);
    }

    private final LoopContext context;
    private final int shard;
    private final int maxLimit;
    private final MemoryBudget.Reservation memory;
    private final Owner owner;
    private int limit = MIN_LIMIT;
    private @Nullable ListEvents openRead;
    private int delayTicks;
    private int failureCount;

    /** The response to the last read, if that failed. */
    private Response.@Nullable Problem lastFailure;

    /** The ticks since the last page in which a read was open or waited for its retry. */
    private int unansweredTicks;

    EventPageReader(LoopContext context, int shard, int maxLimit, MemoryBudget.Reservation memory, Owner owner) {
        this.context = context;
        this.shard = shard;
        this.maxLimit = maxLimit;
        this.memory = memory;
        this.owner = owner;
    }

    static long estimateBytes(List<Response.Transfer> events) {
        long byteCount = 0;
        for (Response.Transfer event : events) {
            byteCount += ESTIMATED_EVENT_BYTES + event.metadata().estimateJsonBytes();
        }
        return byteCount;
    }

    boolean isReady() {
        return openRead == null && delayTicks == 0;
    }

    void delayNextRead(int tickCount) {
        delayTicks = tickCount;
    }

    /** Starts the read that {@code readByLimit} returns, unless not even the smallest page fits into the memory. */
    boolean tryStartRead(IntFunction<ListEvents> readByLimit) {
        while (!memory.tryReserve(getPageBytes())) {
            if (limit == MIN_LIMIT) {
                return false;
            }
            limit = Math.max(MIN_LIMIT, limit / 2);
        }
        openRead = readByLimit.apply(limit);
        owner.submitRead(openRead, this::onResponse);
        return true;
    }

    private long getPageBytes() {
        return PAGE_OVERHEAD_BYTES
                + (2L * ESTIMATED_EVENT_BYTES + Response.EventPage.METADATA_BYTES_PER_TRANSFER) * limit;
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
        releaseRead();
        limit = Math.clamp(
                2 * estimateBytes(page.transfers()) / Response.EventPage.METADATA_BYTES_PER_TRANSFER,
                MIN_LIMIT,
                maxLimit);
        lastFailure = null;
        failureCount = 0;
        unansweredTicks = 0;
        owner.onReadEnded(page);
    }

    private void onFailure(Response.Problem problem) {
        releaseRead();
        lastFailure = problem;
        delayTicks = Math.min(++failureCount, MAX_RETRY_DELAY_TICKS);
        boolean retryable = switch (problem.code()) {
            case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN -> unansweredTicks <= FAILURE_TIMEOUT_TICKS;
            default -> false;
        };
        if (!retryable) {
            owner.onShardLost(ApiException.of(problem));
        }
        owner.onReadEnded(null);
    }

    private void releaseRead() {
        memory.releaseBytes(getPageBytes());
        openRead = null;
    }

    /**
     * The router can take several times {@link #FAILURE_TIMEOUT_TICKS} to fail one read. A first local attempt at a page has no
     * timeout here, because it can wait for the archive.
     */
    void advanceTick() {
        boolean unanswered = openRead != null || (delayTicks > 0 && lastFailure != null);
        delayTicks = Math.max(0, delayTicks - 1);
        if (!unanswered) {
            return;
        }
        unansweredTicks++;
        boolean confirming = openRead != null && openRead.confirmed();
        if (unansweredTicks == FAILURE_TIMEOUT_TICKS / 2 && confirming && lastFailure == null) {
            checkReachability();
        }
        if (unansweredTicks > FAILURE_TIMEOUT_TICKS && lastFailure != null) {
            owner.onShardLost(ApiException.of(lastFailure));
        } else if (unansweredTicks > FAILURE_TIMEOUT_TICKS && confirming) {
            owner.onShardLost(ApiException.of(
                    ErrorCode.NO_QUORUM,
                    "shard=%d has not answered a confirmed read; resume at another site".formatted(shard)));
        }
    }

    /** A read that finds a record can wait behind reads of the archive. A read beyond the end of the history does not. */
    private void checkReachability() {
        owner.submitRead(new ListEvents(shard, Long.MAX_VALUE, 1, true), response -> {
            if (response instanceof Response.EventPage && lastFailure == null) {
                unansweredTicks = 0;
            }
        });
    }
}
