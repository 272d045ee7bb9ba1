package io.sagaledger.simulator.history;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;

/** An idempotency key with the account to which it is scoped. */
record ScopedKey(long account, String key) {
    static ScopedKey of(Request.KeyedWrite write) {
        return new ScopedKey(write.account(), write.key());
    }

    static ScopedKey of(Response.Transfer transfer) {
        return new ScopedKey(
                transfer.kind() == TransferKind.DEPOSIT ? transfer.payee() : transfer.payer(), transfer.key());
    }
}
