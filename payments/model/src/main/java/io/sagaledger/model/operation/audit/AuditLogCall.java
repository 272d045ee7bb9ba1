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
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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

    AuditLogCall(RequestFields fields, RouteCall call) {
        this.call = call;
        pageSize = FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE);
        int groupCount = new Sharding(fields.getShardCount()).getGroupCount();
        offsets = fields.hasValue(Field.CURSOR)
                ? decodeCursor(fields.getString(Field.CURSOR))
                : LongStream.generate(() -> ListAuditLog.NEWEST)
                        .limit(groupCount)
                        .toArray();
        if (offsets.length != groupCount || countUnfinishedShards() == 0) {
            throw fields.createInvalidField(Field.CURSOR, "must be the next_cursor of a previous page");
        }
    }

    void buildPage() {
        int limit = Math.min(
                pageSize,
                Math.max(ListAuditLog.MIN_READ_COUNT_PER_SHARD, ListAuditLog.MAX_READ_COUNT / countUnfinishedShards()));
        List<ListAuditLog> requests = IntStream.range(0, offsets.length)
                .filter(shard -> offsets[shard] != 0)
                .mapToObj(shard -> new ListAuditLog(shard, offsets[shard], limit))
                .toList();
        call.submitRequests(requests, responses -> call.sendView(createView(requests, responses)));
    }

    private View createView(List<ListAuditLog> requests, List<Response> responses) {
        for (int index = 0; index < responses.size(); index++) {
            if (!(responses.get(index)
                    instanceof Response.AuditRecords(List<AuditLogRecord> records, long nextOffset))) {
                return responses.get(index);
            }
            addPart(new Part(requests.get(index).shard(), new ArrayDeque<>(records), nextOffset));
        }
        return mergeParts();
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
