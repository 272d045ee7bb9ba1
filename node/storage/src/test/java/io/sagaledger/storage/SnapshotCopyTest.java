package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.file.Checksums;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotCopyTest {
    private TestCluster cluster;
    private TestReplica source;
    private TestReplica receiver;

    @BeforeEach
    void startDefaultCluster() throws IOException {
        startCluster(1, 1000, 0);
    }

    private void startCluster(long seed, int sourceEntryCount, int receiverEntryCount) throws IOException {
        cluster = new TestCluster(seed, 3);
        source = new TestReplica(cluster.nodes.get(0));
        receiver = new TestReplica(cluster.nodes.get(1));
        source.applyEntries(sourceEntryCount);
        source.writeCheckpoint();
        receiver.applyEntries(receiverEntryCount);
    }

    @Test
    void producesIdenticalHistoryDespiteLostAndDuplicatedFrames() {
        cluster.lossProbability = 0.1;
        cluster.duplicationProbability = 0.2;
        assertThat(receiver.installSnapshot(0)).isTrue();
        for (TestReplica replica : List.of(source, receiver)) {
            replica.applyEntries(1100);
            replica.writeCheckpoint();
            replica.verifyHistory();
        }
        List<String> paths = source.node.disk.findFiles(TestNode.SHARD_PATH + "history-");
        assertThat(paths).isNotEmpty();
        for (String path : paths) {
            assertThat(receiver.node.disk.getContent(path)).isEqualTo(source.node.disk.getContent(path));
        }
    }

    @Test
    void requestsNothingWhileDownloadsArePausedAndThenCompletes() {
        AtomicReference<Boolean> outcome = receiver.startInstallation(0);
        cluster.runUntil(() -> cluster.sentBytes > source.node.store.getNextOffset() / 4);

        receiver.node.storage.setDownloadsPaused(true);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(outcome).hasNullValue();
        assertThat(cluster.sentBytes).isLessThan(source.node.store.getNextOffset());

        receiver.node.storage.setDownloadsPaused(false);
        cluster.runUntil(() -> outcome.get() != null);
        assertThat(outcome).hasValue(true);
        receiver.verifyHistory();
    }

    /** At 0.5 Mbit/s one chunk of the default size takes over 4 s. */
    @Test
    void copiesEachChunkOnceOverASlowLink() throws IOException {
        cluster = new TestCluster(1, 3);
        for (TestNode node : cluster.nodes) {
            node.sizes = StorageSizes.DEFAULT;
            node.restartProcess();
        }
        source = new TestReplica(cluster.nodes.get(0));
        receiver = new TestReplica(cluster.nodes.get(1));
        source.applyEntries(10_000);
        source.writeCheckpoint();
        long fileBytes = source.node.disk.getTotalBytes(TestNode.SHARD_PATH);
        assertThat(source.node.store.getNextOffset()).isGreaterThan(3L * StorageSizes.DEFAULT.copyChunkBytes());
        cluster.nanosPerByte = 16_000;

        assertThat(receiver.installSnapshot(0)).isTrue();

        receiver.verifyHistory();
        assertThat(cluster.sentBytes).isLessThan(fileBytes * 11 / 10);
    }

    @Test
    void findsNoRecentRecordThatAnInstalledOneHasReplaced() throws IOException {
        cluster = new TestCluster(1, 3);
        source = new TestReplica(cluster.nodes.get(0));
        receiver = new TestReplica(cluster.nodes.get(1));
        byte[] noContent = {};
        for (TestReplica replica : List.of(source, receiver)) {
            replica.node.store.appendIndexedRow(-1, 1, new long[] {1}, 1, noContent);
        }
        source.node.store.appendIndexedRow(-1, 1, new long[] {2}, 1, noContent);
        source.applyEntries(1);
        source.writeCheckpoint();
        List<Long> newestVersions = new ArrayList<>();

        receiver.node.store.installSnapshot(
                0,
                0,
                TestReplica::restoreOffsets,
                _ -> newestVersions.add(receiver.node.store.findRecentRecords(-1).stream()
                        .map(record -> record.row()[0])
                        .findFirst()
                        .orElse(0L)),
                () -> newestVersions.add(-1L));
        cluster.runUntil(() -> !newestVersions.isEmpty());

        assertThat(newestVersions.getFirst())
                .as("the newest version, or 0 for none")
                .isIn(0L, 2L);
    }

    @Test
    void copiesOnlyMissingHistory() {
        receiver.applyEntries(900);
        assertThat(receiver.installSnapshot(0)).isTrue();
        receiver.verifyHistory();
        assertThat(cluster.sentBytes).isLessThan(source.node.store.getNextOffset() / 5);
    }

    @Test
    void installsFromNodeWithOtherSizes() throws IOException {
        receiver.node.sizes = StorageSizes.DEFAULT;
        receiver.node.restartProcess();
        assertThat(receiver.installSnapshot(0)).isTrue();
        receiver.node.sizes = StorageSizes.SMALL;
        receiver.node.rebootHost();
        receiver.verifyHistory();
    }

    @Test
    void completesWhileSourceReplacesItsCheckpoint() {
        AtomicReference<Boolean> outcome = receiver.startInstallation(0);
        while (outcome.get() == null) {
            source.applyEntries(source.offsets.size() + 1);
            source.writeCheckpoint();
        }
        assertThat(outcome.get()).isTrue();
        receiver.verifyHistory();
    }

    @Test
    void skipsHistoryThatSourceHasDropped() throws IOException {
        receiver.applyEntries(100);
        source.node.store.advanceTime(2, 1, 1);
        source.applyEntries(1200);
        source.writeCheckpoint();
        assertThat(receiver.installSnapshot(0)).isTrue();
        cluster.drainEvents();
        assertThat(receiver.isHistoryReadable(1000)).isTrue();
        receiver.node.rebootHost();
        assertThat(receiver.isHistoryReadable(1000)).isTrue();
        assertThat(receiver.node.storage.getMetrics().retainedKeyCount()).isLessThan(300);
    }

    @Test
    void refusesCheckpointThatIsAbsentOrNotAhead() {
        receiver.applyEntries(1000);
        assertThat(receiver.installSnapshot(0)).isFalse();
        assertThat(receiver.installSnapshot(2)).isFalse();
        receiver.verifyHistory();
    }

    @Test
    void releasesOldStateOnlyBeforeARestorationThatWillBeCommitted() {
        List<String> events = new ArrayList<>();
        var restorer = new ShardStore.Restorer<String>() {
            @Override
            public void releaseState() {
                events.add("release");
            }

            @Override
            public String restore(LogPosition position, Supplier<ByteReader> chunks) {
                events.add("restore");
                return "installed";
            }
        };
        long historyBytes = source.node.store.getNextOffset();
        receiver.node.store.installSnapshot(0, 0, restorer, events::add, () -> events.add("failed"));
        cluster.runUntil(() -> receiver.node.disk.getTotalBytes(TestNode.SHARD_PATH) > historyBytes * 3 / 4);
        cluster.lossProbability = 1;
        cluster.runUntil(() -> events.contains("failed"));
        cluster.lossProbability = 0;
        receiver.node.store.installSnapshot(0, 0, restorer, events::add, () -> events.add("failed"));
        cluster.runUntil(() -> events.contains("installed"));

        assertThat(events).containsExactly("failed", "release", "restore", "installed");
    }

    @Test
    void staysUsableAndResumesAfterSourceStalls() {
        long historyBytes = source.node.store.getNextOffset();
        AtomicReference<Boolean> outcome = receiver.startInstallation(0);
        cluster.runUntil(() -> receiver.node.disk.getTotalBytes(TestNode.SHARD_PATH) > historyBytes * 3 / 4);
        cluster.lossProbability = 1;
        cluster.runUntil(() -> outcome.get() != null);
        assertThat(outcome.get()).isFalse();
        receiver.applyEntries(100);
        receiver.verifyHistory();

        cluster.lossProbability = 0;
        cluster.sentBytes = 0;
        assertThat(receiver.installSnapshot(0)).isTrue();
        receiver.verifyHistory();
        assertThat(cluster.sentBytes).isLessThan(historyBytes / 2);
    }

    @Test
    void recoversAfterCrashAtEveryOperationOfInstallation() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            startCluster(operationCount, 300, 40);
            receiver.writeCheckpoint();
            receiver.applyEntries(70);
            receiver.node.disk.failAfter(operationCount);
            boolean installed = receiver.installSnapshot(0);
            cluster.drainEvents();
            crashed = receiver.node.disk.hasFailed();

            receiver.node.recoverFromCrash();
            receiver.node.recoverFromCrash();
            receiver.loadCheckpoint();

            assertThat(receiver.offsets.size()).isIn(installed ? List.of(300) : List.of(40, 300));
            receiver.verifyHistory();
            receiver.installSnapshot(0);
            assertThat(receiver.offsets).isEqualTo(source.offsets);
            receiver.verifyHistory();
            assertThat(receiver.node.warnings).isEmpty();
        }
    }

    @Test
    void usesAnotherPeerWhenSourceCheckpointIsDamaged() {
        TestReplica other = new TestReplica(cluster.nodes.get(2));
        other.applyEntries(900);
        other.writeCheckpoint();
        source.node.disk.flipBit(TestNode.SHARD_PATH + CheckpointFiles.FILE_NAME, 100);
        assertThat(receiver.installSnapshot(0)).isTrue();
        assertThat(receiver.offsets).isEqualTo(other.offsets);
    }

    @Test
    void servesSnapshotAfterRandomFramesWithValidChecksums() {
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] frame = new byte[Checksums.BYTES + 1 + cluster.random.nextInt(40)];
            for (int index = 0; index < frame.length; index++) {
                frame[index] = (byte) cluster.random.nextInt(cluster.random.nextInt(8) == 0 ? 256 : 4);
            }
            frame[0] = 1;
            Checksums.putTrailer(0, frame, 0, frame.length);
            source.node.storage.onFrame(1, frame);
            cluster.drainEvents();
        }
        assertThat(receiver.installSnapshot(0)).isTrue();
    }
}
