package io.sagaledger.client;

import org.jspecify.annotations.Nullable;

/**
 * Selects among the open holds that the caller may see.
 *
 * @param account if not null, only holds with this payer or payee
 * @param participant if not null, only holds whose payer or payee belongs to this participant
 */
public record HoldFilter(@Nullable Long account, @Nullable String participant) {
    public static final HoldFilter ALL = new HoldFilter(null, null);

    public static HoldFilter ofAccount(long account) {
        return new HoldFilter(account, null);
    }

    public static HoldFilter ofParticipant(String participant) {
        return new HoldFilter(null, participant);
    }
}
