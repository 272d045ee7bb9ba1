package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Three replicas with a common log, in which each second has one entry and the owner's updates of the archive. */
final class ArchivingShard {
    static final String URL = "first";
    static final int LOCAL_SECONDS = 4;

    final TestCluster cluster;
    final List<TestReplica> replicas;
    final Map<String, MemoryObjectStore> stores = new HashMap<>();
    final MemoryObjectStore store = getStore(URL);
    int keySeconds = 8;
    int historySeconds = 1_000_000;
    int owner;
    /** The node that applies no further time or update of the archive, or -1. */
    int laggingNode = -1;

    /** How far the time of the archive's maintenance is ahead of the log. */
    long clockErrorMillis;

    long epoch = 1;
    long timeMillis = 1_000;
    ArchiveCatalog lastProposedCatalog = ArchiveCatalog.EMPTY;
    private final List<byte[]> proposedUpdates = new ArrayList<>();

    ArchivingShard(long seed) throws IOException {
        cluster = new TestCluster(seed, 3);
        cluster.nodes.forEach(node -> node.archiveStores = this::getStore);
        replicas =
                cluster.nodes.stream().map(node -> new TestReplica(node, 300)).toList();
        setUrl(URL);
    }

    MemoryObjectStore getStore(String url) {
        return stores.computeIfAbsent(url, _ -> new MemoryObjectStore());
    }

    void setUrl(String url) {
        cluster.nodes.forEach(node -> node.store.setArchivePolicy(new ArchivePolicy(url, 1_000L * LOCAL_SECONDS)));
    }

    void runSeconds(int secondCount, int entriesPerSecond) {
        for (int second = 0; second < secondCount; second++) {
            timeMillis += 1_000;
            cluster.logTimeMillis = timeMillis;
            for (TestReplica replica : replicas) {
                if (replica.node.id == laggingNode) {
                    continue;
                }
                replica.node.store.advanceTime(
                        timeMillis, timeMillis - 1_000L * keySeconds, timeMillis - 1_000L * historySeconds);
                replica.applyEntries(replica.offsets.size() + entriesPerSecond);
            }
            for (int tick = 0; tick < 50; tick++) {
                runTick();
            }
            replicas.forEach(replica -> assertThat(replica.writeCheckpoint()).isTrue());
        }
        cluster.drainEvents();
    }

    private void runTick() {
        for (TestNode node : cluster.nodes) {
            if (node.id == laggingNode) {
                continue;
            }
            proposedUpdates.forEach(update -> node.store.applyArchiveUpdate(new ByteReader(update)));
            node.store.maintainArchive(
                    timeMillis + clockErrorMillis,
                    epoch,
                    node.id == owner ? update -> proposedUpdates.add(update.toByteArray()) : null);
        }
        proposedUpdates.forEach(update -> lastProposedCatalog = ArchiveCatalog.readFrom(new ByteReader(update)));
        proposedUpdates.clear();
        cluster.runFor(Duration.ofMillis(20));
    }

    /** Returns the size of a node's files whose names start with {@code prefix}. */
    long countFileBytes(int node, String prefix) throws IOException {
        MemoryDisk disk = cluster.nodes.get(node).disk;
        long byteCount = 0;
        for (String name : disk.listDirectory(NodeStorage.getShardPath(TestNode.SHARD))) {
            if (name.startsWith(prefix)) {
                try (StorageFile file = disk.openFile(TestNode.SHARD_PATH + name)) {
                    byteCount += file.getSize();
                }
            }
        }
        return byteCount;
    }

    List<String> listKeys(String suffix) throws IOException {
        return store.listObjects("test/history/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.endsWith(suffix))
                .toList();
    }

    /** Returns the result of {@code task} on the first replica, or the reason of a failure of the archive. */
    Object readOrGetReason(Function<HistoryReader, Object> task) {
        AtomicReference<Object> outcome = new AtomicReference<>();
        cluster.nodes
                .getFirst()
                .store
                .readHistory(
                        1,
                        task,
                        outcome::set,
                        () -> outcome.set("local failure"),
                        refusal -> outcome.set(refusal.detail()));
        cluster.runUntil(() -> outcome.get() != null);
        return outcome.get();
    }

    Object countRecords(int entry) {
        return readOrGetReason(
                reader -> reader.findByKeyHash(TestReplica.getKeyHash(entry)).size());
    }
}
