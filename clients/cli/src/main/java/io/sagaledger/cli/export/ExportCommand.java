package io.sagaledger.cli.export;

import io.sagaledger.cli.api.ConnectionOptions;
import io.sagaledger.cli.api.TimeRangeOptions;
import io.sagaledger.client.Account;
import io.sagaledger.client.ExportPage;
import io.sagaledger.client.ExportQuery;
import io.sagaledger.client.PartialFile;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.TimeRange;
import io.sagaledger.client.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code export} command. */
@Command(
        name = "export",
        description = "Write transfers, entries, balances, settlements or aliases to a Parquet or CSV file.")
public final class ExportCommand implements Callable<Integer> {
    private static final int MAX_THREAD_COUNT = 32;

    enum Content {
        TRANSFERS,
        ENTRIES,
        BALANCES,
        SETTLEMENTS,
        ALIASES
    }

    enum Format {
        PARQUET,
        CSV
    }

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    private TimeRangeOptions times = new TimeRangeOptions();

    @Option(
            names = "--type",
            paramLabel = "TYPE",
            description =
                    "transfers (the default), entries, settlements, aliases, or balances, which are those at --to.")
    private Content content = Content.TRANSFERS;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "parquet or csv. Default: csv if --output ends with .csv, otherwise parquet.")
    private @Nullable Format format;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            required = true,
            description = "Created or replaced only when the export is complete.")
    private Path output = Path.of("");

    @Option(names = "--participant", paramLabel = "NAME", description = "Only what this participant may see.")
    private @Nullable String participant;

    @Option(names = "--account", paramLabel = "ID", description = "Only the transfers or entries of this account.")
    private @Nullable Long accountId;

    @Option(names = "--window", paramLabel = "ID", description = "Only the rows of this settlement window.")
    private @Nullable Integer windowId;

    @Option(
            names = "--details",
            description =
                    "Add the counterparty, fee and reference to entries, which is slower. Entries of an --account always have them.")
    private boolean details;

    @Option(
            names = "--allow-truncated",
            description = "Write the retained rows although history of the range has been deleted.")
    private boolean allowsTruncated;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "How many shards to read at a time. Default: ${DEFAULT-VALUE}.")
    private int threadCount = 16;

    @Override
    public Integer call() throws IOException, InterruptedException {
        TimeRange range = times.toRange();
        checkOptions(range);
        try (var file = new PartialFile(output);
                var nodes = new NodePool(connection.createConfig(), threadCount)) {
            Account account = findAccount(nodes);
            checkWindow(nodes);
            String totals = switch (content) {
                case TRANSFERS ->
                    writeFile(
                            file,
                            Tables.TRANSFERS,
                            createSource(
                                    nodes,
                                    (client, query) -> client.exportTransfers(query, accountId),
                                    Tables::listTransferRows));
                case ENTRIES ->
                    writeFile(
                            file,
                            details || account != null ? Tables.DETAILED_ENTRIES : Tables.ENTRIES,
                            account != null
                                    ? new StatementSource(nodes, this::checkTruncation, account, range)
                                    : createSource(
                                            nodes,
                                            (client, query) -> client.exportEntries(query, details),
                                            ExportPage::entries));
                case ALIASES -> writeFile(file, AliasSource.COLUMNS, new AliasSource(nodes, participant));
                case SETTLEMENTS ->
                    writeFile(
                            file, SettlementSource.COLUMNS, new SettlementSource(nodes, participant, range, windowId));
                case BALANCES ->
                    writeFile(
                            file,
                            Tables.BALANCES,
                            createSource(nodes, SagaledgerClient::exportBalances, ExportPage::balances));
            };
            System.out.println("Exported " + totals + " to " + output);
        }
        return 0;
    }

    private void checkOptions(TimeRange range) {
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "--threads=%d must be from 1 to %d".formatted(threadCount, MAX_THREAD_COUNT));
        }
        if (content == Content.BALANCES && (range.from() != null || accountId != null || allowsTruncated)) {
            throw new IllegalArgumentException("--type=balances takes none of --from, --account and --allow-truncated");
        }
        if (windowId != null && (content == Content.BALANCES || (content == Content.ENTRIES && accountId != null))) {
            throw new IllegalArgumentException(
                    "--window needs --type=transfers, --type=settlements, or --type=entries without --account");
        }
        if (content == Content.ALIASES
                && (range.from() != null || range.to() != null || accountId != null || windowId != null)) {
            throw new IllegalArgumentException("--type=aliases takes none of --from, --to, --account and --window");
        }
        if (content == Content.SETTLEMENTS && accountId != null) {
            throw new IllegalArgumentException("--type=settlements takes no --account");
        }
        if (participant != null && participant.isEmpty()) {
            throw new IllegalArgumentException("--participant must not be empty");
        }
        if (details && content != Content.ENTRIES) {
            throw new IllegalArgumentException("--details needs --type=entries");
        }
        if (range.to() != null && range.to().isAfter(Instant.now())) {
            System.err.printf("warning: --to=%s is in the future, so the export ends at the present%n", range.to());
        }
    }

    /** Fails if the window does not exist, for which every shard would export nothing. */
    private void checkWindow(NodePool nodes) throws IOException, InterruptedException {
        if (windowId != null) {
            int id = windowId;
            if (nodes.executeRead(client -> client.getWindow(id, participant)).state() != Window.State.CLOSED) {
                System.err.printf("warning: --window=%d is not closed, so it can get further rows%n", id);
            }
        }
    }

    private @Nullable Account findAccount(NodePool nodes) throws IOException, InterruptedException {
        if (accountId == null) {
            return null;
        }
        long id = accountId;
        Account account = nodes.executeRead(client -> client.getAccount(id));
        if (participant != null && !participant.equals(account.participant())) {
            throw new IllegalArgumentException(
                    "--account=%d does not belong to --participant=%s".formatted(id, participant));
        }
        return account;
    }

    private <R> RowSource<R> createSource(
            NodePool nodes,
            BiFunction<SagaledgerClient, ExportQuery, CompletableFuture<ExportPage>> read,
            Function<ExportPage, List<R>> rowGetter) {
        TimeRange range = times.toRange();
        return new ShardSource<>(
                nodes,
                this::checkTruncation,
                threadCount,
                (client, shard, limit, cursor) ->
                        read.apply(client, new ExportQuery(shard, range, participant, limit, cursor, windowId)),
                rowGetter);
    }

    /** Returns the totals of the progress display. */
    private <R> String writeFile(PartialFile file, List<Column<R>> columns, RowSource<R> source)
            throws IOException, InterruptedException {
        boolean csv =
                format == null ? output.toString().toLowerCase(Locale.ROOT).endsWith(".csv") : format == Format.CSV;
        try (var progress = new Progress()) {
            try (TableWriter<R> writer = csv
                    ? new CsvTableWriter<>(columns, file.getPath())
                    : new ParquetTableWriter<>(columns, file.getPath())) {
                source.copyRows(writer, progress);
                writer.finishFile();
            }
            file.publishFile();
            return progress.formatTotals();
        }
    }

    private void checkTruncation(boolean truncated) throws IOException {
        if (truncated && !allowsTruncated) {
            throw new IOException("history of the range has been deleted; give a later "
                    + (content == Content.BALANCES ? "--to" : "--from, or --allow-truncated"));
        }
    }
}
