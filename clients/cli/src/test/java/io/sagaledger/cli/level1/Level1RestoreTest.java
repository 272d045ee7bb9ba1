package io.sagaledger.cli.level1;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Restores a backup that was taken under load. */
class Level1RestoreTest extends StoredStateChecks {
    @Override
    String getExpectationsFileName() {
        return "backup.json";
    }

    @Override
    LocalCluster createCluster(Path directory) throws Exception {
        return LocalCluster.createFromBackup(directory, OPTIONS, fixtureDirectory.resolve("backup"));
    }

    @Override
    void startNodes(LocalCluster stoppedCluster) throws Exception {
        stoppedCluster.startNodes();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void remembersKeysAlthoughBackupRecordsNoRetention() throws Exception {
        assertThat(api.fetchJson("/v1/retention").get("history_days").isNull()).isTrue();
        assertRemembersKeysAt(Instant.now().plus(Duration.ofDays(3)));
    }

    @Test
    void refusesEventCursorThatCoversWritesAfterBackup() throws Exception {
        Expectations.EventCursor later =
                readExpectations("cluster.json").eventCursors().getLast();

        ApiRequest request = ApiRequest.createGet(later.caller(), "/v1/events?follow=false&cursor=" + later.cursor());

        assertThat(api.sendUntilDefinite(request).status()).isEqualTo(400);
    }
}
