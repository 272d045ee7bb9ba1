package io.sagaledger.cli.export;

import io.sagaledger.cli.export.Column.ValueType;
import io.sagaledger.client.Alias;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the present aliases of {@code participant}, or all that the caller holds if it is null. */
record AliasSource(NodePool nodes, @Nullable String participant) implements RowSource<Alias> {
    static final List<Column<Alias>> COLUMNS = List.of(
            new Column<>("hash", ValueType.IDENTIFIER, Alias::hash),
            new Column<>("type", ValueType.IDENTIFIER, Alias::type),
            new Column<>("account", ValueType.INTEGER, Alias::account),
            new Column<>("participant", ValueType.USER_TEXT, Alias::participant),
            new Column<>("version", ValueType.INTEGER, Alias::version));

    private static final int PAGE_SIZE = 1_000;

    @Override
    public void copyRows(TableWriter<Alias> writer, Progress progress) throws IOException, InterruptedException {
        TableWriter.Sink<Alias> sink = writer.createSink();
        String nextCursor = null;
        do {
            String cursor = nextCursor;
            Alias.Page page = nodes.executeRead(client -> client.listAliases(participant, PAGE_SIZE, cursor));
            sink.writeRows(page.aliases());
            nextCursor = page.nextCursor();
            progress.recordPage(page.aliases().size(), nextCursor == null ? 1 : 0);
        } while (nextCursor != null);
        sink.flushRows();
    }
}
