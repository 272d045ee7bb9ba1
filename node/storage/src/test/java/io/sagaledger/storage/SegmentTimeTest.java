package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.machine.FeatureLevel;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Starts from the files of release 0.3.0, in which the time of a segment can precede that of its records. */
class SegmentTimeTest {
    private static final int FIRST_RECENT_ENTRY = 80;
    private static final int ABSENCE_SECONDS = 1_000;
    private static final int RETENTION_SECONDS = 500;

    private final ArchivingShard shard = new ArchivingShard(1);

    SegmentTimeTest() throws IOException {
        shard.keySeconds = shard.historySeconds;
        shard.replicas.forEach(replica -> replica.featureLevel = FeatureLevel.LEVEL_3);
        for (TestNode node : shard.cluster.nodes) {
            node.sizes = StorageSizes.DEFAULT;
        }
        restartNodes();
        shard.runSeconds(2, FIRST_RECENT_ENTRY / 2);
        shard.runSeconds(2, 0);
    }

    private void restartNodes() throws IOException {
        for (TestNode node : shard.cluster.nodes) {
            node.restartProcess();
        }
        shard.setUrl(ArchivingShard.URL);
    }

    /** Appends records without telling the stores their time, so that the next seal dates them before the absence. */
    private void appendMisdatedRecords() {
        shard.timeMillis += 1_000L * ABSENCE_SECONDS;
        shard.cluster.logTimeMillis = shard.timeMillis;
        shard.replicas.forEach(replica -> replica.applyEntries(400));
    }

    private void assertRecentRecordsAreRetained(TestReplica replica) {
        long cutoffMillis = shard.timeMillis - 1_000L * RETENTION_SECONDS;
        int entry = FIRST_RECENT_ENTRY + 100;
        assertThat(replica.readHistory(reader -> reader.findMinOffset(cutoffMillis))
                        .orElseThrow())
                .as("start of a search by time")
                .isLessThan(replica.offsets.get(FIRST_RECENT_ENTRY));
        assertThat(replica.readHistory(reader -> reader.findByKeyHash(TestReplica.getKeyHash(entry), cutoffMillis)
                        .size()))
                .as("lookup of a key")
                .contains(1);
        assertThat(replica.readHistory(
                        reader -> reader.findNewest(TestReplica.getKeyHash(entry), cutoffMillis, _ -> 1) != null))
                .as("lookup of a refund total")
                .contains(true);
        replica.loadFilters();
        assertThat(replica.isHistoryReadable(FIRST_RECENT_ENTRY)).isTrue();
    }

    /** The last record before the idle period spans pages, so the first record after the deleted segment follows that period. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheTimeOfADeletedSegmentThatPrecedesAnIdlePeriod(boolean installsSnapshot) throws IOException {
        shard.replicas.forEach(replica -> replica.featureLevel = FeatureLevel.LEVEL_4);

        assertThat(isRetainedAfterIdlePeriod(installsSnapshot)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "F1", withExceptions = MultipleFailuresError.class)
    void keepsTheTimeOfADeletedSegmentThatPrecedesAnIdlePeriodBeforeLevel4() throws IOException {
        boolean retained = isRetainedAfterIdlePeriod(false);

        assertAll(() -> assertThat(retained).isTrue());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheTimeOfADeletedSegmentAfterLaterOnesLeaveTheNodes(boolean installsSnapshot) throws IOException {
        shard.replicas.forEach(replica -> replica.featureLevel = FeatureLevel.LEVEL_4);

        assertThat(isRetainedAfterIdlePeriod(installsSnapshot, 4 * ArchivingShard.LOCAL_SECONDS))
                .isTrue();
    }

    private boolean isRetainedAfterIdlePeriod(boolean installsSnapshot) throws IOException {
        return isRetainedAfterIdlePeriod(installsSnapshot, 3);
    }

    /** Returns whether the segment times prove that all deleted records precede the end of the idle period. */
    private boolean isRetainedAfterIdlePeriod(boolean installsSnapshot, int activeSeconds) throws IOException {
        shard.runSeconds(1, 108 - FIRST_RECENT_ENTRY);
        shard.timeMillis += 1_000L * ABSENCE_SECONDS;
        long idleMillis = shard.timeMillis;
        shard.keySeconds = RETENTION_SECONDS;
        shard.historySeconds = RETENTION_SECONDS;
        shard.runSeconds(activeSeconds, 40);
        TestReplica replica = shard.replicas.getLast();

        if (installsSnapshot) {
            replica.node.storage.deleteShard(TestNode.SHARD);
            replica.node.openShard();
            replica.loadCheckpoint();
            shard.setUrl(ArchivingShard.URL);
            assertThat(replica.installSnapshot(0)).isTrue();
        } else {
            restartNodes();
        }

        long firstOffset =
                replica.readHistory(reader -> reader.getFirstOffset()).orElseThrow();
        assertThat(firstOffset).isGreaterThan(replica.offsets.get(100));
        return replica.readHistory(reader -> reader.findMinOffset(idleMillis)).orElseThrow() == firstOffset;
    }

