package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P1: every transfer that any response showed is in the final state of every site, with the steps that it showed. */
final class DurabilityCheck implements Check {
    @Override
    public String getName() {
        return "P1 acknowledged transfers survive";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (String site : history.setup.sites()) {
            Map<String, Transfer> stored = new HashMap<>();
            for (Operation read : List.of(Operation.FIND_TRANSFER, Operation.GET_TRANSFER_GROUP)) {
                for (Call call : history.listFinalReads(site, read)) {
                    call.result().transfers().forEach(transfer -> stored.put(transfer.id(), transfer));
                }
            }
            history.forEachObservation((call, observed) -> {
                Transfer actual = stored.get(observed.id());
                violations.requireThat(
                        actual != null && isContinuation(observed, actual),
                        "a site lost or changed an acknowledged transfer",
                        site,
                        call,
                        observed,
                        actual);
            });
        }
    }

    private static boolean isContinuation(Transfer earlier, Transfer later) {
        return earlier.toScopedKey().equals(later.toScopedKey())
                && earlier.payee() == later.payee()
                && earlier.amount() == later.amount()
                && earlier.deadline().equals(later.deadline())
                && Collections.indexOfSubList(later.steps(), earlier.steps()) == 0;
    }
}
