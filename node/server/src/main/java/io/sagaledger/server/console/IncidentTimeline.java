package io.sagaledger.server.console;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The incidents that this node has observed while it ran, derived from successive health samples. Thread-safe. */
public final class IncidentTimeline {
    static final int MAX_ENDED_COUNT = 100;

    /** An incident that recurs within this interval continues, so that shards that move one by one form one takeover. */
    static final long MERGE_INTERVAL_MILLIS = 2_000;

    /** Ten sampling intervals. */
    private static final long MIN_PAUSE_MILLIS = 2_000;

    /** After a pause, the node's view is outdated until its peers have answered. */
    private static final long RESUME_DURATION_MILLIS = 1_500;

    /** A start after which no shard has an owner for this long is an outage. */
    private static final long MAX_JOIN_DURATION_MILLIS = 15_000;

    /** Four heartbeats. A failure is detected later than this plus one sampling interval. */
    private static final long MIN_SILENCE_MILLIS = 200;

    /** Exceeds every detection time. A peer that has been silent for longer is no cause of a new incident. */
    private static final long MAX_SILENCE_MILLIS = 10_000;

    /** {@link IncidentFile} stores the names. */
    private enum Kind {
        NO_QUORUM,
        UNREACHABLE,
        TAKEOVER,
        RESTART,
        PAUSE
    }

    private record Condition(Kind kind, int node) {}

    private record OwnerChange(int previousSite, int site) {}

    private static final class Incident {
        final Condition condition;
        long startMillis;
        final Map<OwnerChange, Set<Integer>> shardsByChange = new LinkedHashMap<>();

        @Nullable
        Long endMillis;

        /** Whether an earlier process recorded it. If it has no end, that process stopped first. */
        boolean restored;

        Incident(Condition condition, long startMillis) {
            this.condition = condition;
            this.startMillis = startMillis;
        }

        void writeTo(ByteWriter writer) {
            writer.writeString(condition.kind().name());
            writer.writeVarLong(condition.node());
            writer.writeLong(startMillis);
            writer.writeNullable(endMillis, (millis, target) -> target.writeLong(millis));
            writer.writeVarLong(shardsByChange.size());
            shardsByChange.forEach((change, shards) -> {
                writer.writeVarLong(change.previousSite());
                writer.writeVarLong(change.site());
                writer.writeList(List.copyOf(shards), (shard, target) -> target.writeVarLong(shard));
            });
        }

