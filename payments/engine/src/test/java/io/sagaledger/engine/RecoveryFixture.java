package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.Losses;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A cluster in which {@code sender} owns {@code PAYER} and {@code receiver} owns {@code PAYEE}, and the steps of its repair. */
final class RecoveryFixture {
    static final long OPENING_BALANCE = 1_000;
    static final long AMOUNT = 100;

    final TestCluster cluster;
    final Principal sender;
    final Principal receiver;

    RecoveryFixture(TestCluster cluster) {
        this.cluster = cluster;
        cluster.setAttestsPayees(true);
        sender = cluster.createParticipant("sender", null);
        receiver = cluster.createParticipant("receiver", null);
        cluster.createAccount(PAYER, "sender", OPENING_BALANCE);
        cluster.createAccount(PAYEE, "receiver", 0);
    }

    RecoveryFixture() {
        this(new TestCluster(1, KeyHasher.createSeeded(1)));
    }

    /** Runs {@code writes}, makes {@code shard} lose them, and reconciles it. */
    void loseWrites(int shard, Runnable writes) {
        Runnable rollback = cluster.prepareRollback(shard);
        writes.run();
        cluster.deliverAllMessages();
        rollback.run();
        WindowTest.reconcileWithAll(cluster, shard);
    }

    List<Losses.Transfer> listLosses() {
        return ((Response.Audit) cluster.queryCut(new GetAudit(true))).losses().transfers();
    }

    /** Books the only loss to {@code account}, or to its payer if that is 0. */
    Response.Transfer bookLoss(long account) {
        assertThat(listLosses()).hasSize(1);
        String id = listLosses().getFirst().id().toApiString();
        Map<Field, Object> fields = account == 0 ? Map.of(Field.ID, id) : Map.of(Field.ID, id, Field.ACCOUNT, account);
        return (Response.Transfer)
                new TestRouteCall(cluster, Principal.OPERATOR, BeginLossBooking.SPEC, fields).awaitResult();
    }

    void advanceLogs(Duration duration) {
        cluster.advanceTime(duration.toMillis());
        cluster.expireSagas();
    }

    static String findId(int claimShard) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "TX-" + index)
                .filter(id -> TransactionIds.getClaimShard(PackedKey.of(id), SHARDING) == claimShard)
                .findFirst()
                .orElseThrow();
    }

    TestWorker startPayment(long payer, String id) {
        return new TestWorker(
                cluster,
                sender,
                new CreateTransfer(payer, id, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, true)
                        .withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT)));
    }

    Response findTransfer(String id) {
        List<Response> responses = new ArrayList<>();
        new TransactionLookup(
                        (read, callback) -> callback.accept(cluster.submitRequest(sender, read)),
                        0,
                        "sender",
                        PackedKey.of(id),
                        true)
                .findTransfer(responses::add);
        return responses.getFirst();
    }
}
