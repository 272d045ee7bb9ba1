package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of open holds. A hold lives on its payer's shard, so those of a payee or a participant can be on any. An open hold
 * keeps its slot, so a sequence of pages lists it exactly once.
 *
 * <p>A page starts with the cursor's shard, which often fills it. Each further round divides one page size among the shards that can
 * still contribute. The call therefore holds at most two pages and one hold per shard, and takes a logarithmic number of rounds. A
 * shard bounds the work of one read, so it may return a cursor with fewer holds than were requested, which takes a further round.
 */
final class HoldListCall {
    /** Slots start at 1, so no cursor is 0. */
    private static final int FIRST_SLOT = 1;

    /** What has been read from one shard. */
    private static final class Part {
        final long startCursor;
        final List<Response.Transfer> holds = new ArrayList<>();
        boolean queried;

        /** 0 once the shard has no further hold. */
        long nextCursor;

        /** How many further holds fit in the page, given those of the earlier shards. */
        int maxAddedCount;

        Part(long startCursor) {
            this.startCursor = startCursor;
            nextCursor = startCursor;
        }
    }

    private final RouteCall call;
    private final long account;
    private final @Nullable String participant;
    private final int pageSize;
    private final boolean confirmed;
    private final List<Part> parts = new ArrayList<>();

    /** The start of the first shard after {@code parts}, or 0. */
    private long followingCursor;

    private int pendingReplyCount;
    private @Nullable Response problem;

    HoldListCall(RequestFields fields, RouteCall call) {
        this.call = call;
        account = fields.getIntegerOrDefault(Field.ACCOUNT, 1, RequestFields.MAX_INTEGER, 0);
        participant = FieldParsers.parseOptionalParticipant(fields);
        pageSize = FieldParsers.parsePageSize(fields, ListHolds.MAX_PAGE_SIZE);
        confirmed = FieldParsers.parseConfirmed(fields);
        long cursor = FieldParsers.parsePageCursor(fields);
        if (getShard(cursor) >= fields.getShardCount() || (cursor != 0 && getSlot(cursor) < FIRST_SLOT)) {
            throw fields.createRefusal(Problems.createInvalidCursor(cursor));
        }
        parts.add(new Part(cursor == 0 ? ListHolds.encodeCursor(0, FIRST_SLOT) : cursor));
        for (int shard = getShard(cursor) + 1; shard < fields.getShardCount(); shard++) {
            parts.add(new Part(ListHolds.encodeCursor(shard, FIRST_SLOT)));
        }
    }

    void buildPage() {
        startRound(trimParts().subList(0, 1));
    }

    private void startRound(List<Part> unfinishedParts) {
        pendingReplyCount = unfinishedParts.size();
        int maxLimit = Math.ceilDiv(pageSize, unfinishedParts.size());
        for (Part part : unfinishedParts) {
            // Even a full page must learn whether another hold follows it.
            int limit = Math.clamp(part.maxAddedCount, 1, maxLimit);
            var request = new ListHolds(
                    getShard(part.nextCursor), getSlot(part.nextCursor), limit, account, participant, confirmed);
            call.submitRequest(call.getPrincipal(), request, response -> onResponse(part, response));
        }
    }

    private void onResponse(Part part, Response response) {
        if (response instanceof Response.HoldPage page) {
            part.queried = true;
            part.holds.addAll(page.holds());
            part.nextCursor = page.nextCursor();
        } else {
            problem = response;
        }
        if (--pendingReplyCount == 0) {
            finishRound();
        }
    }

    private void finishRound() {
        List<Part> unfinishedParts = trimParts();
        if (problem != null) {
            call.sendView(problem);
        } else if (unfinishedParts.isEmpty()) {
            long nextCursor = parts.getLast().nextCursor;
            call.sendView(new Response.HoldPage(
                    parts.stream().flatMap(part -> part.holds.stream()).toList(),
                    nextCursor == 0 ? followingCursor : nextCursor));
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
            boolean exceedsPage = part.holds.size() + (part.queried && part.nextCursor != 0 ? 1 : 0) > remainingCount;
            if (part.holds.size() > remainingCount) {
                // Only the shard knows the cursor of a hold within a part.
                part.holds.clear();
                part.nextCursor = part.startCursor;
            }
            remainingCount -= part.holds.size();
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
