package io.sagaledger.cli.export;

import io.sagaledger.cli.export.Column.ValueType;
import io.sagaledger.client.Cap;
import io.sagaledger.client.ExportPage;
import io.sagaledger.client.ExportQuery;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Settlement;
import io.sagaledger.client.TimeRange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the settlements of {@code participant}, or all that the caller may see if it is null, of {@code range} and {@code window}. */
record SettlementSource(
        NodePool nodes,
        @Nullable String participant,
        TimeRange range,
        @Nullable Integer window) implements RowSource<Settlement> {
    static final List<Column<Settlement>> COLUMNS = List.of(
            new Column<>("time", ValueType.TIME, Settlement::time),
            new Column<>("participant", ValueType.USER_TEXT, Settlement::participant),
            new Column<>("key", ValueType.USER_TEXT, Settlement::key),
            new Column<>("currency", ValueType.IDENTIFIER, Settlement::currency),
            new Column<>("window", ValueType.INTEGER, Settlement::window),
            new Column<>("amount", ValueType.INTEGER, Settlement::amount));

    private static final int PAGE_SIZE = 1_000;

    /** A read takes a round trip between sites, so the first pages of this many participants are read together. */
    private static final int PARTICIPANTS_PER_READ = 64;

    private boolean isSelected(Settlement settlement) {
        Instant time = Instant.parse(settlement.time());
        return (range.from() == null || !time.isBefore(range.from()))
                && (range.to() == null || time.isBefore(range.to()))
                && (window == null || window.equals(settlement.window()));
    }

    /** A list of settlements takes no time range. The export of an empty one is answered once its shard's log has reached that time. */
    private CompletableFuture<?> awaitRangeEnd(SagaledgerClient client) {
        var emptyRange = new TimeRange(range.to(), range.to());
        IntFunction<CompletableFuture<ExportPage>> read =
                shard -> client.exportTransfers(new ExportQuery(shard, emptyRange, participant, 1, null), null);
        return read.apply(0)
                .thenCompose(page -> CompletableFuture.allOf(
                        IntStream.range(1, page.shardCount()).mapToObj(read).toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public void copyRows(TableWriter<Settlement> writer, Progress progress) throws IOException, InterruptedException {
        if (range.to() != null) {
            nodes.executeRead(client -> awaitRangeEnd(client).thenApply(_ -> true));
        }
        List<String> names =
                participant != null ? List.of(participant) : nodes.executeRead(SettlementSource::listNames);
        TableWriter.Sink<Settlement> sink = writer.createSink();
        for (List<String> group : names.stream()
                .gather(Gatherers.windowFixed(PARTICIPANTS_PER_READ))
                .toList()) {
            List<Settlement.Page> firstPages = nodes.executeRead(client -> readFirstPages(client, group));
            for (int index = 0; index < group.size(); index++) {
                progress.recordPage(copyPages(group.get(index), firstPages.get(index), sink), 1.0 / names.size());
            }
        }
        sink.flushRows();
    }

    /** A participant's token may not list the participants, but its caps name it if it has a settlement. */
    private static CompletableFuture<List<String>> listNames(SagaledgerClient client) {
        return client.listCaps(null)
                .thenApply(caps ->
                        caps.stream().map(Cap.Usage::participant).distinct().toList());
    }

    private static CompletableFuture<List<Settlement.Page>> readFirstPages(
            SagaledgerClient client, List<String> names) {
        List<CompletableFuture<Settlement.Page>> pages = names.stream()
                .map(name -> client.listSettlements(name, PAGE_SIZE, null))
                .toList();
        return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> pages.stream().map(CompletableFuture::join).toList());
    }

    /** Returns the number of rows written. */
    private int copyPages(String name, Settlement.Page firstPage, TableWriter.Sink<Settlement> sink)
            throws IOException, InterruptedException {
        int rowCount = 0;
        for (Settlement.Page page = firstPage; ; ) {
            List<Settlement> rows =
                    page.settlements().stream().filter(this::isSelected).toList();
            sink.writeRows(rows);
            rowCount += rows.size();
            String cursor = page.nextCursor();
            if (cursor == null) {
                return rowCount;
            }
            page = nodes.executeRead(client -> client.listSettlements(name, PAGE_SIZE, cursor));
        }
    }
}
