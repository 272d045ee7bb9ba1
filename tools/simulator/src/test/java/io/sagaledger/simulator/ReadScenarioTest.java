package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadScenarioTest {
    private final Scenario scenario = new Scenario(4);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(4);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void resumedOwnerDoesNotAnswerConfirmedReadFromStaleState() {
        scenario.getNode("s1n1").pauseProcess();
        Runnable reconnect = scenario.isolateNodes("s1n1");
        scenario.executeRequest("s3n1", new Deposit(payer, "deposit", 5));

        Operation read = scenario.submitRequest("s1n1", new GetAccount(payer, true));
        scenario.getNode("s1n1").resumeProcess();

        assertThat(scenario.awaitError(read)).isEqualTo(ErrorCode.NO_QUORUM);
        reconnect.run();
        assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE + 5);
    }

    @Test
    void waitsForAGroupAtAnotherSiteIfTheNeighbourNodeIsCutOff() {
        try (Scenario degraded = new Scenario(4, Scenario.TWO_NODES_PER_SITE)) {
            degraded.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.PENDING);
            degraded.executeRequest("s1n1", new PutParticipant("bank", Patch.of(ApprovalEndpoint.URL), "secret"));
            long groupPayer = degraded.createAccount(6, "bank");
            long groupPayee = degraded.createAccount(0);
            List<GroupLeg> legs = List.of(
                    new GroupLeg(0, groupPayer, groupPayee, 1, "EUR", 1),
                    new GroupLeg(1, groupPayer, groupPayee, 2, "EUR", 1));
            TransferId groupId = degraded.executeTransfer(
                            "s1n1", new CreateTransferGroup("key", legs, 3_000, null, Metadata.EMPTY))
                    .attributes()
                    .group()
                    .groupId();
            for (String peer : List.of("s2n2", "s3n2", "s4n2", "s5n2")) {
                degraded.cutOneWay(peer, "s1n2");
                degraded.cutOneWay("s1n2", peer);
            }
            degraded.runFor(6_000 * MILLISECOND);

            Operation read = degraded.submitRequest("s1n1", new GetTransferGroup(groupId, true, false));
            degraded.runFor(2_000 * MILLISECOND);

            assertThat(read.getResponse())
                    .isInstanceOfSatisfying(
                            Response.GroupStatus.class,
                            status -> assertThat(status.reason()).isEqualTo(Reason.EXPIRED));
        }
    }

    @Test
    void releasesTheRegistrationsOfACutThatOneShardRefuses() {
        List<Operation> refusedReads = new ArrayList<>();
        for (int count = 0; count < 512; count++) {
            scenario.submitRequest("s5n1", new GetAccounts(new long[] {payee}));
        }
        for (int count = 0; count < 512; count++) {
            refusedReads.add(scenario.submitRequest("s5n1", new GetAccounts(new long[] {payer, payee})));
        }
        assertThat(refusedReads).map(scenario::awaitError).containsOnly(ErrorCode.OVERLOADED);

        assertThat(scenario.awaitResponse(scenario.submitRequest("s5n1", new GetAccounts(new long[] {payer}))))
                .isInstanceOf(Response.Accounts.class);
    }

    @Test
    void countsMoneyOnceAtEveryCutDuringTransfers() {
        List<Operation> reads = new ArrayList<>();
        List<Operation> audits = new ArrayList<>();
        for (int round = 0; round < 50; round++) {
            scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 7));
            reads.add(scenario.submitRequest("s3n1", new GetAccounts(new long[] {payer, payee})));
            audits.add(scenario.submitRequest("s5n1", new GetAudit(round % 2 == 0)));
            scenario.runFor(20 * MILLISECOND);
        }

        for (Operation read : reads) {
            List<Response.Account> accounts = ((Response.Accounts) scenario.awaitResponse(read)).accounts();
            assertThat(accounts.stream()
                            .mapToLong(account -> account.balance() + account.held())
                            .sum())
                    .isEqualTo(2 * Scenario.OPENING_BALANCE);
        }
        assertThat(audits.stream()
                        .map(audit -> ((Response.Audit) scenario.awaitResponse(audit))
                                .currencies()
                                .get("EUR")))
                .allMatch(totals -> totals.balances() + totals.openHolds() == 2 * Scenario.OPENING_BALANCE)
                .anyMatch(totals -> totals.openHolds() > 0);
    }

    @Test
    void completesDeepAuditsWhileOtherCutsOvertakeTheirRegistration() {
        try (Scenario degraded = new Scenario(4, Scenario.TWO_NODES_PER_SITE)) {
            var read = new GetAccounts(new long[] {degraded.createAccount(0)});
            // Site 5 then registers shards 5 to 9 with site 3, which takes longer than one cut of shard 0.
            degraded.getNode("s5n2").crashProcess();
            degraded.getNode("s4n2").crashProcess();
            List<Operation> audits = new ArrayList<>();
            for (int round = 0; round < 400; round++) {
                degraded.submitRequest("s1n1", read);
                if (round % 40 == 0) {
                    audits.add(degraded.submitRequest("s5n1", new GetAudit(true)));
                }
                degraded.runFor(20 * MILLISECOND);
            }

            assertThat(audits).map(degraded::awaitResponse).hasOnlyElementsOfType(Response.Audit.class);
        }
    }

    @Test
    void repeatsLostCutProposalWhenMonotonicClockIsNegative() {
        // Each host's clock has a random origin. Site 1 is excluded, because it owns shard 0 and proposes that cut
        // locally.
        String gateway = scenario.getNodes("s2n1", "s3n1", "s4n1", "s5n1").stream()
                .filter(node -> node.getClock().getMonotonicNanos() < -Scenario.TIMEOUT_NANOS)
                .findFirst()
                .orElseThrow()
                .toString();
        Runnable reconnect = scenario.cutOneWay(gateway, "s1n1");
        Operation read = scenario.submitRequest(gateway, new GetAccounts(new long[] {payer}));
        scenario.runFor(400 * MILLISECOND);
        assertThat(read.isDone()).isFalse();

        reconnect.run();

        scenario.runUntil(read::isDone, 1_000 * MILLISECOND);
        assertThat(read.getResponse()).isInstanceOf(Response.Accounts.class);
    }
}
