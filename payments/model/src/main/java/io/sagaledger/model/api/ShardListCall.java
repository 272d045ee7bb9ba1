package io.sagaledger.model.api;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Builds one page of a list whose elements can be on any shard. An element keeps its slot in its shard, so a sequence of pages lists it
 * exactly once.
 *
 * <p>A page starts with the cursor's shard, which often fills it. Each further round divides one page size among the shards that can
 * still contribute. The call therefore holds at most two pages and one element per shard, and takes a logarithmic number of rounds. A
 * shard bounds the work of one read, so it may return a cursor with fewer elements than were requested, which takes a further round.
 */
public final class ShardListCall<P extends Response, T> {
    /** Slots start at 1, so no cursor is 0. */
    private static final int FIRST_SLOT = 1;

    /**
     * Takes apart and creates the responses of type {@code P}, which are pages of {@code T}.
     *
     * @param weight how much of the page size an element uses, at least 1
     */
    public record PageType<P, T>(
            Class<P> type,
            Function<P, List<T>> elements,
            ToLongFunction<P> nextCursor,
            BiFunction<List<T>, Long, P> factory,
            ToIntFunction<T> weight) {
        public PageType(
                Class<P> type,
                Function<P, List<T>> elements,
                ToLongFunction<P> nextCursor,
                BiFunction<List<T>, Long, P> factory) {
            this(type, elements, nextCursor, factory, _ -> 1);
        }
    }

    /** Creates the read of one shard. */
    @FunctionalInterface
    public interface RequestFactory {
        Request createRequest(int shard, int firstSlot, int limit);
    }

    /** What has been read from one shard. */
    private final class Part {
        final long startCursor;
        final List<T> elements = new ArrayList<>();
        boolean queried;

        /** 0 once the shard has no further element. */
        long nextCursor;

        /** How many further elements fit in the page, given those of the earlier shards. */
        int maxAddedCount;

        Part(long startCursor) {
            this.startCursor = startCursor;
            nextCursor = startCursor;
        }
    }

    private final RouteCall call;
    private final PageType<P, T> pageType;
    private final RequestFactory requests;
    private final int pageSize;
    private final List<Part> parts = new ArrayList<>();

    /** The start of the first shard after {@code parts}, or 0. */
    private long followingCursor;

    private Function<P, View> viewFactory = page -> page;

    public ShardListCall(
            RequestFields fields, RouteCall call, int maxPageSize, PageType<P, T> pageType, RequestFactory requests) {
        this.call = call;
        this.pageType = pageType;
        this.requests = requests;
        pageSize = FieldParsers.parsePageSize(fields, maxPageSize);
        long cursor = FieldParsers.parsePageCursor(fields);
        if (getShard(cursor) >= fields.getShardCount() || (cursor != 0 && getSlot(cursor) < FIRST_SLOT)) {
            throw fields.createRefusal(Problems.createInvalidCursor(cursor));
        }
        parts.add(new Part(cursor == 0 ? encodeCursor(0, FIRST_SLOT) : cursor));
        for (int shard = getShard(cursor) + 1; shard < fields.getShardCount(); shard++) {
            parts.add(new Part(encodeCursor(shard, FIRST_SLOT)));
        }
    }

    /** Returns the cursor of the page that starts at {@code slot} of {@code shard}. */
    public static long encodeCursor(int shard, int slot) {
        return ((long) shard << Integer.SIZE) | slot;
    }

    public void buildPage() {
        buildPage(page -> page);
    }

    /** Ends the call with the view that {@code newViewFactory} creates from the page. */
    public void buildPage(Function<P, View> newViewFactory) {
        viewFactory = newViewFactory;
        call.runFanOut(parts.size(), () -> startRound(trimParts().subList(0, 1)));
    }

    private void startRound(List<Part> unfinishedParts) {
        int maxLimit = Math.ceilDiv(pageSize, unfinishedParts.size());
        List<Request> reads = new ArrayList<>();
        for (Part part : unfinishedParts) {
            // Even a full page must learn whether another element follows it.
            int limit = Math.clamp(part.maxAddedCount, 1, maxLimit);
            reads.add(requests.createRequest(getShard(part.nextCursor), getSlot(part.nextCursor), limit));
        }
        call.submitRequests(reads, responses -> onResponses(unfinishedParts, responses));
    }

    private void onResponses(List<Part> queriedParts, List<Response> responses) {
        for (int index = 0; index < responses.size(); index++) {
            Response response = responses.get(index);
            if (!pageType.type().isInstance(response)) {
                call.sendView(response);
                return;
            }
            P page = pageType.type().cast(response);
            Part part = queriedParts.get(index);
            part.queried = true;
            part.elements.addAll(pageType.elements().apply(page));
            part.nextCursor = pageType.nextCursor().applyAsLong(page);
        }
        finishRound();
    }

    private void finishRound() {
        List<Part> unfinishedParts = trimParts();
        if (unfinishedParts.isEmpty()) {
            long nextCursor = parts.getLast().nextCursor;
            call.sendView(viewFactory.apply(pageType.factory()
                    .apply(
                            parts.stream()
                                    .flatMap(part -> part.elements.stream())
                                    .toList(),
                            nextCursor == 0 ? followingCursor : nextCursor)));
        } else {
            startRound(unfinishedParts);
        }
    }

    /** Discards what lies beyond the page, and returns the parts that must be read further. */
    private List<Part> trimParts() {
        List<Part> unfinishedParts = new ArrayList<>();
        int remainingCount = pageSize;
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            int weight = part.elements.stream().mapToInt(pageType.weight()).sum();
            boolean exceedsPage = weight + (part.queried && part.nextCursor != 0 ? 1 : 0) > remainingCount;
            if (part.elements.size() > remainingCount) {
                // Only the shard knows the cursor of an element within a part.
                part.elements.clear();
                weight = 0;
                part.nextCursor = part.startCursor;
            }
            remainingCount = Math.max(0, remainingCount - weight);
            part.maxAddedCount = remainingCount;
            if (part.nextCursor != 0 && (remainingCount > 0 || !part.queried)) {
                unfinishedParts.add(part);
            }
            if (exceedsPage && index + 1 < parts.size()) {
                followingCursor = parts.get(index + 1).startCursor;
                parts.subList(index + 1, parts.size()).clear();
            }
        }
        return unfinishedParts;
    }

    private static int getShard(long cursor) {
        return (int) (cursor >>> Integer.SIZE);
    }

    private static int getSlot(long cursor) {
        return (int) cursor;
    }
}
