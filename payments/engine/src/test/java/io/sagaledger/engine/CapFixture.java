package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;

/** A cluster in which the participants {@code bank} and {@code shop} each have a funded account on every shard. */
final class CapFixture {
    static final long OPENING_BALANCE = 1_000_000;
    static final long[] BANK_ACCOUNTS = GroupFixture.PAYERS;
    static final long[] SHOP_ACCOUNTS = GroupFixture.PAYEES;
    static final int POOL_SHARD = NetDebitCap.getPoolShard("bank", TestCluster.SHARDING);

    /** The two shards without the pool of {@code bank}. */
    static final int FIRST_SHARD = (POOL_SHARD + 1) % BANK_ACCOUNTS.length;

    static final int SECOND_SHARD = (POOL_SHARD + 2) % BANK_ACCOUNTS.length;

    final TestCluster cluster;
    final GroupFixture groups;
    private int keyCount;

    CapFixture(TestCluster cluster) {
        this(cluster, null);
    }

    CapFixture(TestCluster cluster, String approvalUrl) {
        this.cluster = cluster;
        groups = new GroupFixture(approvalUrl, cluster);
        for (int shard = 0; shard < BANK_ACCOUNTS.length; shard++) {
            cluster.submitRequest(
                    new Deposit(BANK_ACCOUNTS[shard], "funds", OPENING_BALANCE - GroupFixture.OPENING_BALANCE));
            cluster.submitRequest(new Deposit(SHOP_ACCOUNTS[shard], "funds", OPENING_BALANCE));
        }
    }

    void putCap(Long amount) {
        cluster.changeSettings(new PutCap("bank", "EUR", amount));
    }

    String createKey() {
        return "key-" + keyCount++;
    }

    CreateTransfer createRequest(long payer, long payee, long amount, boolean hold) {
        return new CreateTransfer(payer, createKey(), payee, amount, TestCluster.TIMEOUT_MILLIS, null, hold, true);
    }

    /** Returns a payment from {@code bank} on {@code shard} to {@code shop} on the next shard. */
    CreateTransfer createDebit(int shard, long amount) {
        return createRequest(BANK_ACCOUNTS[shard], SHOP_ACCOUNTS[(shard + 1) % SHOP_ACCOUNTS.length], amount, false);
    }

    CreateTransfer attestPayee(CreateTransfer request) {
        return request.withAttestation((Response.Attestation) cluster.submitRequest(new FindPayee(request.payee())));
    }

    TransferId startSaga(Request request) {
        return ((Response.Transfer) cluster.submitRequest(request)).id();
    }

    /** Returns the response that the client of an attested debit gets. */
    Response.Transfer runDebit(int shard, long amount) {
        return (Response.Transfer) cluster.awaitResponse(Principal.OPERATOR, attestPayee(createDebit(shard, amount)));
    }

    void runReceipt(int shard, long amount) {
        assertThat(cluster.runSaga(createRequest(SHOP_ACCOUNTS[shard], BANK_ACCOUNTS[0], amount, false))
                        .state())
                .isEqualTo(TransferState.COMPLETED);
    }

    /** Submits the settlement again until it has a response, as a replica would. */
    Response bookSettlement(String key, long amount) {
        var request = new BookSettlement("bank", key, "EUR", Settlement.NO_WINDOW, amount);
        Response response = cluster.awaitResponse(Principal.OPERATOR, request);
        return response != null ? response : cluster.awaitResponse(Principal.OPERATOR, request);
    }

    long readExposure() {
        return ((Response.Exposures) cluster.queryCut(new GetExposures("bank")))
                .listExposures().stream()
                        .mapToLong(exposure -> exposure.getAmount().longValueExact())
                        .sum();
    }

    /** Uses up the headroom in one payment from {@code shard}, after one more minor unit was declined. */
    void assertExactHeadroom(int shard, long expectedHeadroom) {
        assertThat(runDebit(shard, expectedHeadroom + 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        if (expectedHeadroom > 0) {
            assertThat(runDebit(shard, expectedHeadroom).state()).isEqualTo(TransferState.COMPLETED);
        }
        for (int other = 0; other < BANK_ACCOUNTS.length; other++) {
            assertThat(runDebit(other, 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        }
    }
}
