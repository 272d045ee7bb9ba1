package io.sagaledger.cli.api;

import io.sagaledger.client.SagaledgerClient;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The idempotency key of a command that moves money or updates a setting. */
class KeyOption {
    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "The idempotency key. Default: a random UUID, printed to standard error.")
    private @Nullable String key;

    /** Prints a generated key before its use, because a retry after an unknown outcome needs it. */
    String getOrGenerateKey() {
        if (key == null) {
            key = UUID.randomUUID().toString();
            System.err.println("Using --key " + key);
        }
        return key;
    }

    String getKeyOrDefault(String defaultKey) {
        return key == null ? defaultKey : key;
    }

    SagaledgerClient applyTo(SagaledgerClient client) {
        return client.withUpdateKey(getOrGenerateKey());
    }
}
