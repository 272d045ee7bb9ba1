package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.util.List;

/** A hold is held only for a valid payee, and the operator's limits and freezes prevail. */
final class AccountRuleCheck implements Check {
    @Override
    public String getName() {
        return "Account rules hold";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        List<Call> operatorFreezes = history.listSuccesses(Operation.UPDATE_ACCOUNT).stream()
                .filter(call -> call.request().isFreeze() && call.request().caller() == Caller.OPERATOR)
                .toList();
        history.forEachObservation((call, transfer) -> {
            if (transfer.state().equals("held")
                    || transfer.findStep("accept").isPresent()
                    || transfer.findStep("resolve_payee").isPresent()) {
                violations.requireThat(
                        (transfer.findStep("resolve_payee").isPresent() || transfer.groupId() != null)
                                && history.setup.getGroup(transfer.payer()).containsAccount(transfer.payee()),
                        "a hold was held without a confirmed, valid payee",
                        call,
                        transfer);
            }
            if (transfer.state().equals("approving") && !call.request().allowsStaleResult()) {
                violations.requireThat(
                        operatorFreezes.stream()
                                .noneMatch(freeze -> freeze.request().account() == transfer.payer()
                                        && freeze.endMicros() > history.findAcknowledgedMicros(transfer.id())
                                        && freeze.endMicros() < call.startMicros()
                                        && findFirstAttemptMicros(history, freeze)
                                                > history.findAcknowledgedMicros(transfer.id())),
                        "a saga is still approving after the operator's freeze",
                        call,
                        transfer);
            }
        });
        for (Transfer transfer : history.finalTransfers.values()) {
            if (transfer.payer() == history.setup.selectLimitedAccount() && transfer.isMetered()) {
                violations.requireThat(
                        transfer.amount() <= Setup.OPERATOR_LIMIT
                                || transfer.findStep("hold").isEmpty(),
                        "a debit exceeds the operator's limit",
                        transfer);
            }
        }
    }

    /** A retry changes nothing if an earlier attempt with its key took effect. */
    private static long findFirstAttemptMicros(History history, Call update) {
        Request request = update.request();
        return history.calls.stream()
                .filter(call -> !request.key().isEmpty()
                        && call.mayHaveEffect()
                        && call.request().operation() == request.operation()
                        && call.request().toScopedKey().equals(request.toScopedKey()))
                .mapToLong(Call::startMicros)
                .reduce(update.startMicros(), Math::min);
    }
}
