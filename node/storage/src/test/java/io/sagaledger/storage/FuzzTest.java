package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.Directory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates files and recomputes their checksums, so that the parsers behind the checksums see invalid input. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FuzzTest {
    private static final int SEED_COUNT = 3000;
    private static final int WAL_HEADER_BYTES = 56;
    private static final int WAL_PAYLOAD_LENGTH_OFFSET = 40;
    private static final int WAL_PAYLOAD_CHECKSUM_OFFSET = 44;
    private static final int WAL_BATCH_BYTES = 128;
    private static final int WAL_BATCH_COUNT = 3;
    private static final int CHECKPOINT_TRAILER_BYTES = 16;

    @Test
    void walKeepsItsUnchangedPrefixAndAcceptsNewRecords() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestNode node = new TestCluster(seed, 1).nodes.getFirst();
            for (int batch = 0; batch < WAL_BATCH_COUNT; batch++) {
                commitRecord(node, batch);
            }
            int mutatedBatch = node.cluster.random.nextInt(WAL_BATCH_COUNT);
            mutateWalBatch(node, mutatedBatch * WAL_BATCH_BYTES);
            node.restartProcess();
            for (int batch = 0; batch < mutatedBatch && node.diskState == DiskState.INTACT; batch++) {
                assertThat(node.replayedRecords.get(batch)).as("seed=%d", seed).isEqualTo(createRecord(batch));
            }

            commitRecord(node, WAL_BATCH_COUNT);
            assertThat(node.syncedPosition).as("seed=%d", seed).isBetween(1L, WAL_BATCH_COUNT + 1L);
            node.restartProcess();
            assertThat(node.diskState).as("seed=%d", seed).isEqualTo(DiskState.INTACT);
            assertThat(node.replayedRecords.getLast()).as("seed=%d", seed).isEqualTo(createRecord(WAL_BATCH_COUNT));
        }
    }

    @Test
    void checkpointIsLoadedDiscardedOrRejectedAsMalformed() throws IOException {
        int discardedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestReplica replica = new TestReplica(new TestCluster(seed, 1).nodes.getFirst());
            replica.applyEntries(20);
            replica.writeCheckpoint();
            replica.node.cluster.drainEvents();
            mutateCheckpointFooter(replica.node);
            try {
                replica.node.restartProcess();
                discardedCount += replica.node.store.loadCheckpoint((_, chunks) -> chunks.get()) == null ? 1 : 0;
                replica.node.store.appendRecord(TestReplica.createRecord(new byte[2000]));
            } catch (MalformedDataException rejection) {
                assertThat(rejection).as("seed=%d", seed).hasMessageContaining("history record");
            }
        }
        assertThat(discardedCount).isBetween(1, SEED_COUNT - 1);
    }

    private static byte[] createRecord(int number) {
        byte[] record = new byte[20];
        Arrays.fill(record, (byte) number);
        return record;
    }

    private static void commitRecord(TestNode node, int number) {
        node.storage.getWal().appendRecord(new byte[0], createRecord(number));
        node.storage.getWal().requestSync();
        node.cluster.drainEvents();
    }

    private static void mutateWalBatch(TestNode node, int offset) {
        String name = Long.toHexString(node.readMark().bootNonce()) + "-1.wal";
        byte[] content = node.disk.getContent("wal/" + name);
        int payloadOffset = offset + WAL_HEADER_BYTES;
        mutateRange(node.cluster.random, content, offset, payloadOffset + 8);
        int payloadBytes = Math.clamp(
                LittleEndian.getInt(content, offset + WAL_PAYLOAD_LENGTH_OFFSET), 0, content.length - payloadOffset);
        LittleEndian.putInt(
                content,
                offset + WAL_PAYLOAD_CHECKSUM_OFFSET,
                Checksums.computeChecksum(0, content, payloadOffset, payloadBytes));
        long salt = Directory.computeSalt("wal", TestCluster.CLUSTER_ID + "/" + node.id) + Checksums.deriveSalt(name);
        Checksums.putTrailer(salt + offset, content, offset, WAL_HEADER_BYTES);
    }

    private static void mutateCheckpointFooter(TestNode node) {
        Random random = node.cluster.random;
        byte[] content = node.disk.getContent(TestNode.SHARD_PATH + "checkpoint");
        int trailer = content.length - CHECKPOINT_TRAILER_BYTES;
        int footer = (int) LittleEndian.getLong(content, trailer);
        // Most of the footer is the tail page. The other fields are at its ends.
        switch (random.nextInt(3)) {
            case 0 -> mutateRange(random, content, footer, footer + 16);
            case 1 -> mutateRange(random, content, trailer - 16, content.length);
            default -> mutateRange(random, content, footer, trailer);
        }
        long salt = Directory.computeSalt(NodeStorage.getShardPath(TestNode.SHARD), TestCluster.CLUSTER_ID);
        Checksums.putTrailer(salt + footer, content, footer, trailer - footer);
        Checksums.putTrailer(salt + trailer, content, trailer, CHECKPOINT_TRAILER_BYTES);
    }

    private static void mutateRange(Random random, byte[] content, int start, int end) {
        int position = random.nextInt(start, end);
        int length = random.nextBoolean() ? 1 : random.nextInt(2, 11);
        int[] values = {0, 1, -1, random.nextInt()};
        Arrays.fill(content, position, Math.min(end, position + length), (byte) values[random.nextInt(values.length)]);
    }
}
