package io.sagaledger.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ForwardingObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.server.backup.BackupManifest;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Uploads the scripted logs of two shards, and checks which cut a restore selects. */
class ShardUploaderTest {
    private static final Duration RETENTION = Duration.ofDays(2);

    @TempDir
    private Path directory;

    private final List<FakeReplica> replicas = List.of(new FakeReplica(), new FakeReplica());
    private final FakeReplica first = replicas.getFirst();
    private final List<ShardUploader> uploaders = new ArrayList<>();
    private ObjectStore store;
    private ObjectNode configuration = JsonNodeFactory.instance.objectNode();
    /** Whether the history of a base of the first shard is missing. */
    private Predicate<BaseName> lacksHistory = _ -> false;

    @BeforeEach
    void uploadFirstBases() throws IOException {
        store = ObjectStore.open(directory.resolve("archive").toUri().toString());
        replaceUploaders("source");
        uploadShards();
    }

    @Test
    void hasNoRecoveryPointBeforeTheFirstCut() {
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isZero();
        assertThatThrownBy(() -> findCutNumber(null)).hasMessageContaining("no cut that is complete");
    }

    @Test
    void selectsTheLastCutThatAllShardsUploaded() throws IOException {
        Instant time = uploadCut(1);
        first.appendCut(2);
        uploadShards();

        assertThat(findCutNumber(null)).isEqualTo(1);
        assertThat(uploaders.getLast().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
    }

    @Test
    void selectsCutInsideAnObjectByTime() throws IOException {
        appendCut(1);
        Instant time = appendCut(2);
        uploadCut(3);

        assertThat(findCutNumber(time.minusMillis(1))).isEqualTo(1);
        assertThat(findCutNumber(time.plusMillis(999))).isEqualTo(2);
        assertThatThrownBy(() -> findCutNumber(time.minusSeconds(60)))
                .hasMessageContainingAll("no backup before", "has a backup from 2027-01-08T23:59:56Z");
    }

    @Test
    void continuesAfterTakeoverWithoutNewBase() throws IOException {
        for (int cutNumber = 1; cutNumber <= 8; cutNumber++) {
            replaceUploaders("source");
            Instant time = uploadCut(cutNumber);
            assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
        }

        assertThat(findCutNumber(null)).isEqualTo(8);
        assertThat(first.exportCount).isOne();
    }

    @Test
    void reportsTheArchivedRecoveryPointAfterTakeover() throws IOException {
        Instant time = uploadCut(1);

        replaceUploaders("source");
        uploadShards();

        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
    }

    @Test
    void toleratesFormerOwnerThatStillUploads() throws IOException {
        ShardUploader formerOwner = uploaders.getFirst();
        replaceUploaders("source");
        uploadCut(1);
        appendCut(2);
        formerOwner.uploadLog();
        uploadCut(3);

        assertThat(findCutNumber(null)).isEqualTo(3);
    }

    @Test
    void readsTheLogOfTheSuccessorIfALateUploadIsUnreadable() throws IOException {
        ShardUploader formerUploader = uploaders.getFirst();
        appendCut(1);
        replaceUploaders("source");
        formerUploader.uploadLog();
        String lateKey = listKeys("logs").getFirst();
        store.deleteObject(lateKey);
        Instant time = uploadCut(2);
        store.putObject(lateKey, new byte[100]);

        assertThat(ArchivedCut.findCut(store, null, null).readTime()).isEqualTo(time);
        assertThat(readLogIndexes()).containsExactly(2L, 3L);
        ArchivedCut.findCut(store, null, null).verifyLogs();
    }

    @Test
    void selectsCutByTimeFromTheLogOfTheSuccessorIfALateUploadIsUnreadable() throws IOException {
        ShardUploader formerUploader = uploaders.getFirst();
        Instant time = appendCut(1);
        appendCut(2);
        replaceUploaders("source");
        formerUploader.uploadLog();
        String lateKey = listKeys("logs").getFirst();
        store.deleteObject(lateKey);
        uploadCut(3);
        store.putObject(lateKey, new byte[100]);

        assertThat(findCutNumber(time)).isEqualTo(1);
    }

    @Test
    void selectsNoEarlierCutByTimeIfTheOnlyCopyOfAnEntryIsUnreadable() throws IOException {
        uploadCut(1);
        List<String> earlierKeys = listKeys("logs");
        Instant time = appendCut(2);
        uploadCut(3);
        String key = listKeys("logs").stream()
                .filter(logKey -> !earlierKeys.contains(logKey))
                .findFirst()
                .orElseThrow();
        uploadCut(4);
        store.putObject(key, new byte[100]);

        assertThatThrownBy(() -> findCutNumber(time)).hasMessageContaining(key + " is damaged");
    }

    @Test
    void skipsNoUnreadableLogObjectThatHasTheOnlyCopyOfAnEntry() throws IOException {
        uploadCut(1);
        uploadCut(2);
        String key = listKeys("logs").getFirst();
        store.putObject(key, new byte[100]);

        assertThatThrownBy(this::readLogIndexes).hasMessageContaining(key + " is damaged");
    }

    @Test
    void reportsNoCutThatNeedsAnAbandonedUploadWithARemovedKey() throws IOException {
        String lateKey = rotateKeyDuringAbandonedUpload();

        assertThatThrownBy(ArchivedCut.findCut(store, null, null)::verifyLogs).hasMessageContaining(lateKey);
    }

    @Test
    void uploadsOneBaseThatNeedsNoAbandonedUploadAfterTheRemovalOfAKey() throws IOException {
        rotateKeyDuringAbandonedUpload();

        uploaders.getFirst().setMinBaseMillis(first.getEntries().getLast().timeMillis() + 1);
        uploadShards();
        assertThat(first.exportCount).isOne();
        uploadCut(3);
        Instant time = uploadCut(4);

        ArchivedCut cut = ArchivedCut.findCut(store, null, null);
        cut.verifyLogs();
        assertThat(cut.readTime()).isEqualTo(time);
        assertThat(first.exportCount).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "F201", withExceptions = MultipleFailuresError.class)
    void readsTheLogIfAnAbandonedUploadTakesEffectAfterAKeyRotation() throws IOException {
        rotateKeyDuringAbandonedUpload();

        // A restore of a cut that precedes the next base reads this log.
        List<Long> indexes = new ArrayList<>();
        Throwable error = catchThrowable(() -> indexes.addAll(readLogIndexes()));
        assertAll(() -> assertThat(error).isNull(), () -> assertThat(indexes).containsExactly(2L, 3L));
    }

    /** Uploads two cuts and rotates the key. Then an abandoned upload replaces the first log object, whose key it returns. */
    private String rotateKeyDuringAbandonedUpload() throws IOException {
        String oldLines = KeyRing.generateKeyLine() + "\n" + KeyRing.NO_ENCRYPTION;
        String newLine = KeyRing.generateKeyLine();
        Path keyFile = Files.writeString(directory.resolve("keys"), oldLines);
        ObjectStore rawStore = store;
        Map<String, byte[]> abandonedUploads = new HashMap<>();
        var encrypted = new EncryptedObjectStore(abandonFirstUpload(rawStore, abandonedUploads), keyFile);
        store = encrypted;
        replaceUploaders("source");
        assertThatThrownBy(() -> uploadCut(1)).isInstanceOf(SocketTimeoutException.class);
        uploadShards();
        Instant time = uploadCut(2);

        Files.writeString(keyFile, newLine + "\n" + oldLines);
        for (ObjectStore.ObjectSummary object : encrypted.listObjects("")) {
            encrypted.reencryptObject(object);
        }
        Files.writeString(keyFile, newLine);
        assertThat(readLogIndexes()).containsExactly(2L, 3L);
        String lateKey = abandonedUploads.keySet().iterator().next();
        rawStore.putObject(lateKey, abandonedUploads.get(lateKey));
        assertThat(ArchivedCut.findCut(store, null, null).readTime()).isEqualTo(time);
        return lateKey;
    }

    /** Returns a store whose first upload times out, and is added to {@code abandonedUploads} instead of {@code target}. */
    private static ObjectStore abandonFirstUpload(ObjectStore target, Map<String, byte[]> abandonedUploads) {
        return new ForwardingObjectStore(target) {
            @Override
            public void putObject(String key, long size, Content content) throws IOException {
                if (abandonedUploads.isEmpty()) {
                    try (InputStream input = content.openStream()) {
                        abandonedUploads.put(key, input.readAllBytes());
                    }
                    throw new SocketTimeoutException("the upload of key=%s has timed out".formatted(key));
                }
                target.putObject(key, size, content);
            }
        };
    }

    private List<Long> readLogIndexes() throws IOException {
        var objects = new BackupObjects(store, "source", 0);
        LogChain chain = LogChain.listChain(objects, objects.listBases().getLast(), Long.MAX_VALUE);
        List<Long> indexes = new ArrayList<>();
        try (var logs = new LogPrefetcher(objects, chain.logs(), chain.base().index())) {
            while (logs.hasNext()) {
                logs.takeNext().entries().forEach(entry -> indexes.add(entry.index()));
            }
        }
        return indexes;
    }

    @Test
    void splitsLongLogAndStoresEveryEntry() throws IOException {
        for (int index = 0; index < 10; index++) {
            first.appendEntry(new byte[300_000 + index]);
        }
        uploadShards();
        assertThat(listKeys("logs")).hasSize(3);
        uploadCut(1);

        List<LogEntry> stored = new ArrayList<>();
        for (String key : listKeys("logs")) {
            stored.addAll(LogObject.decodeContent(key, store.readObject(key)).entries());
        }
        assertThat(stored)
                .map(ShardUploaderTest::describeEntry)
                .isEqualTo(first.getEntries().stream()
                        .skip(1)
                        .map(ShardUploaderTest::describeEntry)
                        .toList());
    }

    @Test
    void resumesAfterOutageFromTheLogInMemory() throws IOException {
        Instant time = uploadCut(1);
        runOutage(2);
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
        uploadShards();

        assertThat(findCutNumber(null)).isEqualTo(2);
        assertThat(first.exportCount).isOne();
    }

    @Test
    void startsNewBaseAfterOutageThatOutlastsTheLog() throws IOException {
        Instant beforeOutage = uploadCut(1);
        runOutage(2);
        first.evictLog();
        Instant beforeBase = uploadCut(3);
        uploadShards();
        assertThat(findCutNumber(null)).isEqualTo(1);
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(beforeOutage.toEpochMilli());
        uploadCut(4);

        assertThat(findCutNumber(null)).isEqualTo(4);
        assertThat(findCutNumber(beforeBase)).isEqualTo(1);
        assertThat(first.openExportCount).isZero();
    }

    @Test
    void neverCombinesShardsOfDifferentTimelines() throws IOException {
        uploadCut(1);
        first.timeline = 20_000;
        uploadCut(2);
        uploadCut(3);
        assertThat(findCutNumber(null)).isEqualTo(1);

        replicas.getLast().timeline = 20_000;
        uploadCut(4);
        uploadCut(5);
        assertThat(findCutNumber(null)).isEqualTo(5);
    }

    @Test
    void deletesOnlyWhatNoRetainedCutNeeds() throws IOException {
        List<Instant> times = new ArrayList<>();
        for (int cutNumber = 1; cutNumber <= 24; cutNumber++) {
            replicas.forEach(replica -> replica.advanceTime(Duration.ofHours(6)));
            times.add(uploadCut(cutNumber));
        }

        assertThat(first.exportCount).isEqualTo(7);
        assertThat(listKeys("bases")).hasSize(3);
        assertThat(listKeys("parts")).hasSize(6);
        assertThat(listKeys("logs")).hasSize(9);
        for (int cutNumber = 17; cutNumber <= 24; cutNumber++) {
            assertThat(findCutNumber(times.get(cutNumber - 1))).isEqualTo(cutNumber);
        }
        assertThatThrownBy(() -> findCutNumber(times.get(10))).hasMessageContaining("no backup before");
    }

    @ParameterizedTest
    @CsvSource({"logs,0", "logs,1", "bases,0"})
    void namesMissingObject(String kind, int index) throws IOException {
        uploadCut(1);
        uploadCut(2);
        uploadCut(3);
        String key = listKeys(kind).get(index);
        store.deleteObject(key);

        assertThatThrownBy(() -> findCutNumber(null)).hasMessageContaining(key + " is missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"logs", "bases", "parts"})
    void replacesObjectsThatTheArchiveLost(String kind) throws IOException {
        uploadCut(1);
        uploadCut(2);
        store.deleteObject(listKeys(kind).getFirst());
        first.evictLog();
        first.advanceTime(ShardUploader.LISTING_INTERVAL);
        uploadCut(3);
        uploadCut(4);

        assertThat(first.exportCount).isEqualTo(2);
        assertThat(findCutNumber(null)).isEqualTo(4);
    }

    @Test
    void replacesABaseWhoseHistoryPartIsLost() throws IOException {
        uploadCut(1);
        store.deleteObject(listKeys("parts").getLast());
        replicas.forEach(replica -> replica.advanceTime(ShardUploader.LISTING_INTERVAL));

        uploadCut(2);
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isZero();
        Instant time = uploadCut(3);

        ArchivedCut.findCut(store, null, null).downloadBases(directory);
        assertThat(directory.resolve("shard-0.history")).hasContent(" 3");
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
    }

    @Test
    void reportsNoCutUntilABaseHasItsArchivedHistory() throws IOException {
        uploadCut(1);
        lacksHistory = _ -> true;
        first.advanceTime(BaseHistoryMonitor.CHECK_INTERVAL);
        int cutNumber = 2;
        uploadCut(cutNumber++);
        while (cutNumber <= 60) {
            uploadCut(cutNumber++);
            assertThat(uploaders.getFirst().getRecoveryPointMillis()).isZero();
        }
        assertThat(first.exportCount).isBetween(2, 8);

        long repairMillis = first.getEntries().getLast().timeMillis();
        lacksHistory = base -> base.timeMillis() <= repairMillis;
        first.advanceTime(Duration.ofMinutes(1));
        uploadCut(cutNumber++);
        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isZero();
        uploadCut(cutNumber);

        assertThat(uploaders.getFirst().getRecoveryPointMillis())
                .isEqualTo(first.getEntries().getLast().timeMillis());
    }

    @Test
    void hasAnInfiniteAgeAfterATakeoverDuringAnOutage() throws IOException {
        long cutMillis = uploadCut(1).toEpochMilli();
        replaceUploaders("source");
        long startMillis = cutMillis + 60_000;
        long nowMillis = startMillis + 5_000;

        runOutage(2);
        assertThat(ShardUploader.computeAgeSeconds(uploaders.getFirst(), 0, startMillis, nowMillis))
                .isInfinite();
        assertThat(ShardUploader.computeAgeSeconds(uploaders.getFirst(), cutMillis, startMillis, nowMillis))
                .isEqualTo(65);

        uploadShards();
        assertThat(ShardUploader.computeAgeSeconds(uploaders.getFirst(), 0, startMillis, nowMillis))
                .isEqualTo(64);
    }

    @Test
    void reportsTheLastCutOfThePreviousBaseAfterTakeover() throws IOException {
        replicas.forEach(replica -> replica.advanceTime(ShardUploader.MAX_BASE_AGE));
        Instant time = uploadCut(1);
        assertThat(first.exportCount).isEqualTo(2);
        replaceUploaders("source");

        uploadShards();

        assertThat(uploaders.getFirst().getRecoveryPointMillis()).isEqualTo(time.toEpochMilli());
    }

    @Test
    void combinesNoLaterCutWithAnOutdatedConfiguration() throws IOException {
        Instant timeBeforeChange = uploadCut(1);
        ObjectNode oldConfiguration = configuration;
        configuration =
                configuration.objectNode().put("approval_hosts", "loopback").put("backup_days", 3L);
        replaceUploaders("source");

        uploadCut(2);
        assertThat(findCutNumber(null)).isEqualTo(1);
        uploadCut(3);
        replaceUploaders("source");
        uploadCut(4);

        assertThat(findCutNumber(null)).isEqualTo(4);
        assertThat(readConfiguration(null)).hasToString(configuration.toString());
        assertThat(readConfiguration(timeBeforeChange)).isEqualTo(oldConfiguration);
        assertThat(replicas).map(replica -> replica.exportCount).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void uploadsOneBaseAfterEachUseOfAnotherArchive(boolean restarts) throws IOException {
        int cutNumber = 1;
        uploadCut(cutNumber++);

        for (long endPage : new long[] {0, 100}) {
            int expectedExportCount = first.exportCount + 1;
            first.formerEndPages = Map.of("other", endPage);
            for (int round = 0; round < 3; round++) {
                if (restarts) {
                    replaceUploaders("source");
                }
                uploadCut(cutNumber++);
                assertThat(first.exportCount).isEqualTo(expectedExportCount);
            }
        }

        first.formerEndPages = Map.of("other", 0L);
        uploadCut(cutNumber);
        assertThat(replicas).map(replica -> replica.exportCount).containsExactly(3, 1);
        assertThat(findCutNumber(null)).isEqualTo(cutNumber);
    }

    private ObjectNode readConfiguration(Instant time) throws IOException {
        return ArchivedCut.findCut(store, null, time)
                .downloadBases(directory)
                .getLast()
                .manifest()
                .configuration();
    }

    @Test
    void deletesNoForeignObject() throws IOException {
        List<String> kinds = List.of("bases", "parts", "logs");
        for (String kind : kinds) {
            store.putObject("backup/" + kind + "/source/shard-0/0-notes.txt", new byte[1]);
        }
        String firstBaseKey = listKeys("bases").getLast();

        for (int cutNumber = 1; cutNumber <= 5; cutNumber++) {
            replicas.forEach(replica -> replica.advanceTime(ShardUploader.MAX_BASE_AGE));
            uploadCut(cutNumber);
        }

        assertThat(listKeys("bases")).doesNotContain(firstBaseKey);
        assertThat(kinds)
                .allSatisfy(kind -> assertThat(listKeys(kind).getFirst()).endsWith("0-notes.txt"));
    }

    @Test
    void scrubFollowsUploadsThatSortBeforeAForeignObject() throws IOException {
        store.putObject("backup/logs/source/shard-0/README", new byte[1]);
        BackupScrubber scrubber = createScrubber();
        countLossesAfterSteps(scrubber, BackupScrubber.STEPS_PER_LISTING + 5);
        uploadCut(1);
        store.putObject(listKeys("logs").getFirst(), new byte[100]);

        assertThat(countLossesAfterSteps(scrubber, 2 * BackupScrubber.STEPS_PER_LISTING))
                .isOne();
    }

    @Test
    void keepsTheLastCompleteCutWhileAnotherShardIsStalled() throws IOException {
        uploadCut(1);
        replicas.getLast().owner = false;

        for (int cutNumber = 2; cutNumber <= 6; cutNumber++) {
            first.advanceTime(ShardUploader.MAX_BASE_AGE);
            uploadCut(cutNumber);
        }

        assertThat(findCutNumber(null)).isEqualTo(1);
    }

    @Test
    void ignoresDamageOfABaseThatTheCutDoesNotNeed() throws IOException {
        uploadSecondBases();

        store.putObject(listKeys("bases").getFirst(), new byte[1]);

        assertThat(findCutNumber(null)).isEqualTo(3);
    }

    @Test
    void restoresFromTheEarlierBaseIfTheNewestIsDamaged() throws IOException {
        uploadSecondBases();
        store.putObject(listKeys("parts").getLast(), new byte[2]);

        LogChain chain = ArchivedCut.findCut(store, null, null)
                .downloadBases(directory)
                .getFirst()
                .chain();

        assertThat(directory.resolve("shard-0.checkpoint")).hasContent("state at 1");
        assertThat(chain.logs()).map(LogName::firstIndex).containsExactly(2L, 3L, 4L);
    }

    @ParameterizedTest
    @CsvSource({"logs,true", "bases,true", "parts,true", "logs,false", "bases,false", "parts,false"})
    void scrubReplacesALostObjectAndReportsItUntilItIsRestored(String kind, boolean missing) throws IOException {
        uploadCut(1);
        uploadCut(2);
        String key = listKeys(kind).getFirst();
        byte[] content = store.readObject(key);
        store.deleteObject(key);
        if (!missing) {
            store.putObject(key, new byte[content.length]);
        }
        BackupScrubber scrubber = createScrubber();

        assertThat(countLossesAfterSteps(scrubber, 2 * BackupScrubber.STEPS_PER_LISTING))
                .isOne();
        uploadCut(3);
        uploadCut(4);
        assertThat(first.exportCount).isEqualTo(2);

        store.putObject(key, content);
        assertThat(countLossesAfterSteps(scrubber, BackupScrubber.STEPS_PER_RECHECK))
                .isZero();
    }

    @Test
    void scrubFindsLaterDamageOfAnOldObjectWithoutANewBase() throws IOException {
        uploadSecondBases();
        BackupScrubber scrubber = createScrubber();
        assertThat(countLossesAfterSteps(scrubber, 2 * BackupScrubber.STEPS_PER_RECHECK))
                .isZero();

        store.putObject(listKeys("logs").getFirst(), new byte[100]);

        assertThat(countLossesAfterSteps(scrubber, BackupScrubber.STEPS_PER_PASS))
                .isOne();
        uploadCut(4);
        assertThat(first.exportCount).isEqualTo(2);
    }

    @Test
    void scrubIgnoresObjectsThatExpireDuringItsScan() throws IOException {
        BackupScrubber scrubber = createScrubber();
        countLossesAfterSteps(scrubber, 1);
        uploadSecondBases();
        countLossesAfterSteps(scrubber, BackupScrubber.STEPS_PER_LISTING - 1);

        for (int cutNumber = 4; cutNumber <= 9; cutNumber++) {
            replicas.forEach(replica -> replica.advanceTime(ShardUploader.MAX_BASE_AGE));
            uploadCut(cutNumber);
        }

        assertThat(listKeys("bases")).hasSizeLessThan(first.exportCount);
        assertThat(countLossesAfterSteps(scrubber, 2 * BackupScrubber.STEPS_PER_LISTING))
                .isZero();
    }

    @Test
    void requiresClusterIdIfSeveralClustersHaveABackup() throws IOException {
        Instant time = uploadCut(1);
        replaceUploaders("restored");
        uploadCut(2);
        uploadCut(3);

        assertThatThrownBy(() -> findCutNumber(null))
                .hasMessageContainingAll("--source-cluster", "cluster source", "cluster restored");
        assertThatThrownBy(() -> findCutNumber(time)).hasMessageContaining("--source-cluster");
        assertThat(ArchivedCut.findCut(store, "source", time).getCutNumber()).isEqualTo(1);
        assertThat(ArchivedCut.findCut(store, "restored", null).getCutNumber()).isEqualTo(3);
        assertThatThrownBy(() -> ArchivedCut.findCut(store, "other", null))
                .hasMessageContaining("for cluster other, only for [restored, source]");
    }

    @Test
    void omitsArchivedHistoryFromBase() throws IOException {
        assertThat(store.readObject(listKeys("parts").getFirst()))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("state at 1");
        assertThat(store.readObject(listKeys("parts").getLast()))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(" 1");
    }

    @Test
    void defersNextBaseUntilItsHistoryIsArchived() throws IOException {
        first.unarchivedBytes = ShardUploader.MIN_LOG_BYTES_PER_BASE;
        first.appendEntry(new byte[(int) ShardUploader.MIN_LOG_BYTES_PER_BASE + 1000]);
        uploadCut(1);
        assertThat(first.exportCount).isOne();

        first.unarchivedBytes = 0;
        uploadCut(2);
        uploadCut(3);
        assertThat(first.exportCount).isEqualTo(2);
    }

    @Test
    void defersFirstBaseWhileOldHistoryIsBeingArchived() throws IOException {
        replaceUploaders("other");
        first.unarchivedBytes = ShardUploader.MAX_UNARCHIVED_BYTES + 1;
        uploadCut(1);
        assertThat(first.exportCount).isOne();

        first.unarchivedBytes = 0;
        uploadCut(2);
        assertThat(first.exportCount).isEqualTo(2);
    }

    @Test
    void listsClustersThatHaveDifferentKeys() throws IOException {
        ObjectStore unencrypted = store;
        store = new EncryptedObjectStore(
                store, Files.writeString(directory.resolve("keys"), KeyRing.generateKeyLine()));
        replaceUploaders("other");
        uploadCut(1);

        assertThatThrownBy(() -> ArchivedCut.findCut(unencrypted, null, null))
                .hasMessageContainingAll("--source-cluster", "cluster source", "cluster other");
    }

    @Test
    void uploadsNothingWithoutOwnership() throws IOException {
        first.owner = false;
        uploadCut(1);

        assertThat(listKeys("logs")).isEmpty();
    }

    private static List<Object> describeEntry(LogEntry entry) {
        return List.of(entry.term(), entry.index(), entry.timeMillis(), ByteBuffer.wrap(entry.payload()));
    }

    private void uploadSecondBases() throws IOException {
        uploadCut(1);
        replicas.forEach(replica -> replica.advanceTime(ShardUploader.MAX_BASE_AGE));
        uploadCut(2);
        uploadCut(3);
    }

    private BackupScrubber createScrubber() {
        return new BackupScrubber(new BackupObjects(store, "source", 0), uploaders.getFirst()::reportLoss, _ -> {});
    }

    private int countLossesAfterSteps(BackupScrubber scrubber, int stepCount) throws IOException {
        for (int step = 0; step < stepCount; step++) {
            scrubber.runStep(first.getEntries().getLast().timeMillis() - RETENTION.toMillis());
        }
        return scrubber.getLostObjectCount();
    }

    private void runOutage(int cutNumber) throws IOException {
        Files.move(directory.resolve("archive"), directory.resolve("unavailable"));
        Files.createFile(directory.resolve("archive"));
        appendCut(cutNumber);
        assertThatThrownBy(this::uploadShards).isInstanceOf(IOException.class);
        Files.move(directory.resolve("unavailable"), directory.resolve("archive"), StandardCopyOption.REPLACE_EXISTING);
    }

    private void replaceUploaders(String clusterId) {
        var description =
                new BackupManifest(BackupManifest.FORMAT_VERSION, clusterId, "0", 1, "", configuration, Map.of());
        uploaders.clear();
        for (int shard = 0; shard < replicas.size(); shard++) {
            var objects = new BackupObjects(store, clusterId, shard);
            uploaders.add(new ShardUploader(
                    objects,
                    replicas.get(shard),
                    description,
                    new BaseHistoryMonitor(objects, base -> {
                        if (objects.shard() == 0 && lacksHistory.test(base)) {
                            throw new ObjectNotFoundException("history");
                        }
                    }),
                    base -> replicas.get(objects.shard()).formerEndPagesByIndex.get(base.index()),
                    Duration.ZERO,
                    _ -> {}));
        }
    }

    private Instant appendCut(int cutNumber) {
        first.appendCut(cutNumber);
        return replicas.getLast().appendCut(cutNumber);
    }

    private Instant uploadCut(int cutNumber) throws IOException {
        Instant time = appendCut(cutNumber);
        uploadShards();
        return time;
    }

    private void uploadShards() throws IOException {
        for (ShardUploader uploader : uploaders) {
            uploader.uploadLog();
            uploader.uploadBase(RETENTION);
            try {
                uploader.checkHistory();
            } catch (ObjectNotFoundException error) {
                assertThat(error).hasMessageContaining("history is missing");
            }
            uploader.uploadLog();
        }
    }

    private long findCutNumber(Instant time) throws IOException {
        return ArchivedCut.findCut(store, null, time).getCutNumber();
    }

    private List<String> listKeys(String kind) throws IOException {
        return store.listObjects("backup/" + kind + "/source/shard-0/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }
}
