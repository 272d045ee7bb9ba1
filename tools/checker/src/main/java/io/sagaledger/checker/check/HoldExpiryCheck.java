package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;

/** P4: no saga holds money for more than 30 s after its deadline. */
final class HoldExpiryCheck implements Check {
    @Override
    public String getName() {
        return "P4 holds end by their deadline";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        history.forEachObservation((call, transfer) -> {
            long limitMicros = history.computeCompletionLimit(transfer.parseDeadlineMicros());
            if (transfer.hasTerminated() && transfer.hasTwoAccounts()) {
                violations.requireThat(
                        transfer.steps().getLast().parseTimeMicros() <= limitMicros,
                        "a hold ended after its time limit",
                        transfer);
            } else if (!transfer.hasTerminated() && !call.request().allowsStaleResult()) {
                violations.requireThat(
                        call.startMicros() <= limitMicros, "a hold was open after its time limit", call, transfer);
            }
        });
        for (String site : history.setup.sites()) {
            for (Call call : history.listFinalReads(site, Operation.GET_ACCOUNT)) {
                Result.Account account = call.result().accounts().getFirst();
                violations.requireThat(account.held() == 0, "held is not 0 in the final state", call, account);
            }
        }
    }
}
