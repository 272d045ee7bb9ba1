package io.sagaledger.cli;

import static io.sagaledger.cli.ExportFiles.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.FeeSchedule;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExportCommandTest {
    private static final String BANK = "export-bank";
    private static final String OTHER_BANK = "export-other";
    private static final long PAYER = 65_000;
    private static final long PAYEE = 65_001;
    private static final int BULK_COUNT = 3_000;
    private static final String REFERENCE = "=1+1,\"ü\"\n";

    private static LocalCluster cluster;
    private static SagaledgerClient client;
    private static Transfer payment;
    private static ExportFiles files;

    @BeforeAll
    static void createHistory(@TempDir Path directory) throws Exception {
        cluster = SharedCluster.getReadyCluster();
        client = SharedCluster.createClient();
        files = new ExportFiles(cluster.getDirectory(), directory);
        client.putParticipant(BANK).join();
        client.putParticipant(OTHER_BANK).join();
        client.putFee(new FeeSchedule("MAD", 2, 0)).join();
        client.createAccount(new NewAccount(PAYER, "MAD", BANK, 100_000, null)).join();
        client.createAccount(new NewAccount(PAYEE, "MAD", OTHER_BANK, 0, null)).join();
        IntStream.range(0, BULK_COUNT)
                .mapToObj(index -> client.createTransfer(new NewTransfer("bulk-" + index, PAYER, PAYEE, 1, null, null)))
                .toList()
                .forEach(CompletableFuture::join);
        client.createTransfer(new NewTransfer("declined", PAYER, PAYEE, 1_000_000, null, null))
                .join();
        payment = client.createTransfer(
                        new NewTransfer("007", PAYER, PAYEE, 500, null, REFERENCE).withMetadata(Map.of("order", "7")))
                .join();
    }

    @AfterAll
    static void closeClient() {
        client.close();
    }

    @Test
    void refusesAnEmptyParticipantInsteadOfExportingEveryBank() {
        assertThat(files.runExport("unset.csv", "--participant=")).isEqualTo(2);
        assertThat(files.outputDirectory().resolve("unset.csv")).doesNotExist();
    }

    @Test
    void reconcilesTheBalancesOfEachParticipant() throws Exception {
        files.assertReconciled(client, BANK);
        files.assertReconciled(client, OTHER_BANK);
        assertThat(queryRows("SELECT count(*), count(key), count(reason) FROM "
                        + files.exportTable("payee.parquet", "--participant=" + OTHER_BANK)))
                .containsExactly((BULK_COUNT + 1) + "|0|0");
    }

    @Test
    void keepsUsersTextAsTextInBothFormats() throws Exception {
        String condition = " WHERE id = '" + payment.id() + "'";
        String columns = "SELECT key, reference, metadata, epoch_ms(ended_at) FROM ";
        String suffix = REFERENCE + "|{\"order\":\"7\"}|"
                + Instant.parse(payment.steps().getLast().time()).toEpochMilli();

        assertThat(queryRows(columns + files.exportTable("text.parquet", "--account=" + PAYER) + condition))
                .containsExactly("007|" + suffix);
        assertThat(queryRows(columns + files.exportTable("text.csv", "--account=" + PAYER) + condition))
                .containsExactly("'007|'" + suffix);
    }

    @Test
    void continuesTheBalancesAtATimeWithTheStatementFromThatTime() throws Exception {
        String time = payment.steps().getFirst().time();

        assertThat(queryRows("SELECT sequence, balance FROM "
                        + files.exportTable("start.csv", "--type=balances", "--participant=" + BANK, "--to=" + time)))
                .containsExactly("6001|91000");
        for (String selection : List.of("--account=" + PAYER, "--participant=" + BANK)) {
            assertThat(queryRows("SELECT sequence, type, balance, counterparty, fee, reference FROM "
                            + files.exportTable(
                                    "statement.parquet", "--type=entries", "--details", selection, "--from=" + time)))
                    .containsExactlyInAnyOrder(
                            "6002|hold|90498|65001|2|" + REFERENCE, "6003|settle|90498|65001|2|" + REFERENCE);
        }
        assertThat(queryRows("SELECT count(DISTINCT sequence), count(counterparty) FROM "
                        + files.exportTable("earlier.parquet", "--type=entries", "--account=" + PAYER, "--to=" + time)))
                .containsExactly("6001|6000");
    }

    @Test
    void failsOverFromAPausedNode() throws Exception {
        cluster.getFaults().pauseNodes(List.of("s1"));
        try {
            assertThat(queryRows("SELECT count(*), count(DISTINCT id) FROM "
                            + files.exportTable("failover.parquet", "--participant=" + BANK, "--retry-timeout-s=60")))
                    .containsExactly("3003|3003");
        } finally {
            cluster.getFaults().resumeNodes(List.of("s1"));
            cluster.waitUntilReady(List.of("s1"));
        }
    }

    @Test
    void leavesThePreviousFileAfterAFailure(@TempDir Path directory) throws Exception {
        Path output = Files.writeString(directory.resolve("kept.csv"), "previous");

        assertThat(new ExportFiles(cluster.getDirectory(), directory)
                        .runExport("kept.csv", "--participant=export-unknown"))
                .isEqualTo(1);

        assertThat(output).hasContent("previous");
        assertThat(directory.toFile().list()).containsExactly("kept.csv");
    }
}
