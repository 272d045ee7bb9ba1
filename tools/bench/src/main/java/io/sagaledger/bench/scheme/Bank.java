package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;

/**
 * A member bank of {@code scheme}.
 *
 * @param index its rank by size, from 0
 * @param share its fraction of the payments, both as payer and as payee
 * @param accounts its accounts in this generator's range
 */
record Bank(int index, double share, boolean pulls, Protocol protocol, BankRoles roles, AccountRange accounts) {
    /** The name of the bank in {@code --fault} and in messages. */
    @Override
    public String toString() {
        return "b" + (index + 1);
    }
}
