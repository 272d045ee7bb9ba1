package io.sagaledger.placement;

import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the unchanged map after a forced recovery, so that its version exceeds those of the lost maps. An absent node would otherwise
 * return with a map that removes the recovered replicas.
 */
final class RecoveredMapCommitter {
    private final ControlClient control;
    private final PlacementEnvironment environment;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
    private boolean pending;

    /** The version of the committed map at the first read since {@link #scheduleCommit}. */
    private @Nullable Long initialVersion;

    RecoveredMapCommitter(ControlClient control, PlacementEnvironment environment) {
        this.control = control;
        this.environment = environment;
    }

    void scheduleCommit() {
        pending = true;
        initialVersion = null;
    }

    /** Starts an attempt if the commit is pending and the previous attempt has ended. Call it once per tick. */
    void advanceCommit(Consumer<ClusterMap> onChanged) {
        PlacementException.rethrowUnexpected(attempt, "the commit of the recovered map");
        if (pending && attempt.isDone()) {
            attempt = control.readSettings().thenCompose(this::commitMap).thenAccept(map -> {
                pending = false;
                onChanged.accept(map);
            });
        }
    }

    private CompletableFuture<ClusterMap> commitMap(Settings settings) {
        long version = control.getCommittedVersion(settings);
        if (initialVersion == null) {
            initialVersion = version;
        }
        // Another node or an unconfirmed attempt may have committed the map. If that is the last write of the settings,
        // no jump followed it.
        boolean committed = version != initialVersion
                && version + 1 >= settings.version()
                && (version >= Settings.FIRST_RECOVERED_VERSION
                        || environment.getFeatureLevel() < FeatureLevel.LEVEL_3);
        return committed
                ? CompletableFuture.completedFuture(control.selectNewestMap(settings))
                : control.commitChange(settings, _ -> {});
    }
}
