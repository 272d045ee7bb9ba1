package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransactionIdScenarioTest {
    private static final int SHARD_COUNT = 5;

    /** Less than half of a mean commit in the simulated network. */
    private static final long HALF_COMMIT_NANOS = 35 * MILLISECOND;

    private final Scenario scenario = new Scenario(3);
    private Principal bank;
    private List<Long> payers;
    private long payee;
    private int idCount;

    @BeforeEach
    void createAccounts() {
        scenario.executeRequest("s1n1", new PutParticipant("north", Patch.ofAbsent(), "secret"));
        scenario.executeRequest(
                "s1n1",
                new PutParticipant(
                        "south", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of(ApprovalEndpoint.URL)));
        bank = ((Response.SettingsExcerpt) scenario.executeRequest("s1n1", new CreateToken("north", "hash")))
                .excerpt()
                .tokens()
                .get("hash");
        payers = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> scenario.createAccount(shard, "north"))
                .toList();
        payee = scenario.createAccount(2, "south");
        scenario.runFor(SECOND);
    }

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void addsNoCommitToAPaymentThatThePayeesBankApproves() {
        long addedNanos = 0;
        int paymentCount = 0;
        for (SimulatedNode gateway : scenario.cluster.getNodes()) {
            for (long payer : payers) {
                for (int claimShard = 0; claimShard < SHARD_COUNT; claimShard++, paymentCount++) {
                    addedNanos += measurePayment(
                                    gateway, createPayment(payer, createId(claimShard), TransactionIdState.PRESENT))
                            - measurePayment(
                                    gateway, createPayment(payer, createId(claimShard), TransactionIdState.NONE));
                }
            }
        }

        assertThat(addedNanos / paymentCount).isLessThan(HALF_COMMIT_NANOS);
    }

    @Test
    void letsAnotherAccountUseTheIdOfARequestThatGot429() {
        String id = createId(3);
        putSagaQuota(0);
        assertThat(scenario.awaitError(submitPayment(
                        scenario.getNode("s1n1"), createPayment(payers.getFirst(), id, TransactionIdState.PRESENT))))
                .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
        putSagaQuota(Quotas.UNLIMITED);

        assertThat(measurePayment(
                        scenario.getNode("s5n1"), createPayment(payers.getLast(), id, TransactionIdState.PRESENT)))
                .isLessThan(3 * SECOND);
    }

    private void putSagaQuota(long openSagas) {
        scenario.executeRequest(
                "s1n1",
                new PutParticipant(
                        "north",
                        Patch.ofAbsent(),
                        Patch.of(new Quotas(Quotas.UNLIMITED, openSagas)),
                        "secret",
                        Patch.ofAbsent()));
    }

    /** Returns the time until the payment has completed. */
    private long measurePayment(SimulatedNode gateway, CreateTransfer payment) {
        long startNanos = scenario.cluster.getScheduler().getNowNanos();
        assertThat(((Response.Transfer) scenario.awaitResponse(submitPayment(gateway, payment))).state())
                .isEqualTo(TransferState.COMPLETED);
        return scenario.cluster.getScheduler().getNowNanos() - startNanos;
    }

    private Operation submitPayment(SimulatedNode gateway, CreateTransfer payment) {
        return scenario.client.submitRequest(gateway, bank, payment, _ -> {});
    }

    private CreateTransfer createPayment(long payer, String key, TransactionIdState idState) {
        return new CreateTransfer(payer, key, payee, 1, CreateTransfer.DEFAULT_TIMEOUT_MILLIS, null, false, true)
                .withOptions(null, TransferAttributes.NONE.withTransactionIdState(idState))
                .withAttestation((Response.Attestation) scenario.executeRequest("s1n1", new FindPayee(payee)));
    }

    private String createId(int claimShard) {
        String id;
        do {
            id = "TX-" + ++idCount;
        } while (TransactionIds.getClaimShard(
                        PackedKey.of(id), scenario.cluster.getTopology().sharding())
                != claimShard);
        return id;
    }
}
