package io.sagaledger.cli;

import static io.sagaledger.cli.ExportFiles.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.AuditLogPage;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.Window;
import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Settlement windows through the commands and the Java client, against real nodes. */
@Timeout(180)
class WindowProcessTest {
    private static final long PAYER = 66_000;
    private static final long PAYEE = 66_001;

    /** Exceeds a page of the audit log, as the load during a slow close does. */
    private static final int MIN_PAYMENT_COUNT = 300;

    @Test
    void closesWindowsUnderLoadWhoseTotalsEqualTheirExports(@TempDir Path directory) throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        var files = new ExportFiles(cluster.getDirectory(), directory);
        try (SagaledgerClient client = SharedCluster.createClient()) {
            client.putParticipant("window-north").join();
            client.putParticipant("window-south").join();
            client.createAccount(new NewAccount(PAYER, "TND", "window-north", 1_000_000, null))
                    .join();
            client.createAccount(new NewAccount(PAYEE, "TND", "window-south", 0, null))
                    .join();
            int id = client.listWindows(1, null).join().windows().getFirst().id();
            String cursor = client.listEvents("now", 1, false).join().cursor();
            Transfer first = client.createTransfer(new NewTransfer("first", PAYER, PAYEE, 500))
                    .join();
            List<CompletableFuture<Transfer>> payments = new ArrayList<>();
            CompletableFuture<Window> close = client.closeWindow(id);
            while (!close.isDone() || payments.size() < MIN_PAYMENT_COUNT) {
                payments.add(client.createTransfer(new NewTransfer("load-" + payments.size(), PAYER, PAYEE, 1)));
                Thread.sleep(1);
            }
            long count = payments.stream()
                    .filter(payment -> payment.join().window() == id)
                    .count();
            Transfer last = client.createTransfer(new NewTransfer("last", PAYER, PAYEE, 7))
                    .join();

            assertThat(List.of(first.window(), last.window())).containsExactly(id, id + 1);
            assertThat(client.listEvents(cursor, 1_000, false).join().transfers())
                    .filteredOn(event -> event.id().equals(first.id()))
                    .extracting(Transfer::window)
                    .containsExactly(id);
            assertThat(client.listEntries(PAYEE, 1, null)
                            .join()
                            .entries()
                            .getFirst()
                            .window())
                    .isEqualTo(id + 1);
            assertThat(client.closeWindow(id).join()).isEqualTo(close.join());
            assertThat(runCommand(cluster, 0, "window get %d --participant window-north".formatted(id)))
                    .containsPattern("%d +closed .* no".formatted(id))
                    .containsPattern("window-north +TND +%1$d +0 +-%1$d +0 +%2$d +0".formatted(500 + count, 1 + count))
                    .doesNotContain("window-south");
            String expected = "%d|%d|%d".formatted(500 + count, 1 + count, id);
            assertThat(queryRows("SELECT sum(captured_amount), count(*), max(\"window\") FROM "
                            + files.exportTable("transfers.parquet", "--participant=window-south", "--window=" + id)))
                    .containsExactly(expected);
            assertThat(queryRows("SELECT sum(amount), count(*), max(\"window\") FROM "
                            + files.exportTable(
                                    "entries.csv", "--type=entries", "--participant=window-south", "--window=" + id)))
                    .containsExactly(expected);
            assertThat(AuditRecords.readAllRecords(client))
                    .filteredOn(record -> record.target().equals("windows/" + id))
                    .extracting(AuditLogPage.Entry::action)
                    .containsExactly("close_window");

            assertThat(runCommand(cluster, 0, "window close " + (id + 1))).contains("window-south");
            assertThat(runCommand(cluster, 0, "window list --limit 2"))
                    .containsPattern("%d +open".formatted(id + 2))
                    .contains("--cursor=" + id);
            assertThat(runCommand(cluster, 1, "window close --json " + (id + 3)))
                    .contains("window_not_found");
            assertThat(files.runExport("missing.csv", "--window=" + (id + 3))).isEqualTo(1);
            assertThat(files.runExport("balances.csv", "--type=balances", "--window=" + id))
                    .isEqualTo(2);
        }
    }

    private static String runCommand(LocalCluster cluster, int expectedExitCode, String command) {
        return CommandOutput.captureOutput(
                expectedExitCode, (command + " --cluster=" + cluster.getDirectory()).split(" "));
    }
}
