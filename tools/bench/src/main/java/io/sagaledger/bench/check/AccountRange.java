package io.sagaledger.bench.check;

/** The consecutive account ids that one generator process uses. */
public record AccountRange(long firstId, int count) {
    public static final long MAX_ID = (1L << 53) - 1;

    public boolean contains(long accountId) {
        return accountId >= firstId && accountId - firstId < count;
    }

    public int getOffset(long accountId) {
        return (int) (accountId - firstId);
    }
}
