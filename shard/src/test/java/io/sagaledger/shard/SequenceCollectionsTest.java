package io.sagaledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SequenceCollectionsTest {
    @Property(tries = 100)
    void idMapMatchesTreeMap(@ForAll long seed) {
        Random random = new Random(seed);
        var actual = new IdMap<Long>();
        var expected = new TreeMap<Long, Long>();
        long lastId = random.nextLong();
        for (int step = 0; step < 3000; step++) {
            lastId += 1 + random.nextInt(random.nextInt(50) == 0 ? 5000 : 3);
            actual.add(lastId, lastId);
            expected.put(lastId, lastId);
            long probedId = random.nextInt(20) == 0 ? expected.firstKey() : lastId - random.nextInt(3);
            assertThat(actual.containsKey(probedId)).isEqualTo(expected.containsKey(probedId));
            assertThat(actual.remove(probedId)).isEqualTo(expected.remove(probedId));
        }
        assertThat(actual.removeIf(_ -> true))
                .isEqualTo(expected.values().stream().toList());
        assertThat(actual.isEmpty()).isTrue();
    }

    @Property(tries = 20)
    void outboxesMatchOneQueuePerDestination(@ForAll long seed) {
        Random random = new Random(seed);
        var actual = new Outboxes(3, _ -> new MessageQueue());
        var expected = new MessageQueue[] {new MessageQueue(), new MessageQueue(), new MessageQueue()};
        for (int step = 1; step <= 30_000; step++) {
            int destination = random.nextInt(expected.length);
            var message = new ByteWriter();
            random.longs(random.nextInt(20)).forEach(message::writeLong);
            actual.appendMessage(destination, message);
            long sequence = expected[destination].add(new ByteReader(message.toByteArray()));
            // Destination 0 never acknowledges, so its messages outlast the sequential buffer.
            if (destination > 0 && random.nextInt(10) == 0) {
                actual.trimThrough(destination, sequence - 50);
                expected[destination].trimThrough(sequence - 50);
            }
            for (int shard = 0; step % 10_000 == 0 && shard < expected.length; shard++) {
                assertThat(encodeQueue(actual.loadQueue(shard))).isEqualTo(encodeQueue(expected[shard]));
            }
        }
    }

    private static byte[] encodeQueue(MessageQueue queue) {
        var writer = new ByteWriter();
        queue.writeTo(writer);
        return writer.toByteArray();
    }

    @Property(tries = 100)
    void messageQueueKeepsUntrimmedMessagesThroughSnapshot(@ForAll long seed) {
        Random random = new Random(seed);
        var queue = new MessageQueue();
        var expected = new TreeMap<Long, byte[]>();
        for (int step = 0; step < 1000; step++) {
            if (random.nextInt(10) == 0) {
                long sequence = queue.getLastSequence() + 2 - random.nextInt(100);
                queue.trimThrough(sequence);
                expected.headMap(sequence, true).clear();
            }
            byte[] message = new byte[random.nextInt(80)];
            random.nextBytes(message);
            expected.put(queue.add(new ByteReader(message)), message);
        }
        var snapshot = new ByteWriter();
        queue.copy().writeTo(snapshot);
        var restored = MessageQueue.readFrom(new ByteReader(snapshot.toByteArray()));

        assertThat(restored.size()).isEqualTo(expected.size());
        expected.forEach((sequence, message) -> {
            ByteReader reader = restored.get(sequence);
            assertThat(Arrays.copyOfRange(
                            reader.getArray(), reader.getPosition(), reader.getPosition() + reader.getRemaining()))
                    .isEqualTo(message);
        });
    }
}
