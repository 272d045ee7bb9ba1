package io.sagaledger.iso20022;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A transaction of a pacs.008. One that was read has a {@link PaymentReference#getTransactionId() transaction id} and a positive amount.
 *
 * @param creditorAgentBic null if the message names no agent, and {@link #AGENT_WITHOUT_BIC} if it names one otherwise
 */
public record CreditTransfer(
        PaymentReference payment,
        Amount amount,
        AccountId debtorAccount,
        AccountId creditorAccount,
        @Nullable String creditorAgentBic,
        PaymentDetails details)
        implements Transaction {
    /** Has the length of a BIC, and is that of no participant. */
    public static final String AGENT_WITHOUT_BIC = "without BIC";

    /** Returns a hash of the agents, the parties' names and the remittance. It is never 0, and is part of the storage format. */
    public long hashDetails() {
        HashStream64 hash = Hashing.komihash5_0()
                .hashStream()
                .putString(Objects.requireNonNullElse(payment.debtorAgentBic(), ""))
                .putString(Objects.requireNonNullElse(creditorAgentBic, ""));
        DetailsSummary.hashNamesAndRemittance(details.toByteArray(), hash);
        return hash.getAsLong() | 1;
    }
}
