package io.sagaledger.cli.export;

import io.sagaledger.client.Account;
import io.sagaledger.client.EntryPage;
import io.sagaledger.client.ExportPage.EntryRow;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.TimeRange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the entries of one account, newest first, without reading those of any other. */
record StatementSource(NodePool nodes, TruncationPolicy policy, Account account, TimeRange range)
        implements RowSource<EntryRow> {
    @Override
    public void copyRows(TableWriter<EntryRow> writer, Progress progress) throws IOException, InterruptedException {
        TableWriter.Sink<EntryRow> sink = writer.createSink();
        try (NodePool.Session session = nodes.openSession()) {
            copyPages(session, sink, progress);
        }
    }

    private void copyPages(NodePool.Session session, TableWriter.Sink<EntryRow> sink, Progress progress)
            throws IOException, InterruptedException {
        var sizer = new PageSizer();
        long previousSequence = findSequenceBeforeRange();
        long entryCount = 1;
        EntryPage page = null;
        do {
            String cursor = page == null ? null : page.nextCursor();
            page = sizer.readPage(session, (client, limit) -> readPage(client, limit, cursor));
            policy.checkTruncation(page.truncated());
            List<EntryPage.Entry> entries = page.entries();
            if (!entries.isEmpty()) {
                entryCount = Math.max(entryCount, entries.getFirst().sequence() - previousSequence);
            }
            sink.writeRows(entries.stream()
                    .map(entry -> new EntryRow(account.id(), account.participant(), account.currency(), entry))
                    .toList());
            progress.recordPage(entries.size(), (double) entries.size() / entryCount);
        } while (page.nextCursor() != null);
        sink.flushRows();
    }

    /** Only the progress display uses the result, which is 0 if it is unknown. */
    private long findSequenceBeforeRange() throws IOException, InterruptedException {
        List<EntryPage.Entry> entries = range.from() == null
                ? List.of()
                : nodes.executeRead(
                                client -> client.listEntries(account.id(), new TimeRange(null, range.from()), 1, null))
                        .entries();
        return entries.isEmpty() ? 0 : entries.getFirst().sequence();
    }

    /** The entries at a cursor never change, so a local read suffices unless its replicas lack them or their transfers. */
    private CompletableFuture<EntryPage> readPage(SagaledgerClient client, int limit, @Nullable String cursor) {
        Supplier<CompletableFuture<EntryPage>> confirmedRead =
                () -> client.listEntries(account.id(), range, limit, cursor);
        return cursor == null
                ? confirmedRead.get()
                : client.withLocalReads()
                        .listEntries(account.id(), range, limit, cursor)
                        .thenApply(page -> Optional.of(page)
                                .filter(_ -> page.entries().stream().allMatch(entry -> entry.fee() != null)))
                        .exceptionally(_ -> Optional.empty())
                        .thenCompose(page ->
                                page.map(CompletableFuture::completedFuture).orElseGet(confirmedRead));
    }
}
