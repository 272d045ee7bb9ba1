package io.sagaledger.cli.export;

import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Selects the size of the next page. A row can cost a read of the archive, so pages start small and grow only while they are quick. */
final class PageSizer {
    private static final int MIN_SIZE = 16;
    private static final int MAX_SIZE = 1_000;
    private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private int size = MIN_SIZE;

    <T> T readPage(NodePool.Session session, BiFunction<SagaledgerClient, Integer, CompletableFuture<T>> read)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        T page = session.executeRead(client -> read.apply(client, size));
        size = Math.clamp(
                System.nanoTime() - startNanos > MAX_DURATION_NANOS ? size / 2 : 4L * size, MIN_SIZE, MAX_SIZE);
        return page;
    }
}
