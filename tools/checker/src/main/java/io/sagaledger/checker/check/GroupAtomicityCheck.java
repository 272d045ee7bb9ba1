package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** All legs of a transfer group have one outcome, and neither a read of the group nor a cut shows only some of them paid. */
final class GroupAtomicityCheck implements Check {
    @Override
    public String getName() {
        return "Groups apply all legs or none";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        history.finalTransfers.values().stream()
                .filter(transfer -> transfer.groupId() != null)
                .collect(Collectors.groupingBy(leg -> String.valueOf(leg.groupId())))
                .values()
                .forEach(legs -> checkOutcome(history, legs, violations));
        for (Call call : history.calls) {
            Result.Group group = call.result().group();
            if (group != null) {
                checkResponse(history, call, group, violations);
            }
        }
        List<Long> mirrored = history.setup.listMirroredAccounts();
        for (Call cut : history.listSuccesses(Operation.GET_ACCOUNTS)) {
            List<Result.Account> accounts = cut.result().accounts().stream()
                    .filter(account -> mirrored.contains(account.id()))
                    .toList();
            violations.requireThat(
                    accounts.stream()
                                    .mapToLong(account -> account.balance() + account.held())
                                    .distinct()
                                    .count()
                            <= 1,
                    "a cut includes only some legs of a group",
                    cut,
                    accounts);
        }
    }

    static boolean readsOnlyMirroredAccounts(Setup setup, Call cut) {
        return setup.listMirroredAccounts().stream()
                .map(String::valueOf)
                .toList()
                .containsAll(
                        List.of(cut.request().query().getOrDefault("ids", "").split(",", -1)));
    }

    private static void checkOutcome(History history, List<Transfer> legs, Violations violations) {
        violations.requireThat(
                hasEveryLeg(history, legs)
                        && legs.stream().map(Transfer::state).distinct().count() == 1,
                "a group is partly applied",
                legs);
        violations.requireThat(
                legs.stream().anyMatch(leg -> !"group_failed".equals(leg.reason()))
                        || legs.stream().anyMatch(leg -> mayHaveBeenFrozen(history, leg)),
                "a group failed without a cause",
                legs);
    }

    private static boolean mayHaveBeenFrozen(History history, Transfer leg) {
        return history.calls.stream()
                .anyMatch(call -> call.mayHaveEffect()
                        && call.request().isFreeze()
                        && call.request().caller() == Caller.OPERATOR
                        && call.request().account() == leg.payer());
    }

    private static boolean hasEveryLeg(History history, List<Transfer> legs) {
        Set<ScopedKey> keys = legs.stream().map(Transfer::toScopedKey).collect(Collectors.toSet());
        return !legs.isEmpty()
                && history.listAttempts(legs.getFirst().toScopedKey()).stream()
                        .anyMatch(attempt ->
                                keys.equals(Set.copyOf(attempt.request().listCreatedKeys())));
    }

    private static void checkResponse(History history, Call call, Result.Group group, Violations violations) {
        List<Transfer> legs = call.result().transfers();
        List<String> legStates =
                group.state().equals("approving") ? List.of("approving", "held") : List.of(group.state());
        boolean compensated = group.state().equals("compensated");
        violations.requireThat(
                hasEveryLeg(history, legs)
                        && compensated == (group.reason() != null)
                        && compensated == (group.failedLeg() != null)
                        && legs.stream()
                                .allMatch(leg -> group.id().equals(leg.groupId()) && legStates.contains(leg.state())),
                "a group's response contradicts its legs",
                call,
                group,
                legs);
    }
}
