package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.Account;
import io.sagaledger.client.Alias;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.NewTransferGroup;
import io.sagaledger.client.OperatorToken;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.Window;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.FileTrees;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.ClusterRestorer;
import io.sagaledger.server.config.ApprovalHosts;
import io.sagaledger.server.config.ConfigLoader;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up five node processes under load, and checks the cluster that is restored from that backup. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BackupTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int SHARD_COUNT = 5;
    private static final int ACCOUNT_COUNT = 20;
    private static final int SENDERS_PER_PAYER = 4;
    /** Fills a history block in every shard. Fewer records would all be in the checkpoints. */
    private static final int TRANSFERS_BEFORE_BACKUP = 1_500;

    private static final long APPROVED_PAYER = 100;
    private static final long OPENING_BALANCE = 1_000_000;
    private static final long AMOUNT = 10;
    private static final long FEE = 1;
    private static final long CAP = 500;
    private static final long PAY_IN = 30;
    private static final long ALIAS_ACCOUNT = 300;
    private static final long TRANSACTION_PAYER = 310;
    private static final Alias.Name IBAN = Alias.Name.ofIban("DE89 3704 0044 0532 0130 00");
    private static final long SPLIT_PAYER = 200;
    private static final List<Long> SPLIT_PAYEES = List.of(201L, 202L, 203L, 204L, 205L);
    private static final int SPLIT_SENDER_COUNT = 16;

    private final Queue<NewTransfer> submitted = new ConcurrentLinkedQueue<>();
    private final Queue<Transfer> acknowledged = new ConcurrentLinkedQueue<>();
    private volatile String verdict = "pending";
    private volatile boolean loadStopped;
    private HttpServer approvalEndpoint;
    private LocalCluster cluster;
    private SagaledgerClient client;
    private ApiCaller operator;
    private Path backupDirectory;
    private NodeConfig sourceConfig;
    private List<Transfer> acknowledgedBeforeBackup;
    private Transfer approvingHold;
    private Window closedWindow;
    private Alias alias;
    private Transfer transaction;
    private JsonNode participants;
    private JsonNode fees;
    private String participantToken;
    private String sourceAdminToken;
    private String cursorBeforeBackup;
    private String cursorAfterBackup;
    private long lastSourceEpoch;

    @BeforeAll
    @Timeout(400)
    void backUpAndRestoreCluster(@TempDir Path directory) throws Exception {
        backupDirectory = directory.resolve("backup");
        startApprovalEndpoint();
        // WAN delays keep messages in the channels at the cut.
        LocalCluster source = LocalCluster.create(
                directory.resolve("source"), new ClusterOptions(1, SHARD_COUNT, NetworkProfile.WAN));
        Files.writeString(
                source.getConfigFile(),
                Files.readString(source.getConfigFile()).replaceFirst("worker_threads: \\d+", "worker_threads: 3")
                        + """
                retention_hours: 720
                approval_hosts: any
                witness_directory: ../witnesses
                limits:
                  max_body_bytes: 70000
                tuning: {audit_interval_s: 45}
                """);
        sourceConfig = ConfigLoader.loadConfig(source.getConfigFile(), 0, null);
        startCluster(source);
        createContent();
        sourceAdminToken = client.createOperatorToken("root", OperatorToken.Role.ADMIN)
                .get()
                .token();
        cursorBeforeBackup = readCurrentCursor();
        submitted.add(new NewTransfer("first-window", 1, 2, AMOUNT));
        client.createTransfer(submitted.element()).get();
        closedWindow = client.closeWindow(1).get();
        backUpUnderLoad();
        client.createTransfer(new NewTransfer("after-backup", 1, 2, AMOUNT)).get();
        cursorAfterBackup = readCurrentCursor();
        lastSourceEpoch = listEpochs().max().orElseThrow();
        client.close();
        cluster.close();

        LocalCluster restored = LocalCluster.createFromBackup(
                directory.resolve("restored"),
                new ClusterOptions(1, SHARD_COUNT, NetworkProfile.NONE),
                backupDirectory);
        // Node directories that are moved to their own hosts start without a witness.
        restored.getFaults().deleteWitnesses(List.of("s1", "s2", "s3", "s4", "s5"));
        verdict = "approved";
        startCluster(restored);
        waitUntil(() -> client.getAudit(false).get().inFlight() == 1);
    }

    @AfterAll
    void stopCluster() {
        approvalEndpoint.stop(0);
        cluster.close();
        client.close();
    }

    @Test
    void backupAndClusterFilesAreOnlyAccessibleToTheirOwner() throws Exception {
        List<Path> roots = new ArrayList<>(List.of(
                backupDirectory, cluster.getConfigFile(), cluster.getDirectory().resolve("cluster.json")));
        cluster.getNodes().forEach(node -> roots.add(node.dataDirectory()));
        // A running node could delete a file between the listing and the check.
        List<String> sites = List.of("s1", "s2", "s3", "s4", "s5");
        cluster.getFaults().pauseNodes(sites);
        try {
            for (Path root : roots) {
                assertThat(FileTrees.listTree(root))
                        .allSatisfy(
                                path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                                        .as("mode of %s", path)
                                        .endsWith("------"));
            }
        } finally {
            cluster.getFaults().resumeNodes(sites);
        }
    }

    @Test
    void keepsTheClosedWindowAndMarksTheOpenOne(@TempDir Path directory) throws Exception {
        assertThat(client.getWindow(1, null).get()).isEqualTo(closedWindow);

        Window restored = client.closeWindow(2).get();

        assertThat(client.listWindows(3, null).get().windows())
                .extracting(Window::recovered)
                .containsExactly(true, true, false);
        client.closeWindow(4).get();
        assertThat(client.listWindows(5, null).get().windows())
                .extracting(Window::recovered)
                .containsExactly(false, true, true, true, false);
        String export = new ExportFiles(cluster.getDirectory(), directory).exportTable("window.csv", "--window=2");
        assertThat(ExportFiles.queryRows(
                        "SELECT count(*) FROM %s WHERE payer IS NOT NULL AND payee IS NOT NULL".formatted(export)))
                .containsExactly(Long.toString(restored.positions().stream()
                        .mapToLong(Window.Position::sentCount)
                        .sum()));
    }

    /** The hold of {@code bank} has reserved its amount since before the backup. */
    @Test
    void keepsTheCapWithItsExposureAndSettlements() throws Exception {
        assertThat(client.bookSettlement("bank", "pay-in", "EUR", null, PAY_IN).get())
                .isEqualTo(client.listSettlements("bank", 1, null)
                        .get()
                        .settlements()
                        .getFirst());
        long headroom = CAP + PAY_IN - AMOUNT;
        assertThat(client.getCap("bank", "EUR").get().headroom()).isEqualTo(headroom);
        String route = "POST /v1/participants/bank/settlements";
        assertThat(operator.getErrorCode(route, "excess", "{'currency':'EUR','amount':" + -(headroom + 1) + "}"))
                .isEqualTo("net_debit_cap_exceeded");
        client.bookSettlement("bank", "payout", "EUR", null, -headroom).get();
        client.bookSettlement("bank", "second-pay-in", "EUR", null, headroom).get();
    }

    @Test
    void keepsTheClaimsOfTransactionIds() throws Exception {
        client.createAccount(new NewAccount(TRANSACTION_PAYER + 1, "CHF", 0)).get();

        assertThat(client.createTransfer(createTransaction(TRANSACTION_PAYER + 1))
                        .get()
                        .reason())
                .isEqualTo("duplicate_transaction");
        assertThat(client.getTransferByTransactionId(null, "TX-1").get()).isEqualTo(transaction);
    }

    private static NewTransfer createTransaction(long payer) {
        return new NewTransfer("", payer, ALIAS_ACCOUNT, AMOUNT).withTransactionId("TX-1");
    }

    @Test
    void keepsTheAliasesAndTheKeyOfTheirHashes() throws Exception {
        client.createAccount(new NewAccount(ALIAS_ACCOUNT + 1, "CHF", 0)).get();
        assertThat(client.lookupAlias(IBAN).get()).isEqualTo(alias);
        Transfer payment = client.createTransfer(new NewTransfer("by-iban", ALIAS_ACCOUNT + 1, IBAN, AMOUNT))
                .get();
        assertThat(payment.payee()).isEqualTo(ALIAS_ACCOUNT);
        assertThat(payment.reason()).isEqualTo("insufficient_funds");
        assertThat(client.deleteAlias(IBAN).get().account()).isNull();
    }

    @Test
    void discardsTheOperatorTokensOfTheSourceCluster() throws Exception {
        assertThat(client.listOperatorTokens().get())
                .containsExactly(new OperatorToken(1, "init", OperatorToken.Role.ADMIN));
        assertThat(new ApiCaller(operator.urls(), sourceAdminToken).getErrorCode("GET /v1/accounts/1", null, ""))
                .isEqualTo("unauthorized");
    }

    @Test
    void appliesEachTransferAtTheCutExactlyOnce() throws Exception {
        long[] expectedBalances = new long[ACCOUNT_COUNT + 1];
        Arrays.fill(expectedBalances, OPENING_BALANCE);
        for (NewTransfer transfer : submitted) {
            JsonNode found = operator.getBody(
                    "GET /v1/transfers?payer=" + transfer.payer() + "&key=" + transfer.key(), null, "");
            if (!found.path("code").asText().equals("transfer_not_found")) {
                assertThat(found.path("state").asText()).isEqualTo("completed");
                expectedBalances[(int) transfer.payer()] -= AMOUNT + FEE;
                expectedBalances[(int) transfer.payee()] += AMOUNT;
            }
        }
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            Account account = client.getAccount(id).get();
            assertThat(account.balance()).isEqualTo(expectedBalances[id]);
            assertThat(account.held()).isZero();
            assertThat(listEntrySequences(id).reversed())
                    .isEqualTo(LongStream.rangeClosed(1, account.sequence())
                            .boxed()
                            .toList());
        }
        assertThat(client.getAudit(true).get().conservesMoney()).isTrue();
    }

    @Test
    void appliesAllLegsOrNoneOfEachGroupAtTheCut() throws Exception {
        long share = client.getAccount(SPLIT_PAYEES.getFirst()).get().balance();

        assertThat(share).isPositive();
        assertThat(client.getAccounts(SPLIT_PAYEES).get())
                .extracting(Account::balance)
                .containsOnly(share);
        assertThat(client.getAccount(SPLIT_PAYER).get().balance())
                .isEqualTo(OPENING_BALANCE - share * SPLIT_PAYEES.size());
    }

    @Test
    void answersRetriesWithTheOriginalTransfers() throws Exception {
        for (Transfer original : acknowledgedBeforeBackup) {
            var retry = new NewTransfer(original.key(), original.payer(), original.payee(), AMOUNT);
            assertThat(client.createTransfer(retry).get()).isEqualTo(original);
        }
    }

    @Test
    void resumesApprovalUnderHigherEpoch() throws Exception {
        waitUntil(() -> client.getTransfer(approvingHold.id()).get().state() == Transfer.State.HELD);
        assertThat(client.acceptHold(approvingHold.id()).get().state()).isEqualTo(Transfer.State.COMPLETED);
        assertThat(listEpochs()).isNotEmpty().allMatch(epoch -> epoch > lastSourceEpoch + 1_000_000);

        long laterRestoreEpoch =
                new ClusterRestorer(backupDirectory, Instant.now().plusSeconds(10)).getEpoch();
        assertThat(listEpochs()).allMatch(epoch -> epoch < laterRestoreEpoch);
    }

    @Test
    void refusesOnlyEventCursorsIssuedAfterTheBackup() throws Exception {
        assertThat(readFirstEventLine(cursorBeforeBackup).fieldNames().next()).isIn("cursor", "transfer");
        assertThat(readFirstEventLine(cursorAfterBackup).path("detail").asText())
                .contains("after the backup");
    }

    @Test
    void restrictsApprovalCallsOfLocalRestoreToLoopbackHosts() {
        assertThat(ConfigLoader.loadConfig(cluster.getConfigFile(), 0, null).approvalHosts())
                .isEqualTo(ApprovalHosts.LOOPBACK);
    }

    @Test
    void carriesConfigurationExceptThatOfTheSourceHosts(@TempDir Path directory) throws IOException {
        assertThat(Main.executeCommand(
                        "restore",
                        "--backup=" + backupDirectory,
                        "--directory=" + directory,
                        "--nodes-per-site=1",
                        "--hosts=a.example",
                        "--no-tls"))
                .isZero();

        Path file = directory.resolve("s1n1/sagaledger.yaml");
        NodeConfig restored = ConfigLoader.loadConfig(file, 0, null);
        assertThat(restored)
                .usingRecursiveComparison()
                .comparingOnlyFields("retentionHours", "approvalHosts", "limits", "tuning", "cluster.workerCount")
                .isEqualTo(sourceConfig);
        assertThat(restored.cluster().workerCount()).isEqualTo(3);
        assertThat(restored.peerProxy()).isNull();
        assertThat(restored.witnessDirectory()).isEqualTo(Path.of("/dev/shm"));
        assertThat(file).content().contains("# The source cluster had witness_directory: \"../witnesses\"");
    }

    @Test
    void keepsParticipantsTokensAndFees() throws Exception {
        assertThat(operator.readJson("/v1/participants")).isEqualTo(participants);
        assertThat(operator.readJson("/v1/fees")).isEqualTo(fees);
        try (var participant = new SagaledgerClient(new ClientConfig(operator.urls(), participantToken))) {
            assertThat(participant.getAccount(APPROVED_PAYER).get().balance())
                    .isEqualTo(OPENING_BALANCE - AMOUNT - FEE);
        }
    }

    @Test
    void refusesInvalidBackupRequests() throws Exception {
        assertThat(operator.getBody("PUT /v1/backup/1/6", null, "")
                        .path("field")
                        .asText())
                .isEqualTo("shard");
        assertThat(operator.getBody("PUT /v1/backup/99999999999/0", null, "")
                        .path("field")
                        .asText())
                .isEqualTo("cut");
        assertThat(operator.getBody("PUT /v1/backup/1/0", null, "")
                        .path("detail")
                        .asText())
                .contains("already passed");
        assertThat(operator.getBody("GET /v1/backup/1/0/history/0", null, "")
                        .path("code")
                        .asText())
                .isEqualTo("conflict");
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest.json", "shard-0.history", "shard-5.checkpoint"})
    void refusesDamagedOrMissingFile(String name, @TempDir Path directory) throws Exception {
        copyBackup(directory);
        byte[] content = Files.readAllBytes(directory.resolve(name));
        content[content.length / 2] ^= 1;
        Files.write(directory.resolve(name), content);
        assertThatThrownBy(() -> new ClusterRestorer(directory, Instant.now()))
                .hasMessageContainingAll(name, "is damaged");

        Files.delete(directory.resolve(name));
        assertThatThrownBy(() -> new ClusterRestorer(directory, Instant.now())).hasMessageContaining(name);
        Path target = directory.resolve("target");
        assertThat(Main.executeCommand("restore", "--backup=" + directory, "--directory=" + target))
                .isOne();
        assertThat(target).doesNotExist();
    }

    private void copyBackup(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(backupDirectory)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve(file.getFileName()));
            }
        }
    }

    @Test
    void needsTheKeyFileOnlyForReleasedHistory(@TempDir Path directory) throws Exception {
        Path copy = Files.createDirectory(directory.resolve("backup"));
        copyBackup(copy);
        Path archiveDirectory = directory.resolve("archive");
        var location = new ArchiveLocation(
                "file://" + archiveDirectory, BackupManifest.readFrom(copy).clusterId());
        ArchiveCatalog uploaded = ArchiveCatalog.EMPTY
                .selectLocation(location)
                .addSegment(new ArchivedRange(location, 1, 0, 0, 0, 1, 0, 0))
                .incrementVersion();

        replaceFirstCatalog(copy, uploaded);
        assertThatNoException().isThrownBy(() -> new ClusterRestorer(copy, Instant.now()));
        assertThat(archiveDirectory.resolve(location.clusterId()).resolve("pins"))
                .doesNotExist();

        replaceFirstCatalog(copy, uploaded.withBounds(uploaded.bounds().withReleasedPage(1)));
        assertThatThrownBy(() -> new ClusterRestorer(copy, Instant.now())).hasMessageContaining("--key-file");
    }

    /** Writes {@code catalog} to the checkpoint of shard 0 in the backup in {@code directory}, and updates the manifest. */
    private static void replaceFirstCatalog(Path directory, ArchiveCatalog catalog) throws IOException {
        BackupManifest manifest = BackupManifest.readFrom(directory);
        String name = "shard-0.checkpoint";
        long salt = Directory.computeSalt(NodeStorage.getShardPath(0), manifest.clusterId());
        try (StorageFile file = new LocalFileSystem(directory).openFile(name)) {
            CheckpointMetadata metadata = Checkpoint.open(0, file, salt).metadata();
            ByteWriter footer = new ByteWriter();
            new CheckpointMetadata(metadata.position(), metadata.history().withCatalog(catalog), metadata.stateBytes())
                    .writeTo(footer);
            file.truncate(metadata.stateBytes());
            new ChunkWriter(file, salt, metadata.stateBytes(), StorageSizes.DEFAULT.syncIntervalBytes())
                    .writeFooter(footer);
        }
        var files = new TreeMap<>(manifest.files());
        files.put(name, BackupManifest.FileSummary.computeFor(directory.resolve(name)));
        manifest.withContent(Instant.parse(manifest.startedAt()), files).writeTo(directory);
    }

    @Test
    void refusesClockBeforeTheBackup() {
        assertThatThrownBy(
                        () -> new ClusterRestorer(backupDirectory, Instant.now().minus(Duration.ofDays(1))))
                .hasMessageContaining("correct the clock");
    }

    private void startCluster(LocalCluster created) throws Exception {
        cluster = created;
        cluster.startNodes();
        client = new SagaledgerClient(cluster.readClusterFile().createClientConfig());
        operator = new ApiCaller(
                List.of(cluster.getNodes().getFirst().url()),
                cluster.readClusterFile().getOperatorToken());
    }

    private void startApprovalEndpoint() throws IOException {
        approvalEndpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        approvalEndpoint.createContext("/", exchange -> {
            List<JsonNode> lines = MAPPER.readerFor(JsonNode.class)
                    .<JsonNode>readValues(exchange.getRequestBody())
                    .readAll();
            exchange.sendResponseHeaders(200, 0);
            for (JsonNode line : lines) {
                JsonNode answer = MAPPER.createObjectNode()
                        .put("transfer_id", line.get("transfer_id").asText())
                        .put("verdict", verdict);
                exchange.getResponseBody().write((answer + "\n").getBytes(StandardCharsets.UTF_8));
            }
            exchange.close();
        });
        approvalEndpoint.start();
    }

    private void createContent() throws Exception {
        operator.getResult("PUT /v1/fees/EUR", null, "{'fixed':" + FEE + ",'basis_points':0}");
        operator.getResult(
                "PUT /v1/participants/bank",
                null,
                "{'approval_url':'http://127.0.0.1:"
                        + approvalEndpoint.getAddress().getPort() + "/'}");
        participantToken = operator.getResult("POST /v1/participants/bank/tokens", null, "")
                .get("token")
                .asText();
        operator.getResult(
                "PUT /v1/participants/pulling",
                null,
                "{'delivery':'pull','approves_credits':true,'max_streams':3,'bic':'NORTDEFF','message_format':'iso20022'}");
        operator.getResult("PUT /v1/participants/pulling/availability", null, "{'available':false}");
        client.putCap("bank", "EUR", CAP).get();
        client.bookSettlement("bank", "pay-in", "EUR", null, PAY_IN).get();
        participants = operator.readJson("/v1/participants");
        fees = operator.readJson("/v1/fees");
        LongStream.rangeClosed(1, ACCOUNT_COUNT + 1)
                .mapToObj(id -> client.createAccount(new NewAccount(id, "EUR", OPENING_BALANCE)))
                .toList()
                .forEach(CompletableFuture::join);
        client.createAccount(new NewAccount(APPROVED_PAYER, "EUR", "bank", OPENING_BALANCE, null))
                .get();
        client.createAccount(new NewAccount(ALIAS_ACCOUNT, "CHF", 0)).get();
        alias = client.createAlias(IBAN, ALIAS_ACCOUNT).get();
        client.createAccount(new NewAccount(TRANSACTION_PAYER, "CHF", 0)).get();
        transaction =
                client.createTransfer(createTransaction(TRANSACTION_PAYER)).get();
        client.createAccount(new NewAccount(SPLIT_PAYER, "USD", OPENING_BALANCE))
                .get();
        SPLIT_PAYEES.stream()
                .map(id -> client.createAccount(new NewAccount(id, "USD", 0)))
                .toList()
                .forEach(CompletableFuture::join);
        // The answer waits for the verdict, which only the restored cluster gets.
        var _ = client.createHold(
                new NewTransfer("hold", APPROVED_PAYER, ACCOUNT_COUNT + 1, AMOUNT).withTimeout(Duration.ofHours(1)));
        waitUntil(() -> client.getAccount(APPROVED_PAYER).get().held() > 0);
        approvingHold = client.getTransferByKey(APPROVED_PAYER, "hold").get();
        assertThat(approvingHold.state()).isEqualTo(Transfer.State.APPROVING);
    }

    private void backUpUnderLoad() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var payers = Stream.concat(
                            LongStream.range(0, ACCOUNT_COUNT * SENDERS_PER_PAYER)
                                    .mapToObj(sender ->
                                            executor.submit(() -> sendTransfers(sender, 1 + sender % ACCOUNT_COUNT))),
                            Stream.generate(() -> executor.submit(this::sendSplits))
                                    .limit(SPLIT_SENDER_COUNT))
                    .toList();
            try {
                waitUntil(() -> acknowledged.size() >= TRANSFERS_BEFORE_BACKUP);
                acknowledgedBeforeBackup = List.copyOf(acknowledged);
                // The output is the root of a new volume.
                Files.createDirectories(backupDirectory.resolve("lost+found"), OwnerOnly.DIRECTORY);
                assertThat(Main.executeCommand(
                                "backup", "--cluster=" + cluster.getDirectory(), "--output=" + backupDirectory))
                        .isZero();
            } finally {
                loadStopped = true;
            }
            for (var payer : payers) {
                payer.get();
            }
        }
    }

    private void sendTransfers(long sender, long payer) {
        for (int index = 0; !loadStopped; index++) {
            long payee = 1 + (payer + index % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
            NewTransfer transfer = new NewTransfer("key-" + sender + "-" + index, payer, payee, AMOUNT);
            submitted.add(transfer);
            acknowledged.add(client.createTransfer(transfer).join());
        }
    }

    private void sendSplits() {
        var legs = SPLIT_PAYEES.stream()
                .map(payee -> new NewTransferGroup.Leg(SPLIT_PAYER, payee, AMOUNT))
                .toList();
        while (!loadStopped) {
            client.createTransferGroup(new NewTransferGroup(UUID.randomUUID().toString(), legs))
                    .join();
        }
    }

    private List<Long> listEntrySequences(long account) throws Exception {
        List<Long> sequences = new ArrayList<>();
        String cursor = null;
        do {
            var page = client.listEntries(account, 100, cursor).get();
            page.entries().forEach(entry -> sequences.add(entry.sequence()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return sequences;
    }

    private String readCurrentCursor() throws Exception {
        return readFirstEventLine("now").get("cursor").asText();
    }

    private JsonNode readFirstEventLine(String cursor) throws Exception {
        return operator.getBody("GET /v1/events?follow=false&cursor=" + cursor, null, "");
    }

    private LongStream listEpochs() throws Exception {
        return operator.readJson("/v1/status").findValues("epoch").stream().mapToLong(JsonNode::asLong);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }
}
