package io.sagaledger.checker.history;

import java.util.List;

/**
 * The sites and accounts of a run.
 *
 * @param closedGroup accounts without fees, deposits or withdrawals, so that their sum is constant
 * @param openGroup accounts with fees, deposits and withdrawals
 * @param outageAllowanceSeconds how long faults that the history does not record may remove the majority
 */
public record Setup(
        long seed, List<String> sites, AccountGroup closedGroup, AccountGroup openGroup, long outageAllowanceSeconds)
        implements Event {
    public List<AccountGroup> listGroups() {
        return List.of(closedGroup, openGroup);
    }

    public List<Long> listAccounts() {
        return listGroups().stream()
                .flatMap(group -> group.listAccounts().stream())
                .toList();
    }

    public AccountGroup getGroup(long account) {
        return closedGroup.containsAccount(account) ? closedGroup : openGroup;
    }
}
