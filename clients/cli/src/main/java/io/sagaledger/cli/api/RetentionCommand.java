package io.sagaledger.cli.api;

import io.sagaledger.client.Retention;
import io.sagaledger.client.RetentionUpdate;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code retention} commands. */
@Command(name = "retention", description = "Read and change how long keys and history are kept.")
public final class RetentionCommand {
    static final class UpdateOptions {
        @Option(names = "--key-hours", paramLabel = "HOURS", description = "How long a key deduplicates retries.")
        private @Nullable Integer keyHours;

        @Option(
                names = "--local-history-hours",
                paramLabel = "HOURS",
                description = "How long history stays on the nodes once an archive holds it.")
        private @Nullable Integer localHistoryHours;

        @Option(names = "--history-days", paramLabel = "DAYS", description = "Delete older transfers and entries.")
        private @Nullable Integer historyDays;

        @Option(names = "--keep-history", description = "Keep transfers and entries for ever.")
        private boolean keepHistory;

        @Option(names = "--archive-url", paramLabel = "URL", description = "Archive to this file:// or s3:// URL.")
        private @Nullable String archiveUrl;

        @Option(names = "--no-archive", description = "Stop archiving. Archived history stays readable.")
        private boolean noArchive;

        RetentionUpdate toUpdate() {
            if (keepHistory && historyDays != null) {
                throw new IllegalArgumentException("--history-days and --keep-history are mutually exclusive");
            }
            if (noArchive && archiveUrl != null) {
                throw new IllegalArgumentException("--archive-url and --no-archive are mutually exclusive");
            }
            RetentionUpdate update = new RetentionUpdate();
            if (noArchive || archiveUrl != null) {
                update = update.withArchiveUrl(archiveUrl);
            }
            if (keyHours != null) {
                update = update.withKeyHours(keyHours);
            }
            if (localHistoryHours != null) {
                update = update.withLocalHistoryHours(localHistoryHours);
            }
            return keepHistory || historyDays != null ? update.withHistoryDays(historyDays) : update;
        }
    }

    @Command(name = "get", description = "Read the retention periods.")
    int getRetention(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::getRetention, RetentionCommand::formatRetention, _ -> true);
    }

    @Command(name = "put", description = "Change the given retention periods.")
    int putRetention(@Mixin ApiInvocation api, @Mixin UpdateOptions options, @Mixin KeyOption key) throws IOException {
        RetentionUpdate update = options.toUpdate();
        if (options.archiveUrl != null) {
            System.err.println(
                    "note: the nodes encrypt the archive with their archive.key. Keep a copy outside the cluster; a restore needs it.");
        }
        return api.runOperation(
                client -> key.applyTo(client).putRetention(update), RetentionCommand::formatRetention, _ -> true);
    }

    private static String formatRetention(Retention retention) {
        Table table = new Table("KEY HOURS", "LOCAL HISTORY HOURS", "HISTORY DAYS", "ARCHIVE URL");
        table.addRow(
                retention.keyHours(),
                retention.localHistoryHours(),
                Objects.toString(retention.historyDays(), "for ever"),
                retention.archiveUrl());
        return table.formatRows();
    }
}
