package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class OutboxesTest {
    @Property(tries = 20)
    void matchesOneQueuePerDestination(@ForAll long seed) {
        Random random = new Random(seed);
        var actual = new Outboxes(new ChannelCounters(3));
        var expected = new MessageQueue[] {new MessageQueue(), new MessageQueue(), new MessageQueue()};
        for (int step = 1; step <= 30_000; step++) {
            int destination = random.nextInt(expected.length);
            var message = new ByteWriter();
            random.longs(random.nextInt(100)).forEach(message::writeLong);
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
}
