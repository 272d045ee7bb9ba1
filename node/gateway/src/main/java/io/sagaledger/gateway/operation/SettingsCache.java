package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The newest settings that this gateway has seen, whether applied by its node or returned by the control shard. */
public final class SettingsCache {
    private final Backend backend;
    private final AtomicReference<Settings> newestResponse = new AtomicReference<>(Settings.EMPTY);

    public SettingsCache(Backend backend) {
        this.backend = backend;
    }

    public Settings getNewest() {
        return selectNewer(backend.getSettings(), Objects.requireNonNull(newestResponse.get()));
    }

    public OperatorTokens getOperatorTokens() {
        return selectNewer(getNewest(), backend.getOperatorTokenExcerpt()).operatorTokens();
    }

    /** Returns a confirmed read, which transfers the settings only if they are newer than these. */
    public GetSettings createRefreshRequest() {
        return new GetSettings(true, getNewest().version());
    }

    public void recordSettings(Settings settings) {
        newestResponse.accumulateAndGet(settings, SettingsCache::selectNewer);
    }

    private static Settings selectNewer(Settings first, Settings second) {
        return second.version() > first.version() ? second : first;
    }
}
