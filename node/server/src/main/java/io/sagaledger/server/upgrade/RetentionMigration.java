package io.sagaledger.server.upgrade;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.AdoptRetention;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies {@code retention_hours} of a 0.1.0 configuration into the replicated settings. Once they cover it, no start submits anything. One thread calls it. */
public final class RetentionMigration {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(RetentionMigration.class);

    private final AdoptRetention request;
    private final Supplier<Settings> appliedSettings;
    private final Function<Request, CompletableFuture<Response>> executor;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
    private boolean finished;

    public RetentionMigration(
            int retentionHours,
            Supplier<Settings> appliedSettings,
            Function<Request, CompletableFuture<Response>> executor) {
        request = new AdoptRetention(retentionHours);
        this.appliedSettings = appliedSettings;
        this.executor = executor;
    }

    public void pollSettings() {
        if (finished || !attempt.isDone()) {
            return;
        }
        Settings settings = appliedSettings.get();
        Retention retention = settings.retention();
        if (retention == null || request.changesRetention(settings)) {
            attempt = executor.apply(request);
            return;
        }
        finished = true;
        if (retention.keyHours() != request.retentionHours()) {
            LOG.warn(
                    "retention_hours={} differs from the cluster's retention, which applies instead. Remove the key, and use GET and PUT /v1/retention",
                    request.retentionHours());
        }
    }
}
