package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.network.Link;
import io.sagaledger.simulator.runtime.Nanos;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The payer's shard is on node 1 of each site and the payee's on node 2. Site 1 leads both. */
class RoutingScenarioTest {
    private final Scenario scenario = new Scenario(3, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(5);
    private final CreateTransfer transfer = scenario.createTransfer(payer, payee, 30);

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void answersWritesThatReachedTheOwnerAlthoughAnEarlierFrameWasLost() {
        try (var lossy = new Scenario(1)) {
            long payer = lossy.createAccount(0);
            long payee = lossy.createAccount(0);
            CreateTransfer original = lossy.createTransfer(payer, payee, 1);
            lossy.executeTransfer("s2n1", original);
            var conflicting =
                    new CreateTransfer(payer, original.key(), payee, 2, original.timeoutMillis(), null, false, true);
            Runnable reconnect = lossy.cutOneWay("s2n1", "s1n1");
            lossy.submitRequest("s2n1", lossy.createTransfer(payer, payee, 1));
            lossy.runFor(50 * Nanos.MILLISECOND);
            reconnect.run();

            List<Operation> operations = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                operations.add(lossy.submitRequest("s2n1", conflicting));
                lossy.runFor(50 * Nanos.MILLISECOND);
            }

            assertThat(operations).map(lossy::awaitError).doesNotContain(ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void forwardsLostWritesAgainAndReturnsTheirDefiniteResults() {
        try (var lossy = new Scenario(1)) {
            long payer = lossy.createAccount(0);
            CreateTransfer original = lossy.createTransfer(payer, lossy.createAccount(0), 1);
            lossy.executeTransfer("s2n1", original);
            Runnable reconnect = lossy.cutOneWay("s2n1", "s1n1");
            Operation conflicting = lossy.submitRequest("s2n1", new Deposit(payer, original.key(), 2));
            Operation withoutKey = lossy.submitRequest("s2n1", new UpdateAccount(payer, AccountStatus.FROZEN, null));
            lossy.runFor(50 * Nanos.MILLISECOND);
            reconnect.run();

            lossy.runUntil(() -> conflicting.isDone() && withoutKey.isDone(), 2 * SECOND);

            assertThat(lossy.awaitError(conflicting)).isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED);
            assertThat(lossy.awaitResponse(withoutKey)).isInstanceOf(Response.Account.class);
        }
    }

    @Test
    void minorityRefusesWritesAndConfirmedReadsButAnswersLocalReads() {
        scenario.isolateNodes("s1n1", "s1n2", "s2n1", "s2n2");
        scenario.runFor(2 * SECOND);

        assertThat(scenario.awaitError(scenario.submitRequest("s1n1", transfer)))
                .isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(scenario.awaitError(scenario.submitRequest("s2n2", new GetAccount(payer, true))))
                .isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(scenario.awaitResponse(scenario.submitRequest("s2n2", new GetAccount(payer, false))))
                .isInstanceOf(Response.Account.class);
        scenario.healCluster();
        assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);
    }

    @Test
    void failsOverWhenReplicaCanSendButNotReceive() {
        scenario.cutOneWay("s3n2", "s3n1");
        // This unanswered call makes s3n1 ping the gateway, which therefore keeps receiving frames from it.
        scenario.submitRequest("s3n1", new GetAccount(payee, false));

        assertThat(scenario.awaitResponse(scenario.submitRequest("s3n2", transfer)))
                .extracting("state")
                .isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void stopsServingWhenCutOffFromTheOwnerButNotFromTheMajority() {
        // The four remaining replicas form a ring, so none is better connected than the owner.
        scenario.getNode("s4n1").crashProcess();
        scenario.runFor(2 * SECOND);
        scenario.cutOneWay("s2n1", "s3n1");
        scenario.cutOneWay("s3n1", "s2n1");
        scenario.cutOneWay("s1n1", "s5n1");
        scenario.cutOneWay("s5n1", "s1n1");
        scenario.runFor(5 * SECOND);

        assertThat(scenario.getStatus("s2n1", 0).ownerSite()).isZero();
        assertThat(scenario.getStatus("s5n1", 0).serving()).isFalse();
        Operation operation = scenario.submitRequest("s5n1", transfer);
        scenario.runUntil(operation::isDone, 3 * SECOND);
        assertThat(scenario.awaitResponse(operation)).extracting("state").isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void triesFurtherReplicasAfterOneThatReachesOnlyTheOwner() {
        scenario.getNode("s5n1").crashProcess();
        scenario.cutOneWay("s4n1", "s2n1", "s3n1");
        scenario.cutOneWay("s2n1", "s4n1");
        scenario.runFor(3 * SECOND);

        assertThat(scenario.awaitResponse(scenario.submitRequest("s5n2", new GetAccount(payer, true))))
                .isInstanceOf(Response.Account.class);
    }

    @Test
    void failsOverHistoryReadWhenItsReplicaMovesAway() {
        NodeProcess source = scenario.getNode("s3n1").findProcess();
        source.getReadThreads().suspendTasks();
        Operation read = scenario.submitRequest("s3n1", new ListEntries(payer, 10, 0, false));

        source.changePlacement(agent -> agent.startMove(0, NodeIds.parse("s3n2")));

        assertThat(scenario.awaitResponse(read)).isInstanceOf(Response.EntryPage.class);
    }

    @Test
    void keepsRoutingWhileItsOnlyReplicaArrivesAndLeaves() {
        // With five shards, node 3 of each site starts without a replica.
        var config = new ClusterConfig(3, 5, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);
        try (Scenario growing = new Scenario(1, config)) {
            var read = new GetAccount(growing.createAccount(1), true);
            growing.executeRequest("s3n3", read);

            List<Operation> reads = new ArrayList<>();
            for (String destination : List.of("s3n3", "s3n1")) {
                growing.getNode("s3n1")
                        .findProcess()
                        .changePlacement(agent -> agent.startMove(0, NodeIds.parse(destination)));
                for (int count = 0; count < 500; count++) {
                    reads.add(growing.submitRequest("s3n3", read));
                    growing.runFor(SECOND / 100);
                }
                assertThat(growing.getStatus(destination, 0).serving()).isTrue();
            }

            assertThat(reads).map(growing::awaitResponse).hasOnlyElementsOfType(Response.Account.class);
        }
    }

    @Test
    void relaysChannelMessagesWhenOnlyOneSiteHasBothShards() {
        scenario.getNodes("s1n2", "s4n2", "s2n1", "s5n1").forEach(SimulatedNode::crashProcess);

        assertThat(scenario.executeTransfer("s1n1", transfer).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void relaysWithinASecondWhenTheOwnersSiteLacksTheSource() {
        scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 1));
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(3 * SECOND);

        Operation first = scenario.submitRequest("s2n1", transfer);
        scenario.runFor(SECOND);
        assertThat(first.isDone()).isTrue();
        Operation second = scenario.submitRequest("s2n1", scenario.createTransfer(payer, payee, 1));
        scenario.runFor(SECOND / 2);
        assertThat(second.isDone()).as("the relay stays active").isTrue();
    }

    @Test
    void routesAroundADegradedReplicaBeforeItStallsAgain() {
        SimulatedNode replica = scenario.getNode("s3n1");
        replica.pauseProcess();
        scenario.runFor(SECOND);
        replica.resumeProcess();
        scenario.runFor(2 * SECOND);
        scenario.getBalance("s3n2", payer);
        scenario.runFor(SECOND);
        replica.pauseProcess();

        Operation read = scenario.submitRequest("s3n2", new GetAccount(payer, true));
        scenario.runFor(SECOND / 2);

        assertThat(read.isDone()).isTrue();
    }

    @Test
    void sendsRequestsAroundAReplicaThatPausesBriefly() {
        SimulatedNode replica = scenario.getNode("s3n1");
        for (int cycle = 0; cycle < 120; cycle++) {
            scenario.submitRequest("s3n2", new GetAccount(payer, true));
            replica.pauseProcess();
            scenario.runFor(SECOND / 20);
            replica.resumeProcess();
            scenario.runFor(SECOND / 40);
        }
        replica.pauseProcess();

        Operation read = scenario.submitRequest("s3n2", new GetAccount(payer, true));
        scenario.runFor(SECOND / 4);

        assertThat(read.isDone()).isTrue();
    }

    @Test
    void relaysAroundADegradedSourceBeforeItStallsAgain() {
        SimulatedNode source = scenario.getNode("s1n1");
        source.pauseProcess();
        scenario.runFor(2 * SECOND);
        source.resumeProcess();
        scenario.runFor(4 * SECOND);
        scenario.executeTransfer("s2n1", scenario.createTransfer(payer, payee, 1));
        source.pauseProcess();

        Operation operation = scenario.submitRequest("s2n1", transfer);
        scenario.runFor(SECOND / 2);

        assertThat(operation.isDone()).isTrue();
    }

    @Test
    void sendsChannelMessagesAcrossSitesWhenEverySiteIsSplit() {
        for (int site : SimulatedCluster.SITES) {
            scenario.cluster
                    .getNetwork()
                    .cutLinks(Link.listBothWays(List.of(NodeIds.of(site, 0)), List.of(NodeIds.of(site, 1))));
        }

        assertThat(scenario.executeTransfer("s1n1", transfer).state()).isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void keepsSagaCreditingPastDeadlineWhilePayeeShardIsDown() {
        long otherPayee = scenario.createAccount(1);
        scenario.getNodes("s1n2", "s2n2", "s3n2").forEach(SimulatedNode::crashProcess);
        Operation stalled = scenario.submitRequest("s1n1", transfer);
        scenario.runFor(30 * SECOND);

        assertThat(stalled.isDone()).isFalse();
        assertThat(scenario.executeTransfer("s1n1", scenario.createTransfer(payer, otherPayee, 1))
                        .state())
                .isEqualTo(TransferState.COMPLETED);
        scenario.healCluster();
        assertThat(scenario.awaitResponse(stalled)).extracting("state").isEqualTo(TransferState.COMPLETED);
    }

    @Test
    void staleReplicaDoesNotRejectAValidTokenInALocalRead() {
        scenario.isolateNodes("s5n2");
        scenario.runFor(2 * SECOND);
        Principal token = createParticipant("bank");
        var request = new GetAccount(scenario.createAccount(5, "bank"), false);

        Operation read = scenario.client.submitRequest(scenario.getNode("s5n2"), token, request, _ -> {});

        assertThat(scenario.awaitError(read)).isEqualTo(ErrorCode.NO_QUORUM);
    }

    @Test
    void acknowledgesRevocationOnlyWhenEveryShardEnforcesIt() {
        Principal token = createParticipant("bank");
        long account = scenario.createAccount(5, "bank");
        scenario.getNodes("s1n2", "s2n2", "s3n2").forEach(SimulatedNode::crashProcess);

        Operation revocation = scenario.submitRequest("s1n1", new RevokeToken("bank", token.tokenId()));
        scenario.runFor(5 * SECOND);
        assertThat(revocation.isDone()).isFalse();
        scenario.healCluster();

        assertThat(scenario.awaitResponse(revocation)).isInstanceOf(Response.SettingsExcerpt.class);
        Operation debit = scenario.client.submitRequest(
                scenario.getNode("s5n2"), token, scenario.createTransfer(account, payer, 1), _ -> {});
        assertThat(scenario.awaitError(debit)).isEqualTo(ErrorCode.UNAUTHORIZED);
    }

    private Principal createParticipant(String name) {
        scenario.executeRequest("s1n1", new PutParticipant(name, Patch.ofAbsent(), "secret"));
        var created = (Response.SettingsExcerpt) scenario.executeRequest("s1n1", new CreateToken(name, "hash"));
        return created.excerpt().tokens().get("hash");
    }
}