        static Incident readFrom(ByteReader reader) {
            var incident = new Incident(
                    new Condition(Kind.valueOf(reader.readString()), reader.readVarInt()), reader.readLong());
            incident.restored = true;
            incident.endMillis = reader.readNullable(ByteReader::readLong);
            for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
                incident.shardsByChange.put(
                        new OwnerChange(reader.readVarInt(), reader.readVarInt()),
                        new TreeSet<>(reader.readList(ByteReader::readVarInt)));
            }
            return incident;
        }
    }

    private final int localNode;

    /** Newest first. */
    private final Deque<Incident> incidents = new ArrayDeque<>();

    private final Map<Integer, Integer> ownerSitesByShard = new HashMap<>();
    private final IntBinaryOperator replicaNodes;

    /** When each peer that is silent now was last heard. */
    private volatile Map<Integer, Long> lastHeardMillisByNode = Map.of();

    private boolean joined;
    private boolean restarted;
    private boolean takeoverInProgress;
    private boolean quorumLost;
    private long tickNanos;
    private long resumeEndMillis = Long.MIN_VALUE;
    private long firstSampleMillis = Long.MAX_VALUE;

    /** {@code replicaNodes} maps a shard and a site to the node of that replica. */
    public IncidentTimeline(int localNode, IntBinaryOperator replicaNodes) {
        this.localNode = localNode;
        this.replicaNodes = replicaNodes;
    }

    /** Lets an incident start when its node fell silent, and not only when that was detected. It takes no lock, because the caller runs consensus. */
    public void recordSilences(Map<Integer, Long> silenceNanosByNode, long nowMillis) {
        Map<Integer, Long> lastHeardMillis = new HashMap<>();
        silenceNanosByNode.forEach((node, silenceNanos) -> {
            long silenceMillis = TimeUnit.NANOSECONDS.toMillis(silenceNanos);
            if (silenceMillis >= MIN_SILENCE_MILLIS && silenceMillis <= MAX_SILENCE_MILLIS) {
                lastHeardMillis.put(node, nowMillis - silenceMillis);
            }
        });
        lastHeardMillisByNode = lastHeardMillis;
    }

    /** Call it before each sample. A long interval between two calls is a pause of this process, which no sample shows. */
    public synchronized void recordTick(long nowNanos, long nowMillis) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - tickNanos);
        tickNanos = nowNanos;
        if (joined && elapsedMillis >= MIN_PAUSE_MILLIS) {
            openIncident(new Condition(Kind.PAUSE, localNode), nowMillis - elapsedMillis).endMillis = nowMillis;
            resumeEndMillis = nowMillis + RESUME_DURATION_MILLIS;
        }
    }

    public synchronized void recordSample(ClusterView view, List<ShardStatus> replicas, long nowMillis) {
        if (nowMillis < resumeEndMillis) {
            return;
        }
        boolean serving =
                view.hasQuorum() && (replicas.isEmpty() || replicas.stream().anyMatch(ShardStatus::lease));
        if (!joined) {
            // Until a replica has an owner, the node is still connecting, and nowMillis may be from its own clock.
            firstSampleMillis = Math.min(firstSampleMillis, nowMillis);
            if (!serving) {
                if (nowMillis - firstSampleMillis >= MAX_JOIN_DURATION_MILLIS) {
                    openIncident(new Condition(Kind.NO_QUORUM, localNode), firstSampleMillis);
                }
                return;
            }
            joined = true;
            if (restarted) {
                openIncident(new Condition(Kind.RESTART, localNode), nowMillis);
            }
        }
        Set<Condition> conditions = new HashSet<>();
        // A node that reaches no other site cannot tell which of them are down.
        boolean isolated = view.nodes().stream()
                .noneMatch(node -> node.reachable() && NodeIds.getSite(node.id()) != NodeIds.getSite(localNode));
        view.nodes().stream()
                .filter(node -> !node.reachable())
                .map(node -> new Condition(Kind.UNREACHABLE, node.id()))
                .filter(condition -> !isolated || isOngoing(condition))
                .forEach(conditions::add);
        // Three connected sites are no quorum while one of them waits for its recovery.
        quorumLost = quorumLost ? !serving : !view.hasQuorum();
        if (quorumLost) {
            conditions.add(new Condition(Kind.NO_QUORUM, localNode));
        } else {
            // Without a quorum the node cannot see a takeover end.
            takeoverInProgress = recordOwners(replicas, nowMillis);
        }
        if (takeoverInProgress) {
            conditions.add(new Condition(Kind.TAKEOVER, localNode));
        }
        for (Condition condition : conditions) {
            Incident incident = openIncident(condition, nowMillis);
            if (condition.kind() == Kind.UNREACHABLE) {
                includeSilence(incident, condition.node());
            }
        }
        int endedCount = 0;
        for (var iterator = incidents.iterator(); iterator.hasNext(); ) {
            Incident incident = iterator.next();
            if (!incident.restored && incident.endMillis == null && !conditions.contains(incident.condition)) {
                incident.endMillis = nowMillis;
            }
            if ((incident.restored || incident.endMillis != null) && ++endedCount > MAX_ENDED_COUNT) {
                iterator.remove();
            }
        }
    }

    /** Records changes of owners, and returns whether a shard that had an owner has no lease or has inherited sagas. */
    private boolean recordOwners(List<ShardStatus> replicas, long nowMillis) {
        boolean inProgress = false;
        for (ShardStatus replica : replicas) {
            Integer previousSite = ownerSitesByShard.get(replica.shard());
            boolean owned = replica.lease() && replica.ownerSite() != NodeIds.NONE;
            if (owned) {
                ownerSitesByShard.put(replica.shard(), replica.ownerSite());
            }
            if (previousSite == null || replica.recovering()) {
                continue;
            }
            inProgress |= !owned || SagaStatistics.of(replica).inherited() > 0;
            if (owned && previousSite == replica.ownerSite()) {
                continue;
            }
            Incident takeover = openIncident(new Condition(Kind.TAKEOVER, localNode), nowMillis);
            includeSilence(takeover, replicaNodes.applyAsInt(replica.shard(), previousSite));
            if (owned) {
                takeover.shardsByChange
                        .computeIfAbsent(new OwnerChange(previousSite, replica.ownerSite()), _ -> new TreeSet<>())
                        .add(replica.shard());
            }
        }
        return inProgress;
    }

    private void includeSilence(Incident incident, int node) {
        incident.startMillis = Math.min(incident.startMillis, lastHeardMillisByNode.getOrDefault(node, Long.MAX_VALUE));
    }

    private boolean isOngoing(Condition condition) {
        return incidents.stream()
                .anyMatch(incident ->
                        !incident.restored && incident.endMillis == null && incident.condition.equals(condition));
    }

    private Incident openIncident(Condition condition, long nowMillis) {
        for (Incident incident : incidents) {
            if (!incident.restored
                    && incident.condition.equals(condition)
                    && (incident.endMillis == null || nowMillis - incident.endMillis < MERGE_INTERVAL_MILLIS)) {
                incident.endMillis = null;
                return incident;
            }
        }
        Incident incident = new Incident(condition, nowMillis);
        incidents.addFirst(incident);
        return incident;
    }

    synchronized void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(incidents), Incident::writeTo);
    }

    /** Adds what {@link #writeTo} wrote in an earlier process. Call it before the first sample. */
    synchronized void restoreIncidents(ByteReader reader) {
        incidents.addAll(reader.readList(Incident::readFrom));
        restarted = true;
    }

    /** The result includes {@code nowMillis}, because the browser's clock may differ. */
    synchronized byte[] formatJson(long nowMillis) {
        ObjectNode root = JsonNodeFactory.instance.objectNode().put("now_ms", nowMillis);
        ArrayNode list = root.putArray("incidents");
        for (Incident incident : incidents) {
            ArrayNode changes = list.addObject()
                    .put("kind", incident.condition.kind().name().toLowerCase(Locale.ROOT))
                    .put("node", NodeIds.format(incident.condition.node()))
                    .put("start_ms", incident.startMillis)
                    .put("end_ms", incident.endMillis)
                    .put("ongoing", incident.endMillis == null && !incident.restored)
                    .putArray("owner_changes");
            incident.shardsByChange.forEach((change, shards) -> shards.forEach(changes.addObject()
                    .put("previous_owner", NodeIds.formatSite(change.previousSite()))
                    .put("owner", NodeIds.formatSite(change.site()))
                    .putArray("shards")::add));
        }
        return root.toString().getBytes(StandardCharsets.UTF_8);
    }
}
