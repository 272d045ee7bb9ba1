package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuotaTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 100})
    void admitsExactlyTheQuotaOfAccountsAcrossShards(int quota) {
        TestCluster cluster = new TestCluster();
        Principal bank = cluster.createParticipant("bank", null);
        cluster.createAccount(1_000, "bank", 0);
        setQuotas(cluster, new Quotas(quota, Quotas.UNLIMITED));

        for (long id = 1; id < quota; id++) {
            assertThat(submitUntilAnswered(cluster, bank, createAccount(id))).isInstanceOf(Response.Account.class);
        }

        for (long id = 500; id < 510; id++) {
            assertProblem(submitUntilAnswered(cluster, bank, createAccount(id)), ErrorCode.QUOTA_EXCEEDED);
        }
        assertThat(cluster.submitRequest(bank, createAccount(1_000)))
                .as("a retry")
                .isInstanceOf(Response.Account.class);
        setQuotas(cluster, null);
        assertThat(cluster.submitRequest(bank, createAccount(500))).isInstanceOf(Response.Account.class);
    }

    @Test
    void admitsAnotherSagaOnlyWhenTheOpenOnesAreBelowALoweredQuota() {
        TestCluster cluster = new TestCluster();
        Principal bank = cluster.createParticipant("bank", null);
        cluster.createAccount(PAYER, "bank", 100);
        cluster.createAccount(PAYEE, null, 0);
        setQuotas(cluster, new Quotas(Quotas.UNLIMITED, 100));
        List<TransferId> holds = Stream.of("a", "b", "c")
                .map(key -> ((Response.Transfer) submitUntilAnswered(cluster, bank, createRequest(key, PAYEE, 1, true)))
                        .id())
                .toList();
        cluster.deliverAllMessages();

        setQuotas(cluster, new Quotas(Quotas.UNLIMITED, 2));

        for (TransferId hold : holds.subList(0, 2)) {
            assertProblem(
                    submitUntilAnswered(cluster, bank, createRequest("d", PAYEE, 1, true)), ErrorCode.QUOTA_EXCEEDED);
            cluster.runSaga(new RejectHold(hold));
        }
        assertThat(submitUntilAnswered(cluster, bank, createRequest("d", PAYEE, 1, true)))
                .isInstanceOf(Response.Transfer.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void countsEveryLegOfAGroupUntilTheGroupHasEnded(int secondPayerShard) {
        var fixture = new GroupFixture("http://bank.example/approve");
        TestCluster cluster = fixture.cluster;
        setQuotas(cluster, new Quotas(Quotas.UNLIMITED, 3));
        long[] terms = {PAYERS[0], PAYEES[0], 1, PAYERS[secondPayerShard], PAYEES[1], 1};
        Request secondGroup = fixture.createRequest("second", terms);

        assertThat(submitUntilAnswered(cluster, fixture.bank, fixture.createRequest("first", terms)))
                .isInstanceOf(Response.Transfer.class);
        assertProblem(submitUntilAnswered(cluster, fixture.bank, secondGroup), ErrorCode.QUOTA_EXCEEDED);
        assertThat(submitUntilAnswered(cluster, fixture.bank, createRequest("third", PAYEES[1], 1, true)))
                .isInstanceOf(Response.Transfer.class);
        assertProblem(
                submitUntilAnswered(cluster, fixture.bank, createRequest("fourth", PAYEES[1], 1, true)),
                ErrorCode.QUOTA_EXCEEDED);

        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
        cluster.expireSagas();
        cluster.deliverAllMessages();
        assertThat(submitUntilAnswered(cluster, fixture.bank, secondGroup)).isInstanceOf(Response.Transfer.class);
    }

    @Test
    void countsARecallAgainstItsRequester() {
        var fixture = new RecallFixture(new TestCluster(), PAYEE);
        TestCluster cluster = fixture.cluster;
        Response.Transfer recall = fixture.openRecall("recall");
        setQuotas(cluster, new Quotas(Quotas.UNLIMITED, 1));

        Request hold = createRequest("hold", PAYEE, 1, true);
        assertProblem(submitUntilAnswered(cluster, fixture.bank, hold), ErrorCode.QUOTA_EXCEEDED);
        cluster.runSaga(new RejectHold(recall.id()));
        cluster.advanceTime(1_000);
        assertThat(submitUntilAnswered(cluster, fixture.bank, hold)).isInstanceOf(Response.Transfer.class);
    }

    @Test
    void refusesAGroupWithMoreLegsThanTheQuotaAtOnce() {
        var fixture = new GroupFixture();
        setQuotas(fixture.cluster, new Quotas(Quotas.UNLIMITED, 1));

        assertProblem(
                fixture.cluster.submitRequest(
                        fixture.bank, fixture.createRequest("key", PAYERS[0], PAYEES[0], 1, PAYERS[1], PAYEES[1], 1)),
                ErrorCode.QUOTA_EXCEEDED);
    }

    @Property(tries = 50)
    void neverExceedsTheQuotaAndReachesItInAnyOrderOfMessages(@ForAll Random random) {
        TestCluster cluster = new TestCluster(3);
        Principal bank = cluster.createParticipant("bank", null);
        int quota = 1 + random.nextInt(40);
        setQuotas(cluster, new Quotas(quota, Quotas.UNLIMITED));

        for (int step = 0; step < 3_000; step++) {
            cluster.advanceTime(random.nextInt(100));
            if (random.nextInt(3) == 0) {
                cluster.submitRequest(bank, createAccount(1 + random.nextInt(1_000)));
            } else {
                cluster.deliverMessage(random.nextInt(TestCluster.SHARDING.getGroupCount()));
            }
        }

        assertThat(IntStream.range(0, TestCluster.SHARDING.shardCount())
                        .mapToLong(shard ->
                                cluster.getOwner(shard).machine.getStatistics().accounts())
                        .sum())
                .isEqualTo(quota);
    }

    /**
     * As many clients as the quota allows each have one hold at a time, on a random shard, so no denial is right. Each seed orders their
     * attempts and the messages differently.
     */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void neverDeniesClientsThatStayWithinTheQuota(int quota) {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            TestCluster cluster = new TestCluster(100);
            Principal bank = cluster.createParticipant("bank", null);
            for (int shard = 0; shard < 3; shard++) {
                cluster.createAccount(GroupFixture.PAYERS[shard], "bank", 100);
                cluster.createAccount(GroupFixture.PAYEES[shard], null, 0);
            }
            setQuotas(cluster, new Quotas(Quotas.UNLIMITED, quota));
            int[] shards = new int[quota];
            Response[] holds = new Response[quota];
            int endedCount = 0;
            for (int step = 0; step < 3_000; step++) {
                int client = random.nextInt(quota);
                if (random.nextInt(4) > 0) {
                    cluster.deliverMessage(random.nextInt(TestCluster.SHARDING.getGroupCount()));
                } else if (holds[client] instanceof Response.Transfer hold) {
                    cluster.submitRequest(new RejectHold(hold.id()));
                    holds[client] = null;
                    shards[client] = random.nextInt(3);
                    endedCount++;
                } else {
                    cluster.advanceTime(20);
                    holds[client] = cluster.submitRequest(
                            bank,
                            new CreateTransfer(
                                    GroupFixture.PAYERS[shards[client]],
                                    "key" + step,
                                    GroupFixture.PAYEES[shards[client]],
                                    1,
                                    1_000_000,
                                    null,
                                    true,
                                    true));
                    assertThat(holds[client] instanceof Response.Problem)
                            .as("seed=%d step=%d has response=%s", seed, step, holds[client])
                            .isFalse();
                }
            }
            assertThat(endedCount).as("seed=%d", seed).isGreaterThan(20);
        }
    }

    /** Sagas end during every recall. Every client resubmits its write until it is answered. */
    @ParameterizedTest
    @CsvSource({"5,100,true", "20,400,true", "5,5,false", "20,20,false"})
    void answersEveryWriteWithinTenSecondsAndDeniesOnlyDemandBeyondTheQuota(
            int quota, int clientCount, boolean expectsDenials) {
        TestCluster cluster = new TestCluster(1_000);
        Principal bank = cluster.createParticipant("bank", null);
        for (int shard = 0; shard < 3; shard++) {
            cluster.createAccount(PAYERS[shard], "bank", 1_000_000);
            cluster.createAccount(PAYEES[shard], null, 0);
        }
        setQuotas(cluster, new Quotas(Quotas.UNLIMITED, quota));
        Random random = new Random(1);

        List<Response> responses = runClients(cluster, bank, clientCount, 100, (clientIndex, key) -> {
            int shard = random.nextInt(3);
            return new CreateTransfer(PAYERS[shard], key, PAYEES[(shard + 1) % 3], 1, 10_000, null, false, true);
        });

        assertThat(responses).filteredOn(Response.Transfer.class::isInstance).hasSizeGreaterThan(quota);
        List<Response> problems =
                responses.stream().filter(Response.Problem.class::isInstance).toList();
        problems.forEach(problem -> assertProblem(problem, ErrorCode.QUOTA_EXCEEDED));
        assertThat(!problems.isEmpty()).as("has denials").isEqualTo(expectsDenials);
    }

    @Test
    void deniesGroupsWhoseWaitingLegsExceedTheQuota() {
        var fixture = new GroupFixture(null, new TestCluster(1_000));
        setQuotas(fixture.cluster, new Quotas(Quotas.UNLIMITED, 50));

        List<Response> responses = runClients(fixture.cluster, fixture.bank, 24, 100, (clientIndex, key) -> {
            long[] leg = {PAYERS[clientIndex % 3], PAYEES[(clientIndex + 1) % 3], 1};
            return fixture.createRequest(
                    key,
                    IntStream.range(0, 3 * 10)
                            .mapToLong(index -> leg[index % 3])
                            .toArray());
        });

        assertThat(responses).anyMatch(Response.Transfer.class::isInstance);
        assertThat(responses)
                .filteredOn(Response.Problem.class::isInstance)
                .isNotEmpty()
                .allSatisfy(problem -> assertProblem(problem, ErrorCode.QUOTA_EXCEEDED));
    }

    /** No shard has a backlog, and no saga stays open, so the pool never denies. Slow messages stand for many shards. */
    @Test
    void refusesAWriteThatWaitsTooLongForTheTurnOfItsShard() {
        var fixture = new GroupFixture(null, new TestCluster(1_000));
        setQuotas(fixture.cluster, new Quotas(Quotas.UNLIMITED, 1));

        List<Response> responses = runClients(
                fixture.cluster,
                fixture.bank,
                3,
                900,
                (shard, key) -> new CreateTransfer(PAYERS[shard], key, PAYEES[shard], 1, 10_000, null, false, true));

        assertThat(responses).anyMatch(Response.Transfer.class::isInstance);
        assertThat(responses)
                .filteredOn(Response.Problem.class::isInstance)
                .isNotEmpty()
                .allSatisfy(problem -> assertProblem(problem, ErrorCode.OVERLOADED));
    }

    /** Each client resubmits one write until it is answered, which must take less than 10 s, and then creates the next. */
    private static List<Response> runClients(
            TestCluster cluster,
            Principal principal,
            int clientCount,
            int tickMillis,
            BiFunction<Integer, String, Request> createWrite) {
        record Write(Request request, int startMillis) {}
        Write[] writes = new Write[clientCount];
        List<Response> responses = new ArrayList<>();
        for (int nowMillis = 0; nowMillis < 200 * tickMillis; nowMillis += tickMillis) {
            for (int index = 0; index < clientCount; index++) {
                if (writes[index] == null) {
                    writes[index] = new Write(createWrite.apply(index, nowMillis + "-" + index), nowMillis);
                }
                assertThat(nowMillis - writes[index].startMillis())
                        .as("wait of %s in ms", writes[index])
                        .isLessThan(10_000);
                Response response = cluster.submitRequest(principal, writes[index].request());
                if (response != null) {
                    responses.add(response);
                    writes[index] = null;
                }
            }
            // Each message takes one tick.
            int[] messageCounts = IntStream.range(0, TestCluster.SHARDING.getGroupCount())
                    .map(shard -> cluster.getOwner(shard).outbox.size())
                    .toArray();
            for (int shard = 0; shard < messageCounts.length; shard++) {
                for (int index = 0; index < messageCounts[shard]; index++) {
                    cluster.deliverMessage(shard);
                }
            }
            cluster.advanceTime(tickMillis);
        }
        return responses;
    }

    private static CreateAccount createAccount(long id) {
        return new CreateAccount(id, "EUR", null, 0, Limits.NONE);
    }

    private static void setQuotas(TestCluster cluster, Quotas quotas) {
        cluster.changeSettings(new PutParticipant("bank", Patch.ofAbsent(), Patch.of(quotas), "secret"));
    }

    /** Submits {@code write} a second time if the shard must first ask for an allowance. */
    private static Response submitUntilAnswered(TestCluster cluster, Principal principal, Request write) {
        Response response = cluster.submitRequest(principal, write);
        cluster.deliverAllMessages();
        return response != null ? response : cluster.submitRequest(principal, write);
    }
}
