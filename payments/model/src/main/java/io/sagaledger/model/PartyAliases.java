package io.sagaledger.model;

import org.jspecify.annotations.Nullable;

/** The aliases by which a transfer names its parties. One that is named by its account's id has null. */
public record PartyAliases(
        @Nullable AliasHash payer, @Nullable AliasHash payee) {
    public static final PartyAliases NONE = new PartyAliases(null, null);

    public static PartyAliases of(@Nullable AliasHash payer, @Nullable AliasHash payee) {
        return payer == null && payee == null ? NONE : new PartyAliases(payer, payee);
    }

    public boolean isEmpty() {
        return payer == null && payee == null;
    }
}
