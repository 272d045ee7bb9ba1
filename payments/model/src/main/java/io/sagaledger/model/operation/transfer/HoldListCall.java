package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of open holds. A hold lives on its payer's shard, so those of a payee or a participant can be on any. An open hold
 * keeps its slot, so a sequence of pages lists it exactly once.
 *
 * <p>A page starts with the cursor's shard, which often fills it. Then one round asks each later shard for a part of a page, so only the
 * few shards that have more are read again, one after another.
 */
final class HoldListCall {
    private static final int MAX_PAGE_SIZE = 200;
    private static final int PARTS_PER_PAGE = 4;
    /** Slots start at 1, so no cursor is 0. */
    private static final int FIRST_SLOT = 1;

    private final RouteCall call;
    private final long account;
    private final @Nullable String participant;
    private final int pageSize;
    private final boolean confirmed;
    private final long cursor;
    private final int shardCount;
    private final TreeMap<Integer, Response> firstPagesByShard = new TreeMap<>();
    private final List<Response.Transfer> holds = new ArrayList<>();
    private int firstUnqueriedShard;

    HoldListCall(RequestFields fields, RouteCall call) {
        this.call = call;
        account = fields.getIntegerOrDefault(Field.ACCOUNT, 1, RequestFields.MAX_INTEGER, 0);
        participant = FieldParsers.parseOptionalParticipant(fields);
        pageSize = FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE);
        confirmed = FieldParsers.parseConfirmed(fields);
        cursor = FieldParsers.parsePageCursor(fields);
        shardCount = fields.getShardCount();
        if (getShard(cursor) >= shardCount || (cursor != 0 && getSlot(cursor) < FIRST_SLOT)) {
            throw fields.createRefusal(Problems.createInvalidCursor(cursor));
        }
    }

    void buildPage() {
        firstUnqueriedShard = cursor == 0 ? 0 : getShard(cursor) + 1;
        continueAt(cursor);
    }

    private void queryRemainingShards() {
        int firstShard = firstUnqueriedShard;
        firstUnqueriedShard = shardCount;
        IntStream.range(firstShard, shardCount).forEach(shard -> {
            var request = new ListHolds(
                    shard, FIRST_SLOT, Math.ceilDiv(pageSize, PARTS_PER_PAGE), account, participant, confirmed);
            call.submitRequest(call.getPrincipal(), request, response -> {
                firstPagesByShard.put(shard, response);
                if (firstPagesByShard.size() == shardCount - firstShard) {
                    continueAt(0);
                }
            });
        });
    }

    /** Fills the page from {@code nextCursor}, or from the next shard that has a hold if it is 0. */
    private void continueAt(long nextCursor) {
        long position = nextCursor;
        while (position == 0 && !firstPagesByShard.isEmpty()) {
            Map.Entry<Integer, Response> first = firstPagesByShard.pollFirstEntry();
            if (!(first.getValue() instanceof Response.HoldPage page)) {
                call.sendView(first.getValue());
                return;
            }
            if (holds.size() + page.holds().size() <= pageSize) {
                holds.addAll(page.holds());
                position = page.nextCursor();
            } else {
                position = ListHolds.encodeCursor(first.getKey(), FIRST_SLOT);
            }
        }
        if (position == 0 && firstUnqueriedShard < shardCount) {
            queryRemainingShards();
        } else if (position == 0 || holds.size() == pageSize) {
            call.sendView(new Response.HoldPage(holds, position));
        } else {
            readShard(position);
        }
    }

    private void readShard(long position) {
        var request = new ListHolds(
                getShard(position), getSlot(position), pageSize - holds.size(), account, participant, confirmed);
        call.submitRequest(call.getPrincipal(), request, response -> {
            if (response instanceof Response.HoldPage page) {
                holds.addAll(page.holds());
                continueAt(page.nextCursor());
            } else {
                call.sendView(response);
            }
        });
    }

    private static int getShard(long cursor) {
        return (int) (cursor >>> Integer.SIZE);
    }

    private static int getSlot(long cursor) {
        return (int) cursor;
    }
}
