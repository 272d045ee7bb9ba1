package io.sagaledger.replica.cut;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.routing.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A shard's outboxes at one cut, by {@link MachineProtocol#getCutKey}. All queries of that cut share it, so each outbox is decoded once, and a
 * query does no work for the messages of other keys. An outbox is trimmed only by messages from before the cut, so it has every message that
 * is not applied at the cut.
 */
final class OutboxIndex {
    private static final Comparator<Reply.OutboxMessage> ORDER = Comparator.comparingInt(
                    Reply.OutboxMessage::destinationShard)
            .thenComparingLong(Reply.OutboxMessage::sequence);

    private final MachineProtocol protocol;
    private final ChannelState channels;
    private final BitSet indexedDestinations = new BitSet();
    private final List<Reply.OutboxMessage> messages = new ArrayList<>();
    private final LongObjectHashMap<List<Reply.OutboxMessage>> messagesByKey = new LongObjectHashMap<>();

    /** The index is valid until {@code channels} changes. */
    OutboxIndex(MachineProtocol protocol, ChannelState channels) {
        this.protocol = protocol;
        this.channels = channels;
    }

    /** Returns the messages to {@code shards} that change the result of {@code query} if they are in transit. */
    List<Reply.OutboxMessage> listAffectingMessages(CutRequest query, Set<Integer> shards) {
        shards.forEach(this::indexOutbox);
        long[] keys = query.getCutKeys();
        List<Reply.OutboxMessage> candidates = (keys == null
                        ? messages.stream()
                        : Arrays.stream(keys)
                                .filter(messagesByKey::containsKey)
                                .distinct()
                                .mapToObj(messagesByKey::get)
                                .flatMap(List::stream))
                .filter(message -> shards.contains(message.destinationShard()))
                .toList();
        if (candidates.isEmpty()) {
            return List.of();
        }
        Predicate<ByteReader> filter = protocol.createCutFilter(query);
        return candidates.stream()
                .filter(message -> filter.test(new ByteReader(message.payload())))
                .sorted(ORDER)
                .toList();
    }

    private void indexOutbox(int destination) {
        if (indexedDestinations.get(destination)) {
            return;
        }
        indexedDestinations.set(destination);
        channels.forEachPayload(destination, (sequence, payload) -> {
            long key = protocol.getCutKey(payload.duplicate());
            if (key == MachineProtocol.NO_CUT_KEY) {
                return;
            }
            int start = payload.getPosition();
            var message = new Reply.OutboxMessage(
                    destination,
                    sequence,
                    Arrays.copyOfRange(payload.getArray(), start, start + payload.getRemaining()));
            messages.add(message);
            if (!messagesByKey.containsKey(key)) {
                messagesByKey.put(key, new ArrayList<>(1));
            }
            messagesByKey.get(key).add(message);
        });
    }
}
