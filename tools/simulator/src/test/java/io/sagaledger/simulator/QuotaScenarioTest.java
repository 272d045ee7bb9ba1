package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QuotaScenarioTest {
    private static final int QUOTA = 100;

    private final Scenario scenario =
            new Scenario(1, new ClusterConfig(1, 40, 2, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));

    @Test
    void admitsABatchOfAccountsThatEqualsTheQuota() {
        setQuotas(new Quotas(QUOTA, Quotas.UNLIMITED));

        assertAdmitsExactlyTheQuota(QuotaScenarioTest::createAccount);
    }

    @Test
    void admitsABatchOfHoldsThatEqualsTheQuota() {
        setQuotas(new Quotas(Quotas.UNLIMITED, QUOTA));
        long payee = QUOTA + 2;
        assertThat(listErrors(payee, QuotaScenarioTest::createAccount)).isEmpty();

        assertAdmitsExactlyTheQuota(payer -> scenario.createHold(payer, payee, 1, 60_000));
    }

    private void assertAdmitsExactlyTheQuota(LongFunction<Request> requestFactory) {
        assertThat(listErrors(QUOTA, requestFactory)).isEmpty();
        assertThat(scenario.awaitError(scenario.submitRequest("s1n1", requestFactory.apply(QUOTA + 1))))
                .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    }

    /** Submits the requests of the accounts from 1 to {@code lastAccount} concurrently. */
    private List<ErrorCode> listErrors(long lastAccount, LongFunction<Request> requestFactory) {
        List<Operation> operations = LongStream.rangeClosed(1, lastAccount)
                .mapToObj(account -> scenario.submitRequest("s1n1", requestFactory.apply(account)))
                .toList();
        return operations.stream()
                .map(scenario::awaitResponse)
                .filter(Response.Problem.class::isInstance)
                .map(response -> ((Response.Problem) response).code())
                .toList();
    }

    private void setQuotas(Quotas quotas) {
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.ofAbsent(), Patch.of(quotas), "secret"));
    }

    private static Request createAccount(long id) {
        return new CreateAccount(id, "EUR", "bank", 10, Limits.NONE);
    }
}
