package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A forced recovery loses the claim of a transaction id. */
class LostClaimTest {
    private static final int CLAIM_SHARD = 2;
    private static final long OTHER_PAYER = TestCluster.findAccountId(1, 100);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    @ExpectedToFail(value = "F844", withExceptions = MultipleFailuresError.class)
    void keepsTheIdOfASurvivingPayment() {
        cluster.createAccount(OTHER_PAYER, "sender", OPENING_BALANCE);
        String id = findId(CLAIM_SHARD);
        fixture.loseWrites(CLAIM_SHARD, () -> startPayment(PAYER, id).awaitTransfer());

        Response.Transfer duplicate = startPayment(OTHER_PAYER, id).awaitTransfer();

        assertAll(() -> assertThat(duplicate.reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION));
    }

    @Test
    @ExpectedToFail(value = "F922", withExceptions = MultipleFailuresError.class)
    void reportsTheMissingDebitOfALostId() {
        String id = findId(0);
        fixture.loseWrites(0, () -> startPayment(PAYER, id).awaitTransfer());
        assertThat(fixture.listLosses()).hasSize(1);

        Response response = findTransfer(id);

        assertAll(() -> assertProblem(response, ErrorCode.INVALID_STATE));
    }

    private static String findId(int claimShard) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "TX-" + index)
                .filter(id -> TransactionIds.getClaimShard(PackedKey.of(id), SHARDING) == claimShard)
                .findFirst()
                .orElseThrow();
    }

    private TestWorker startPayment(long payer, String id) {
        return new TestWorker(
                cluster,
                fixture.sender,
                new CreateTransfer(payer, id, PAYEE, AMOUNT, TIMEOUT_MILLIS, null, false, true)
                        .withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT)));
    }

    private Response findTransfer(String id) {
        List<Response> responses = new ArrayList<>();
        new TransactionLookup(
                        (read, callback) -> callback.accept(cluster.submitRequest(fixture.sender, read)),
                        0,
                        "sender",
                        PackedKey.of(id),
                        true)
                .findTransfer(responses::add);
        return responses.getFirst();
    }
}
