package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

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

    /** Reads the log time from a new deposit. */
    private static long computeDeadlineMillis(Scenario scenario, long account, String key) {
        return scenario.executeTransfer("s2n1", new Deposit(account, key, 1))
                        .steps()
                        .getLast()
                        .timeMillis()
                + FencedWrite.TIMEOUT_MILLIS;
    }
}
