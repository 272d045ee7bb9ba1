package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

class Level1UpgradeTest extends UpgradeChecks {
    Level1UpgradeTest() {
        super(1, List.of());
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void keepsKeysForConfiguredRetentionHoursAndHistoryForEver() throws Exception {
        JsonNode retention = api.fetchJson("/v1/retention");
        assertThat(retention.get("key_hours").asInt()).isEqualTo(48);
        assertThat(retention.get("history_days").isNull()).isTrue();
        assertRemembersKeysAt(getStoredTime().plus(Duration.ofHours(47)));
    }
}
