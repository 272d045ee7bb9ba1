package io.sagaledger.simulator.history;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;

/** An idempotency key with the account to which it is scoped. */
record ScopedKey(long account, String key) {
    /** The quoted form of a key names the same key as the bare form. No simulated key needs an escape. */
    static ScopedKey of(Request.ForKey request) {
        return new ScopedKey(request.account(), request.key().replace("\"", ""));
    }

    static ScopedKey of(Response.Transfer transfer) {
        return new ScopedKey(transfer.payer() == 0 ? transfer.payee() : transfer.payer(), transfer.key());
    }
}
