package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.ListAliases;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AliasTest {
    private static final int PAYER_SHARD = 0;
    private static final int ALIAS_SHARD = 2;
    private static final long OTHER_PAYEE = TestCluster.findAccountId(1, PAYEE + 1);
    private static final AliasHash ALIAS =
            streamAliases(ALIAS_SHARD).findFirst().orElseThrow();

    private final TestCluster cluster = new TestCluster(1, KeyHasher.createSeeded(0));
    private Principal sender;
    private Principal receiver;

    @BeforeEach
    void createAlias() {
        cluster.setAttestsPayees(true);
        sender = cluster.createParticipant("sender", null);
        receiver = cluster.createParticipant("receiver", null);
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
        cluster.createAccount(OTHER_PAYEE, "receiver", 0);
        assertThat(executeWrite(receiver, new CreateAlias(ALIAS, PAYEE, receiver.participantId())))
                .isEqualTo(new Response.Alias(ALIAS, PAYEE, "receiver", 1));
    }

    @Test
    void settlesAPaymentInItsFirstCommit() {
        var transfer = (Response.Transfer) cluster.submitRequest(sender, createPayment("key", resolveAlias()));

        assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(transfer.payee()).isEqualTo(PAYEE);
        assertThat(transfer.attributes().aliases().payee()).isEqualTo(ALIAS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsEveryAttestationThatPrecedesAChange(boolean deletes) {
        Request change = deletes ? new DeleteAlias(ALIAS) : createMove();
        Response.AliasAttestation beforeChange = resolveAlias();
        cluster.advanceTime(1_000);
        assertThat(cluster.submitRequest(receiver, change))
                .as("the change waits for its barrier")
                .isNull();
        Response.AliasAttestation duringBarrier = resolveAlias();

        assertThat(executeWrite(receiver, change)).isInstanceOf(Response.Alias.class);

        assertThat(cluster.submitRequest(sender, createPayment("key", beforeChange)))
                .isEqualTo(Problems.STALE_ALIAS);
        assertThat(cluster.submitRequest(sender, createPayment("key", duringBarrier)))
                .isEqualTo(Problems.STALE_ALIAS);
        assertThat(cluster.runSaga(createPayment("key", resolveAlias())).payee())
                .isEqualTo(deletes ? 0 : OTHER_PAYEE);
        cluster.assertBalances(PAYEE, 0, 0);
        assertThat(cluster.getOwner(PAYER_SHARD).machine.getStatistics().staleAliasAttestations())
                .isEqualTo(2);
    }

    @Test
    void keepsRejectingAnAttestationAfterTheBarriersOfOtherAliases() {
        Response.AliasAttestation old = resolveAlias();
        executeWrite(receiver, createMove());
        streamAliases(ALIAS_SHARD).skip(1).limit(2).forEach(other -> {
            executeWrite(receiver, new CreateAlias(other, PAYEE, receiver.participantId()));
            executeWrite(receiver, new DeleteAlias(other));
        });

        assertThat(cluster.submitRequest(sender, createPayment("key", old))).isEqualTo(Problems.STALE_ALIAS);
    }

    @Test
    void rejectsTheAttestationOfAnAliasThatExceedsTheListOfItsBarrier() {
        List<AliasHash> others = streamAliases(ALIAS_SHARD).skip(1).limit(1_030).toList();
        others.forEach(
                other -> cluster.submitRequest(receiver, new CreateAlias(other, PAYEE, receiver.participantId())));
        others.forEach(other -> cluster.submitRequest(receiver, new DeleteAlias(other)));
        Response.AliasAttestation old = resolveAlias();

        assertThat(executeWrite(receiver, createMove())).isInstanceOf(Response.Alias.class);

        assertThat(cluster.submitRequest(sender, createPayment("key", old))).isEqualTo(Problems.STALE_ALIAS);
    }

    @Test
    void keepsAcceptingAnAttestationAfterClosuresInEveryBucketOfItsShard() {
        Response.AliasAttestation old = resolveAlias();
        closeAccountsInEveryBucket();

        Response response = cluster.submitRequest(sender, createPayment("key", old));

        assertThat(response).isInstanceOf(Response.Transfer.class);
    }

    @Test
    @ExpectedToFail(value = "F966", withExceptions = MultipleFailuresError.class)
    void keepsAcceptingAnAttestationAfterTwoBarriersOfOtherAliases() {
        List<AliasHash> others = streamAliases(ALIAS_SHARD).skip(1).limit(600).toList();
        others.forEach(
                other -> cluster.submitRequest(receiver, new CreateAlias(other, PAYEE, receiver.participantId())));
        Response.AliasAttestation old = resolveAlias();
        others.subList(1, others.size()).forEach(other -> cluster.submitRequest(receiver, new DeleteAlias(other)));
        assertThat(executeWrite(receiver, new DeleteAlias(others.getLast()))).isInstanceOf(Response.Alias.class);
        assertThat(executeWrite(receiver, new DeleteAlias(others.getFirst()))).isInstanceOf(Response.Alias.class);

        Response response = cluster.submitRequest(sender, createPayment("key", old));

        assertAll(() -> assertThat(response).isInstanceOf(Response.Transfer.class));
    }

    private void closeAccountsInEveryBucket() {
        List<Request> closures = new ArrayList<>();
        for (long account = 1_000; closures.size() < 1_000; ) {
            account = TestCluster.findAccountId(ALIAS_SHARD, account + 1);
            cluster.createAccount(account, "receiver", 0);
            closures.add(new UpdateAccount(account, AccountStatus.CLOSED, null));
        }
        closures.forEach(closure -> cluster.submitRequest(receiver, closure));
        assertThat(executeWrite(receiver, closures.getLast())).isInstanceOf(Response.Account.class);
    }

    @Test
    void waitsForTheReplyOfEveryShard() {
        assertThat(cluster.submitRequest(receiver, createMove())).isNull();
        cluster.deliverMessage(ALIAS_SHARD, 1);
        cluster.deliverMessage(1, ALIAS_SHARD);

        assertThat(cluster.submitRequest(receiver, createMove())).isNull();
        assertThat(((Response.Alias) cluster.submitRequest(sender, new GetAlias(ALIAS, true))).account())
                .isEqualTo(PAYEE);
    }

    @Test
    void attestsAnAliasAgainAfterItsChangeWasAbandoned() {
        cluster.submitRequest(receiver, createMove());
        cluster.deliverAllMessages();
        cluster.advanceTime(FencedWrite.TIMEOUT_MILLIS);
        cluster.applyEntry(ALIAS_SHARD, _ -> {});

        assertThat(cluster.runSaga(createPayment("key", resolveAlias())).payee())
                .isEqualTo(PAYEE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersARetryWithItsOriginalPayee(boolean deletes) {
        Response.Transfer original = cluster.runSaga(createPayment("key", resolveAlias()));
        executeWrite(receiver, deletes ? new DeleteAlias(ALIAS) : createMove());

        assertThat(cluster.submitRequest(sender, createPayment("key", resolveAlias())))
                .isEqualTo(original);
        assertProblem(
                cluster.submitRequest(sender, TestCluster.createRequest("key", PAYEE, 30, false)),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
        cluster.assertBalances(PAYER, 970, 0);
    }

    @Test
    void declinesAnUnknownAliasForGood() {
        Response.Transfer decline = cluster.runSaga(createPayment("key", Response.AliasAttestation.NONE));

        assertThat(decline.reason()).isEqualTo(Reason.PAYEE_NOT_FOUND);
        assertThat(decline.isKeyVisibleTo(sender)).isTrue();
        assertThat(cluster.submitRequest(sender, createPayment("key", resolveAlias())))
                .isEqualTo(decline);
        assertThat(cluster.listEntries(PAYER)).hasSize(1);
        cluster.auditTotals();
    }

    @Test
    void refusesAnAliasOfThePayer() {
        executeWrite(Principal.OPERATOR, new UpdateAlias(ALIAS, PAYER, sender.participantId()));

        assertProblem(cluster.submitRequest(sender, createPayment("key", resolveAlias())), ErrorCode.INVALID_REQUEST);
    }

    @Test
    void letsOnlyTheHolderChangeAnAlias() {
        assertProblem(
                executeWrite(sender, new CreateAlias(ALIAS, PAYER, sender.participantId())), ErrorCode.ALIAS_EXISTS);
        assertProblem(executeWrite(sender, new UpdateAlias(ALIAS, PAYER, sender.participantId())), ErrorCode.FORBIDDEN);
        assertProblem(
                executeWrite(receiver, new UpdateAlias(ALIAS, PAYER, sender.participantId())), ErrorCode.FORBIDDEN);
        assertProblem(executeWrite(sender, new DeleteAlias(ALIAS)), ErrorCode.FORBIDDEN);
    }

    @Test
    void repeatsNoChangeForARetry() {
        var deletion = new FencedWrite(new DeleteAlias(ALIAS), Long.MAX_VALUE, "key");
        executeWrite(receiver, deletion);
        executeWrite(receiver, new CreateAlias(ALIAS, OTHER_PAYEE, receiver.participantId()));

        assertThat(executeWrite(receiver, deletion)).isEqualTo(new Response.Alias(ALIAS, OTHER_PAYEE, "receiver", 2));
    }

    @Test
    void rejectsAnAttestationOfALostMove() {
        Runnable rollback = cluster.prepareRollback(ALIAS_SHARD);
        executeWrite(receiver, createMove());
        Response.AliasAttestation lost = resolveAlias();
        rollback.run();
        cluster.reconcileShards(PAYER_SHARD, ALIAS_SHARD);
        cluster.reconcileShards(1, ALIAS_SHARD);
        cluster.deliverAllMessages();

        assertThat(cluster.submitRequest(sender, createPayment("key", lost))).isEqualTo(Problems.STALE_ALIAS);
        assertThat(cluster.runSaga(createPayment("key", resolveAlias())).payee())
                .isEqualTo(PAYEE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void debitsTheRetryOfALostDebitWithoutPayingTheNewAccount(boolean deletes) {
        Runnable rollback = cluster.prepareRollback(PAYER_SHARD);
        cluster.runSaga(createPayment("key", resolveAlias()));
        executeWrite(receiver, deletes ? new DeleteAlias(ALIAS) : createMove());
        rollback.run();
        cluster.reconcileShards(PAYER_SHARD, 1);
        cluster.reconcileShards(PAYER_SHARD, ALIAS_SHARD);
        cluster.deliverAllMessages();

        assertThat(cluster.runSaga(createPayment("key", resolveAlias())).payee())
                .isEqualTo(PAYEE);

        cluster.assertBalances(PAYER, 970, 0);
        cluster.assertBalances(PAYEE, 30, 0);
        cluster.assertBalances(OTHER_PAYEE, 0, 0);
    }

    @Test
    void paysNoOtherParticipantThatTookTheIdOfALostAccount() {
        long lostAccount = TestCluster.findAccountId(1, OTHER_PAYEE + 1);
        executeWrite(receiver, new UpdateAlias(ALIAS, lostAccount, receiver.participantId()));
        cluster.createAccount(lostAccount, "sender", 0);

        assertThat(cluster.runSaga(createPayment("key", resolveAlias())).reason())
                .isEqualTo(Reason.PAYEE_NOT_FOUND);
    }

    @Test
    void admitsExactlyTheQuotaAcrossShards() {
        cluster.changeSettings(new PutParticipant(
                "sender", Patch.ofAbsent(), Patch.of(new Quotas(Quotas.UNLIMITED, Quotas.UNLIMITED, 5)), "secret"));

        List<Response> responses = IntStream.range(0, 9)
                .mapToObj(index -> executeWrite(
                        sender,
                        new CreateAlias(
                                streamAliases(index % 3)
                                        .skip(index + 1)
                                        .findFirst()
                                        .orElseThrow(),
                                PAYER,
                                sender.participantId())))
                .toList();

        assertThat(responses.subList(0, 5)).hasOnlyElementsOfType(Response.Alias.class);
        responses.subList(5, 9).forEach(response -> assertProblem(response, ErrorCode.QUOTA_EXCEEDED));
        assertProblem(
                executeWrite(Principal.OPERATOR, new UpdateAlias(ALIAS, PAYER, sender.participantId())),
                ErrorCode.QUOTA_EXCEEDED);
        assertThat(((Response.Usage) cluster.queryCut(new GetUsage())).listCounts())
                .extracting(Response.Usage.Counts::aliases)
                .containsExactly(0L, 1L, 5L);
    }

    @Test
    void leavesHalfOfTheHeapToOtherParticipants() {
        cluster.submitRequest(
                new SetCapacity(ALIAS_SHARD, new ShardCapacity(201L * AliasTable.BYTES_PER_ALIAS, 0, 1L << 40, 1_000)));
        List<AliasHash> aliases = streamAliases(ALIAS_SHARD).skip(1).limit(150).toList();

        List<Response> responses = aliases.stream()
                .map(alias -> executeWrite(sender, new CreateAlias(alias, PAYER, sender.participantId())))
                .toList();

        assertThat(responses).filteredOn(Response.Alias.class::isInstance).hasSize(100);
        assertProblem(responses.getLast(), ErrorCode.CAPACITY_EXCEEDED);
        assertThat(executeWrite(receiver, new CreateAlias(aliases.getLast(), PAYEE, receiver.participantId())))
                .isInstanceOf(Response.Alias.class);
    }

    @Test
    void listsEachRemainingAliasOnceWhileOthersAreDeleted() {
        List<AliasHash> aliases = streamAliases(ALIAS_SHARD).skip(1).limit(20).toList();
        aliases.forEach(alias -> executeWrite(sender, new CreateAlias(alias, PAYER, sender.participantId())));

        List<AliasHash> listed = new ArrayList<>();
        for (long cursor = 1; cursor != 0; ) {
            var page = (Response.AliasPage)
                    cluster.submitRequest(sender, new ListAliases(ALIAS_SHARD, (int) cursor, 3, null, true));
            page.aliases().forEach(alias -> listed.add(alias.hash()));
            executeWrite(sender, new DeleteAlias(listed.getLast()));
            cursor = page.nextCursor();
        }

        assertThat(listed).isEqualTo(aliases);
    }

    private UpdateAlias createMove() {
        return new UpdateAlias(ALIAS, OTHER_PAYEE, receiver.participantId());
    }

    /** Submits {@code write} again at each tick, as a replica would. */
    private Response executeWrite(Principal principal, Request write) {
        Response response = cluster.submitRequest(principal, write);
        for (int attempt = 0; response == null && attempt < 20; attempt++) {
            cluster.deliverAllMessages();
            cluster.advanceTime(100);
            response = cluster.submitRequest(principal, write);
        }
        return response;
    }

    private Response.AliasAttestation resolveAlias() {
        return (Response.AliasAttestation) cluster.submitRequest(sender, new ResolveAlias(ALIAS, false, false));
    }

    private static CreateTransfer createPayment(String key, Response.AliasAttestation payee) {
        return TestCluster.createRequest(key, 0, 30, false)
                .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, ALIAS)))
                .withResolvedAliases(new ResolvedAliases(Response.AliasAttestation.NONE, payee));
    }

    private static Stream<AliasHash> streamAliases(int shard) {
        var hasher = new AliasHasher(0);
        return Stream.iterate(0, index -> index + 1)
                .map(index -> hasher.hashAlias(AliasType.EMAIL, index + "@example.com"))
                .filter(alias -> alias.getShard(SHARDING) == shard);
    }
}
