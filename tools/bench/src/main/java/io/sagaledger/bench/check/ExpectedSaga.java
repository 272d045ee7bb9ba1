package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;

/**
 * A request that the client sent, and what it knows of the result.
 *
 * @param capturedAmount what the payee gets if the saga completes, or {@link #UNKNOWN_AMOUNT}
 * @param earliestSendMillis a lower bound on the Unix time of the first attempt
 */
public record ExpectedSaga(CreateSaga request, Outcome outcome, long capturedAmount, long earliestSendMillis) {
    public static final long UNKNOWN_AMOUNT = -1;
}
