package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restores a backup that was taken under load. */
abstract class RestoreChecks extends StoredStateChecks {
    RestoreChecks(int level) {
        super(level, "backup.json", List.of());
    }

    @Override
    LocalCluster createCluster(Path directory) throws Exception {
        return LocalCluster.createFromBackup(directory, OPTIONS, fixtureDirectory.resolve("backup"));
    }

    @Override
    void startNodes(LocalCluster stoppedCluster) throws Exception {
        stoppedCluster.startNodes();
    }

    @Override
    boolean keepsOperatorTokens() {
        return false;
    }

    @Test
    void refusesEventCursorThatCoversWritesAfterBackup() throws Exception {
        Expectations.EventCursor later =
                readExpectations("cluster.json").eventCursors().getLast();

        ApiRequest request = ApiRequest.createGet(later.caller(), "/v1/events?follow=false&cursor=" + later.cursor());

        assertThat(api.sendUntilDefinite(request).status()).isEqualTo(400);
    }
}
