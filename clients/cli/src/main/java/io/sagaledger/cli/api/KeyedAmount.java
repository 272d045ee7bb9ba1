package io.sagaledger.cli.api;

import picocli.CommandLine.Option;

/** The options of a command that moves a given amount. */
final class KeyedAmount extends KeyOption {
    @Option(
            names = "--amount",
            required = true,
            paramLabel = "MINOR_UNITS",
            description = "The amount in minor units, such as cents.")
    private long amount;

    long getAmount() {
        return amount;
    }
}
