package io.sagaledger.cli.api;

import io.sagaledger.client.HoldFilter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that lists open holds or recalls. */
final class OpenSagaListOptions {
    @Option(names = "--account", paramLabel = "ID", description = "Only those with this payer or payee.")
    private @Nullable Long account;

    @Option(names = "--participant", paramLabel = "NAME", description = "Only those whose payer or payee it has.")
    private @Nullable String participant;

    @Option(names = "--limit", paramLabel = "COUNT", description = "At most 200. Default: 100.")
    int limit = 100;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "The cursor that the previous page printed.")
    @Nullable
    String cursor;

    HoldFilter toFilter() {
        return new HoldFilter(account, participant);
    }
}
