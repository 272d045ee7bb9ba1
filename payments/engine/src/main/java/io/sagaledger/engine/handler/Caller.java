package io.sagaledger.engine.handler;

import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Function;

/**
 * Who submitted a request.
 *
 * @param awaitsResult false on the replicas that only apply a write, where a frequent operation saves building its result
 */
public record Caller(Principal principal, boolean awaitsResult) {
    /** What a handler may return to a caller that awaits no result. */
    static final ApplyResult NO_RESULT = new ApplyResult.Resubmit(false);

    /** Returns the result of reading a page of history for this caller. */
    ApplyResult readInBulk(Function<HistoryReader, Response> query) {
        return readInBulk(Integer.MAX_VALUE, query);
    }

    /** Like {@link #readInBulk(Function)}, for a query that reads about {@code recordCount} records. */
    ApplyResult readInBulk(int recordCount, Function<HistoryReader, Response> query) {
        return new ApplyResult.BulkRead(
                principal.participantId(),
                recordCount,
                new ApplyResult.Deferred(reader -> new ApplyResult.Ready(query.apply(reader))));
    }
}