    /** After 1 s the segment is local, and after 10 s only the archive has it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void expiresAMisdatedSegmentByTheTimeOfItsRecords(int secondsBeforeUpgrade) throws IOException {
        appendMisdatedRecords();
        shard.runSeconds(secondsBeforeUpgrade, 40);

        restartNodes();
        shard.keySeconds = RETENTION_SECONDS;
        shard.historySeconds = RETENTION_SECONDS;
        shard.runSeconds(10, 40);

        shard.replicas.forEach(this::assertRecentRecordsAreRetained);
        assertThat(shard.countRecords(1)).isEqualTo(0);

        shard.timeMillis += 1_000L * RETENTION_SECONDS;
        shard.runSeconds(5, 40);
        assertThat(shard.countRecords(FIRST_RECENT_ENTRY + 100)).isEqualTo(0);
    }

    @Test
    void correctsTheTimesOfAnInstalledSnapshot() throws IOException {
        appendMisdatedRecords();
        shard.runSeconds(1, 40);
        TestReplica replica = shard.replicas.getLast();
        replica.node.storage.deleteShard(TestNode.SHARD);
        replica.node.openShard();
        replica.loadCheckpoint();
        shard.setUrl(ArchivingShard.URL);

        assertThat(replica.installSnapshot(0)).isTrue();

        assertRecentRecordsAreRetained(replica);
    }

    /** Makes the first {@code replicaCount} replicas delete their history, before any of it is uploaded. */
    private void deleteUnarchivedHistory(int replicaCount) {
        shard.owner = -1;
        shard.runSeconds(3, 100);
        for (TestReplica replica : shard.replicas.subList(0, replicaCount)) {
            replica.node.store.advanceTime(shard.timeMillis, shard.timeMillis, shard.timeMillis);
            assertThat(replica.writeCheckpoint()).isTrue();
        }
        shard.runSeconds(1, 40);
        assertThat(shard.countRecords(FIRST_RECENT_ENTRY + 20)).isEqualTo(0);
        shard.owner = 0;
    }

    @Test
    void keepsTheHistoryThatOnlyTheOwnerHasDeleted() {
        deleteUnarchivedHistory(1);

        shard.runSeconds(20, 40);

        shard.replicas.getLast().verifyRecords();
        assertThat(shard.cluster.nodes.getLast().store.getArchiveAccess()).isEqualTo(ArchiveAccess.HEALTHY);
        assertThat(shard.cluster.nodes.getFirst().store.getArchiveAccess()).isEqualTo(ArchiveAccess.UNREACHABLE);

        shard.owner = 1;
        shard.runSeconds(40, 0);
        shard.replicas.getLast().verifyRecords();
        assertThat(shard.cluster.nodes.getFirst().store.getArchiveAccess()).isEqualTo(ArchiveAccess.HEALTHY);
    }

    @Test
    void resumesUploadsIfEveryReplicaHasDeletedTheHistory() throws IOException {
        deleteUnarchivedHistory(3);

        shard.runSeconds(80, 0);

        assertThat(shard.countFileBytes(0, "history-")).isZero();
        assertThat(shard.replicas.getLast().areRecordsReadable(FIRST_RECENT_ENTRY + 300))
                .isTrue();
    }
}
