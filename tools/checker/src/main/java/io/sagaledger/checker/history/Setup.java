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
    public static final int ORDINARY_ACCOUNT_COUNT = 16;
    public static final int MIRRORED_ACCOUNT_COUNT = 4;

    /** The limit per transfer that the operator sets on the limited account. */
    public static final long OPERATOR_LIMIT = 60;

    /** The lower limit to which that account's participant may tighten it. */
    public static final long PARTICIPANT_LIMIT = 40;

    /** Returns an account that does not exist until the final state has been read. */
    public long selectMissingPayee() {
        return closedGroup.firstAccount() - 1;
    }

    /** Returns a closed account in the currency of {@code openGroup}, but outside it. */
    public long selectClosedPayee() {
        return openGroup.firstAccount() + openGroup.accountCount();
    }

    public long selectLimitedAccount() {
        return selectClosedPayee() - 1;
    }

    /** Returns the account of the approving bank that only the operator, or only that bank, freezes. */
    public long selectFreezableAccount(boolean byOperator) {
        return (openGroup.firstAccount() | 1) + (byOperator ? 0 : 2);
    }

    /** Returns accounts of {@code closedGroup} that only transfer groups use, and always with an equal amount for each. */
    public List<Long> listMirroredAccounts() {
        return closedGroup.listAccounts().stream().skip(ORDINARY_ACCOUNT_COUNT).toList();
    }

    /** Returns those of {@code accounts} that any payment may use. */
    public List<Long> selectOrdinaryAccounts(List<Long> accounts) {
        return accounts.stream()
                .filter(account -> !listMirroredAccounts().contains(account))
                .toList();
    }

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
