package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.server.config.ConfigException;
import org.junit.jupiter.api.Test;

class DescriptorBudgetTest {
    @Test
    void namesTheLowestLimitThatItAccepts() {
        assertThatThrownBy(() -> divideLimit(1_309, 20_000))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("is 1309, but shard_count=60 with 5 nodes needs at least 1310");
        assertThat(divideLimit(1_310, 20_000)).isEqualTo(new DescriptorBudget(163, 64, 64));
    }

    @Test
    void givesTheEndpointsWhatALowMaxConnectionsLeaves() {
        DescriptorBudget even = divideLimit(20_000, 20_000);
        DescriptorBudget uneven = divideLimit(20_000, 1_000);

        assertThat(uneven.apiConnectionCount()).isEqualTo(1_000);
        assertThat(uneven.endpointConnectionCount())
                .isEqualTo(even.endpointConnectionCount() + even.apiConnectionCount() - 1_000);
    }

    private static DescriptorBudget divideLimit(int limit, int maxApiConnections) {
        return DescriptorBudget.divideLimit(limit, 61, 5, 2, maxApiConnections);
    }
}
