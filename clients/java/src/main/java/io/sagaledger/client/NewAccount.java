package io.sagaledger.client;

import org.jspecify.annotations.Nullable;

/** An account to create. Only the operator may name a participant or give an opening balance. */
public record NewAccount(
        long id, String currency, @Nullable String participant, long openingBalance, Account.@Nullable Limits limits) {
    public NewAccount(long id, String currency, long openingBalance) {
        this(id, currency, null, openingBalance, null);
    }
}
