package io.sagaledger.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of one shard's history. An export reads every shard from 0 to before {@link ExportPage#shardCount}.
 *
 * @param participant limits the export to what that participant may see
 * @param limit the most rows of a page, up to 1,000
 * @param cursor null for the shard's first page
 * @param window limits transfers and entries to one settlement window
 */
public record ExportQuery(
        int shard,
        TimeRange range,
        @Nullable String participant,
        int limit,
        @Nullable String cursor,
        @Nullable Integer window) {
    private static final int MAX_LIMIT = 1_000;

    public ExportQuery {
        // A node takes an empty query value as absent, and would return every participant's rows.
        if (participant != null && participant.isEmpty()) {
            throw new IllegalArgumentException("participant must be a name or null, and not empty");
        }
    }

    public ExportQuery(int shard, TimeRange range, @Nullable String participant) {
        this(shard, range, participant, MAX_LIMIT, null);
    }

    public ExportQuery(int shard, TimeRange range, @Nullable String participant, int limit, @Nullable String cursor) {
        this(shard, range, participant, limit, cursor, null);
    }

    public ExportQuery withWindow(@Nullable Integer newWindow) {
        return new ExportQuery(shard, range, participant, limit, cursor, newWindow);
    }

    public ExportQuery withCursor(@Nullable String nextCursor) {
        return new ExportQuery(shard, range, participant, limit, nextCursor, window);
    }

    String formatQuery() {
        Map<String, String> parameters = range.toParameters();
        if (participant != null) {
            parameters.put("participant", participant);
        }
        if (window != null) {
            parameters.put("window", window.toString());
        }
        if (cursor != null) {
            parameters.put("cursor", cursor);
        }
        var query = new StringBuilder("?shard=" + shard + "&limit=" + limit);
        parameters.forEach(
                (name, value) -> query.append('&').append(name).append('=').append(ApiUrls.encodeComponent(value)));
        return query.toString();
    }
}
