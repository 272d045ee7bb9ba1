package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import org.jspecify.annotations.Nullable;

/**
 * A request that the client sent, and what it knows of the result.
 *
 * @param capturedAmount what the payee gets if the saga completes, or {@link #UNKNOWN_AMOUNT}
 * @param earliestSendMillis a lower bound on the Unix time of the first attempt
 * @param transferId null if the client has not kept it
 */
public record ExpectedSaga(
        CreateSaga request,
        Outcome outcome,
        long capturedAmount,
        long earliestSendMillis,
        @Nullable String transferId) {
    public static final long UNKNOWN_AMOUNT = -1;
}
