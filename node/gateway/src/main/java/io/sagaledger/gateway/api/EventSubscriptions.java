package io.sagaledger.gateway.api;

import io.sagaledger.model.operation.transfer.EventSubscribers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The subscriptions of a node's streams, and their union for each shard. Confined to the event loop of the {@link EventFeed}. */
final class EventSubscriptions {
    private record ParticipantIds(BitSet outcomes, BitSet holds) {
        ParticipantIds() {
            this(new BitSet(), new BitSet());
        }
    }

    private final Set<EventSubscription> subscriptions = new HashSet<>();
    private long version;

    /** The unions of {@code subscriptions}. It is cleared by a change, so that many changes between two reads cost one rebuild. */
    private final Map<EventPartition, ParticipantIds> idsByPartition = new HashMap<>();

    private final Map<Integer, EventSubscribers> subscribersByShard = new HashMap<>();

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
                ids.outcomes.set(subscription.principal.participantId());
                if (subscription.includesHolds) {
                    ids.holds.set(subscription.principal.participantId());
                }
            }
        }
        ParticipantIds union = new ParticipantIds();
        idsByPartition.forEach((partition, ids) -> {
            if (partition.containsShard(shard)) {
                union.outcomes.or(ids.outcomes);
                union.holds.or(ids.holds);
            }
        });
        return EventSubscribers.of(union.outcomes, union.holds);
    }
}
