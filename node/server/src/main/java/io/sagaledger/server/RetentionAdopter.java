package io.sagaledger.server;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.AdoptRetention;
import io.sagaledger.model.operation.settings.GetRetention;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits the node's {@code retention_hours} to the replicated settings, once per start. Thread-safe. */
final class RetentionAdopter {
    static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(RetentionAdopter.class);

    private final int retentionHours;
    private final Function<Request, CompletableFuture<Response>> executor;
    private final AtomicBoolean attemptDue = new AtomicBoolean(true);

    RetentionAdopter(int retentionHours, Function<Request, CompletableFuture<Response>> executor) {
        this.retentionHours = retentionHours;
        this.executor = executor;
    }

    /** Does nothing while an attempt is in progress, or after one had a definite result. */
    void attemptAdoption() {
        if (attemptDue.getAndSet(false)) {
            var _ = executor.apply(new AdoptRetention(retentionHours))
                    .thenCompose(response ->
                            response instanceof Response.Problem problem && problem.code() == ErrorCode.CONFLICT
                                    ? executor.apply(new GetRetention(true))
                                    : CompletableFuture.completedFuture(response))
                    .thenAccept(this::checkResult);
        }
    }

    private void checkResult(Response response) {
        if (!(response instanceof Response.SettingsExcerpt(Settings excerpt))) {
            attemptDue.set(true);
            return;
        }
        Retention applied = Objects.requireNonNull(excerpt.retention());
        if (applied.keyHours() != retentionHours) {
            LOG.warn(
                    "retention_hours={} differs from the cluster's retention, which applies instead. Remove the key, and use"
                            + " GET and PUT /v1/retention",
                    retentionHours);
        }
    }
}
