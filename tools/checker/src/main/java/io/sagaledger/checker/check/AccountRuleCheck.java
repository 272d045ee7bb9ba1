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
                                                > history.findAcknowledgedMicros(transfer.id())
                                        && !isApprovingSinceReopening(history, transfer, freeze)),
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

    /**
     * A freeze does not end a crediting saga, which starts its credit approval if the payer is open again. Returns whether a response showed
     * {@code transfer} crediting before {@code freeze} was answered, and no later read showed it approving before the operator's reopening.
     */
    private static boolean isApprovingSinceReopening(History history, Transfer transfer, Call freeze) {
        long freezeMicros = findFirstAttemptMicros(history, freeze);
        long creditingMicros = findFirstViewMicros(history, transfer, "crediting", Long.MIN_VALUE);
        return transfer.needsPayeeApproval()
                && creditingMicros <= freeze.endMicros()
                && AccountControlsCheck.mayHaveReopened(
                        history,
                        transfer.payer(),
                        freezeMicros,
                        findFirstViewMicros(history, transfer, "approving", creditingMicros));
    }

    /**
     * Returns when a confirmed call that started after {@code startMicros} first showed {@code transfer} in {@code state} and without
     * the payee's verdict, or {@link Long#MAX_VALUE}.
     */
    private static long findFirstViewMicros(History history, Transfer transfer, String state, long startMicros) {
        return history.calls.stream()
                .filter(call ->
                        call.startMicros() > startMicros && !call.request().allowsStaleResult())
                .filter(call -> call.result().transfers().stream()
                        .anyMatch(view -> view.id().equals(transfer.id())
                                && view.state().equals(state)
                                && view.findStep("payee_approve").isEmpty()))
                .mapToLong(Call::endMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A retry changes nothing if an earlier attempt with its key took effect. */
    private static long findFirstAttemptMicros(History history, Call update) {
        Request request = update.request();
        if (request.key().isEmpty()) {
            return update.startMicros();
        }
        return history.calls.stream()
                .filter(call -> call.mayHaveEffect()
                        && call.request().operation() == request.operation()
                        && call.request().toScopedKey().equals(request.toScopedKey()))
                .mapToLong(Call::startMicros)
                .reduce(update.startMicros(), Math::min);
    }
}
