package io.sagaledger.simulator.history;

import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.operation.transfer.CreateRecall;

/** An idempotency key with the account to which it is scoped. */
record ScopedKey(long account, String key) {
    /** The quoted form of a key names the same key as the bare form. No simulated key needs an escape. */
    static ScopedKey of(Request.ForKey request) {
        String key = request.key().replace("\"", "");
        return new ScopedKey(request.account(), request instanceof CreateRecall recall ? recall.original() + key : key);
    }

    /** Only the first leg has the key of its group. */
    static ScopedKey ofLeg(long payer, String groupKey, int legIndex) {
        return new ScopedKey(payer, legIndex == 0 ? groupKey : groupKey + "#" + legIndex);
    }

    static ScopedKey of(Response.Transfer transfer) {
        if (transfer.kind() == TransferKind.RECALL) {
            return new ScopedKey(transfer.payer(), transfer.refundOf() + transfer.key());
        }
        GroupMembership group = transfer.attributes().group();
        if (group != null) {
            return ofLeg(transfer.payer(), transfer.key(), group.legIndex());
        }
        return new ScopedKey(transfer.payer() == 0 ? transfer.payee() : transfer.payer(), transfer.key());
    }

    /** Returns the key of the requests for {@code transfer}. Those that name their payer by an alias have no account. */
    static ScopedKey ofRequestFor(Response.Transfer transfer) {
        return transfer.attributes().aliases().payer() == null ? of(transfer) : new ScopedKey(0, transfer.key());
    }
}
