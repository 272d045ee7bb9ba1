package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of a store on its own threads, and fails those that make no progress. A hard NFS mount without its server blocks
 * system calls indefinitely, and the callers' threads also serve other stores. A failed request ends at its next progress, so only
 * the system call that blocked it can still take effect.
 */
final class TimeLimitedStore implements ObjectStore {
    /** Exceeds the number of a node's threads that use a store, and bounds the threads that a hung mount blocks. */
    private static final int MAX_THREAD_COUNT = 256;

    private static final long IDLE_TIMEOUT_SECONDS = 60;
    /** After a timeout, requests fail at once for this many timeouts, or until the blocked request ends. */
    private static final int TIMEOUTS_PER_SUSPENSION = 3;

    private static final int BLOCK_BYTES = 512 << 10;

    /** Replaces the time of a request's last progress once it has timed out. */
    private static final long TIMED_OUT = Long.MIN_VALUE;

    private final Function<Runnable, ObjectStore> storeFactory;
    private final ObjectStore store;
    private final Duration timeout;
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("archive-file-", 1).factory());
    private volatile long suspendedUntilNanos = System.nanoTime();

    /** {@code storeFactory} creates the store for one request, which calls its argument at each progress and needs no closing. */
    TimeLimitedStore(Function<Runnable, ObjectStore> storeFactory, Duration timeout) {
        this.storeFactory = storeFactory;
        this.timeout = timeout;
        store = storeFactory.apply(() -> {});
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        runRequest(key, target -> {
            target.putObject(key, size, content);
            return true;
        });
    }

    /** Most ranges fit one block, and then take one change of threads. */
    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        return runRequest(key, target -> {
            var input = new RangeStream(key, target.openRange(key, offset, length));
            input.loadBlock();
            return input;
        });
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        return runRequest(prefix, target -> target.listObjects(prefix, afterKey, limit));
    }

    @Override
    public void deleteObject(String key) throws IOException {
        runRequest(key, target -> {
            target.deleteObject(key);
            return true;
        });
    }

    private <T> T runRequest(String key, IOFunction<ObjectStore, T> request) throws IOException {
        AtomicLong progressNanos = new AtomicLong(System.nanoTime());
        if (progressNanos.get() - suspendedUntilNanos < 0) {
            throw createTimeoutError(key);
        }
        ObjectStore target = storeFactory.apply(() -> recordProgress(progressNanos));
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        try {
            return awaitResult(
                    executor.submit(() -> {
                        try {
                            return request.apply(target);
                        } finally {
                            end.complete(true);
                        }
                    }),
                    progressNanos);
        } catch (TimeoutException _) {
            suspendedUntilNanos = System.nanoTime() + TIMEOUTS_PER_SUSPENSION * timeout.toNanos();
            var _ = end.thenRun(() -> suspendedUntilNanos = System.nanoTime());
            throw createTimeoutError(key);
        } catch (RejectedExecutionException error) {
            throw new IOException(
                    "%s is closed, or has %d unfinished requests".formatted(formatUrl(""), MAX_THREAD_COUNT), error);
        }
    }

    private static void recordProgress(AtomicLong progressNanos) {
        if (progressNanos.updateAndGet(nanos -> nanos == TIMED_OUT ? TIMED_OUT : System.nanoTime()) == TIMED_OUT) {
            throw new CancellationException("the request has timed out");
        }
    }

    private <T> T awaitResult(Future<T> result, AtomicLong progressNanos) throws IOException, TimeoutException {
        while (true) {
            long startNanos = progressNanos.get();
            try {
                return result.get(startNanos + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException error) {
                if (progressNanos.compareAndSet(startNanos, TIMED_OUT)) {
                    throw error;
                }
            } catch (ExecutionException wrapper) {
                switch (wrapper.getCause()) {
                    case IOException error -> throw error;
                    case RuntimeException error -> throw error;
                    case Error error -> throw error;
                    case null, default -> throw new IOException(wrapper);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the thread was interrupted");
            }
        }
    }

    private IOException createTimeoutError(String key) {
        return new IOException("%s is unavailable, because a request to its store made no progress for timeout=%d s"
                .formatted(formatUrl(key), timeout.toSeconds()));
    }

    @Override
    public boolean canBeUnmounted() {
        return store.canBeUnmounted();
    }

    @Override
    public String formatUrl(String key) {
        return store.formatUrl(key);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private final class RangeStream extends BlockInputStream {
        private final String key;
        private final InputStream source;
        private @Nullable ByteBuffer loadedBlock;
        private volatile boolean ended;

        RangeStream(String key, InputStream source) {
            this.key = key;
            this.source = source;
        }

        /** Runs on a thread of the store. Closes the source at its end or failure, so that a later read fails too. */
        void loadBlock() throws IOException {
            try {
                byte[] block = source.readNBytes(BLOCK_BYTES);
                loadedBlock = ByteBuffer.wrap(block);
                ended = block.length < BLOCK_BYTES;
            } catch (IOException error) {
                throw new IOException(
                        "cannot read archive object %s: %s".formatted(formatUrl(key), error.getMessage()), error);
            } finally {
                if (ended || loadedBlock == null) {
                    source.close();
                }
            }
        }

        @Override
        protected @Nullable ByteBuffer readNextBlock() throws IOException {
            if (loadedBlock == null && !ended) {
                runRequest(key, _ -> {
                    loadBlock();
                    return true;
                });
            }
            ByteBuffer block = loadedBlock;
            loadedBlock = null;
            return block;
        }

        /** Does not wait, because closing a file can block too. */
        @Override
        public void close() {
            try {
                if (!ended) {
                    executor.execute(() -> IOUtils.closeQuietly(source));
                }
            } catch (RejectedExecutionException _) {
                // The store is closed or hung, and the channel's cleaner closes the file.
            }
        }
    }
}
