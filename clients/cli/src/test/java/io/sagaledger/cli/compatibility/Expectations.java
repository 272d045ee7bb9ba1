package io.sagaledger.cli.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the released version answered about one stored state.
 *
 * @param timeMillis the wall clock just after the state was stored
 * @param tokens the secrets by caller
 * @param signingSecret that of the participant {@code gamma}, the only one with an approval URL
 * @param keyPrefixes one for each run of the workload that the state includes
 * @param transferIds by key
 * @param exchanges reads and retries, which change nothing
 * @param concurrentTransfers those that ran while the state was stored
 * @param concurrentBalances by account, once each of {@code concurrentTransfers} has completed
 */
record Expectations(
        long timeMillis,
        Map<String, String> tokens,
        String signingSecret,
        List<String> keyPrefixes,
        Map<String, String> transferIds,
        List<Exchange> exchanges,
        List<EventCursor> eventCursors,
        List<ConcurrentTransfer> concurrentTransfers,
        Map<Long, Long> concurrentBalances) {

    /** {@code response} omits the fields that may change, such as an error's {@code detail}. */
    record Exchange(ApiRequest request, int status, JsonNode response) {}

    /** {@code coveredIds} are the transfers that the stream had sent before {@code cursor}. */
    record EventCursor(String caller, String cursor, Set<String> coveredIds) {}

    /** {@code acknowledgedId} is null if the state may lack the transfer. */
    record ConcurrentTransfer(ApiRequest request, @Nullable String acknowledgedId) {}
}
