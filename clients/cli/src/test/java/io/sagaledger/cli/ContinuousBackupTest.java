package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.cli.backup.RestoreCommand;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.FileTrees;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.server.backup.continuous.ArchiveReencryption;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import io.sagaledger.storage.archive.CatalogCopy;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import picocli.CommandLine;

/** Loses a site and then the archive for a while, both under load, loses the whole cluster, and restores from the archive alone. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContinuousBackupTest {
    private static final int SHARD_COUNT = 5;
    private static final int ACCOUNT_COUNT = 20;
    private static final int SENDER_COUNT = 160;
    private static final long OPENING_BALANCE = 1_000_000;
    private static final long AMOUNT = 10;

    /** Fills a history block in every shard, so that the bases have history. */
    private static final int TRANSFERS_BEFORE_ARCHIVING = 2_000;

    private static final int LOCAL_HISTORY_SECONDS = 12;
    private static final ClusterOptions RESTORED_OPTIONS = new ClusterOptions(1, SHARD_COUNT, NetworkProfile.NONE);
    private static final List<String> SURVIVING_SITES = List.of("s2", "s3", "s4", "s5");

    private record Acknowledgement(NewTransfer request, Instant submitTime, Transfer result, Instant resultTime) {}

    private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
    private volatile boolean loadStopped;
    private TestArchive archive;
    private Path formerDirectory;
    private LocalCluster restored;
    private SagaledgerClient client;
    private Instant timeInOutage;
    private List<Path> objectsOfSource;
    private String signingSecret;

    @BeforeAll
    @Timeout(400)
    void runFaultsAndRestoreCluster(@TempDir Path directory) throws Exception {
        // WAN delays keep messages in the channels at each cut.
        try (LocalCluster source = LocalCluster.create(
                directory.resolve("source"), new ClusterOptions(1, SHARD_COUNT, NetworkProfile.WAN))) {
            archive = new TestArchive(directory, source);
            source.setLocalHistorySeconds(LOCAL_HISTORY_SECONDS);
            source.startNodes();
            formerDirectory = directory.resolve("former");
            useFormerArchive(source, formerDirectory);
            runUnderLoad(source);
            source.getFaults().killNodes(SURVIVING_SITES);
        }
        archive.setAvailable(true);
        objectsOfSource = FileTrees.listTree(archive.getObjectDirectory());
        restored = LocalCluster.createFromBackup(
                directory.resolve("restored"), RESTORED_OPTIONS, archive.getRestoreOptions());
        client = startCluster(restored);
    }

    @AfterAll
    void stopCluster() {
        client.close();
        restored.close();
    }

    private static void useFormerArchive(LocalCluster source, Path directory) throws Exception {
        ApiCaller operator = createOperator(source);
        operator.getResult("PUT /v1/retention", null, "{'archive_url':'file://%s'}".formatted(directory));
        waitUntil(() ->
                readMetric(List.of(operator), "backup_uploaded_bytes_total").sum() > 0);
    }

    private static ApiCaller createOperator(LocalCluster cluster) throws IOException {
        return new ApiCaller(
                cluster.getNodes().stream().map(node -> node.url()).toList(),
                cluster.readClusterFile().getOperatorToken());
    }

    private void runUnderLoad(LocalCluster source) throws Exception {
        try (var sourceClient = new SagaledgerClient(source.readClusterFile().createClientConfig());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            awaitAll(LongStream.rangeClosed(1, ACCOUNT_COUNT)
                    .mapToObj(id -> sourceClient.createAccount(new NewAccount(id, "EUR", OPENING_BALANCE))));
            var senders = LongStream.range(0, SENDER_COUNT)
                    .mapToObj(sender -> CompletableFuture.runAsync(() -> sendTransfers(sourceClient, sender), executor))
                    .toList();
            try {
                waitUntil(() -> acknowledgements.size() >= TRANSFERS_BEFORE_ARCHIVING);
                runFaults(source);
                // The newest cut must be one under load.
                archive.setAvailable(false);
            } finally {
                loadStopped = true;
            }
            senders.forEach(CompletableFuture::join);
        }
    }

    private void runFaults(LocalCluster source) throws Exception {
        List<ApiCaller> survivors = new ArrayList<>();
        for (var node : source.resolveTargets(SURVIVING_SITES)) {
            survivors.add(
                    new ApiCaller(List.of(node.url()), source.readClusterFile().getOperatorToken()));
        }
        // The file delays the first bases until they can refer to archived history.
        Path blockingFile = Files.createFile(archive.getObjectDirectory().resolve("backup"));
        archive.enableArchiving(survivors.getFirst());
        waitUntil(() -> readMetric(survivors, "archived_history_bytes").allMatch(byteCount -> byteCount > 0));
        Files.delete(blockingFile);
        archive.waitForCut();
        signingSecret = survivors
                .getFirst()
                .getResult("PUT /v1/participants/bank", null, "{}")
                .get("signing_secret")
                .asText();

        runWithoutArchiveAccess(source.getDirectory().resolve("s2n1/archive.key"), survivors);

        // This site owns the control shard, which requests the cuts.
        source.getFaults().killNodes(List.of("s1"));
        archive.waitForCut();

        archive.setAvailable(false);
        int countBeforeOutage = acknowledgements.size();
        waitUntil(() -> readMetric(survivors, "backup_age_seconds").anyMatch(age -> Double.isFinite(age) && age > 4));
        timeInOutage = Instant.now();
        waitUntil(() -> readMetric(survivors, "backup_failures_total").sum() > 0);
        waitUntil(() -> acknowledgements.size() > countBeforeOutage + 2 * SENDER_COUNT);
        archive.setAvailable(true);
        archive.waitForCut();
        waitUntil(() -> readMetric(survivors, "backup_age_seconds").allMatch(age -> age < 3));
    }

    /** Without its key file, one owner can neither read nor write the archive. */
    private void runWithoutArchiveAccess(Path keyFile, List<ApiCaller> nodes) throws Exception {
        Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved.key"));
        Instant minCutTime = Instant.now().plusSeconds(2);
        List<String> earlierKeys = archive.listKeys();

        await().atMost(Duration.ofSeconds(60))
                .until(() -> archive.readCutTime(null).isAfter(minCutTime));
        await().atMost(Duration.ofSeconds(60)).until(() -> countShardsWithNewSegment(earlierKeys) == SHARD_COUNT);
        waitUntil(() -> readMetric(nodes, "backup_age_seconds").allMatch(age -> age < 3));
        Files.move(movedFile, keyFile);
    }

    private long countShardsWithNewSegment(List<String> earlierKeys) throws IOException {
        return archive.listKeys().stream()
                .filter(key -> key.matches(".*/history/[0-4]/.*pages") && !earlierKeys.contains(key))
                .map(key -> key.substring(0, key.lastIndexOf('/')))
                .distinct()
                .count();
    }

    private void sendTransfers(SagaledgerClient sourceClient, long sender) {
        long payer = 1 + sender % ACCOUNT_COUNT;
        for (int index = 0; !loadStopped; index++) {
            var request = new NewTransfer(
                            sender + "-" + index,
                            payer,
                            1 + (payer + index % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT,
                            AMOUNT)
                    .withTimeout(Duration.ofSeconds(25));
            Instant submitTime = Instant.now();
            acknowledgements.add(new Acknowledgement(
                    request, submitTime, sourceClient.createTransfer(request).join(), Instant.now()));
        }
    }

    @Test
    void restoresEveryTransferAcknowledgedBeforeTheNewestCut() throws Exception {
        Instant cutTime = archive.readCutTime(null);
        assertThat(cutTime).isAfter(timeInOutage);
        assertStateAtCut(client, cutTime);
    }

    /** Runs last and stops the other restored cluster, because two cores cannot run ten nodes. */
    @Test
    @Order(Integer.MAX_VALUE)
    void restoresToTimeWithinTheOutage(@TempDir Path directory) throws Exception {
        restored.close();
        try (LocalCluster earlier = LocalCluster.createFromBackup(
                        directory.resolve("earlier"),
                        RESTORED_OPTIONS,
                        archive.getRestoreOptions("--time=" + timeInOutage));
                SagaledgerClient earlierClient = startCluster(earlier)) {
            assertStateAtCut(earlierClient, archive.readCutTime(timeInOutage));
            // Log time is the sites' clocks as they were one network delay ago.
            Instant maxSubmitTime = timeInOutage.plusMillis(500);
            assertThat(findTransfers(
                            earlierClient,
                            acknowledgements.stream()
                                    .filter(each -> each.submitTime().isAfter(maxSubmitTime))))
                    .isNotEmpty()
                    .allMatch(Optional::isEmpty);
        }
    }

    @Test
    void rehearsalAddsOnlyExpiringPinsToTheArchive() throws Exception {
        client.getAudit(true).get();
        assertThat(FileTrees.listTree(archive.getObjectDirectory()))
                .anyMatch(path -> path.toString().contains("-until-"))
                .filteredOn(path -> !path.toString().matches(".*/pins(/[0-9]+(/[0-9]+-until-[0-9]+)?)?"))
                .containsExactlyInAnyOrderElementsOf(objectsOfSource);
        ApiCaller operator = createOperator(restored);
        assertThat(readMetric(List.of(operator), "backup_age_seconds")).containsExactly(0.0);
    }

    @Test
    void storesNoReadableSecret() throws Exception {
        assertThat(objectsOfSource)
                .filteredOn(Files::isRegularFile)
                .isNotEmpty()
                .allSatisfy(file -> {
                    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------");
                    // An upload that was interrupted before its first write leaves an empty temporary file.
                    if (Files.size(file) > 0 || !file.toString().endsWith(".tmp")) {
                        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                                .startsWith("SLCRYPT1")
                                .doesNotContain(signingSecret, "key_hash_seed");
                    }
                });
        assertThatThrownBy(() -> ArchivedCut.findCut(ObjectStore.open(archive.getUrl()), null, null))
                .hasMessageContaining("--key-file");
    }

    @ParameterizedTest
    @CsvSource({"backup/bases,''", "backup/parts,checkpoint-0", "backup/logs,''"})
    void namesDamagedOrMissingObject(String kind, String suffix, @TempDir Path directory) throws Exception {
        Path copy = directory.resolve("copy");
        FileTrees.copyTree(archive.getObjectDirectory(), copy);
        copyFormerHistory(copy);
        // Without encryption, only the objects' own checksums find the damage.
        Path keyFile = Files.writeString(directory.resolve("keys"), "none\n" + archive.readKeys());
        assertThat(Main.executeCommand("archive", "reencrypt", "--archive=file://" + copy, "--key-file=" + keyFile))
                .isZero();
        deleteEarlierBases(copy);
        List<Path> objects = FileTrees.listTree(copy.resolve(kind)).stream()
                .filter(path -> path.toString().matches(".*/shard-2/(.*/)?[0-9]{13}-.*" + suffix))
                .sorted()
                .toList();
        // The first log object can precede the base, and nothing refers to the last one.
        Path object = objects.get(objects.size() / 2);
        Path target = directory.resolve("target");
        RestoreCommand restore =
                CommandLine.populateCommand(new RestoreCommand(), "--archive=file://" + copy, "--directory=" + target);

        byte[] content = Files.readAllBytes(object);
        content[content.length / 2] ^= 1;
        Files.write(object, content);
        assertThatThrownBy(restore::call).hasMessageContaining(object + " is damaged");

        Files.delete(object);
        assertThatThrownBy(restore::call).hasMessageContaining(object + " is missing");
        assertThat(FileTrees.listTree(target)).isSubsetOf(List.of(target));
    }

    @Test
    void namesDamagedHistoryWithUnexpiredKeys(@TempDir Path directory, @TempDir Path backupDirectory) throws Exception {
        // The last segment that a base omits. An upload that was never logged can have the same pages.
        String prefix = "/history/2/%015d-".formatted(readReleasedPage(2, backupDirectory));
        Map<Path, byte[]> contentsByObject = new TreeMap<>();
        for (Path object : Stream.concat(objectsOfSource.stream(), FileTrees.listTree(formerDirectory).stream())
                .toList()) {
            if (object.toString().contains(prefix) && object.toString().endsWith(".pages")) {
                contentsByObject.put(object, Files.readAllBytes(object));
            }
        }
        RestoreCommand restore = CommandLine.populateCommand(
                new RestoreCommand(),
                archive.getRestoreOptions("--directory=" + directory).toArray(String[]::new));
        try {
            for (Map.Entry<Path, byte[]> object : contentsByObject.entrySet()) {
                Files.write(object.getKey(), Arrays.copyOf(object.getValue(), object.getValue().length / 2));
            }
            assertThatThrownBy(restore::call)
                    .message()
                    .containsAnyOf(contentsByObject.keySet().stream()
                            .map(object -> object.getFileName() + " is damaged")
                            .toArray(String[]::new));
        } finally {
            for (Map.Entry<Path, byte[]> object : contentsByObject.entrySet()) {
                Files.write(object.getKey(), object.getValue());
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    private long readReleasedPage(int shard, Path backupDirectory) throws IOException {
        try (ObjectStore store = EncryptedObjectStore.open(archive.getUrl(), archive.getKeyFile())) {
            return ArchivedCut.findCut(store, null, null)
                    .writeBackup(backupDirectory, _ -> {})
                    .get(shard)
                    .bounds()
                    .releasedPage();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/history/2/.*pages", "/parts/.*/shard-2/.*checkpoint-0"})
    void reportsNoCutThatLacksAnObject(String pattern, @TempDir Path directory) throws Exception {
        String[] command = {"archive", "status", "--archive=" + archive.getUrl(), archive.getKeyOption()};
        assertThat(Main.executeCommand(command)).isZero();
        List<Path> objects = objectsOfSource.stream()
                .filter(path -> path.toString().matches(".*" + pattern))
                .toList();

        for (Path object : objects) {
            Files.move(object, directory.resolve(object.getFileName()));
        }
        try {
            assertThat(Main.executeCommand(command)).isOne();
        } finally {
            for (Path object : objects) {
                Files.move(directory.resolve(object.getFileName()), object);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"backup/logs/.*/shard-2/.*, 3", "[^/]*/history/2/.*[.]pages, 1000000"})
    void reportsNoCutThatNeedsAnObjectWithARemovedKey(String pattern, int maxObjectCount, @TempDir Path directory)
            throws Exception {
        Path copy = directory.resolve("copy");
        FileTrees.copyTree(archive.getObjectDirectory(), copy);
        copyFormerHistory(copy);
        String newKey = KeyRing.generateKeyLine();
        Path keyFile = Files.writeString(directory.resolve("keys"), newKey + archive.readKeys());
        new ArchiveReencryption("file://" + copy, keyFile).reencryptObjects(_ -> {});
        Files.writeString(keyFile, newKey);
        String[] command = {"archive", "status", "--archive=file://" + copy, "--key-file=" + keyFile};
        assertThat(Main.executeCommand(command)).isZero();
        List<String> keys =
                archive.listKeys().stream().filter(key -> key.matches(pattern)).toList();

        // A single one may overlap the object of another uploader.
        int startIndex = Math.max(0, keys.size() / 2 - maxObjectCount / 2);
        for (String key : keys.subList(startIndex, Math.min(keys.size(), startIndex + maxObjectCount))) {
            Files.copy(
                    archive.getObjectDirectory().resolve(key), copy.resolve(key), StandardCopyOption.REPLACE_EXISTING);
        }

        assertThat(Main.executeCommand(command)).isOne();
    }

    @Test
    void reencryptsNoForeignFile(@TempDir Path directory) throws Exception {
        Path copy = directory.resolve("copy");
        FileTrees.copyTree(archive.getObjectDirectory(), copy);
        copyFormerHistory(copy);
        Path foreignFile =
                Files.writeString(Files.createDirectory(copy.resolve("full")).resolve("manifest.json"), "{}");
        Path numericFile = Files.writeString(
                Files.createDirectories(copy.resolve("inventory/nodes")).resolve("12"), "rack");
        String newKey = KeyRing.generateKeyLine();
        Path keyFile = Files.writeString(directory.resolve("keys"), newKey + archive.readKeys() + "none\n");

        assertThat(Main.executeCommand("archive", "reencrypt", "--archive=file://" + copy, "--key-file=" + keyFile))
                .isZero();

        assertThat(foreignFile).hasBinaryContent("{}".getBytes(StandardCharsets.UTF_8));
        assertThat(numericFile).hasBinaryContent("rack".getBytes(StandardCharsets.UTF_8));
        Files.writeString(keyFile, newKey);
        new ArchiveReencryption("file://" + copy, keyFile).reencryptObjects(_ -> {});
        assertThat(Main.executeCommand("archive", "status", "--archive=file://" + copy, "--key-file=" + keyFile))
                .isZero();
    }

    /** To the copy, which lacks the history, the original is a former archive. */
    @Test
    void requiresOldKeysWhileAFormerArchiveHasHistoryUnderThem(@TempDir Path directory) throws Exception {
        Path copy = Files.createDirectory(directory.resolve("copy"));
        FileTrees.copyTree(archive.getObjectDirectory().resolve("backup"), copy.resolve("backup"));
        copyFormerHistory(copy);
        Path keyFile = Files.writeString(directory.resolve("keys"), archive.readKeys());
        var reencryption = new ArchiveReencryption("file://" + copy, keyFile);
        reencryption.reencryptObjects(_ -> {});

        Files.writeString(keyFile, KeyRing.generateKeyLine() + archive.readKeys());

        assertThatThrownBy(() -> reencryption.reencryptObjects(_ -> {}))
                .hasMessageContainingAll("keep the old keys", archive.getUrl());
        archive.setAvailable(false);
        try {
            assertThatThrownBy(() -> reencryption.reencryptObjects(_ -> {}))
                    .hasMessageContainingAll("keep the old keys", archive.getUrl());
        } finally {
            archive.setAvailable(true);
        }
    }

    @Test
    void requiresOldKeysForAnArchiveThatWasUsedAfterTheNewestBase(@TempDir Path directory) throws Exception {
        assertThat(reencryptAfterReturn(directory, true))
                .hasMessageContainingAll(
                        "keep the old keys", directory.resolve("between").toString());
    }

    @Test
    @ExpectedToFail(value = "F18", withExceptions = MultipleFailuresError.class)
    void requiresOldKeysAlthoughNoNodeHasReachedTheArchiveSinceTheReturn(@TempDir Path directory) throws Exception {
        Throwable error = reencryptAfterReturn(directory, false);

        assertAll(() -> assertThat(error).hasMessageContaining("keep the old keys"));
    }

    /** Returns the error of a rotation, or null, while an archive that no base names has history under another key. */
    private Throwable reencryptAfterReturn(Path directory, boolean nodesReachArchive) throws IOException {
        Path copy = Files.createDirectory(directory.resolve("copy"));
        FileTrees.copyTree(archive.getObjectDirectory().resolve("backup"), copy.resolve("backup"));
        copyFormerHistory(copy);
        Path keyFile = Files.writeString(directory.resolve("keys"), archive.readKeys() + "none\n");
        String betweenUrl = "file://" + directory.resolve("between");
        try (ObjectStore store = EncryptedObjectStore.open("file://" + copy, keyFile);
                ObjectStore between = ObjectStore.open(betweenUrl)) {
            String clusterId = ArchivedCut.findCut(store, null, null).getClusterId();
            between.putObject(clusterId + "/history/0/000000000099999-99998-0-1-1.pages", new byte[1]);
            if (nodesReachArchive) {
                List<ArchiveLocation> locations = List.of(new ArchiveLocation(betweenUrl, clusterId));
                new CatalogCopy(store, clusterId, 0)
                        .writeCatalog(new ArchiveCatalog(
                                Integer.MAX_VALUE, ArchiveCatalog.EMPTY.bounds(), locations, List.of(), 0, null));
            }
        }
        return catchThrowable(() -> new ArchiveReencryption("file://" + copy, keyFile).reencryptObjects(_ -> {}));
    }

    /** If the uploader of shard 2 changes during the first upload, the shard has two bases, and a restore can use either. */
    private static void deleteEarlierBases(Path objectDirectory) throws IOException {
        List<Path> objects = FileTrees.listTree(objectDirectory).stream()
                .filter(path -> path.toString().matches(".*/backup/(bases|parts)/[^/]*/shard-2/[0-9]{13}-.*"))
                .toList();
        String newestBase = objects.stream()
                .filter(path -> path.toString().contains("/backup/bases/"))
                .map(path -> path.getFileName().toString())
                .max(String::compareTo)
                .orElseThrow();
        for (Path object : objects) {
            if (!object.getFileName().toString().startsWith(newestBase)) {
                Files.delete(object);
            }
        }
    }

    /** Retires the former archive, whose history {@code archive reencrypt} would otherwise report. */
    private void copyFormerHistory(Path target) throws IOException {
        for (Path file : FileTrees.listTree(formerDirectory)) {
            Path key = formerDirectory.relativize(file);
            if (Files.isRegularFile(file) && key.toString().contains("/history/")) {
                Files.createDirectories(target.resolve(key).getParent());
                Files.copy(file, target.resolve(key));
            }
        }
    }

    private void assertStateAtCut(SagaledgerClient restoredClient, Instant cutTime) throws Exception {
        waitUntil(() -> restoredClient.getAudit(false).get().inFlight() == 0);
        List<Acknowledgement> beforeCut = acknowledgements.stream()
                .filter(each -> each.resultTime().isBefore(cutTime))
                .toList();
        assertThat(beforeCut).hasSizeGreaterThan(TRANSFERS_BEFORE_ARCHIVING);
        assertThat(awaitAll(beforeCut.stream().map(each -> restoredClient.createTransfer(each.request()))))
                .isEqualTo(beforeCut.stream().map(Acknowledgement::result).toList());

        Map<Long, Long> changes = new TreeMap<>();
        findTransfers(restoredClient, acknowledgements.stream()).stream()
                .flatMap(Optional::stream)
                .filter(transfer -> transfer.state() == Transfer.State.COMPLETED)
                .forEach(transfer -> {
                    changes.merge(transfer.payer(), -AMOUNT, Long::sum);
                    changes.merge(transfer.payee(), AMOUNT, Long::sum);
                });
        assertThat(changes)
                .hasSize(ACCOUNT_COUNT)
                .allSatisfy((id, change) -> assertThat(
                                restoredClient.getAccount(id).join().balance())
                        .isEqualTo(OPENING_BALANCE + change));
        assertThat(restoredClient.getAudit(true).get().conservesMoney()).isTrue();
    }

    private static List<Optional<Transfer>> findTransfers(
            SagaledgerClient restoredClient, Stream<Acknowledgement> originals) {
        return awaitAll(originals
                .map(Acknowledgement::request)
                .map(request -> restoredClient
                        .getTransferByKey(request.payer(), request.key())
                        .thenApply(Optional::of)
                        .exceptionally(error -> {
                            assertThat(error).hasMessageContaining("transfer_not_found");
                            return Optional.empty();
                        })));
    }

    private static SagaledgerClient startCluster(LocalCluster cluster) throws Exception {
        cluster.startNodes();
        return new SagaledgerClient(cluster.readClusterFile().createClientConfig());
    }

    private static DoubleStream readMetric(List<ApiCaller> nodes, String name) throws Exception {
        List<String> lines = new ArrayList<>();
        for (ApiCaller node : nodes) {
            node.readText("/metrics").lines().forEach(lines::add);
        }
        return lines.stream()
                .filter(line -> line.startsWith("sagaledger_" + name))
                .mapToDouble(line ->
                        Double.parseDouble(line.substring(line.lastIndexOf(' ')).replace("+Inf", "Infinity")));
    }

    private static <T> List<T> awaitAll(Stream<CompletableFuture<T>> futures) {
        return futures.toList().stream().map(CompletableFuture::join).toList();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
