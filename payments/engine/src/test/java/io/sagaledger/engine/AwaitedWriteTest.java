package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 awaits shard 2 after a forced recovery, and has reconciled with shard 1. */
class AwaitedWriteTest {
    private static final int AWAITED_SHARD = 2;
    private static final long AWAITED_PAYEE = TestCluster.findAccountId(AWAITED_SHARD, 100);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void admitsOnlyTheWritesThatNoLostEntryCanContradict() {
        cluster.createAccount(AWAITED_PAYEE, "receiver", 0);
        TransferId independentHold =
                cluster.runSaga(createRequest("independent", PAYEE, 1, true)).id();
        TransferId dependentHold = cluster.runSaga(createRequest("dependent", AWAITED_PAYEE, 1, true))
                .id();
        cluster.prepareRollback(0).run();
        cluster.applyEntry(
                0, replica -> replica.machine.getChannelReconciler().awaitPeer(AWAITED_SHARD, cluster.getEpoch()));
        CreateTransfer payment = createRequest("key", PAYEE, 1, false);

        assertThat(List.<Request>of(
                        payment,
                        new Deposit(PAYER, "deposit", 1),
                        new AcceptHold(independentHold, 0),
                        wrapWrite(new AcceptHold(independentHold, 0))))
                .noneMatch(this::needsFindings);
        assertThat(List.<Request>of(
                        createRequest("key", AWAITED_PAYEE, 1, false),
                        payment.withOptions(
                                null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT)),
                        payment.withResolvedAliases(new ResolvedAliases(
                                Response.AliasAttestation.NONE, new Response.AliasAttestation(PAYEE, 1, false, 0, 0))),
                        new ClaimTransaction(
                                1,
                                PackedKey.of("TX"),
                                PAYER,
                                ClaimTransaction.NOT_STARTED,
                                ClaimTransaction.NO_VERSION,
                                CreateTransfer.NO_DEADLINE),
                        new ResolveClaim(independentHold, ResolveClaim.Outcome.DUPLICATE, 0),
                        new AcceptHold(dependentHold, 0),
                        wrapWrite(new AcceptHold(dependentHold, 0))))
                .allMatch(this::needsFindings);
    }

    @Test
    void admitsNoPaymentThatNeedsAllowanceOfACap() {
        long ownPayee = TestCluster.findAccountId(0, 1_000);
        String bank = cluster.getAccount(PAYER).participant();
        cluster.createAccount(ownPayee, bank, 0);
        cluster.changeSettings(new PutCap(bank, "EUR", 1_000_000L));
        cluster.prepareRollback(0).run();
        cluster.applyEntry(
                0, replica -> replica.machine.getChannelReconciler().awaitPeer(AWAITED_SHARD, cluster.getEpoch()));
        var leg = new GroupLeg(
                0, PAYER, PAYEE, 1, "EUR", cluster.getAccount(PAYER).participantId());

        assertThat(needsFindings(createRequest("key", PAYEE, 1, false))).isTrue();
        assertThat(needsFindings(
                        new CreateTransferGroup("key", List.of(leg), TestCluster.TIMEOUT_MILLIS, null, Metadata.EMPTY)))
                .isTrue();
        assertThat(needsFindings(createRequest("key", ownPayee, 1, false))).isFalse();
    }

    private static ExecuteMessage wrapWrite(AcceptHold accept) {
        return new ExecuteMessage(
                new ExecuteMessage.Scope(new MessageKey(1, PackedKey.of("R1"), 0), 0, PAYER, "R1", null), accept, null);
    }

    private boolean needsFindings(Request write) {
        return cluster.getOwner(0)
                .machine
                .getChannelReconciler()
                .needsFindings(write, cluster.getEpoch(), peer -> peer == AWAITED_SHARD);
    }
}
