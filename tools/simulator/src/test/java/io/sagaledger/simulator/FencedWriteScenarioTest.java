package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.simulator.history.Operation;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FencedWriteScenarioTest {
    @Test
    void keepsFreezeAfterATakeoverDespiteARetryAndALateWrite() {
        try (var scenario = new Scenario(1)) {
            long account = scenario.createAccount(0);
            var reopen = new UpdateAccount(account, AccountStatus.OPEN, null);
            long firstDeadlineMillis = computeDeadlineMillis(scenario, account, "first");
            scenario.executeRequest("s1n1", new FencedWrite(reopen, firstDeadlineMillis, "key"));
            scenario.isolateNodes("s1n1");
            scenario.runFor(TimeUnit.MILLISECONDS.toNanos(FencedWrite.TIMEOUT_MILLIS));
            scenario.executeRequest("s2n1", new UpdateAccount(account, AccountStatus.FROZEN, null));

            var retry = new FencedWrite(reopen, computeDeadlineMillis(scenario, account, "second"), "key");
            assertThat(scenario.executeRequest("s2n1", retry)).isInstanceOf(Response.Account.class);
            scenario.healCluster();
            assertThat(scenario.awaitError(
                            scenario.submitRequest("s1n1", new FencedWrite(reopen, firstDeadlineMillis, null))))
                    .isEqualTo(ErrorCode.NO_QUORUM);

            assertThat(((Response.Account) scenario.executeRequest("s1n1", new GetAccount(account, true))).status())
                    .isEqualTo(AccountStatus.FROZEN);
        }
    }

    @ParameterizedTest
    @CsvSource({"s2n1, s5n1", "s5n1, s2n1", "s3n1, s4n1", "s4n1, s3n1"})
    void appliesTheUpdatesThatWaitForATakeoverInTheOrderOfTheirArrival(String firstNode, String secondNode) {
        try (var scenario = new Scenario(1)) {
            long account = scenario.createAccount(0);
            long deadlineMillis = computeDeadlineMillis(scenario, account, "first");
            var reopen = new UpdateAccount(account, AccountStatus.OPEN, null);
            scenario.isolateNodes("s1n1");

            Operation first = scenario.submitRequest(firstNode, new FencedWrite(reopen, deadlineMillis, null));
            scenario.runFor(TimeUnit.MILLISECONDS.toNanos(500));
            Operation second = scenario.submitRequest(secondNode, new FencedWrite(reopen, deadlineMillis + 500, "key"));

            assertThat(scenario.awaitResponse(first)).isInstanceOf(Response.Account.class);
            assertThat(scenario.awaitResponse(second)).isInstanceOf(Response.Account.class);
        }
    }

    @Test
    void appliesAnUpdateWhoseDeadlineIsShortlyAfterATakeover() {
        try (var scenario = new Scenario(1)) {
            long account = scenario.createAccount(0);
            long startMillis = computeDeadlineMillis(scenario, account, "first") - FencedWrite.TIMEOUT_MILLIS;
            long startNanos = scenario.cluster.getScheduler().getNowNanos();
            long epoch = scenario.getStatus("s2n1", 0).epoch();
            scenario.isolateNodes("s1n1");
            scenario.runUntil(
                    () -> scenario.getStatus("s2n1", 0).epoch() > epoch
                            && scenario.getStatus("s2n1", 0).ownerSite() != NodeIds.NONE,
                    Scenario.TIMEOUT_NANOS);
            long nowMillis = startMillis
                    + TimeUnit.NANOSECONDS.toMillis(
                            scenario.cluster.getScheduler().getNowNanos() - startNanos);
            var update = new FencedWrite(new UpdateAccount(account, AccountStatus.OPEN, null), nowMillis + 500, null);

            assertThat(scenario.awaitResponse(scenario.submitRequest("s2n1", update)))
                    .isInstanceOf(Response.Account.class);
        }
    }

    /** Reads the log time from a new deposit. */
    private static long computeDeadlineMillis(Scenario scenario, long account, String key) {
        return scenario.executeTransfer("s2n1", new Deposit(account, key, 1))
                        .steps()
                        .getLast()
                        .timeMillis()
                + FencedWrite.TIMEOUT_MILLIS;
    }
}
