package io.sagaledger.server.health;

import io.sagaledger.replica.StateDivergenceException;
import io.sagaledger.storage.NodeStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files in the data directory that name the replicas whose state differed from the majority's. */
public record DivergenceMarkers(Path dataDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceMarkers.class);

    /** Marks the shard that {@code error} reports as diverged, if any. A lost marker only means a second detection. */
    public void recordError(Throwable error) {
        if (error instanceof StateDivergenceException divergence) {
            try {
                Files.writeString(getMarker(divergence.getShard()), divergence.getMessage() + "\n");
            } catch (IOException exception) {
                error.addSuppressed(exception);
            }
        }
    }

    /** Deletes the state of marked replicas, which are then rebuilt from the log or from a peer's checkpoint. */
    public void deleteMarkedReplicas(NodeStorage storage) throws IOException {
        for (int shard : storage.listShards()) {
            if (Files.exists(getMarker(shard))) {
                LOG.warn("Rebuilding shard={}, whose state had diverged", shard);
                storage.deleteShard(shard);
                Files.delete(getMarker(shard));
            }
        }
    }

    private Path getMarker(int shard) {
        return dataDirectory.resolve("diverged-" + shard);
    }
}
