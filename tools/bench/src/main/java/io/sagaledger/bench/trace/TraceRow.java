package io.sagaledger.bench.trace;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;

/**
 * One request of a trace. A field that the operation does not use is 0 or empty.
 *
 * @param key the idempotency key that the row creates, or names in its {@code ref} column
 */
record TraceRow(
        long offsetMicros,
        String site,
        Type type,
        String key,
        long payer,
        long payee,
        long amount,
        long timeoutMillis) {
    enum Type {
        TRANSFER,
        AUTHORIZE,
        ACCEPT,
        REJECT,
        GET_TRANSFER,
        GET_ACCOUNT,
        LIST_ENTRIES
    }

    boolean createsSaga() {
        return type == Type.TRANSFER || type == Type.AUTHORIZE;
    }

    CreateSaga getCreationRequest() {
        return new CreateSaga(
                type == Type.AUTHORIZE ? SagaMode.HOLD : SagaMode.WAIT_TERMINAL,
                key,
                payer,
                payee,
                amount,
                timeoutMillis);
    }
}
