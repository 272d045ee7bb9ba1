package io.sagaledger.gateway.api;

import io.sagaledger.model.operation.transfer.EventSubscribers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The subscriptions of a node's streams, and their union for each shard. Confined to the event loop of the {@link EventFeed}. */
final class EventSubscriptions {
    private record ParticipantIds(Set<Integer> outcomes, Set<Integer> holds) {
        ParticipantIds() {
            this(new HashSet<>(), new HashSet<>());
        }
    }

    private final Set<EventSubscription> subscriptions = new HashSet<>();
    private long version;

    /** The unions of {@code subscriptions}. It is cleared by a change, so that many changes between two reads cost one rebuild. */
    private final Map<EventPartition, ParticipantIds> idsByPartition = new HashMap<>();

    private final Map<Integer, EventSubscribers> subscribersByShard = new HashMap<>();

    /** Shards that the same partitions contain share one union. */
    private final Map<List<EventPartition>, EventSubscribers> subscribersByPartitions = new HashMap<>();

    void addSubscription(EventSubscription subscription) {
        subscriptions.add(subscription);
        subscription.setFirstVersion(++version);
        clearUnions();
    }

    void removeSubscription(EventSubscription subscription) {
        subscriptions.remove(subscription);
        clearUnions();
    }

    private void clearUnions() {
        idsByPartition.clear();
        subscribersByShard.clear();
        subscribersByPartitions.clear();
    }

    boolean isEmpty() {
        return subscriptions.isEmpty();
    }

    /** Returns a number that each added subscription increases. */
    long getVersion() {
        return version;
    }

    EventSubscribers getSubscribers(int shard) {
        return subscribersByShard.computeIfAbsent(shard, this::computeSubscribers);
    }

    private EventSubscribers computeSubscribers(int shard) {
        if (idsByPartition.isEmpty()) {
            for (EventSubscription subscription : subscriptions) {
                ParticipantIds ids = idsByPartition.computeIfAbsent(subscription.partition, _ -> new ParticipantIds());
                ids.outcomes.add(subscription.principal.participantId());
                if (subscription.includesHolds) {
                    ids.holds.add(subscription.principal.participantId());
                }
            }
        }
        return subscribersByPartitions.computeIfAbsent(
                idsByPartition.keySet().stream()
                        .filter(partition -> partition.containsShard(shard))
                        .toList(),
                this::computeUnion);
    }

    private EventSubscribers computeUnion(List<EventPartition> partitions) {
        ParticipantIds union = new ParticipantIds();
        for (EventPartition partition : partitions) {
            ParticipantIds ids = Objects.requireNonNull(idsByPartition.get(partition));
            union.outcomes.addAll(ids.outcomes);
            union.holds.addAll(ids.holds);
        }
        return EventSubscribers.of(union.outcomes, union.holds);
    }
}
