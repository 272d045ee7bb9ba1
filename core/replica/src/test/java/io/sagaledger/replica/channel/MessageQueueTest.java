package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MessageQueueTest {
    @Property(tries = 100)
    void keepsUntrimmedMessagesThroughSnapshot(@ForAll long seed) {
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
