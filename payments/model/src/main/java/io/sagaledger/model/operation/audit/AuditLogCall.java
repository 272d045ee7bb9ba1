package io.sagaledger.model.operation.audit;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.AuditLogRecord;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Merges the shards' audit records into one page, newest first. The cursor has each shard's next offset, or 0 after its oldest record. */
final class AuditLogCall {
    private static final int MAX_PAGE_SIZE = 200;

    /** The records of {@code shard} that are read but not in the page, and the offset that follows them. */
    private record Part(int shard, ArrayDeque<AuditLogRecord> records, long nextOffset) {}

    private final RouteCall call;
    private final int pageSize;
    private final long[] offsets;
    private final PriorityQueue<Part> parts = new PriorityQueue<>(
            Comparator.<Part>comparingLong(part -> -part.records.getFirst().timeMillis())
                    .thenComparingInt(Part::shard));
    private int pendingReplyCount;
    private @Nullable Response problem;

    AuditLogCall(RequestFields fields, RouteCall call) {
        this.call = call;
        pageSize = FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE);
        int groupCount = new Sharding(fields.getShardCount()).getGroupCount();
        offsets = fields.hasValue(Field.CURSOR)
                ? decodeCursor(fields.getString(Field.CURSOR))
                : LongStream.generate(() -> ListAuditLog.NEWEST)
                        .limit(groupCount)
                        .toArray();
        pendingReplyCount = countUnfinishedShards();
        if (offsets.length != groupCount || pendingReplyCount == 0) {
            throw fields.createInvalidField(Field.CURSOR, "must be the next_cursor of a previous page");
        }
    }

    void buildPage() {
        int limit = Math.min(
                pageSize,
                Math.max(ListAuditLog.MIN_READ_COUNT_PER_SHARD, ListAuditLog.MAX_READ_COUNT / pendingReplyCount));
        for (int shard = 0; shard < offsets.length; shard++) {
            if (offsets[shard] != 0) {
                var request = new ListAuditLog(shard, offsets[shard], limit);
                call.submitRequest(call.getPrincipal(), request, response -> onResponse(request.shard(), response));
            }
        }
    }

    private void onResponse(int shard, Response response) {
        if (response instanceof Response.AuditRecords(List<AuditLogRecord> records, long nextOffset)) {
            addPart(new Part(shard, new ArrayDeque<>(records), nextOffset));
        } else {
            problem = response;
        }
        if (--pendingReplyCount == 0) {
            call.sendView(problem == null ? mergeParts() : problem);
        }
    }

    private void addPart(Part part) {
        offsets[part.shard] = part.records.isEmpty()
                ? part.nextOffset
                : part.records.getFirst().offset();
        if (!part.records.isEmpty()) {
            parts.add(part);
        }
    }

    private View mergeParts() {
        List<AuditLogRecord> page = new ArrayList<>();
        while (page.size() < pageSize && !parts.isEmpty()) {
            Part newest = parts.remove();
            page.add(newest.records.remove());
            addPart(newest);
            if (newest.records.isEmpty() && newest.nextOffset != 0) {
                // This shard's unread records can be newer than those of the others.
                break;
            }
        }
        return new View.AuditLogPage(page, countUnfinishedShards() == 0 ? null : encodeCursor());
    }

    private int countUnfinishedShards() {
        return (int) Arrays.stream(offsets).filter(offset -> offset != 0).count();
    }

    private String encodeCursor() {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLongs(offsets);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Returns no offsets for a malformed cursor. */
    private static long[] decodeCursor(String cursor) {
        try {
            return new ByteReader(Base64.getUrlDecoder().decode(cursor)).readVarLongs();
        } catch (IllegalArgumentException | MalformedDataException _) {
            return new long[0];
        }
    }
}
