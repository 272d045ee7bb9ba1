package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.consensus.ReplicaInventory;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.MapRevision;
import io.sagaledger.placement.PlacementException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Derives a {@link RecoveryPlan} from the inventories of the nodes that answer. It throws {@link PlacementException} if there is none. */
final class RecoveryPlanner {
    private static final Comparator<RecoveryPlan.Source> LOG_ORDER = Comparator.comparing(
            RecoveryPlan.Source::last,
            Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index));

    private final RecoveryIdentity base;
    private final ClusterMap newestMap;
    private final List<Inventory> participants;
    private final Set<Integer> participantNodes;

    RecoveryPlanner(Collection<Inventory> inventories) {
        base = selectBase(inventories);
        List<Inventory> eligible = inventories.stream()
                .filter(inventory -> inventory.isEligible(base))
                .toList();
        newestMap = eligible.stream()
                .filter(inventory -> inventory.identity().continuesRecovery(base.baseId()))
                .map(Inventory::map)
                .reduce((left, right) -> MapRevision.of(right).isNewerThan(MapRevision.of(left)) ? right : left)
                .orElseThrow();
        participants = eligible.stream()
                .filter(inventory -> newestMap.nodes().contains(inventory.node()))
                .toList();
        participantNodes = participants.stream().map(Inventory::node).collect(Collectors.toSet());
    }

    /** Returns the identity that knows the newest established recovery. A generation exceeds those of its ancestors. */
    private static RecoveryIdentity selectBase(Collection<Inventory> inventories) {
        Inventory newest = inventories.stream()
                .max(Comparator.comparingLong(inventory -> inventory.identity().baseGeneration()))
                .orElseThrow();
        for (Inventory inventory : inventories) {
            if (!newest.identity().continuesRecovery(inventory.identity().baseId())) {
                throw new PlacementException(
                        ErrorCode.INVALID_STATE,
                        "node=%s and node=%s belong to unrelated forced recoveries, whose ledgers cannot be merged. Stop the nodes of one of them"
                                .formatted(NodeIds.format(newest.node()), NodeIds.format(inventory.node())));
            }
        }
        return newest.identity();
    }

    /** Returns an empty result if no participant has a blocked recovery. */
    Optional<RecoveryPlan> createPlan(long recoveryId) {
        if (participants.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .noneMatch(ReplicaInventory::blocked)) {
            return Optional.empty();
        }
        int[][] members = new int[newestMap.topology().sharding().getGroupCount()][];
        List<RecoveryPlan.Source> sources = new ArrayList<>();
        for (int shard = 0; shard < members.length; shard++) {
            List<RecoveryPlan.Source> logs = listLogs(shard);
            members[shard] = selectVoters(shard, logs);
            RecoveryPlan.Source greatest = logs.stream()
                    .max(LOG_ORDER)
                    .orElse(new RecoveryPlan.Source(shard, NodeIds.NONE, LogPosition.INITIAL, true));
            sources.add(new RecoveryPlan.Source(
                    shard,
                    greatest.node(),
                    greatest.last(),
                    greatest.blocked() || logs.stream().anyMatch(RecoveryPlan.Source::blocked)));
        }
        var map = new ClusterMap(
                newestMap.version() + 1,
                newestMap.topology().withMembers(members),
                newestMap.nodes(),
                newestMap.addresses(),
                newestMap.drainedNodes(),
                Map.of());
        return Optional.of(new RecoveryPlan(
                new RecoveryState(createIdentity(recoveryId, sources), participantNodes, map), sources));
    }

    private List<RecoveryPlan.Source> listLogs(int shard) {
        return participants.stream()
                .flatMap(inventory -> inventory.replicas().stream()
                        .filter(replica -> replica.group() == shard)
                        .map(replica ->
                                new RecoveryPlan.Source(shard, inventory.node(), replica.last(), replica.blocked())))
                .toList();
    }

    /** Each site's voter is its participant with the greatest log, which can be the source of an unfinished move. */
    private int[] selectVoters(int shard, List<RecoveryPlan.Source> logs) {
        int[] current = newestMap.topology().members()[shard];
        int[] voters = new int[NodeIds.SITE_COUNT];
        Arrays.setAll(
                voters,
                site -> logs.stream()
                        .filter(log -> NodeIds.getSite(log.node()) == site)
                        .max(LOG_ORDER.thenComparing(log -> log.node() == current[site]))
                        .map(RecoveryPlan.Source::node)
                        .orElse(current[site]));
        List<String> absentNodes = Arrays.stream(voters)
                .filter(node -> !participantNodes.contains(node))
                .mapToObj(NodeIds::format)
                .toList();
        if (NodeIds.SITE_COUNT - absentNodes.size() < NodeIds.QUORUM_SIZE) {
            throw new PlacementException(
                    ErrorCode.INVALID_STATE,
                    "shard=%d needs its nodes in three sites, but nodes=%s do not take part. Start them, with empty disks if theirs are lost"
                            .formatted(shard, absentNodes));
        }
        return voters;
    }

    /** A shard that has started the generation of an interrupted recovery is no longer blocked, and its log ends after the writes that it lost. */
    private long computeLossStartMillis(List<RecoveryPlan.Source> sources) {
        return LongStream.concat(
                        sources.stream()
                                .filter(RecoveryPlan.Source::blocked)
                                .mapToLong(source -> source.last().timeMillis()),
                        participants.stream()
                                .map(Inventory::identity)
                                .filter(identity ->
                                        identity.id() != base.baseId() && identity.continuesRecovery(base.baseId()))
                                .mapToLong(RecoveryIdentity::lossStartMillis))
                .min()
                .orElseThrow();
    }

    private RecoveryIdentity createIdentity(long recoveryId, List<RecoveryPlan.Source> sources) {
        Set<Long> ancestorIds = new HashSet<>(base.ancestorIds());
        ancestorIds.add(base.baseId());
        for (Inventory inventory : participants) {
            ancestorIds.add(inventory.identity().id());
            ancestorIds.addAll(inventory.identity().ancestorIds());
        }
        long maxTerm = participants.stream().mapToLong(Inventory::getMaxTerm).reduce(base.generation(), Math::max);
        long[] wallMillis =
                participants.stream().mapToLong(Inventory::wallMillis).sorted().toArray();
        long generation = Generations.selectForcedTerm(maxTerm, wallMillis[wallMillis.length / 2], recoveryId);
        return new RecoveryIdentity(
                recoveryId,
                generation,
                base.baseId(),
                base.baseGeneration(),
                ancestorIds,
                computeLossStartMillis(sources));
    }
}
