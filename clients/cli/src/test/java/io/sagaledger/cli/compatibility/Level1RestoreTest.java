package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

class Level1RestoreTest extends RestoreChecks {
    Level1RestoreTest() {
        super(1);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void remembersKeysAlthoughBackupRecordsNoRetention() throws Exception {
        assertThat(api.fetchJson("/v1/retention").get("history_days").isNull()).isTrue();
        assertRemembersKeysAt(Instant.now().plus(Duration.ofDays(3)));
    }
}
