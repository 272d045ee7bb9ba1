package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster in which the participant {@code bank} has a funded account on every shard, and {@code shop} an empty one. */
final class GroupFixture {
    static final long OPENING_BALANCE = 1_000;
    static final long[] PAYERS = createAccountIds(1);
    static final long[] PAYEES = createAccountIds(100);

    final TestCluster cluster;
    final Principal bank;
    final Principal shop;

    GroupFixture() {
        this(null);
    }

    GroupFixture(String approvalUrl) {
        this(approvalUrl, new TestCluster());
    }

    GroupFixture(String approvalUrl, TestCluster cluster) {
        this.cluster = cluster;
        bank = cluster.createParticipant("bank", approvalUrl);
        shop = cluster.createParticipant("shop", null);
        Arrays.stream(PAYERS).forEach(id -> cluster.createAccount(id, "bank", OPENING_BALANCE));
        Arrays.stream(PAYEES).forEach(id -> cluster.createAccount(id, "shop", 0));
    }

    private static long[] createAccountIds(long minimumId) {
        return IntStream.range(0, TestCluster.SHARDING.shardCount())
                .mapToLong(shard -> TestCluster.findAccountId(shard, minimumId))
                .toArray();
    }

    /** {@code terms} are the payer, payee and amount of each leg. */
    CreateTransferGroup createRequest(String key, long... terms) {
        List<GroupLeg> legs = IntStream.range(0, terms.length / 3)
                .mapToObj(index -> new GroupLeg(
                        index,
                        terms[3 * index],
                        terms[3 * index + 1],
                        terms[3 * index + 2],
                        cluster.getAccount(terms[3 * index]).currency(),
                        cluster.getAccount(terms[3 * index]).participantId()))
                .toList();
        return new CreateTransferGroup(
                key, legs, TestCluster.TIMEOUT_MILLIS, "order 7", Metadata.of(Map.of("cart", "42")));
    }

    /** Applies the group's first commit, and returns its id. */
    TransferId startGroup(String key, long... terms) {
        return ((Response.Transfer) cluster.submitRequest(bank, createRequest(key, terms)))
                .attributes()
                .group()
                .groupId();
    }

    Response.GroupStatus awaitOutcome(TransferId groupId) {
        return (Response.GroupStatus) cluster.awaitResponse(bank, new GetTransferGroup(groupId, true, true));
    }

    Response.GroupStatus runGroup(String key, long... terms) {
        return awaitOutcome(startGroup(key, terms));
    }

    List<Response.Transfer> listLegs(Response.GroupStatus group) {
        return group.legIds().stream().map(cluster::getTransfer).toList();
    }

    List<Long> listBalances(long... accounts) {
        return Arrays.stream(accounts)
                .mapToObj(id -> cluster.getAccount(id).balance())
                .toList();
    }

    /** Delivers messages, one from each shard in turn, until {@code condition} holds. */
    void deliverUntil(BooleanSupplier condition) {
        for (int turn = 0; !condition.getAsBoolean(); turn++) {
            assertThat(turn).isLessThan(1_000);
            cluster.deliverMessage(turn % TestCluster.SHARDING.getGroupCount());
        }
    }

    /** Delivers the messages of two shards to each other, as if their other channels were suspended. */
    void deliverMessagesBetween(int firstShard, int secondShard) {
        for (int round = 0; round < 10; round++) {
            deliverFirstMessage(firstShard, secondShard);
            deliverFirstMessage(secondShard, firstShard);
        }
    }

    void deliverFirstMessage(int source, int destination) {
        var outbox = cluster.getOwner(source).outbox;
        outbox.stream()
                .filter(message -> message.destination() == destination)
                .findFirst()
                .ifPresent(message -> {
                    outbox.remove(message);
                    outbox.addFirst(message);
                    cluster.deliverMessage(source);
                });
    }

    /** Runs the {@code rollback} of {@code shard}, which then awaits the other account shards. */
    void forceRecovery(int shard, Runnable rollback) {
        rollback.run();
        for (int peer : List.of((shard + 1) % PAYERS.length, (shard + 2) % PAYERS.length)) {
            cluster.applyEntry(
                    shard, replica -> replica.machine.getChannelReconciler().awaitPeer(peer, cluster.getEpoch()));
        }
    }

    /** Reconciles two shards, ends their waits for each other, and fires all timers. */
    void resumeChannels(int firstShard, int secondShard) {
        cluster.reconcileShards(firstShard, secondShard);
        cluster.applyEntry(
                firstShard, replica -> replica.machine.getChannelReconciler().applyResumption(secondShard));
        cluster.applyEntry(
                secondShard, replica -> replica.machine.getChannelReconciler().applyResumption(firstShard));
        cluster.expireSagas();
    }

    void assertNothingOpen() {
        cluster.deliverAllMessages();
        for (int shard = 0; shard < TestCluster.SHARDING.shardCount(); shard++) {
            TestReplica owner = cluster.getOwner(shard);
            assertThat(owner.resolveResult(owner.machine.captureCut(Principal.OPERATOR, new GetAudit(false)))
                            .join())
                    .isInstanceOfSatisfying(
                            Response.Audit.class,
                            audit -> assertThat(audit.inFlight()).isZero());
            assertThat(owner.resolveResult(owner.machine.captureCut(
                                    Principal.OPERATOR, new GetAccounts(new long[] {PAYERS[shard], PAYEES[shard]})))
                            .join())
                    .isInstanceOf(Response.Accounts.class);
        }
    }
}
