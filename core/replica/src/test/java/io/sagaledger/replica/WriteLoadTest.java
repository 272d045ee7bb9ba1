package io.sagaledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.WriteLoad.ReplicaLoad;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteLoadTest {
    @Test
    void attributesADelayToTheSiteThatOwnsMostOfAWorkersShards() {
        WriteLoad load = WriteLoad.combineLoads(List.of(
                new ReplicaLoad(3, 900, 50),
                new ReplicaLoad(3, 800, 50),
                new ReplicaLoad(0, 7, 1),
                new ReplicaLoad(1, 0, 0)));

        assertThat(load.delayNanosByIgnoredSite()).containsExactly(800, 800, 800, 7, 800);
        assertThat(load.writeCount()).isEqualTo(101);
    }

    @Test
    void countsNoDelayForAShardWithoutAnOwner() {
        WriteLoad load = WriteLoad.combineLoads(List.of(new ReplicaLoad(NodeIds.NONE, 900, 50)));

        assertThat(load.delayNanosByIgnoredSite()).containsOnly(0);
        assertThat(load.writeCount()).isEqualTo(50);
    }
}
