package io.sagaledger.checker.history;

/** The holder of the token that a request carries. */
public enum Caller {
    OPERATOR,
    /** The participant of the even accounts. */
    PLAIN_BANK,
    /** The participant of the odd accounts. Its endpoint approves debits and credits. */
    APPROVING_BANK,
    /** A token of {@link #PLAIN_BANK} that was revoked before the workload started. */
    REVOKED;

    public static Caller getOwner(long account) {
        return account % 2 == 0 ? PLAIN_BANK : APPROVING_BANK;
    }

    public static Caller getNonOwner(long account) {
        return getOwner(account + 1);
    }
}
