package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sagaledger.client.AuditLogPage;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.OperatorToken;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuditLogProcessTest {
    private static final int ACCOUNT_COUNT = 1_500;

    @Test
    void recordsEveryWriteAndBackupWithoutSecretsAcrossARestart(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(new ClusterOptions(1, 7, NetworkProfile.NONE));
                var client = new SagaledgerClient(cluster.readClusterFile().createClientConfig())) {
            String clusterOption = "--cluster=" + cluster.getDirectory();
            String token = client.createOperatorToken("on-call", OperatorToken.Role.ADMIN)
                    .get()
                    .token();
            var admin = new ApiCaller(List.of(cluster.getNodes().getFirst().url()), token);
            String signingSecret = client.putParticipant("bank", "http://127.0.0.1:1/?password=url-secret")
                    .get()
                    .signingSecret();
            String bankToken = client.createToken("bank").get().token();
            LongStream.rangeClosed(1, ACCOUNT_COUNT)
                    .mapToObj(id -> client.createAccount(new NewAccount(id, "EUR", 5)))
                    .toList()
                    .forEach(CompletableFuture::join);
            admin.getResult("POST /v1/accounts/1/deposits", "large", "{'amount':9000000000}");
            admin.getResult("PATCH /v1/accounts/2", "freeze", "{'status':'frozen'}");
            admin.getResult("PUT /v1/fees/EUR", "fee", "{'fixed':1,'basis_points':2}");
            admin.getResult("PUT /v1/cluster/drains/s5", null, "");
            admin.getResult("DELETE /v1/cluster/drains/s5", null, "");
            admin.getResult("POST /v1/cluster/local/force-recovery", null, "{'accept_data_loss':true}");
            CommandOutput.captureOutput(0, "backup", "--output=" + directory.resolve("backup"), clusterOption);
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(CommandOutput.captureOutput(0, "audit", "log", clusterOption))
                            .containsPattern("on-call +force_recovery"));
            cluster.stopProcesses();
            cluster.startNodes();

            List<AuditLogPage.Entry> records = AuditRecords.readAllRecords(client);

            assertThat(records)
                    .extracting(record -> Instant.parse(record.time()))
                    .isSortedAccordingTo(Comparator.reverseOrder());
            assertThat(records.stream()
                            .filter(record -> record.action().equals("create_account"))
                            .map(AuditLogPage.Entry::target)
                            .distinct())
                    .hasSize(ACCOUNT_COUNT);
            assertThat(records.stream()
                            .map(record -> "%s %s %s %s"
                                    .formatted(record.actor(), record.action(), record.target(), record.details())))
                    .containsOnlyOnce(
                            "on-call deposit accounts/1 {key=large, amount=9000000000}",
                            "on-call update_account accounts/2 {status=frozen}",
                            "on-call put_fee fees/EUR {basis_points=2, fixed=1}",
                            "init put_participant participants/bank {approval_url=set}")
                    .contains(
                            "init create_operator_token operators/on-call {role=admin}",
                            "init create_token participants/bank {}",
                            "on-call drain cluster {target=s5}",
                            "on-call undrain cluster {target=s5}")
                    .anyMatch(line -> line.startsWith("init backup backup {cut="));
            assertThat(records.toString()).doesNotContain(token, bankToken, signingSecret, "url-secret");
            for (String cursor : List.of("!", "AAAA", "CAAAAAAAAAAA")) {
                assertThat(admin.getErrorCode("GET /v1/audit-log?cursor=" + cursor, null, ""))
                        .as(cursor)
                        .isEqualTo("invalid_request");
            }
        }
    }
}
