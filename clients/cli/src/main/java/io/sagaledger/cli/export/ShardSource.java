package io.sagaledger.cli.export;

import io.sagaledger.client.ExportPage;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads all shards, several at a time. One thread reads a shard from start to end, so its rows keep their order. */
final class ShardSource<R> implements RowSource<R> {
    @FunctionalInterface
    interface PageReader {
        CompletableFuture<ExportPage> readPage(SagaledgerClient client, int shard, int limit, @Nullable String cursor);
    }

    private final NodePool nodes;
    private final TruncationPolicy policy;
    private final int threadCount;
    private final PageReader reader;
    private final Function<ExportPage, List<R>> rowGetter;
    private final AtomicInteger nextShard = new AtomicInteger();

    ShardSource(
            NodePool nodes,
            TruncationPolicy policy,
            int threadCount,
            PageReader reader,
            Function<ExportPage, List<R>> rowGetter) {
        this.nodes = nodes;
        this.policy = policy;
        this.threadCount = threadCount;
        this.reader = reader;
        this.rowGetter = rowGetter;
    }

    @Override
    public void copyRows(TableWriter<R> writer, Progress progress) throws IOException, InterruptedException {
        int shardCount =
                nodes.executeRead(client -> reader.readPage(client, 0, 1, null)).shardCount();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            var tasks = new ExecutorCompletionService<TableWriter.Sink<R>>(threads);
            for (int index = 0; index < threadCount; index++) {
                var _ = tasks.submit(() -> copyShards(shardCount, writer.createSink(), progress));
            }
            try {
                for (int index = 0; index < threadCount; index++) {
                    tasks.take().get().flushRows();
                }
            } catch (ExecutionException exception) {
                if (exception.getCause() instanceof IOException failure) {
                    throw failure;
                }
                throw new IllegalStateException(exception);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private TableWriter.Sink<R> copyShards(int shardCount, TableWriter.Sink<R> sink, Progress progress)
            throws IOException, InterruptedException {
        for (int shard = nextShard.getAndIncrement(); shard < shardCount; shard = nextShard.getAndIncrement()) {
            try (NodePool.Session session = nodes.openSession()) {
                copyShard(shard, session, sink, progress);
            }
        }
        return sink;
    }

    private void copyShard(int shard, NodePool.Session session, TableWriter.Sink<R> sink, Progress progress)
            throws IOException, InterruptedException {
        var sizer = new PageSizer();
        String nextCursor = null;
        long total = 1;
        double remainingFraction = 1;
        do {
            String cursor = nextCursor;
            ExportPage page = sizer.readPage(session, (client, limit) -> reader.readPage(client, shard, limit, cursor));
            policy.checkTruncation(page.truncated());
            List<R> rows = rowGetter.apply(page);
            sink.writeRows(rows);
            total = Math.max(total, page.remaining());
            double pageFraction = remainingFraction - (double) page.remaining() / total;
            progress.recordPage(rows.size(), pageFraction / page.shardCount());
            remainingFraction -= pageFraction;
            nextCursor = page.nextCursor();
        } while (nextCursor != null);
    }
}
