package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The control shard sends its whole settings to every shard in one entry. */
class LargeMessageTest {
    private static final int SHARD_COUNT = 60;
    private static final int PAYLOAD_BYTES = 1 << 20;

    @Test
    void keepsOneCopyOfABroadcastInTheOutboxesAndTheirSnapshot() {
        var channels = new ChannelState(SHARD_COUNT);
        ByteWriter payload = createPayload(1, PAYLOAD_BYTES);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (int destination = 0; destination < SHARD_COUNT; destination++) {
            // Gives each message another header.
            channels.setCutNumber(100L * destination);
            channels.appendMessage(destination, payload);
        }
        var _ = channels.takeSnapshot();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8L * PAYLOAD_BYTES);
    }

    @Test
    void restoresLargeAndSmallMessagesInTheirOrder() {
        var channels = new ChannelState(2);
        List<ByteWriter> payloads = List.of(
                createPayload(1, PAYLOAD_BYTES),
                createPayload(2, 10),
                createPayload(3, PAYLOAD_BYTES),
                createPayload(4, 10),
                createPayload(1, PAYLOAD_BYTES));
        payloads.forEach(payload -> channels.appendMessage(1, payload));
        channels.getOutboxes().trimThrough(1, 1);

        List<ByteReader> chunks = new ArrayList<>();
        channels.takeSnapshot().writeChunks(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        Iterator<ByteReader> chunkIterator = chunks.iterator();
        List<ByteBuffer> restored = new ArrayList<>();
        ChannelState.restore(chunkIterator.next(), chunkIterator::next)
                .forEachPayload(
                        1,
                        (_, payload) -> restored.add(
                                ByteBuffer.wrap(payload.getArray(), payload.getPosition(), payload.getRemaining())));

        assertThat(restored)
                .isEqualTo(payloads.stream()
                        .skip(1)
                        .map(payload -> ByteBuffer.wrap(payload.toByteArray()))
                        .toList());
    }

    @Test
    void sendsAFewLargeMessagesAtATime() {
        var cluster = new ChannelCluster(SHARD_COUNT);
        for (int destination = 1; destination < SHARD_COUNT; destination++) {
            cluster.sendMessage(0, destination, PAYLOAD_BYTES);
            cluster.sendMessage(0, destination);
        }

        // No message is committed within this time.
        cluster.runForMillis(70);
        assertThat(cluster.getReceivedBytes()).isLessThan(NodeIds.SITE_COUNT * 5L * PAYLOAD_BYTES);

        cluster.runForMillis(2_000);
        assertAllMessagesApplied(cluster);
        // A waiting message is overdue, so other sites relay some copies.
        assertThat(cluster.getReceivedBytes()).isLessThan(2L * SHARD_COUNT * PAYLOAD_BYTES);
    }

    @Test
    void repeatsLargeMessagesThatTheirOwnersHaveDropped() {
        var cluster = new ChannelCluster(SHARD_COUNT);
        List<ChannelCluster.Replica> owners = IntStream.range(1, SHARD_COUNT)
                .mapToObj(shard -> cluster.getReplica(shard, shard % NodeIds.SITE_COUNT))
                .toList();
        owners.forEach(owner -> owner.acceptsMessages = false);
        for (int destination = 1; destination < SHARD_COUNT; destination++) {
            cluster.sendMessage(0, destination, PAYLOAD_BYTES);
            cluster.sendMessage(0, destination, 5 * PAYLOAD_BYTES);
        }
        cluster.runForMillis(1_000);

        owners.forEach(owner -> owner.acceptsMessages = true);
        cluster.runForMillis(10_000);

        assertAllMessagesApplied(cluster);
    }

    private static void assertAllMessagesApplied(ChannelCluster cluster) {
        for (int destination = 1; destination < SHARD_COUNT; destination++) {
            assertThat(cluster.getReplica(destination, 0).channels.getAppliedSequence(0))
                    .as("destination=%d", destination)
                    .isEqualTo(cluster.getReplica(0, 0).channels.getOutboxes().getLastSequence(destination));
        }
    }

    private static ByteWriter createPayload(long seed, int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(seed).nextBytes(bytes);
        var payload = new ByteWriter();
        payload.writeRaw(bytes, 0, byteCount);
        return payload;
    }
}
