package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeLimitedStoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final MemoryObjectStore objects = new MemoryObjectStore();

    @Test
    void failsWhileARequestIsBlockedAndContinuesAfterIt() throws Exception {
        CompletableFuture<Boolean> mounted = new CompletableFuture<>();
        try (ObjectStore store = createStore(_ -> mounted.join())) {
            assertThatThrownBy(() -> store.putObject("object", new byte[1])).hasMessageContaining("made no progress");
            assertThatThrownBy(() -> store.listObjects("")).hasMessageContaining("made no progress");
            assertThat(objects.getRequestCount()).isZero();

            mounted.complete(true);

            while (!isReadable(store)) {
                Thread.sleep(10);
            }
            assertThat(store.readObject("object")).hasSize(1);
        }
    }

    @Test
    void endsATimedOutUploadAtItsNextProgress() throws Exception {
        objects.putObject("object", new byte[2]);
        CompletableFuture<Boolean> mounted = new CompletableFuture<>();
        try (ObjectStore store = createStore(onProgress -> {
            mounted.join();
            onProgress.run();
        })) {
            assertThatThrownBy(() -> store.putObject("object", new byte[1])).hasMessageContaining("made no progress");

            mounted.complete(true);
            while (!isReadable(store)) {
                Thread.sleep(10);
            }

            assertThat(store.readObject("object")).hasSize(2);
        }
    }

    @Test
    void waitsForARequestThatMakesProgress() throws IOException {
        long endNanos = System.nanoTime() + TIMEOUT.plusMillis(500).toNanos();
        try (ObjectStore store = createStore(onProgress -> {
            while (System.nanoTime() - endNanos < 0) {
                onProgress.run();
                LockSupport.parkNanos(1_000_000);
            }
        })) {
            store.putObject("object", new byte[1]);

            assertThat(objects.readObject("object")).hasSize(1);
        }
    }

    private static boolean isReadable(ObjectStore store) {
        try {
            store.readObject("object");
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** {@code beforeUpload} gets the upload's progress callback. */
    private ObjectStore createStore(Consumer<Runnable> beforeUpload) {
        return new TimeLimitedStore(
                onProgress -> new ForwardingObjectStore(objects) {
                    @Override
                    public void putObject(String key, long size, Content content) throws IOException {
                        beforeUpload.accept(onProgress);
                        store.putObject(key, size, content);
                    }
                },
                TIMEOUT);
    }
}
