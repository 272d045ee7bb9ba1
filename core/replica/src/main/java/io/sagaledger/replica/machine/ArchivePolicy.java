package io.sagaledger.replica.machine;

import org.jspecify.annotations.Nullable;

/**
 * The replicated settings of tiered history.
 *
 * @param url null if nothing is uploaded
 * @param localHistoryMillis how long archived history stays on the nodes
 */
public record ArchivePolicy(@Nullable String url, long localHistoryMillis) {}
