package io.sagaledger.cli.api;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of a command that states why money is refused or returned. */
final class ReasonCodeOption {
    @Option(names = "--reason-code", paramLabel = "CODE", description = "The reason, such as AC04 of ISO 20022.")
    private @Nullable String reasonCode;

    @Nullable
    String getReasonCode() {
        return reasonCode;
    }
}
