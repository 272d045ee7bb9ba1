package io.sagaledger.engine.group;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The numbers of the groups in which each account pays or is paid. */
final class AccountGroupIndex {
    private final Map<Long, Set<Long>> groupNumbersByAccount = new TreeMap<>();

    void addGroup(long groupNumber, LongStream accounts) {
        accounts.forEach(account -> groupNumbersByAccount
                .computeIfAbsent(account, _ -> new TreeSet<>())
                .add(groupNumber));
    }

    void removeGroup(long groupNumber, LongStream accounts) {
        accounts.forEach(account -> groupNumbersByAccount.computeIfPresent(account, (_, groupNumbers) -> {
            groupNumbers.remove(groupNumber);
            return groupNumbers.isEmpty() ? null : groupNumbers;
        }));
    }

    boolean containsAnyAccount(long[] accounts) {
        return !groupNumbersByAccount.isEmpty() && Arrays.stream(accounts).anyMatch(groupNumbersByAccount::containsKey);
    }

    SortedSet<Long> listGroupNumbers(long... accounts) {
        SortedSet<Long> groupNumbers = new TreeSet<>();
        for (long account : accounts) {
            groupNumbers.addAll(groupNumbersByAccount.getOrDefault(account, Set.of()));
        }
        return groupNumbers;
    }
}
