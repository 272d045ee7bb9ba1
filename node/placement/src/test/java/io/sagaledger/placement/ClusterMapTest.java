package io.sagaledger.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Settings;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.replica.Topology;
import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterMapTest {
    private static final int S1N1 = NodeIds.parse("s1n1");
    private static final int S1N2 = NodeIds.parse("s1n2");
    private static final int S2N2 = NodeIds.parse("s2n2");
    private static final ClusterMap.Address ADDRESS = new ClusterMap.Address("localhost", 7100, 7101);
    private static final ClusterMap.Move MOVE = new ClusterMap.Move(0, S1N1, S1N2);
    private static final ClusterMap INITIAL = ClusterMap.createInitial(Topology.createUniform(60, 3, 2), 3);
    private static final ClusterMap MOVING = applyChange(INITIAL, builder -> builder.startMove(0, S1N2));

    @Test
    void allowsOneMovePerShardUntilItFinishes() {
        ClusterMap switched = applyChange(MOVING, builder -> builder.switchVoter(MOVE));
        for (ClusterMap map : List.of(MOVING, switched)) {
            assertThatThrownBy(() -> applyChange(map, builder -> builder.startMove(0, S2N2)))
                    .hasMessageContaining("still moving");
        }
        ClusterMap finished = applyChange(switched, builder -> builder.finishMove(MOVE));

        assertThat(finished.hasReplica(0, S1N2)).isTrue();
        assertThat(applyChange(finished, builder -> builder.startMove(0, S2N2)).isMovingTo(0, S2N2))
                .isTrue();
    }

    @Test
    void selectsTheSameOfTwoMapsWithOneVersionOnEveryNode() {
        ClusterMap other = applyChange(INITIAL, builder -> builder.startMove(0, S2N2));

        ClusterMap selected = selectNewestMap(MOVING.withWorkerCount(7), other);

        assertThat(selectNewestMap(other, MOVING).moves()).isEqualTo(selected.moves());
        assertThat(selectNewestMap(selected, applyChange(other, _ -> {})).version())
                .isEqualTo(2);
    }

    @Test
    void ignoresAMapThatWasCommittedBeforeAForcedRecovery() {
        Settings settings = Settings.EMPTY.withProperties(Map.of("cluster_map.id", ClusterMapCodec.encodeText(MOVING)));
        var forced = new RecoveryIdentity(7, 20_000, 7, 20_000, Set.of(0L), 0);

        assertThat(new ControlClient("id", RecoveryIdentity.INITIAL, null, () -> INITIAL)
                        .selectNewestMap(settings)
                        .version())
                .isEqualTo(MOVING.version());
        assertThat(new ControlClient("id", forced, null, () -> INITIAL).selectNewestMap(settings))
                .isSameAs(INITIAL);
    }

    private static ClusterMap selectNewestMap(ClusterMap current, ClusterMap stored) {
        Settings settings = Settings.EMPTY.withProperties(Map.of("cluster_map.id", ClusterMapCodec.encodeText(stored)));
        return new ControlClient("id", RecoveryIdentity.INITIAL, null, () -> current).selectNewestMap(settings);
    }

    @Test
    void cancelledMoveNeverSwitches() {
        ClusterMap cancelled = applyChange(MOVING, builder -> builder.startMove(0, S1N1));

        assertThat(cancelled.moves()).isEmpty();
        assertThat(applyChange(cancelled, builder -> builder.switchVoter(MOVE)).hasReplica(0, S1N1))
                .isTrue();
    }

    @Test
    void refusesToRemoveAHostingNodeOrToDrainAMajority() {
        assertThatThrownBy(() -> applyChange(INITIAL, builder -> builder.removeNode(S1N2)))
                .hasMessageContaining("still hosts");
        assertThatThrownBy(() -> applyChange(INITIAL, builder -> builder.drainNodes(List.of(0, 1, 2))))
                .hasMessageContaining("more than 2 drained");
    }

    @Test
    void refusesToRemoveTheSourceOfAnUnfinishedCopy() {
        ClusterMap switched = applyChange(ClusterMap.createInitial(Topology.createUniform(1, 1, 1), 1), builder -> {
            builder.putNode(S1N2, ADDRESS);
            builder.replaceVoter(0, S1N2);
            builder.replaceVoter(1, S1N2);
        });
        ClusterMap oneFinished = applyChange(switched, builder -> builder.finishMove(MOVE));

        assertThatThrownBy(() -> applyChange(oneFinished, builder -> builder.removeNode(S1N1)))
                .hasMessageContaining("shards=[1]");
    }

    @Test
    void rebalanceMovesOnlyTheNewNodesShareAndKeepsSitesAligned() {
        ClusterMap map = applyChange(
                INITIAL,
                builder -> IntStream.range(0, NodeIds.SITE_COUNT)
                        .forEach(site -> builder.putNode(NodeIds.of(site, 3), ADDRESS)));
        List<ClusterMap.Move> moves = RebalancePlanner.planMoves(map, Set.of());
        for (ClusterMap.Move move : moves) {
            map = applyChange(map, builder -> builder.startMove(move.shard(), move.destination()));
            map = applyChange(map, builder -> builder.switchVoter(move));
            map = applyChange(map, builder -> builder.finishMove(move));
        }

        assertThat(moves).hasSize(15 * NodeIds.SITE_COUNT);
        assertThat(RebalancePlanner.planMoves(map, Set.of())).isEmpty();
        for (int node : map.nodes()) {
            assertThat(map.listShards(node))
                    .isEqualTo(map.listShards(NodeIds.of(0, NodeIds.getIndexInSite(node))))
                    .filteredOn(shard -> shard < 60 && shard % NodeIds.SITE_COUNT == NodeIds.getSite(node))
                    .hasSize(3);
        }
    }

    @Test
    void fileReturnsTheMapUnlessItIsDamaged(@TempDir Path directory) throws IOException {
        ClusterMap map = applyChange(MOVING, builder -> {
            builder.putNode(S2N2, ADDRESS);
            builder.drainNodes(List.of(S1N1));
        });
        ClusterMapFile file = new ClusterMapFile(new LocalFileSystem(directory), RecoveryIdentity.INITIAL);
        file.writeMap(map);
        assertThat(file.readMap()).usingRecursiveComparison().isEqualTo(map);

        byte[] content = Files.readAllBytes(directory.resolve("cluster-map"));
        content[content.length / 2] ^= 1;
        Files.write(directory.resolve("cluster-map"), content);
        assertThat(file.readMap()).isNull();
    }

    private static ClusterMap applyChange(ClusterMap map, Consumer<ClusterMapBuilder> change) {
        ClusterMapBuilder builder = new ClusterMapBuilder(map);
        change.accept(builder);
        return builder.build();
    }
}
