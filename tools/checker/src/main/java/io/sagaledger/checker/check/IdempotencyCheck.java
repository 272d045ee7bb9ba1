package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.Map;

/** P8: a key names one transfer at every site, and only a different request gets 422. */
final class IdempotencyCheck implements Check {
    @Override
    public String getName() {
        return "P8 a retry returns the original result";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Map<ScopedKey, Transfer> originals = new HashMap<>();
        history.forEachObservation((call, transfer) -> {
            Transfer original = originals.computeIfAbsent(transfer.toScopedKey(), _ -> transfer);
            violations.requireThat(
                    original.id().equals(transfer.id()), "one key has two transfers", call, original, transfer);
            if (call.request().operation().isCreation()) {
                violations.requireThat(
                        transfer.matchesRequest(call.request()),
                        "the transfer differs from the request",
                        call,
                        call.request(),
                        transfer);
            }
        });
        for (Call call : history.calls) {
            if (call.status() == 422) {
                Transfer original = originals.get(call.request().toScopedKey());
                violations.requireThat(
                        original != null && !original.matchesRequest(call.request()),
                        "status is 422 but no different request holds the key",
                        call,
                        call.request(),
                        original);
            }
        }
    }
}
