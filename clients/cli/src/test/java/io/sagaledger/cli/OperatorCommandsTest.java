package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.LocalCluster;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Commands that an operator repeats, mistypes or gives only in part. */
@Timeout(180)
class OperatorCommandsTest {
    private LocalCluster cluster;
    private SagaledgerClient client;

    @BeforeEach
    void connectToCluster() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        client = SharedCluster.createClient();
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void keepsAnOmittedQuota() {
        client.putParticipant("partial-quotas", null).join();
        runCommand(0, "participant quotas partial-quotas --accounts 1 --open-sagas 2 --aliases 3");

        runCommand(0, "participant quotas partial-quotas --accounts 0");
        runCommand(0, "participant quotas partial-quotas --open-sagas unlimited");

        assertThat(client.listParticipants().join())
                .filteredOn(participant -> participant.name().equals("partial-quotas"))
                .extracting(Participant.Summary::quotas)
                .containsExactly(new Participant.Quotas(0L, null, 3L));
    }

    @Test
    void answersAKeyedQuotaRetryAfterAnotherQuotaHasChanged() {
        client.putParticipant("retried-quotas", null).join();
        runCommand(0, "participant quotas retried-quotas --accounts 50 --key retried-quotas");
        runCommand(0, "participant quotas retried-quotas --aliases 0");

        runCommand(0, "participant quotas retried-quotas --accounts 50 --key retried-quotas");
        runCommand(1, "participant quotas retried-quotas --accounts 51 --key retried-quotas");
    }

    @Test
    @ExpectedToFail(value = "F1004", withExceptions = MultipleFailuresError.class)
    void answersAKeyedQuotaRetryAfterItsOwnAndAnotherQuotaHaveChanged() {
        client.putParticipant("replaced-quotas", null).join();
        String command = "participant quotas replaced-quotas --accounts 50 --key replaced-quotas";
        runCommand(0, command);
        runCommand(0, "participant quotas replaced-quotas --accounts 60 --aliases 0");

        assertAll(() -> runCommand(0, command));
    }

    @Test
    void booksARepeatedSettlementOnce() {
        client.putParticipant("repeated-payout", null).join();

        for (int attempt = 0; attempt < 2; attempt++) {
            runCommand(0, "settlement book repeated-payout MUR --amount -300 --window 1");
            runCommand(2, "settlement book repeated-payout MUR --amount -300");
        }

        assertThat(client.listSettlements("repeated-payout", 10, null).join().settlements())
                .hasSize(1);
    }

    @Test
    void exportsSettlementsOnlyOnceTheirRangeHasEnded(@TempDir Path directory) {
        client.putParticipant("late-settlement", null).join();
        String command =
                "export --type settlements --participant late-settlement --output " + directory.resolve("file.csv");
        runCommand(0, command);
        Instant end = Instant.now().plusMillis(1_500);

        runCommand(0, command + " --to " + end);

        assertThat(Instant.parse(client.bookSettlement("late-settlement", "key", "MUR", null, 1)
                        .join()
                        .time()))
                .isAfterOrEqualTo(end);
    }

    @Test
    void setsAFeeOnlyInAKnownCurrency() {
        String command = "fee put QFE --basis-points 0 --fixed ";
        runCommand(1, command + 1);

        runCommand(0, "currency register QFE");
        runCommand(0, command + 1);
        runCommand(0, "currency unregister QFE");
        runCommand(0, command + 0);
    }

    private void runCommand(int expectedExitCode, String command) {
        CommandOutput.captureOutput(expectedExitCode, (command + " --cluster=" + cluster.getDirectory()).split(" "));
    }
}
