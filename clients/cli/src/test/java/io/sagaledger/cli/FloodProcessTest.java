package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.workload.HttpApi;
import io.sagaledger.checker.workload.RunawayBank;
import io.sagaledger.checker.workload.RunawayBank.Flood;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Floods nodes that have 61 replicas and a heap of 256 MiB each, while another participant pays. */
@Timeout(300)
class FloodProcessTest {
    private static final int PAYER_COUNT = 120;
    private static final int OTHER_PAYER = 1;

    private static LocalCluster cluster;
    private static HttpApi api;
    private static SagaledgerClient operator;
    private static SagaledgerClient otherBank;
    private static long lastAccount = OTHER_PAYER;

    private RunawayBank bank;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.createTemporary(new ClusterOptions(1, 60, NetworkProfile.NONE));
        cluster.addNodeJavaOptions(List.of("-Xmx256m", "-Xmn32m", "-XX:ActiveProcessorCount=2"));
        cluster.startNodes();
        api = new HttpApi(cluster.readClusterFile());
        ClientConfig config = cluster.readClusterFile().createClientConfig();
        operator = new SagaledgerClient(config);
        operator.putParticipant("other").join();
        otherBank = new SagaledgerClient(new ClientConfig(
                config.nodes(), operator.createToken("other").join().token()));
        otherBank.createAccount(new NewAccount(OTHER_PAYER, "EUR", 0)).join();
        operator.deposit(OTHER_PAYER, "funds", 1_000_000).join();
    }

    @AfterEach
    void stopFloods() throws InterruptedException {
        bank.stopFloods();
    }

    @AfterAll
    static void stopCluster() {
        otherBank.close();
        operator.close();
        api.close();
        cluster.close();
    }

    @Test
    void nodesSurviveAFloodAndRestartWithWhatTheyAdmitted() throws Exception {
        bank = new RunawayBank(api, PAYER_COUNT);
        bank.startFloods(Collections.nCopies(6, Flood.CREATE_HOLD).toArray(Flood[]::new));
        bank.startFloods(Flood.CREATE_ACCOUNT, Flood.CREATE_ACCOUNT);
        payUntil(() -> isMostlyRefused(Flood.CREATE_HOLD) && isMostlyRefused(Flood.CREATE_ACCOUNT));
        bank.stopFloods();
        bank.startFloods(Collections.nCopies(10, Flood.LIST_HOLDS).toArray(Flood[]::new));
        payUntil(() -> bank.getSuccessCount(Flood.LIST_HOLDS) > 300);
        bank.stopFloods();
        assertNodesRun();
        long holdCount = bank.verifyOpenHolds();

        cluster.getFaults().killNodes(List.of("s1", "s2"));
        cluster.getFaults().wipeNodes(List.of("s2"));
        cluster.startNodes();
        // The restarted and the copied replicas are now needed for a majority.
        cluster.getFaults().killNodes(List.of("s4", "s5"));

        assertThat(bank.verifyOpenHolds()).isEqualTo(holdCount);
        cluster.startNodes();
        bank.releaseHolds();
        assertThat(operator.getAudit(true).join().inFlight()).isZero();
        assertNodesRun();
    }

    @Test
    void quotasHoldUnderAFloodAndAReleaseEndsEveryHold() throws Exception {
        bank = new RunawayBank(api, PAYER_COUNT);
        bank.putQuotas(Map.of("accounts", PAYER_COUNT + 100, "open_sagas", 300));
        bank.startFloods(Flood.CREATE_HOLD, Flood.CREATE_HOLD, Flood.CREATE_ACCOUNT, Flood.CREATE_ACCOUNT);
        payUntil(() -> bank.getErrorCount(Flood.CREATE_HOLD, "quota_exceeded") > 1_000
                && bank.getErrorCount(Flood.CREATE_ACCOUNT, "quota_exceeded") > 1_000);
        bank.stopFloods();

        assertThat(bank.getSuccessCount(Flood.CREATE_ACCOUNT)).isBetween(1L, 100L);
        assertThat(bank.verifyOpenHolds()).isBetween(1L, 300L);
        bank.releaseHolds();
    }

    private boolean isMostlyRefused(Flood flood) {
        return bank.getErrorCount(flood, "capacity_exceeded") > bank.getSuccessCount(flood) / 2;
    }

    /** Each payment goes to a new account, so the other participant needs room for both, on one shard after another. */
    private static void payUntil(BooleanSupplier condition) throws Exception {
        do {
            assertNodesRun();
            long payee = otherBank
                    .createAccount(new NewAccount(++lastAccount, "EUR", 0))
                    .join()
                    .id();
            assertThat(otherBank
                            .createTransfer(new NewTransfer("to-" + payee, OTHER_PAYER, payee, 1))
                            .join()
                            .state())
                    .isEqualTo(Transfer.State.COMPLETED);
            assertThat(otherBank
                            .createTransfer(new NewTransfer("back", payee, OTHER_PAYER, 1))
                            .join()
                            .state())
                    .isEqualTo(Transfer.State.COMPLETED);
        } while (!condition.getAsBoolean());
    }

    private static void assertNodesRun() throws Exception {
        assertThat(cluster.getNodes()).allMatch(cluster::isRunning);
    }
}
