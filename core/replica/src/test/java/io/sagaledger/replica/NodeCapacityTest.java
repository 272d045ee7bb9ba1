package io.sagaledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NodeCapacityTest {
    private final NodeCapacity capacity = new NodeCapacity(new MemoryPlan(1_000_000_000, 1), () -> 4_000);

    @Property
    void neverGivesTheShardsTogetherMoreThanTheNodeHas(@ForAll Random random) {
        int shardCount = 1 + random.nextInt(60);
        NodeCapacity node = new NodeCapacity(new MemoryPlan(1_000_000_000, 1), () -> 0);
        for (int shard = 0; shard < shardCount; shard++) {
            node.recordUsage(shard, random.nextInt(10_000_000), random.nextInt(1 << random.nextInt(28)));
        }

        assertThat(IntStream.range(0, shardCount)
                        .mapToLong(shard -> node.computeCapacity(shard, 1).heapBytes())
                        .sum())
                .isBetween(node.getMaxTableBytes() - shardCount, node.getMaxTableBytes());
    }

    @Test
    void givesAHotShardAboutHalfOfWhatIsFree() {
        IntStream.range(0, 20).forEach(shard -> capacity.recordUsage(shard, 0, shard == 0 ? 135_000_000 : 0));

        assertThat(capacity.computeCapacity(0, 1).heapBytes()).isGreaterThan(capacity.getMaxTableBytes() * 2 / 5);
        assertThat(capacity.computeCapacity(1, 1).heapBytes()).isGreaterThan(capacity.getMaxTableBytes() / 41);
        assertThat(capacity.computeCapacity(1, 1).diskBytes()).isEqualTo(200);
    }

    @Test
    void leavesRoomAfterOneParticipantFillsAndEmptiesEachShardInTurn() {
        IntStream.range(0, 60).forEach(shard -> capacity.recordUsage(shard, 0, 0));
        for (int shard = 0; shard < 60; shard++) {
            // A participant may have as much of a shard as remains free there.
            for (long ownBytes = 0;
                    2 * ownBytes < capacity.computeCapacity(shard, 1).heapBytes();
                    ownBytes += 100_000) {
                capacity.recordUsage(shard, ownBytes, ownBytes);
            }
        }

        assertThat(capacity.getTableBytes()).isLessThan(capacity.getMaxTableBytes() * 4 / 5);
    }

    @Test
    void leavesAnIdleShardRoomBeyondItsReserveWhileOthersAreHot() {
        IntStream.range(0, 60)
                .forEach(shard -> capacity.recordUsage(shard, shard == 0 ? 0 : 9_000_000, shard == 0 ? 0 : 6_000_000));

        ShardCapacity idle = capacity.computeCapacity(0, 1);
        assertThat(idle.heapBytes()).isGreaterThan(idle.reservedHeapBytes() + 1_000_000);
    }

    @Test
    void shortensTheLogAsTheTablesGrow() {
        capacity.recordUsage(0, 0, 0);
        assertThat(capacity.getMaxLogBytes()).isEqualTo(500_000_000);

        capacity.recordUsage(0, 2_000_000_000, 0);
        assertThat(capacity.getMaxLogBytes()).isEqualTo(150_000_000);
    }
}
