package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AliasUse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A payment or a lookup uses an account that its alias named while it ran, and a retry gets its original transfer. */
final class AliasCheck implements Check {
    @Override
    public String getName() {
        return "P15 No payment uses an outdated alias";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        checkUses(history.aliasUses, violations);
    }

    static void checkUses(List<AliasUse> uses, Violations violations) {
        List<AliasUse> ordered = uses.stream()
                .sorted(Comparator.comparingLong(AliasUse::startMicros))
                .toList();
        Map<String, List<AliasUse>> changesByAlias = ordered.stream()
                .filter(use -> use.kind() == AliasUse.Kind.CHANGE)
                .collect(Collectors.groupingBy(AliasUse::alias));
        Map<String, Long> firstStartMicrosByKey = new HashMap<>();
        Map<String, AliasUse> originalsByKey = new HashMap<>();
        for (AliasUse use : ordered) {
            violations.requireThat(
                    use.kind() != AliasUse.Kind.REFUSAL, "a request for an alias has a wrong outcome", use);
            // An earlier attempt of a payment can have started its transfer.
            long startMicros = use.kind() == AliasUse.Kind.PAYMENT
                    ? firstStartMicrosByKey.computeIfAbsent(use.key(), _ -> use.startMicros())
                    : use.startMicros();
            if (use.kind() == AliasUse.Kind.CHANGE
                    || use.kind() == AliasUse.Kind.REFUSAL
                    || use.outcome().equals(AliasUse.UNKNOWN)) {
                continue;
            }
            Set<Long> possibleAccounts =
                    listAccounts(changesByAlias.getOrDefault(use.alias(), List.of()), startMicros, use.endMicros());
            violations.requireThat(
                    possibleAccounts.contains(use.account()),
                    "an alias did not name this account during the request",
                    use,
                    possibleAccounts);
            if (use.outcome().equals(AliasUse.NOT_FOUND)) {
                AliasUse original = originalsByKey.get(use.key());
                violations.requireThat(
                        original == null || original.endMicros() >= use.startMicros(),
                        "a retry misses its original",
                        use);
            } else if (use.kind() == AliasUse.Kind.PAYMENT) {
                AliasUse original = originalsByKey.computeIfAbsent(use.key(), _ -> use);
                violations.requireThat(
                        original.outcome().equals(use.outcome()) && original.account() == use.account(),
                        "a retry has another transfer than its original",
                        use,
                        original);
            }
        }
    }

    private static Set<Long> listAccounts(List<AliasUse> changes, long startMicros, long endMicros) {
        Set<Long> accounts = new TreeSet<>(Set.of(0L));
        for (AliasUse change : changes) {
            if (change.outcome().equals(AliasUse.SUCCEEDED) && change.endMicros() < startMicros) {
                accounts.clear();
            }
            if (change.startMicros() <= endMicros) {
                accounts.add(change.account());
            }
        }
        return accounts;
    }
}
