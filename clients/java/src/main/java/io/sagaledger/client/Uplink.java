package io.sagaledger.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one client's ISO 20022 messages that have no response head yet. A node is silent until it has a whole body, and a
 * message cannot be divided to fit the {@link UploadWindow}, so its idle timeout allows for the upload instead. Thread-safe.
 */
final class Uplink {
    /** The idle timeout of {@link Failover} covers this much. */
    private static final long COVERED_BYTES = 32 << 10;

    /** 512 kbit/s. Only the bytes that the kernel has buffered must leave at this rate, because any other progress resets the idle time. */
    private static final long MIN_BYTES_PER_MILLI = 64;

    private final AtomicLong pendingBytes = new AtomicLong();

    void addBytes(long byteCount) {
        pendingBytes.addAndGet(byteCount);
    }

    /** Returns how much longer than usual an upload may be silent. */
    long getAllowanceMillis() {
        return Math.max(0, pendingBytes.get() - COVERED_BYTES) / MIN_BYTES_PER_MILLI;
    }

    /** Returns {@code body} with {@code progressAction}, which runs whenever the connection takes a part of it. */
    static BodyPublisher monitorBody(BodyPublisher body, Runnable progressAction) {
        return new BodyPublisher() {
            @Override
            public long contentLength() {
                return body.contentLength();
            }

            @Override
            public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
                body.subscribe(new ProgressSubscriber(subscriber, progressAction));
            }
        };
    }

    private record ProgressSubscriber(Flow.Subscriber<? super ByteBuffer> target, Runnable progressAction)
            implements Flow.Subscriber<ByteBuffer> {
        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            target.onSubscribe(subscription);
        }

        @Override
        public void onNext(ByteBuffer part) {
            progressAction.run();
            target.onNext(part);
        }

        @Override
        public void onError(Throwable failure) {
            target.onError(failure);
        }

        @Override
        public void onComplete() {
            target.onComplete();
        }
    }
}
