package io.sagaledger.cli.api;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that stores texts with a transfer. */
final class TransferTextOptions {
    @Option(names = "--reference", paramLabel = "TEXT", description = "Text to store with the transfer.")
    @Nullable
    String reference;

    @Option(
            names = "--metadata",
            paramLabel = "KEY=VALUE",
            description = "A pair to store with the transfer. Repeatable.")
    Map<String, String> metadata = new HashMap<>();
}
