package io.sagaledger.cli.api;

import io.sagaledger.client.EventPage;
import io.sagaledger.client.EventReader;
import io.sagaledger.client.EventSelection;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code transfer events} command. */
@Command(name = "events", description = "Read finished transfers from the event stream.")
final class EventsCommand implements Callable<Integer> {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "The cursor that the previous page printed, or now. Default: the oldest transfer.")
    private @Nullable String cursor;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeRangeOptions.TimeConverter.class,
            description = "Without --cursor, start at this time: RFC 3339, or a date for 00:00 UTC.")
    private @Nullable Instant from;

    @ArgGroup(exclusive = false)
    private PartitionOptions partition = new PartitionOptions();

    static final class PartitionOptions {
        @Option(
                names = "--partition",
                required = true,
                paramLabel = "INDEX",
                description = "Read only this partition, from 0.")
        int index;

        @Option(
                names = "--partition-count",
                required = true,
                paramLabel = "COUNT",
                description = "The number of partitions, at most that of the shards.")
        int count = 1;
    }

    @Option(names = "--include-holds", description = "Also show each hold when it becomes held.")
    private boolean includeHolds;

    @Option(names = "--include-recalls", description = "Also show each recall when it is requested.")
    private boolean includeRecalls;

    @Option(
            names = "--limit",
            paramLabel = "COUNT",
            description = "End at the first cursor after this many events. Default: ${DEFAULT-VALUE}.")
    private int limit = 100;

    @Option(names = "--follow", description = "Print pages as they arrive, until interrupted.")
    private boolean follow;

    @Override
    public Integer call() throws IOException {
        return api.runOperation(
                client -> follow ? followEvents(client) : client.listEvents(cursor, limit, createSelection()),
                EventsCommand::formatPage,
                _ -> true);
    }

    private EventSelection createSelection() {
        return new EventSelection(from, includeHolds, partition.index, partition.count, includeRecalls);
    }

    /** Returns when the reader fails or the standard output is closed. */
    private CompletableFuture<EventPage> followEvents(SagaledgerClient client) {
        try (EventReader reader = client.openEventReader(cursor, createSelection())) {
            EventPage page;
            do {
                page = reader.readPage();
                if (!page.transfers().isEmpty()) {
                    api.printResult(page, EventsCommand::formatPage);
                }
            } while (!System.out.checkError());
            return CompletableFuture.completedFuture(page);
        } catch (SagaledgerException | InterruptedException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    private static String formatPage(EventPage page) {
        Table table = new Table("ID", "KIND", "STATE", "REASON", "PAYER", "PAYEE", "AMOUNT", "CURRENCY");
        page.transfers()
                .forEach(event -> table.addRow(
                        event.id(),
                        event.kind(),
                        event.state(),
                        event.reason(),
                        event.payer(),
                        event.payee(),
                        event.amount(),
                        event.currency()));
        return ResultTables.formatPage(table, page.cursor());
    }
}
