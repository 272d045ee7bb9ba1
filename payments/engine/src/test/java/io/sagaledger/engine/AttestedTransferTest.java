package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReconciledGenerations;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AttestedTransferTest {
    private TestCluster cluster = new TestCluster();
    private Principal receiver;

    @BeforeEach
    void createAccounts() {
        cluster.createParticipant("sender", null);
        receiver = cluster.createParticipant("receiver", null);
        cluster.createAccount(PAYER, "sender", 1_000);
        cluster.createAccount(PAYEE, "receiver", 0);
        cluster.createAccount(SAME_SHARD_PAYEE, "receiver", 0);
    }

    @Test
    void settlesInTheFirstEntryAndGetsNoReply() {
        Response.Transfer plain = cluster.runSaga(createRequest("plain", PAYEE, 10, false));

        Response.Transfer attested = submitTransfer("attested", false, attestPayee(PAYEE));

        assertThat(attested.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(attested.payeeParticipantId()).isEqualTo(receiver.participantId());
        assertThat(listStepNames(attested)).isEqualTo(listStepNames(plain));
        cluster.assertBalances(PAYER, 890, 0);
        deliverOnlyMessage();
        cluster.assertBalances(PAYEE, 110, 0);
    }

    @Test
    void showsACreditInTransitAsHeldByItsPayer() {
        var read = new GetAccounts(new long[] {PAYER, PAYEE});
        submitTransfer("attested", false, attestPayee(PAYEE));

        assertThat(((Response.Accounts) cluster.queryCut(read)).accounts())
                .extracting(Response.Account::balance, Response.Account::held)
                .containsExactly(tuple(900L, 100L), tuple(0L, 0L));
        deliverOnlyMessage();
        assertThat(((Response.Accounts) cluster.queryCut(read)).accounts())
                .extracting(Response.Account::balance, Response.Account::held)
                .containsExactly(tuple(900L, 0L), tuple(100L, 0L));
    }

    @Test
    void holdsInTheFirstEntryAndSettlesWithTheDecision() {
        Response.Transfer plain = cluster.runSaga(createRequest("plain", PAYEE, 10, true));

        Response.Transfer hold = submitTransfer("attested", true, attestPayee(PAYEE));

        assertThat(hold.state()).isEqualTo(TransferState.HELD);
        assertThat(listStepNames(hold)).isEqualTo(listStepNames(plain));
        assertThat(cluster.getOwner(0).outbox).isEmpty();
        var accepted = (Response.Transfer) cluster.submitRequest(receiver, new AcceptHold(hold.id(), 60));
        assertThat(accepted.state()).isEqualTo(TransferState.COMPLETED);
        deliverOnlyMessage();
        cluster.assertBalances(PAYER, 930, 10);
        cluster.assertBalances(PAYEE, 60, 0);
    }

    @Test
    void settlesWithTheVerdict() {
        cluster.createParticipant("sender", "https://sender.example/approve");
        Response.Transfer waiting = submitTransfer("key", false, attestPayee(PAYEE));

        var approved = (Response.Transfer) cluster.submitRequest(new SubmitVerdict(waiting.id(), true, 1));

        assertThat(waiting.state()).isEqualTo(TransferState.APPROVING);
        assertThat(approved.state()).isEqualTo(TransferState.CREDITING);
        assertThat(cluster.getTransfer(waiting.id()).state()).isEqualTo(TransferState.COMPLETED);
        deliverOnlyMessage();
        cluster.assertBalances(PAYEE, 100, 0);
    }

    @Test
    void showsNoSettlementToACallerThatWaitsOnlyForTheFirstCommit() {
        var plain = (Response.Transfer)
                cluster.submitRequest(new CreateTransfer(PAYER, "plain", PAYEE, 100, 1_000, null, false, false));
        var attested = (Response.Transfer)
                cluster.submitRequest(new CreateTransfer(PAYER, "attested", PAYEE, 100, 1_000, null, false, false)
                        .withAttestation(attestPayee(PAYEE)));

        assertThat(attested)
                .usingRecursiveComparison()
                .ignoringFields("id", "packedKey")
                .isEqualTo(plain);
        assertThat(cluster.getTransfer(attested.id()).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void creditsAPayeeOfTheSameShardWithoutAMessage() {
        Response.Transfer transfer = cluster.runSaga(
                createRequest("key", SAME_SHARD_PAYEE, 100, false).withAttestation(attestPayee(SAME_SHARD_PAYEE)));

        assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
        cluster.assertBalances(SAME_SHARD_PAYEE, 100, 0);
    }

    @Test
    void asksThePayeesShardIfTheCurrenciesDiffer() {
        Response.Attestation actual = attestPayee(PAYEE);

        Response.Transfer transfer = submitTransfer(
                "key",
                false,
                new Response.Attestation(
                        actual.participantId(),
                        CurrencyCodes.toNumber("USD"),
                        actual.generation(),
                        actual.barrierNumber()));

        assertThat(transfer.state()).isEqualTo(TransferState.CREDITING);
    }

    @Test
    void asksThePayeesShardAfterAnotherGenerationAndDuringAReconciliation() {
        Response.Attestation attestation = attestPayee(PAYEE);
        Response.Transfer hold = submitTransfer("hold", true, attestation);

        cluster.setKnownGeneration(0, 1, ReconciledGenerations.SUSPENDED);
        assertThat(submitTransfer("suspended", false, attestation).state()).isEqualTo(TransferState.CREDITING);
        assertThat(((Response.Transfer) cluster.submitRequest(new AcceptHold(hold.id(), 0))).state())
                .isEqualTo(TransferState.CREDITING);
        cluster.setKnownGeneration(0, 1, 20_000);
        assertThat(submitTransfer("newer", false, attestation).state()).isEqualTo(TransferState.CREDITING);
    }

    @Test
    void asksThePayeesShardIfTheOwnSettingsLackItsParticipant() {
        Response.Attestation actual = attestPayee(PAYEE);

        Response.Transfer transfer = submitTransfer(
                "key",
                false,
                new Response.Attestation(
                        actual.participantId() + 100,
                        actual.currencyNumber(),
                        actual.generation(),
                        actual.barrierNumber()));

        assertThat(transfer.state()).isEqualTo(TransferState.CREDITING);
    }

    @Test
    void sendsNoCreditForADeclinedTransfer() {
        Response.Transfer transfer = (Response.Transfer)
                cluster.submitRequest(createRequest("key", PAYEE, 5_000, false).withAttestation(attestPayee(PAYEE)));

        assertThat(transfer.reason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(transfer.isVisibleTo(receiver)).isFalse();
        assertThat(cluster.getOwner(0).outbox).isEmpty();
    }

    @Test
    void attestsNothingBelowLevel5() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_4);
        createAccounts();

        assertThat(attestPayee(PAYEE)).isEqualTo(Response.Attestation.NONE);
    }

    private Response.Attestation attestPayee(long account) {
        return (Response.Attestation) cluster.submitRequest(new FindPayee(account));
    }

    private Response.Transfer submitTransfer(String key, boolean hold, Response.Attestation attestation) {
        return (Response.Transfer)
                cluster.submitRequest(createRequest(key, PAYEE, 100, hold).withAttestation(attestation));
    }

    private void deliverOnlyMessage() {
        assertThat(cluster.getOwner(0).outbox).hasSize(1);
        cluster.deliverMessage(0);
        assertThat(cluster.getOwner(1).outbox).isEmpty();
    }

    private static List<Step.Name> listStepNames(Response.Transfer transfer) {
        return transfer.steps().stream().map(Step::name).toList();
    }
}
