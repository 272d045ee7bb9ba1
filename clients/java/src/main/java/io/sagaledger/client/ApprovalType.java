package io.sagaledger.client;

import java.util.Locale;

/** The {@code type} of the approval request that a verdict answers. */
public enum ApprovalType {
    /** Asks the payer's participant. */
    APPROVE,
    /** Asks the payee's participant. */
    APPROVE_CREDIT;

    /** Returns the value in JSON and on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
