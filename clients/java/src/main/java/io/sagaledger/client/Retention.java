package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How long keys and history are kept, counted from a transfer's terminal state.
 *
 * @param localHistoryHours how long history stays on the nodes once an archive holds it
 * @param historyDays null for ever; a fraction only if version 0.2.0 took it from a node's {@code retention_hours}
 */
public record Retention(
        int keyHours,
        int localHistoryHours,
        @JsonInclude @Nullable Number historyDays,
        @JsonInclude @Nullable String archiveUrl) {}
