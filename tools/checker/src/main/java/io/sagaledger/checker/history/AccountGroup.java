package io.sagaledger.checker.history;

import java.util.List;
import java.util.stream.LongStream;

/** Consecutive accounts that are the only holders of {@code currency}. */
public record AccountGroup(
        String currency, long firstAccount, int accountCount, long openingBalance, long fixedFee, long feeBasisPoints) {
    private static final long BASIS_POINTS_PER_UNIT = 10_000;

    public List<Long> listAccounts() {
        return LongStream.range(firstAccount, firstAccount + accountCount)
                .boxed()
                .toList();
    }

    public boolean containsAccount(long account) {
        return account >= firstAccount && account < firstAccount + accountCount;
    }

    public long sumOpeningBalances() {
        return accountCount * openingBalance;
    }

    /** Returns the fee for {@code amount} of {@code transfer}. */
    public long computeFee(Transfer transfer, long amount) {
        return transfer.isMetered()
                ? fixedFee + (amount * feeBasisPoints + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT
                : 0;
    }
}
