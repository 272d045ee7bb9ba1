package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** P3: the entries of each account are exactly those that the final transfers imply. */
final class AtMostOnceCheck implements Check {
    private record Effect(String type, long amount) {}

    @Override
    public String getName() {
        return "P3 each step applies at most once";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (long account : history.setup.listAccounts()) {
            Map<String, List<Entry>> unmatched = new HashMap<>(history.groupEntriesByTransfer(account));
            for (Transfer transfer : history.finalTransfers.values()) {
                if (transfer.payer() == account || transfer.payee() == account) {
                    List<Effect> actual = unmatched.getOrDefault(transfer.id(), List.of()).stream()
                            .map(entry -> new Effect(entry.type(), entry.amount()))
                            .toList();
                    unmatched.remove(transfer.id());
                    List<Effect> expected = transfer.payer() == account
                            ? listPayerEffects(transfer, history.setup.getGroup(account))
                            : listPayeeEffects(transfer);
                    violations.requireThat(
                            actual.equals(expected),
                            "an account's entries differ from the expected ones",
                            account,
                            actual,
                            expected,
                            transfer);
                }
            }
            violations.requireThat(
                    unmatched.isEmpty(), "an account has entries of unknown transfers", account, unmatched.keySet());
        }
    }

    private static List<Effect> listPayeeEffects(Transfer transfer) {
        String type = transfer.kind().equals("deposit") ? "deposit" : "credit";
        // A sweep that finds no fees writes no entry.
        return transfer.hasCompleted() && transfer.capturedAmount() > 0
                ? List.of(new Effect(type, transfer.capturedAmount()))
                : List.of();
    }

    private static List<Effect> listPayerEffects(Transfer transfer, AccountGroup group) {
        if (!transfer.hasTwoAccounts()) {
            return transfer.hasCompleted() ? List.of(new Effect("withdrawal", transfer.amount())) : List.of();
        }
        if (!transfer.hasCompleted() && transfer.findStep("hold").isEmpty()) {
            return List.of();
        }
        long held = transfer.amount() + group.computeFee(transfer, transfer.amount());
        long settled = transfer.hasCompleted()
                ? transfer.capturedAmount() + group.computeFee(transfer, transfer.capturedAmount())
                : 0;
        return Stream.of(new Effect("hold", held), new Effect("release", held - settled), new Effect("settle", settled))
                .filter(effect -> effect.amount() != 0)
                .toList();
    }
}
