package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.OperatorToken;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.storage.file.Checksums;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;

/** Alerts, dashboard queries and the console, against five node processes and a real Prometheus. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MonitoringProcessTest {
    private static final int SHARD_COUNT = 2;
    private static final long ISSUED_AMOUNT = 12_500;
    private static final String MISMATCH_ALERT = "ALERTS{alertname='SagaledgerAuditMismatch', alertstate='firing'}";

    private final Queue<Long> signatureErrorsSeconds = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastPayer = new AtomicLong(100);
    private HttpServer failingEndpoint;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private SagaledgerClient client;

    private PrometheusServer prometheus;

    @BeforeAll
    void startProcesses() throws Exception {
        failingEndpoint =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String signature = exchange.getRequestHeaders().getFirst("Sagaledger-Signature");
                    long timeSeconds = Long.parseLong(signature.substring("t=".length(), signature.indexOf(',')));
                    signatureErrorsSeconds.add(
                            Math.abs(timeSeconds - Instant.now().getEpochSecond()));
                    exchange.sendResponseHeaders(500, -1);
                    exchange.close();
                });
        failingEndpoint.start();
        cluster = LocalCluster.createTemporary(new ClusterOptions(1, SHARD_COUNT, NetworkProfile.NONE, 0, true));
        Files.writeString(cluster.getConfigFile(), "tuning: {audit_interval_s: 1}\n", StandardOpenOption.APPEND);
        cluster.enableClockOffsets();
        cluster.startNodes();
        client = new SagaledgerClient(cluster.readClusterFile().createClientConfig());
        prometheus = new PrometheusServer(
                cluster,
                client.createOperatorToken("prometheus", OperatorToken.Role.METRICS)
                        .join()
                        .token());
        client.createAccount(new NewAccount(1, "EUR", ISSUED_AMOUNT)).join();
        client.createAccount(new NewAccount(2, "NZD", 0)).join();
        client.putParticipant(
                        "bank",
                        "http://127.0.0.1:" + failingEndpoint.getAddress().getPort())
                .join();
    }

    @AfterAll
    void stopServers() {
        failingEndpoint.stop(0);
        if (prometheus != null) {
            prometheus.close();
        }
    }

    @Test
    void everyDashboardQueryReturnsANumber() throws Exception {
        List<String> queries = new ObjectMapper()
                .readTree(Path.of("../../deploy/grafana-dashboard.json").toFile())
                .findValuesAsText("expr");
        prometheus.waitForSeries("count(up == 1) == 5");
        client.createTransfer(new NewTransfer("expiring", createPayer(), 2, 1).withTimeout(Duration.ofSeconds(4)))
                .join();

        assertThat(queries).isNotEmpty();
        // The comparison excludes NaN.
        queries.forEach(
                query -> prometheus.waitForSeries("(%s) > -Inf".formatted(query.replace("$__rate_interval", "5m"))));
    }

    @Test
    void ownerWithAFastClockReportsNoStuckSagaAndSignsWithTheMajorityTime() throws Exception {
        long payer = createPayer();
        String id = client.startTransfer(new NewTransfer("approving", payer, 2, 1).withTimeout(Duration.ofSeconds(25)))
                .join()
                .id();
        List<String> ownerSite =
                List.of(client.getTransfer(id).join().steps().getFirst().site());

        cluster.setClockOffset(ownerSite, Duration.ofHours(1));
        try {
            prometheus.waitForSeries(
                    "(sagaledger_clock_error_seconds > 3000) and on (instance) sagaledger_sagas_approving > 0");
            signatureErrorsSeconds.clear();
            client.createTransfer(new NewTransfer("signed", payer, 2, 1).withTimeout(Duration.ofSeconds(2)))
                    .join();
            await().until(() -> !signatureErrorsSeconds.isEmpty());

            assertThat(prometheus.runQuery("ALERTS{alertname=~'SagaledgerSagaStuck|SagaledgerHoldOverdue'}"))
                    .isEmpty();
            assertThat(signatureErrorsSeconds).allMatch(errorSeconds -> errorSeconds < 60);
        } finally {
            cluster.setClockOffset(ownerSite, Duration.ZERO);
        }
    }

    @Test
    void reportsAMismatchAtOneSiteUntilThatSiteIsRebuilt() throws Exception {
        List<String> site = List.of("s5");
        Path dataDirectory = cluster.getDirectory().resolve("s5n1/data");
        await().atMost(Duration.ofMinutes(1)).until(() -> findCheckpointWithTotal(dataDirectory) != null);
        cluster.getFaults().killNodes(site);
        incrementIssuedTotal(findCheckpointWithTotal(dataDirectory));
        cluster.startNodes();

        prometheus.waitForSeries("count(%s) == 1".formatted(MISMATCH_ALERT));
        try (Browser browser = new Browser()) {
            browser.openPage(cluster.getNodes().getLast().url() + "/console");
            browser.findElement("#token").sendKeys(cluster.readClusterFile().getOperatorToken(), Keys.ENTER);
            browser.waitForText("#audit", "Mismatch");
            browser.findElement("#deep-audit").sendKeys(Keys.ENTER);
            browser.waitForText("#deep-audit-result", "Mismatch.* UTC.*IssuedEUR 125.01DifferenceEUR \u22120.01");

            cluster.getFaults().killNodes(site);
            cluster.getFaults().wipeNodes(site);
            cluster.startNodes();
            browser.waitForText("#audit", "Money is conserved");
        }
        prometheus.waitForSeries("count(up == 1) == 5 and on () absent(%s)".formatted(MISMATCH_ALERT));
    }

    /** Returns a new account whose transfers wait for {@code failingEndpoint}. */
    private long createPayer() {
        return client.createAccount(new NewAccount(lastPayer.incrementAndGet(), "NZD", "bank", 100, null))
                .join()
                .id();
    }

    private static Path findCheckpointWithTotal(Path dataDirectory) throws IOException {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Path file = dataDirectory.resolve("shard-" + shard, "checkpoint");
            if (Files.exists(file) && findTotalOffset(Files.readAllBytes(file)) >= 0) {
                return file;
            }
        }
        return null;
    }

    private static int findTotalOffset(byte[] checkpoint) {
        return new String(checkpoint, ISO_8859_1).indexOf(new String(encodeTotal(ISSUED_AMOUNT), ISO_8859_1));
    }

    private static byte[] encodeTotal(long issuedAmount) {
        ByteWriter writer = new ByteWriter();
        writer.writeString("EUR");
        writer.writeSignedVarLong(issuedAmount);
        return writer.toByteArray();
    }

    /** Has the effect of a memory error before the checkpoint was written, so the chunk's checksum remains valid. */
    private static void incrementIssuedTotal(Path checkpoint) throws IOException {
        byte[] content = Files.readAllBytes(checkpoint);
        int totalOffset = findTotalOffset(content);
        int chunkOffset;
        int checksumOffset = -Checksums.BYTES;
        do {
            chunkOffset = checksumOffset + Checksums.BYTES;
            checksumOffset = chunkOffset + Integer.BYTES + LittleEndian.getInt(content, chunkOffset);
        } while (checksumOffset < totalOffset);
        int chunkBytes = checksumOffset - chunkOffset;
        int saltMask = LittleEndian.getInt(content, checksumOffset)
                ^ Checksums.computeChecksum(0, content, chunkOffset, chunkBytes);
        byte[] total = encodeTotal(ISSUED_AMOUNT + 1);
        System.arraycopy(total, 0, content, totalOffset, total.length);
        LittleEndian.putInt(
                content, checksumOffset, saltMask ^ Checksums.computeChecksum(0, content, chunkOffset, chunkBytes));
        Files.write(checkpoint, content);
    }
}
