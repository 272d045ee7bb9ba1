package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** Reads its source on other threads, because an interrupt during the read of a {@code FileChannel} closes that channel for all of its users. */
final class UninterruptibleInputStream extends BlockInputStream {
    private static final int BLOCK_BYTES = 128 << 10;

    private final InputStream source;
    private final byte[] block = new byte[BLOCK_BYTES];

    UninterruptibleInputStream(InputStream source) {
        this.source = source;
    }

    @Override
    protected @Nullable ByteBuffer readNextBlock() throws IOException {
        try {
            int length = CompletableFuture.supplyAsync(
                            () -> Uncheck.get(() -> source.readNBytes(block, 0, block.length)),
                            Thread::startVirtualThread)
                    .join();
            return length == 0 ? null : ByteBuffer.wrap(block, 0, length);
        } catch (CompletionException wrapper) {
            if (wrapper.getCause() instanceof UncheckedIOException error) {
                throw new IOException(error.getMessage(), error);
            }
            throw wrapper.getCause() instanceof RuntimeException error ? error : wrapper;
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
