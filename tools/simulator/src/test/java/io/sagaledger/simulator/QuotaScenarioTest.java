package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Whether a pool runs out before the last waiting shard depends on the accounts' shards, so each test sends several batches. */
class QuotaScenarioTest {
    private static final int BATCH_SIZE = 100;
    private static final int BATCH_COUNT = 15;

    private final Scenario scenario =
            new Scenario(1, new ClusterConfig(1, 20, 2, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));

    @Test
    void admitsBatchesOfAccountsThatFillTheQuota() {
        assertAdmitsExactlyTheQuota(QuotaScenarioTest::createAccount);
    }

    @Test
    void admitsBatchesOfHoldsThatFillTheQuota() {
        setQuotas(Quotas.NONE);
        long payee = BATCH_SIZE * BATCH_COUNT + 2;
        assertThat(listErrors(1, payee, QuotaScenarioTest::createAccount)).isEmpty();

        assertAdmitsExactlyTheQuota(payer -> scenario.createHold(payer, payee, 1, 3_600_000));
    }

    @Test
    void admitsConcurrentGroupsWhoseLegsFillTheQuota() {
        setQuotas(new Quotas(Quotas.UNLIMITED, BATCH_SIZE));
        long payee = BATCH_SIZE + 1;
        assertThat(listErrors(1, payee, QuotaScenarioTest::createAccount)).isEmpty();
        int participantId = ((Response.Account) scenario.executeRequest("s1n1", createAccount(1))).participantId();
        int legCount = 5;

        assertThat(listErrors(
                        0,
                        BATCH_SIZE / legCount - 1,
                        group -> new CreateTransferGroup(
                                "key" + group,
                                IntStream.range(0, legCount)
                                        .mapToObj(index -> new GroupLeg(
                                                index, 1 + group * legCount + index, payee, 1, "EUR", participantId))
                                        .toList(),
                                10_000,
                                null,
                                Metadata.of(Map.of()))))
                .isEmpty();
    }

    private void assertAdmitsExactlyTheQuota(LongFunction<Request> requestFactory) {
        for (long quota = BATCH_SIZE; quota <= BATCH_SIZE * BATCH_COUNT; quota += BATCH_SIZE) {
            setQuotas(new Quotas(quota, quota));
            assertThat(listErrors(quota - BATCH_SIZE + 1, quota, requestFactory))
                    .as("quota=%d", quota)
                    .isEmpty();
            assertThat(listErrors(quota + 1, quota + 1, requestFactory)).containsExactly(ErrorCode.QUOTA_EXCEEDED);
        }
    }

    /** Submits the requests of the accounts from {@code firstAccount} to {@code lastAccount} concurrently. */
    private List<ErrorCode> listErrors(long firstAccount, long lastAccount, LongFunction<Request> requestFactory) {
        List<Operation> operations = LongStream.rangeClosed(firstAccount, lastAccount)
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
