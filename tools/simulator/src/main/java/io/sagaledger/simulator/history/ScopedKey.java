package io.sagaledger.simulator.history;

import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;

/** An idempotency key with the account to which it is scoped. */
record ScopedKey(long account, String key) {
    /** The quoted form of a key names the same key as the bare form. No simulated key needs an escape. */
    static ScopedKey of(Request.ForKey request) {
        return new ScopedKey(request.account(), request.key().replace("\"", ""));
    }

    /** Only the first leg has the key of its group. */
    static ScopedKey ofLeg(long payer, String groupKey, int legIndex) {
        return new ScopedKey(payer, legIndex == 0 ? groupKey : groupKey + "#" + legIndex);
    }

    static ScopedKey of(Response.Transfer transfer) {
        GroupMembership group = transfer.attributes().group();
        if (group != null) {
            return ofLeg(transfer.payer(), transfer.key(), group.legIndex());
        }
        return new ScopedKey(transfer.payer() == 0 ? transfer.payee() : transfer.payer(), transfer.key());
    }
}
