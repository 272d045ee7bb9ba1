package io.sagaledger.cli.api;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that moves money. */
final class KeyedAmount {
    @Option(
            names = "--amount",
            required = true,
            paramLabel = "MINOR_UNITS",
            description = "The amount in minor units, such as cents.")
    private long amount;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "The idempotency key. Default: a random UUID, printed to standard error.")
    private @Nullable String key;

    long getAmount() {
        return amount;
    }

    /** Prints a generated key before its use, because a retry after an unknown outcome needs it. */
    String getOrGenerateKey() {
        if (key == null) {
            key = UUID.randomUUID().toString();
            System.err.println("Using --key " + key);
        }
        return key;
    }
}
