package io.sagaledger.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The comparisons with the recorded responses run at level 5, and again after the finalization. */
class Level5UpgradeTest extends UpgradeChecks implements Level5Checks {
    Level5UpgradeTest() {
        super(5, List.of());
    }

    @Test
    @Order(5)
    void givesTheSameAnswersAfterTheFinalization() throws Exception {
        assertThat(api.fetchJson("/v1/status").get("feature_level").asInt()).isEqualTo(FeatureLevel.LEVEL_5);

        api.fetchJson(ApiRequest.createWrite(ApiRequest.OPERATOR, "POST", "/v1/cluster/finalize-upgrade", null, ""));

        assertThat(api.fetchJson("/v1/status").get("feature_level").asInt()).isEqualTo(FeatureLevel.LATEST);
        checkRecordedExchanges();
        checkCopiesOfStoredMessages();
    }
}
