package io.sagaledger.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** An immutable set of changes to the {@link Retention}. A field that it does not set is unchanged. */
public final class RetentionUpdate {
    private final ObjectNode fields;

    public RetentionUpdate() {
        this(ApiJson.MAPPER.createObjectNode());
    }

    private RetentionUpdate(ObjectNode fields) {
        this.fields = fields;
    }

    public RetentionUpdate withKeyHours(int hours) {
        return new RetentionUpdate(copyFields().put("key_hours", hours));
    }

    public RetentionUpdate withLocalHistoryHours(int hours) {
        return new RetentionUpdate(copyFields().put("local_history_hours", hours));
    }

    /** With null {@code days}, history is kept for ever. */
    public RetentionUpdate withHistoryDays(@Nullable Integer days) {
        return new RetentionUpdate(copyFields().put("history_days", days));
    }

    /** A null {@code url} removes the archive. */
    public RetentionUpdate withArchiveUrl(@Nullable String url) {
        return new RetentionUpdate(copyFields().put("archive_url", url));
    }

    ObjectNode copyFields() {
        return fields.deepCopy();
    }
}
