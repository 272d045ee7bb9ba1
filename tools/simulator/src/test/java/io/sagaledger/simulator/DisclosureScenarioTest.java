package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payer's shard is on the first node of each site, and the payee's on the second. Site 1 owns the former, and site 5 the latter. */
class DisclosureScenarioTest {
    private static final int PAYEE_SHARD = 9;

    private final Scenario scenario = new Scenario(5, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(PAYEE_SHARD);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void holdsEveryResultThatImpliesTheSettlementUntilTheCreditCommits() {
        CreateTransfer request = attestPayee(scenario.createHold(payer, payee, 7, 25_000));
        TransferId id = scenario.executeTransfer("s1n1", request).id();
        Runnable resumePayeeShard = stopPayeeShard();
        Operation decision = scenario.submitRequest("s1n1", new AcceptHold(id, 0));
        scenario.runFor(500 * MILLISECOND);

        List<Operation> observers = Stream.<Request>of(
                        request,
                        new AcceptHold(id, 0),
                        new AcceptHold(id, 1),
                        new UpdateAccount(payer, AccountStatus.OPEN, null),
                        new GetTransfer(id, true),
                        new GetTransfer(id, false),
                        new FindTransfer(payer, request.key(), true),
                        new GetRefundOriginal(id, true),
                        new GetAccount(payer, true),
                        new GetAccount(payer, false),
                        new GetAccounts(new long[] {payer}),
                        new ListAccounts(0, 1, 10, null, true),
                        new ListEntries(payer, 1, 0, true),
                        new ListHolds(0, 1, 10, 0, null, true),
                        createExport(ExportHistory.Content.TRANSFERS),
                        createExport(ExportHistory.Content.ENTRIES),
                        createExport(ExportHistory.Content.BALANCES))
                .map(observation -> scenario.submitRequest("s2n1", observation))
                .toList();
        scenario.runFor(SECOND);

        assertThat(decision.isDone()).isFalse();
        assertThat(observers).noneMatch(Operation::isDone);
        resumePayeeShard.run();
        assertThat(((Response.Transfer) scenario.awaitResponse(decision)).state())
                .isEqualTo(TransferState.COMPLETED);
        observers.forEach(scenario::awaitResponse);
        assertThat(observers)
                .filteredOn(operation -> operation.getResponse().isProblem())
                .singleElement()
                .matches(operation -> operation.hasError(ErrorCode.INVALID_STATE));
    }

    @Test
    void answersResultsThatImplyNoUncommittedCredit() {
        long otherPayer = scenario.createAccount(0);
        long otherPayee = scenario.createAccount(1);
        Response.Transfer earlier = scenario.executeTransfer("s1n1", createTransfer(payee));
        CreateTransfer request = createTransfer(payee);
        stopPayeeShard();
        Operation stalled = scenario.submitRequest("s1n1", request);
        scenario.runFor(500 * MILLISECOND);

        List<Operation> operations = Stream.<Request>of(
                        createTransfer(otherPayee),
                        new CreateTransfer(payer, "accepted", payee, 1, 25_000, null, false, false)
                                .withAttestation(request.attestation()),
                        scenario.createTransfer(payer, otherPayee, 2 * Scenario.OPENING_BALANCE),
                        new GetTransfer(earlier.id(), true),
                        new GetAccount(otherPayer, true),
                        new ListEntries(otherPayer, 10, 0, true),
                        new FindPayee(payer))
                .map(operation -> scenario.submitRequest("s2n1", operation))
                .toList();
        scenario.runFor(SECOND);

        assertThat(operations).allMatch(Operation::hasResult);
        assertThat(stalled.isDone()).isFalse();
    }

    @Test
    void answersTheRefundedAmountOfAnAccountWithAnUncommittedCredit() {
        long customer = scenario.createAccount(1);
        Response.Transfer original = scenario.executeTransfer("s1n1", scenario.createTransfer(customer, payer, 10));
        var read =
                (Response.RefundOriginal) scenario.executeRequest("s1n1", new GetRefundOriginal(original.id(), true));
        var total = (Response.RefundTotal)
                scenario.executeRequest("s1n1", GetRefundTotal.of(original, read.payeeGeneration()));
        long endMillis = original.steps().getLast().timeMillis();
        scenario.executeRequest(
                "s1n1",
                new CreateRefund(payer, "refund", customer, 3, original.id(), 10, endMillis, total, null, 25_000));

        Operation amountRead = submitBehindStalledCredit(new GetRefundedAmount(payer, original.id(), endMillis, true));

        assertThat(amountRead.hasResult()).isTrue();
        assertThat(((Response.RefundTotal) amountRead.getResponse()).amount()).isEqualTo(3);
    }

    @Test
    void answersTheProfileOfAnAccountWithAnUncommittedCredit() {
        Operation profileRead = submitBehindStalledCredit(new GetAccountProfile(payer, false));

        assertThat(profileRead.hasResult()).isTrue();
        assertThat(profileRead.getResponse()).isInstanceOf(Response.AccountProfile.class);
    }

    @Test
    void answersAConflictOfAnotherPayer() {
        CreateTransfer hold = scenario.createHold(scenario.createAccount(0), scenario.createAccount(1), 7, 25_000);
        TransferId id = scenario.executeTransfer("s1n1", hold).id();

        Operation decision = submitBehindStalledCredit(new VoidHold(id));

        assertThat(decision.hasError(ErrorCode.INVALID_STATE)).isTrue();
    }

    @Test
    void holdsAConflictThatRevealsTheCaptureOfAStalledCredit() {
        CreateTransfer hold = attestPayee(scenario.createHold(payer, payee, 7, 25_000));
        TransferId id = scenario.executeTransfer("s1n1", hold).id();
        Runnable resume = stopPayeeShard();
        scenario.submitRequest("s1n1", new AcceptHold(id, 5));
        scenario.runFor(500 * MILLISECOND);

        Operation conflict = scenario.submitRequest("s2n1", new AcceptHold(id, 6));
        scenario.runFor(SECOND);

        assertThat(conflict.isDone()).isFalse();
        resume.run();
        assertThat(scenario.awaitError(conflict)).isEqualTo(ErrorCode.INVALID_STATE);
    }

    @Test
    void refusesAReadButNotTheWriteWhileThePayeeShardStaysDown() {
        CreateTransfer request = createTransfer(payee);
        stopPayeeShard();
        Operation transfer = scenario.submitRequest("s1n1", request);
        scenario.runFor(500 * MILLISECOND);

        assertThat(scenario.awaitError(scenario.submitRequest("s2n1", new GetAccount(payer, true))))
                .isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(transfer.isDone()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsTheSettlementOnAReplicaThatRestoresACheckpointOrASnapshot(boolean wipesDisk) {
        long otherPayer = scenario.createAccount(0);
        long otherPayee = scenario.createAccount(0);
        CreateTransfer request = createTransfer(payee);
        Runnable resumePayeeShard = stopPayeeShard();
        scenario.submitRequest("s1n1", request);
        // These entries replace the settlement in the logs.
        scenario.client.executeAll(
                scenario.getNode("s1n1"),
                Stream.generate(() -> scenario.createTransfer(otherPayer, otherPayee, 1))
                        .limit(1_500)
                        .toList(),
                Response.Transfer.class);
        scenario.runFor(20 * SECOND);
        if (wipesDisk) {
            scenario.getNode("s2n1").wipeDisk();
        } else {
            scenario.getNode("s2n1").crashProcess();
        }
        scenario.getNode("s2n1").startProcess();
        scenario.runFor(5 * SECOND);
        assertThat(scenario.getStatus("s2n1", 0).serving()).isTrue();

        Operation payerRead = scenario.submitRequest("s2n1", new GetAccount(payer, false));
        Operation otherRead = scenario.submitRequest("s2n1", new GetAccount(otherPayer, false));
        scenario.runFor(500 * MILLISECOND);

        assertThat(otherRead.hasResult()).isTrue();
        assertThat(payerRead.isDone()).isFalse();
        resumePayeeShard.run();
        assertThat(scenario.awaitResponse(payerRead)).isInstanceOf(Response.Account.class);
    }

    @Test
    void holdsTheSettlementAcrossANewGenerationOfThePayeeShard() {
        CreateTransfer request = createTransfer(payee);
        scenario.getNode("s5n2").crashProcess();
        List<SimulatedNode> rebooted = scenario.getNodes("s1n2", "s2n2", "s3n2", "s4n2");
        rebooted.forEach(SimulatedNode::losePower);
        Operation transfer = scenario.submitRequest("s1n1", request);
        scenario.runFor(SECOND);

        rebooted.forEach(SimulatedNode::startProcess);

        assertThat(scenario.awaitResponse(transfer)).isInstanceOf(Response.Transfer.class);
        assertThat(readLocalBalance("s1n2", payee)).isEqualTo(Scenario.OPENING_BALANCE + 1);
    }

    @Test
    void refusesALocalReadOfTheSettlementOnAReplicaThatIsCutOff() {
        long otherPayer = scenario.createAccount(0);
        CreateTransfer request = createTransfer(payee);
        stopPayeeShard();
        scenario.submitRequest("s1n1", request);
        scenario.runFor(500 * MILLISECOND);
        scenario.isolateNodes("s2n1");
        scenario.runFor(3 * SECOND);

        assertThat(readLocalBalance("s2n1", otherPayer)).isEqualTo(Scenario.OPENING_BALANCE);
        assertThat(scenario.awaitError(scenario.submitRequest("s2n1", new GetAccount(payer, false))))
                .isEqualTo(ErrorCode.NO_QUORUM);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsTheCreditNotice(boolean changesOwner) {
        Patch<String> url = Patch.of(ApprovalEndpoint.URL);
        scenario.executeRequest("s1n1", new PutParticipant("bank", Patch.ofAbsent(), Patch.ofAbsent(), "secret", url));
        CreateTransfer request = createTransfer(scenario.createAccount(PAYEE_SHARD, "bank"));
        ApprovalEndpoint endpoint = scenario.cluster.getApprovalEndpoint();
        Runnable resumePayeeShard = stopPayeeShard();
        scenario.submitRequest("s2n1", request);
        scenario.runFor(SECOND);
        TransferId id = endpoint.getCalls().getFirst().task().id();
        if (changesOwner) {
            scenario.getNode("s1n1").crashProcess();
        }
        scenario.runFor(5 * SECOND);

        assertThat(endpoint.hasReceivedNotice(id, ApprovalRole.PAYEE)).isFalse();
        resumePayeeShard.run();
        scenario.runUntil(() -> endpoint.hasReceivedNotice(id, ApprovalRole.PAYEE), 5 * SECOND);
    }

    @Test
    void endsAnEventPageBeforeTheSettlement() {
        Response.Transfer earlier = scenario.executeTransfer("s1n1", createTransfer(payee));
        CreateTransfer request = createTransfer(payee);
        Runnable resumePayeeShard = stopPayeeShard();
        Operation transfer = scenario.submitRequest("s1n1", request);
        scenario.runFor(500 * MILLISECOND);

        Operation firstRead = scenario.submitRequest("s1n1", new ListEvents(0, 0, 10, true));
        scenario.runFor(500 * MILLISECOND);

        var firstPage = (Response.EventPage) firstRead.getResponse();
        assertThat(firstPage.transfers()).containsExactly(earlier);
        resumePayeeShard.run();
        Response settled = scenario.awaitResponse(transfer);
        var secondPage = (Response.EventPage)
                scenario.executeRequest("s1n1", new ListEvents(0, firstPage.nextOffset(), 10, true));
        assertThat(secondPage.transfers()).containsExactly((Response.Transfer) settled);
    }

    @Test
    void answersWithoutALoggedAcknowledgement() {
        // Each request meets another phase of the 500 ms between two acknowledgements.
        for (int count = 0; count < 10; count++) {
            Operation transfer = scenario.submitRequest("s1n1", createTransfer(payee));
            scenario.runUntil(transfer::hasResult, 330 * MILLISECOND);
        }
    }

    @Test
    void answersAtASiteWithoutAReplicaOfThePayeeShard() {
        List<CreateTransfer> requests =
                Stream.generate(() -> createTransfer(payee)).limit(10).toList();
        scenario.getNode("s1n2").crashProcess();
        scenario.runFor(3 * SECOND);
        scenario.runUntil(scenario.submitRequest("s1n1", requests.getFirst())::hasResult, SECOND);

        for (CreateTransfer request : requests.subList(1, requests.size())) {
            scenario.runUntil(scenario.submitRequest("s1n1", request)::hasResult, 350 * MILLISECOND);
        }
    }

    @Test
    void answersAtASiteWhoseReplicaOfThePayeeShardLags() {
        List<CreateTransfer> requests =
                Stream.generate(() -> createTransfer(payee)).limit(10).toList();
        // The replica still answers the probes of its site.
        Stream.of("s2n2", "s3n2", "s4n2", "s5n2").forEach(peer -> scenario.cutOneWay(peer, "s1n2"));

        for (CreateTransfer request : requests) {
            scenario.runUntil(scenario.submitRequest("s1n1", request)::hasResult, SECOND);
        }
    }

    @Test
    void holdsTheSettlementUntilAForcedRecoveryHasRepeatedItsCredit() {
        var forced = new Scenario(5, Scenario.TWO_NODES_PER_SITE);
        long intactPayer = forced.createAccount(5);
        long rolledBackPayee = forced.createAccount(0);
        var attestation = (Response.Attestation) forced.executeRequest("s1n1", new FindPayee(rolledBackPayee));
        forced.runFor(SECOND);
        Runnable reconnect = forced.isolateNodes("s3n1", "s4n1");
        // The loss of this credit makes the reconciliation discard the outbox, which has the next one.
        forced.executeTransfer(
                "s1n2", forced.createTransfer(intactPayer, rolledBackPayee, 10).withAttestation(attestation));
        forced.runFor(SECOND);
        forced.getNodes("s1n1", "s2n1").forEach(SimulatedNode::crashProcess);
        forced.submitRequest(
                "s3n2", forced.createTransfer(intactPayer, rolledBackPayee, 1).withAttestation(attestation));
        forced.runFor(SECOND);
        forced.forceRecoveryWithout(reconnect);

        assertThat(forced.getBalance("s3n2", intactPayer)).isEqualTo(Scenario.OPENING_BALANCE - 11);
        var payeeAccount = (Response.Account) forced.executeRequest("s3n1", new GetAccount(rolledBackPayee, false));
        assertThat(payeeAccount.balance()).isEqualTo(Scenario.OPENING_BALANCE + 11);
    }

    @Test
    void attestsNoPayeeWhoseCreditCannotCommit() {
        stopPayeeShard();
        scenario.runFor(2 * SECOND);

        assertThat(scenario.awaitResponse(scenario.submitRequest("s1n2", new FindPayee(payee))))
                .isNotInstanceOf(Response.Attestation.class);
        assertThat(readLocalBalance("s1n2", payee)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void countsACreditInTransitOnceAtACut() {
        CreateTransfer attested = createTransfer(payee);
        List<Operation> accountReads = new ArrayList<>();
        List<Operation> audits = new ArrayList<>();
        for (int count = 0; count < 50; count++) {
            scenario.submitRequest(
                    "s1n1", scenario.createTransfer(payer, payee, 1).withAttestation(attested.attestation()));
            accountReads.add(scenario.submitRequest("s3n1", new GetAccounts(new long[] {payer, payee})));
            audits.add(scenario.submitRequest("s3n1", new GetAudit(count % 10 == 0)));
            scenario.runFor(20 * MILLISECOND);
        }

        for (Operation read : accountReads) {
            List<Response.Account> accounts = ((Response.Accounts) scenario.awaitResponse(read)).accounts();
            assertThat(accounts.getFirst().balance()
                            + accounts.getFirst().held()
                            + accounts.getLast().balance())
                    .isEqualTo(2 * Scenario.OPENING_BALANCE);
        }
        for (Operation audit : audits) {
            assertThat(((Response.Audit) scenario.awaitResponse(audit)).currencies())
                    .containsValue(
                            new Response.Audit.Totals(2 * Scenario.OPENING_BALANCE, 2 * Scenario.OPENING_BALANCE, 0));
        }
    }

    /** Gives {@code request} 1 s while a credit of {@code payer} cannot commit. */
    private Operation submitBehindStalledCredit(Request request) {
        CreateTransfer transfer = createTransfer(payee);
        stopPayeeShard();
        Operation stalled = scenario.submitRequest("s1n1", transfer);
        scenario.runFor(500 * MILLISECOND);
        Operation operation = scenario.submitRequest("s2n1", request);
        scenario.runFor(SECOND);
        assertThat(stalled.isDone()).isFalse();
        return operation;
    }

    private CreateTransfer createTransfer(long transferPayee) {
        return attestPayee(scenario.createTransfer(payer, transferPayee, 1));
    }

    private CreateTransfer attestPayee(CreateTransfer request) {
        var attestation = (Response.Attestation) scenario.executeRequest("s1n1", new FindPayee(request.payee()));
        assertThat(attestation.isPresent()).isTrue();
        return request.withAttestation(attestation);
    }

    /** Pauses a majority of the payee's shard, and returns the action that resumes it. */
    private Runnable stopPayeeShard() {
        List<SimulatedNode> nodes = scenario.getNodes("s3n2", "s4n2", "s5n2");
        nodes.forEach(SimulatedNode::pauseProcess);
        return () -> nodes.forEach(SimulatedNode::resumeProcess);
    }

    private long readLocalBalance(String node, long account) {
        return ((Response.Account) scenario.awaitResponse(scenario.submitRequest(node, new GetAccount(account, false))))
                .balance();
    }

    private static ExportHistory createExport(ExportHistory.Content content) {
        return new ExportHistory(0, content, TimeRange.ALL, null, 0, 100, null, true);
    }
}
