package io.sagaledger.engine;

import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.function.Function;

/** A response, or the work that produces it. */
public sealed interface Answer {
    record Ready(Response response) implements Answer {}

    /** Runs off the apply thread, so {@code task} uses only the history and immutable values. */
    record Deferred(Function<HistoryReader, Response> task) implements Answer {}

    /**
     * The write had no effect and used no key, because the shard is borrowing issuance allowance. The replica submits it
     * again after about 100 ms.
     */
    record Retry() implements Answer {}
}
