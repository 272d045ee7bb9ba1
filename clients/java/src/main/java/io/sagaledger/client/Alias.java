package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An IBAN, a phone number or an e-mail address that names an account.
 *
 * @param value in its normalized form; null in a list, because the cluster stores only {@code hash}
 * @param account null once the alias is deleted
 * @param participant null unless a participant holds the account
 * @param version 1 after the creation, and one more after each move
 */
public record Alias(
        String type,
        @Nullable String value,
        String hash,
        @JsonInclude @Nullable Long account,
        @JsonInclude @Nullable String participant,
        int version) {
    /** An alias in any spelling. {@code type} is {@code iban}, {@code phone} or {@code email}. */
    public record Name(String type, String value) {
        public static Name ofIban(String iban) {
            return new Name("iban", iban);
        }

        /** {@code number} starts with a plus sign and its country code. */
        public static Name ofPhone(String number) {
            return new Name("phone", number);
        }

        public static Name ofEmail(String address) {
            return new Name("email", address);
        }
    }

    /** Aliases, in an unspecified order. {@code nextCursor} is null on the last page. */
    public record Page(
            List<Alias> aliases, @JsonInclude @Nullable String nextCursor) {}
}
