package io.sagaledger.bench.load;

import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.client.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends unmeasured requests as fast as the cluster takes them. Its window grows while answers are prompt and shrinks
 * when they are slow or refused, so the same code suits a laptop and a large cluster.
 */
public final class BulkJob implements Activity {
    private static final int MIN_WINDOW = 256;
    private static final int MAX_WINDOW = 100_000;
    /** Keeps a tick short, so that the event loop also reads results. */
    private static final int MAX_ITEMS_PER_TICK = 2048;

    private static final long SLOW_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
    private static final long OVERLOAD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(90);

    /** The requests of a job. */
    @FunctionalInterface
    public interface Source {
        /** Submits the request for {@code itemIndex}, if it has one. Returns false if no later item exists. */
        boolean submitItem(long itemIndex, BulkJob job);
    }

    private final FailoverClient client;
    private final Source source;
    private int window = MIN_WINDOW;
    private long nextItemIndex;
    private boolean exhausted;
    private long tickNanos;
    private @Nullable String failure;

    BulkJob(FailoverClient client, Source source) {
        this.client = client;
        this.source = source;
    }

    static ClientConfig createClientConfig(String operatorToken, boolean includeSteps) {
        return new ClientConfig(operatorToken, Protocol.BATCH, includeSteps, SILENCE_TIMEOUT, OPERATION_TIMEOUT);
    }

    /** Retries {@code request} until it is answered. If it never is, the job fails. */
    public void submitRequest(ApiRequest request, Consumer<Result> resultConsumer) {
        client.submitOperation(new BulkOperation(request, resultConsumer), tickNanos);
    }

    /** Ends the job, and the run, with this error. */
    public void failJob(String message) {
        failure = failure == null ? message : failure;
        exhausted = true;
    }

    void checkSucceeded() throws IOException {
        if (failure != null) {
            throw new IOException(failure);
        }
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        tickNanos = nowNanos;
        for (int count = 0;
                !exhausted && count < MAX_ITEMS_PER_TICK && client.getOutstandingCount() < window;
                count++) {
            exhausted = !source.submitItem(nextItemIndex++, this);
        }
        return exhausted && client.getOutstandingCount() == 0;
    }

    private final class BulkOperation extends Operation {
        private final Consumer<Result> resultConsumer;

        BulkOperation(ApiRequest request, Consumer<Result> resultConsumer) {
            super(request, tickNanos);
            this.resultConsumer = resultConsumer;
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            window = Math.max(MIN_WINDOW, window - 2);
            return OVERLOAD_BACKOFF_NANOS;
        }

        @Override
        protected void onResult(Result result, long nowNanos) {
            // The penalty is quadratic, because the whole window would otherwise accumulate at one slow replica of
            // hundreds.
            long lateness = (nowNanos - getScheduledNanos()) / SLOW_ANSWER_NANOS;
            window = Math.clamp(window + (lateness == 0 ? 1 : -lateness * lateness), MIN_WINDOW, MAX_WINDOW);
            if (result.isUnavailable()) {
                failJob("request=%s was not answered within %d s: %s"
                        .formatted(getRequest(), OPERATION_TIMEOUT.toSeconds(), result));
            } else {
                resultConsumer.accept(result);
            }
        }
    }
}
