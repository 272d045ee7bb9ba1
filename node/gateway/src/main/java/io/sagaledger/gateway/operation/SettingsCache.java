package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.model.Bics;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.replica.machine.Principal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The newest settings that this gateway has seen, whether applied by its node or returned by the control shard. */
public final class SettingsCache {
    private final Backend backend;
    private final AtomicReference<Settings> newestResponse = new AtomicReference<>(Settings.EMPTY);
    private volatile BicIndex bicIndex = new BicIndex(Settings.EMPTY.version(), Map.of());

    private volatile TokenIndex tokenIndex = new TokenIndex(Settings.EMPTY.version(), new ConcurrentHashMap<>());

    /** The tokens that have been found in one version. Each lookup in the settings compares a dozen hashes. */
    private record TokenIndex(long settingsVersion, Map<String, Principal> principalsByHash) {}

    private record BicIndex(long settingsVersion, Map<String, Settings.Participant> participantsByBic) {}

    public SettingsCache(Backend backend) {
        this.backend = backend;
    }

    public Settings getNewest() {
        return selectNewer(backend.getSettings(), Objects.requireNonNull(newestResponse.get()));
    }

    /** Returns the highest feature level that this gateway knows its cluster to use. The settings have only a finalized one. */
    public int getFeatureLevel() {
        return Math.max(backend.getFeatureLevel(), getNewest().featureLevel());
    }

    /** Returns the participant's principal for {@code tokenHash} in the newest settings, or null. */
    public @Nullable Principal findPrincipal(String tokenHash) {
        Settings settings = getNewest();
        TokenIndex index = tokenIndex;
        if (index.settingsVersion() != settings.version()) {
            index = new TokenIndex(settings.version(), new ConcurrentHashMap<>());
            tokenIndex = index;
        }
        Principal principal = index.principalsByHash().get(tokenHash);
        return principal != null
                ? principal
                : index.principalsByHash().computeIfAbsent(tokenHash, settings.tokens()::get);
    }

    /** Returns the participant that has {@code bic}, of 11 characters, or else the one that has its head office's BIC, or null. */
    public Settings.@Nullable Participant findParticipantByBic(String bic) {
        Settings settings = getNewest();
        BicIndex index = bicIndex;
        if (index.settingsVersion() != settings.version()) {
            Map<String, Settings.Participant> participantsByBic = new HashMap<>();
            for (Settings.Participant participant : settings.participants().values()) {
                if (participant.delivery().bic() != null) {
                    participantsByBic.put(participant.delivery().bic(), participant);
                }
            }
            index = new BicIndex(settings.version(), participantsByBic);
            bicIndex = index;
        }
        Settings.Participant participant = index.participantsByBic().get(bic);
        return participant != null ? participant : index.participantsByBic().get(Bics.toHeadOffice(bic));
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
