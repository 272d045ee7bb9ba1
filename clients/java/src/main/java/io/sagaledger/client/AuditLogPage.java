package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records of the audit log, newest first. {@code nextCursor} is null on the last page. */
public record AuditLogPage(
        List<Entry> records, @JsonInclude @Nullable String nextCursor) {
    /** An operator's write or a backup. {@code time} is in RFC 3339 format, and each detail is a string or a number. */
    public record Entry(
            String time, String actor, int actorTokenId, String action, String target, Map<String, Object> details) {}
}
