package io.sagaledger.server.admission;

import static io.sagaledger.server.admission.ClusterModel.CAPACITY_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.gateway.operation.ParticipantQueue.Source;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.server.admission.ClusterModel.Client;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AdmissionControllerTest {
    private static final int STEADY_RATE_PER_SECOND = 10_000;

    private final ClusterModel cluster = new ClusterModel();

    @ParameterizedTest
    @ValueSource(ints = {4, 20, 100, 300})
    void refusesTwiceTheCapacityWithinASecondKeepsTheGoodputAndRecovers(int clientCount) {
        List<Client> clients = addClients(clientCount, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(1);
        assertThat(countRefusals(clients)).isPositive();

        cluster.runForSeconds(10);
        assertThat(cluster.servedCount).isGreaterThan(0.9 * 10 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(30);
        assertThat(cluster.servedCount).isGreaterThan(0.95 * 30 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(150);

        clients.subList(clientCount / 4, clientCount).forEach(client -> client.ratePerSecond = 0);
        cluster.runForSeconds(4);
        long expectedCount = countRefusals(clients);
        cluster.runForSeconds(10);
        assertThat(countRefusals(clients)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"1000,1", "1100,5", "3000,1"})
    void boundsTheBacklogOfThousandsOfEqualParticipants(int clientCount, int nodeCount) {
        List<Client> clients = addClients(clientCount, 3 * CAPACITY_PER_SECOND);
        for (int index = 0; index < clientCount; index++) {
            clients.get(index).nodeCount = nodeCount;
            clients.get(index).firstNode = index % (6 - nodeCount);
        }
        cluster.runForSeconds(6);

        cluster.runForSeconds(4);

        assertThat(cluster.servedCount).isGreaterThan(0.9 * 4 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(300);
    }

    @Test
    void throttlesNothingAfterAStepToNinetyPercentAndACollectorPause() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND * 9 / 10);
        cluster.runForSeconds(5);
        cluster.backlog += 0.2 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(5);

        assertUnthrottled(clients);
    }

    @ParameterizedTest
    @CsvSource({"160,8", "400,3", "900,1.5"})
    void throttlesNothingOfASteadyLoadWhileTwoSitesAreBrieflySlow(long delayMillis, double seconds) {
        List<Client> clients = startSteadyLoad();

        cluster.extraWorkerDelayMillis = node -> node <= 1 ? delayMillis : 0;
        cluster.capacityPerSecond = 0.999 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(seconds);
        cluster.extraWorkerDelayMillis = _ -> 0;
        cluster.capacityPerSecond = 2 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(5);

        assertUnthrottled(clients);
    }

    @Test
    void refusesWithinASecondWhenASteadyLoadRisesToTwiceTheCapacity() {
        List<Client> clients = startSteadyLoad();

        clients.forEach(client -> client.ratePerSecond = (int) (2 * cluster.capacityPerSecond / clients.size()));
        cluster.runForSeconds(1);

        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void limitsASteadyLoadThatNoLongerFits() {
        List<Client> clients = startSteadyLoad();

        cluster.capacityPerSecond = 0.8 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(10);
        assertThat(countRefusals(clients)).isPositive();
        cluster.runForSeconds(30);
        cluster.runForSeconds(10);

        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    private List<Client> startSteadyLoad() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND / 0.8;
        List<Client> clients = addClients(10, STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(90);
        return clients;
    }

    @Test
    void throttlesNothingForTheBacklogOfATakeover() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.settling = true;
        cluster.backlog += 2 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void ignoresOneSlowSiteWhileThreeOthersKeepUp(int liveNodeCount) {
        cluster.liveNodeCount = liveNodeCount;
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.extraWorkerDelayMillis = node -> node == 1 ? 900 : 0;
        cluster.linkDelayMillis = cluster.extraWorkerDelayMillis;
        cluster.runForSeconds(20);
        assertUnthrottled(clients);

        cluster.extraWorkerDelayMillis = node -> node <= 1 ? 900 : 0;
        cluster.runForSeconds(2);
        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void endsTheLimitOfBurstyRequestsAfterTheDelayHasEnded() {
        List<Client> clients = addClients(3, 450);
        cluster.linkDelayMillis = _ -> 900;
        cluster.runForSeconds(4);
        assertThat(countRefusals(clients)).isPositive();

        cluster.linkDelayMillis = _ -> 0;
        runBursts(clients, 5);
        long expectedCount = countRefusals(clients);
        runBursts(clients, 30);

        assertThat(countRefusals(clients)).isEqualTo(expectedCount);
    }

    private void runBursts(List<Client> clients, int seconds) {
        for (int second = 0; second < seconds; second++) {
            clients.forEach(client -> client.ratePerSecond = 50);
            cluster.runForSeconds(0.8);
            clients.forEach(client -> client.ratePerSecond = 550);
            cluster.runForSeconds(0.2);
        }
    }

    @Test
    void ignoresALinkThatNoQuorumNeeds() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.linkDelayMillis = node -> node == 0 || node == 4 ? 900 : 0;
        cluster.runForSeconds(20);
        assertUnthrottled(clients);

        cluster.linkDelayMillis = _ -> 900;
        cluster.runForSeconds(2);
        assertThat(countRefusals(clients)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "NEW_WRITE,STREAM,5,true",
        "NEW_WRITE,SINGLE_REQUEST,1,true",
        "DECISION,STREAM,5,true",
        "NEW_WRITE,FILE,1,false",
        "NEW_WRITE,STREAM,1,false"
    })
    void givesAFloodWhatDoesNotDelayOthers(WorkClass workClass, Source source, int nodeCount, boolean refused) {
        List<Client> others = addClients(5, CAPACITY_PER_SECOND / 5);
        cluster.runForSeconds(5);
        Client flood = cluster.addClient(2 * CAPACITY_PER_SECOND);
        flood.workClass = workClass;
        flood.source = source;
        flood.nodeCount = nodeCount;
        cluster.runForSeconds(2);
        assertThat(cluster.servedCount).isGreaterThan(0.8 * 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(4);
        assertThat(cluster.servedCount).isGreaterThan(0.7 * 4 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
        cluster.runForSeconds(30);

        assertUnthrottled(others);
        assertThat(flood.refusedCount > 0).isEqualTo(refused);
        assertThat(cluster.servedCount).isGreaterThan(0.7 * 30 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
    }

    @Test
    @ExpectedToFail(value = "F112", withExceptions = MultipleFailuresError.class)
    void givesAFloodTheSpareCapacityWithoutThrottlingOthers() {
        List<Client> others = addClients(5, CAPACITY_PER_SECOND / 5);
        Client flood = cluster.addClient(2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(20);
        double initialServedCount = cluster.servedCount;
        cluster.runForSeconds(30);

        assertUnthrottled(others);
        assertThat(flood.refusedCount).isPositive();
        assertThat(cluster.maxDelayMillis).isLessThan(50);
        assertAll(
                () -> assertThat(initialServedCount).isGreaterThan(0.9 * 20 * CAPACITY_PER_SECOND),
                () -> assertThat(cluster.servedCount).isGreaterThan(0.9 * 30 * CAPACITY_PER_SECOND));
    }

    @ParameterizedTest
    @CsvSource({"NEW_WRITE,0", "NEW_WRITE,4", "DECISION,4"})
    void refusesOnlyTheFloodingBankForLongerThanTheRateAverage(WorkClass workClass, int nodeOfSmallBank) {
        List<Client> others = List.of(addClientAt(nodeOfSmallBank, 50), addClientAt(1, CAPACITY_PER_SECOND / 5));
        cluster.runForSeconds(10);
        Client flood = addClientAt(0, 3 * CAPACITY_PER_SECOND);
        flood.workClass = workClass;
        cluster.runForSeconds(5);
        cluster.runForSeconds(120);

        assertUnthrottled(others);
        assertThat(cluster.maxDelayMillis).isLessThan(60);
        assertThat(flood.admittedCount / 125).isGreaterThan(CAPACITY_PER_SECOND / 2);
    }

    @Test
    void admitsTheUsualDecisionsOfABankThatFloodsWithTransfers() {
        addClientAt(1, CAPACITY_PER_SECOND / 5);
        Client decisions = addClientAt(0, CAPACITY_PER_SECOND / 10);
        decisions.workClass = WorkClass.DECISION;
        cluster.runForSeconds(120);
        Client transfers = addClientAt(0, 3 * CAPACITY_PER_SECOND);
        transfers.principal = decisions.principal;
        cluster.runForSeconds(20);

        assertThat(transfers.refusedCount).isPositive();
        assertThat(decisions.refusedCount).isZero();
    }

    @Test
    void sharesAGeneralOverloadEquallyAmongTheBanksThatCauseIt() {
        Client small = addClientAt(4, CAPACITY_PER_SECOND / 20);
        List<Client> large = List.of(
                addClientAt(0, CAPACITY_PER_SECOND),
                addClientAt(1, 3 * CAPACITY_PER_SECOND / 2),
                addClientAt(2, CAPACITY_PER_SECOND));
        cluster.runForSeconds(40);
        large.forEach(client -> client.admittedCount = 0);
        cluster.runForSeconds(10);

        assertThat(small.refusedCount).isZero();
        for (Client client : large) {
            assertThat(client.admittedCount / 10.0)
                    .isCloseTo((CAPACITY_PER_SECOND - small.ratePerSecond) / 3.0, within(CAPACITY_PER_SECOND / 40.0));
        }
    }

    @Test
    void refusesNothingOfASteadyLargeBankDuringTheBacklogOfATakeover() {
        addClientAt(4, CAPACITY_PER_SECOND / 100);
        Client large = addClientAt(0, CAPACITY_PER_SECOND * 2 / 5);
        cluster.runForSeconds(120);
        cluster.settling = true;
        cluster.backlog += 1.5 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(10);

        assertThat(large.refusedCount).isZero();
    }

    @Test
    void limitsAFloodThatStartsDuringATakeover() {
        List<Client> others = addClients(5, CAPACITY_PER_SECOND / 5);
        cluster.runForSeconds(120);
        cluster.settling = true;
        addClientAt(0, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(2);
        cluster.runForSeconds(120);

        assertUnthrottled(others);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
    }

    @Test
    void refusesNothingOfABurstOfTheOnlyActiveBank() {
        Client only = addClientAt(0, 2 * CAPACITY_PER_SECOND);
        only.source = Source.STREAM;
        cluster.runForSeconds(1);
        only.ratePerSecond = 0;
        cluster.runForSeconds(5);

        assertThat(only.refusedCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"FILE,false", "STREAM,false", "STREAM,true"})
    void runsALongPayrollBesideAQuietBankAtTheCapacityWithoutRefusals(Source source, boolean settling) {
        Client quietBank = cluster.addClient(10);
        Client payroll = cluster.addClient(20 * CAPACITY_PER_SECOND);
        payroll.source = source;
        payroll.nodeCount = 1;
        cluster.settling = settling;
        cluster.runForSeconds(60);

        assertUnthrottled(List.of(quietBank));
        assertThat(payroll.refusedCount).isZero();
        assertThat(cluster.servedCount).isGreaterThan(0.97 * 60 * CAPACITY_PER_SECOND);
    }

    @Test
    void throttlesNothingWhileAColdClusterReachesItsCapacity() {
        List<Client> clients = addClients(8, CAPACITY_PER_SECOND / 2);
        cluster.settling = true;
        for (int second = 1; second <= 12; second++) {
            cluster.capacityPerSecond = CAPACITY_PER_SECOND * second / 12.0;
            cluster.runForSeconds(1);
        }
        cluster.settling = false;
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    @Test
    void throttlesNothingOfALoadThatStartsJustAfterAnOverload() {
        Client loader = cluster.addClient(2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(5);
        loader.ratePerSecond = 0;
        cluster.runForSeconds(1.5);
        List<Client> clients = addClients(8, CAPACITY_PER_SECOND / 2);
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    @Test
    void refusesOnAColdClusterWhoseCommitsTakeSeconds() {
        List<Client> clients = addClients(8, 2 * CAPACITY_PER_SECOND);
        cluster.settling = true;
        cluster.extraWorkerDelayMillis = _ -> 2_000;
        cluster.runForSeconds(4);

        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void refusesOnFullLinksWhileOwnersChange() {
        List<Client> clients = addClients(3, 900);
        cluster.settling = true;
        cluster.linkDelayMillis = _ -> 600;
        cluster.runForSeconds(2);

        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void releasesAWaitingFileGraduallyAfterFullLinksHaveDrained() {
        Client file = cluster.addClient(5_000);
        file.source = Source.FILE;
        cluster.capacityPerSecond = 500;
        cluster.linkDelayMillis = _ -> 900;
        cluster.runForSeconds(30);

        cluster.linkDelayMillis = _ -> 0;
        cluster.capacityPerSecond = CAPACITY_PER_SECOND;
        long previousCount = file.admittedCount;
        cluster.runForSeconds(3);

        assertThat(file.admittedCount - previousCount).isLessThan(20_000);
    }

    @Test
    void keepsTheGoodputOfAnOverloadWhileStallsDelayTheWorkers() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND;
        addClients(10, 2 * STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(10);
        double servedCount = 0;
        for (int stall = 0; stall < 10; stall++) {
            cluster.extraWorkerDelayMillis = _ -> 300;
            cluster.runForSeconds(1);
            servedCount += cluster.servedCount;
            cluster.extraWorkerDelayMillis = _ -> 0;
            cluster.runForSeconds(2);
            servedCount += cluster.servedCount;
        }

        assertThat(servedCount).isGreaterThan(0.9 * 30 * cluster.capacityPerSecond);
    }

    @Test
    void followsACapacityThatFallsAndReturns() {
        addClients(16, CAPACITY_PER_SECOND * 8 / 10);
        cluster.runForSeconds(5);
        cluster.capacityPerSecond = CAPACITY_PER_SECOND / 5.0;
        cluster.runForSeconds(20);
        assertThat(cluster.servedCount).isGreaterThan(0.95 * 20 * cluster.capacityPerSecond);

        cluster.capacityPerSecond = CAPACITY_PER_SECOND;
        cluster.runForSeconds(4);
        cluster.runForSeconds(5);
        assertThat(cluster.servedCount).isGreaterThan(0.78 * 5 * CAPACITY_PER_SECOND);
    }

    @Test
    void limitsNoOtherShardForAHotOne() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.hotWorkerDelayMillis = 900;
        cluster.runForSeconds(20);

        assertUnthrottled(clients);
    }

    @Test
    void limitsNoLargeBankForASlowNetworkWhileTheWorkersAreIdle() {
        List<Client> clients =
                List.of(cluster.addClient(CAPACITY_PER_SECOND / 4), cluster.addClient(CAPACITY_PER_SECOND / 20));
        cluster.extraWorkerDelayMillis = _ -> 70;
        cluster.runForSeconds(20);

        assertUnthrottled(clients);
    }

    @Test
    void limitsNoSmallDominantBankWhileTheWorkersLackCpuTime() {
        cluster.capacityPerSecond = 600;
        List<Client> clients = List.of(cluster.addClient(400), cluster.addClient(100));
        cluster.runForSeconds(20);

        assertUnthrottled(clients);
    }

    @Test
    void ignoresOneSlowOwnerThatDelaysAWorkerInEverySite() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND * 8 / 10);
        cluster.slowOwnerDelayMillis = 900;
        cluster.runForSeconds(20);

        assertUnthrottled(clients);
    }

    @Test
    void limitsNoLightLoadWhileOtherProcessesDelayAllWorkers() {
        List<Client> clients = addClients(3, 450);
        cluster.extraWorkerDelayMillis = _ -> 300;
        runBursts(clients, 20);

        assertUnthrottled(clients);
    }

    @Test
    void reportsSaturationThroughoutAnOverloadButNotForOneSlowNode() {
        List<Client> clients = addClients(10, CAPACITY_PER_SECOND * 8 / 10);
        cluster.runForSeconds(60);
        cluster.extraWorkerDelayMillis = node -> node == 0 ? 500 : 0;
        cluster.runForSeconds(1);
        assertThat(cluster.isSaturated()).isFalse();

        clients.forEach(client -> client.ratePerSecond *= 3);

        for (int step = 0; step < 60; step++) {
            cluster.runForSeconds(0.5);
            assertThat(cluster.isSaturated()).as("step=%d", step).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "4,40000,STREAM,5,20",
        "4,45000,STREAM,5,20",
        "1,30000,STREAM,5,20",
        "1,20000,STREAM,5,20",
        "4,45000,SINGLE_REQUEST,1,40",
        "1,30000,FILE,1,40",
        "4,45000,STREAM,5,1"
    })
    void refusesNothingOfASteadyLoadNearTheCapacityWhenAFloodStarts(
            int clientCount, int steadyRatePerSecond, Source source, int nodeCount, int floodSeconds) {
        List<Client> others = addClients(clientCount, steadyRatePerSecond);
        Client small = cluster.addClient(500);
        cluster.runForSeconds(90);
        assertUnthrottled(others);

        Client flood = cluster.addClient(4 * CAPACITY_PER_SECOND);
        flood.source = source;
        flood.nodeCount = nodeCount;
        cluster.runForSeconds(floodSeconds);
        assertThat(flood.refusedCount + flood.delayedCount).isPositive();
        assertThat(flood.admittedCount / floodSeconds).isGreaterThan((CAPACITY_PER_SECOND - steadyRatePerSecond) / 2);
        flood.ratePerSecond = 0;
        cluster.runForSeconds(20);

        assertThat(small.refusedCount).isZero();
        assertThat(countRefusals(others)).isZero();
    }

    @Test
    void ranksASteadyBankBelowAFloodThatIsAdmittedAtALowerRate() {
        Client steady = cluster.addClient(CAPACITY_PER_SECOND * 3 / 5);
        cluster.runForSeconds(90);

        Client flood = cluster.addClient(4 * CAPACITY_PER_SECOND);

        for (int step = 0; step < 40; step++) {
            cluster.runForSeconds(0.5);
            assertThat(steady.isBelowHeaviest()).as("step=%d", step).isTrue();
            assertThat(flood.isBelowHeaviest()).as("step=%d", step).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"FILE,5", "FILE,1", "STREAM,5", "SINGLE_REQUEST,1"})
    void refusesNothingOfASteadyBankBesideASlowlyRisingFlood(Source source, int nodeCount) {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 2 / 5);

        runRisingFlood(source, nodeCount);

        assertThat(steady.refusedCount).isZero();
        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    @ParameterizedTest
    @EnumSource(names = {"FILE", "STREAM"})
    void doesNotTreatTheRetriesOfASteadyBankAsAFlood(Source source) {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 7 / 10);

        runRisingFlood(source, 5);

        assertThat(steady.admittedCount / 55).isGreaterThan(CAPACITY_PER_SECOND / 2);
        assertThat(cluster.servedCount).isGreaterThan(0.95 * 15 * CAPACITY_PER_SECOND);
    }

    @Test
    @ExpectedToFail(value = "K21", withExceptions = MultipleFailuresError.class)
    void refusesNothingOfABankAboveHalfOfTheCapacityBesideASlowlyRisingFlood() {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 7 / 10);

        runRisingFlood(Source.FILE, 5);

        assertAll(() -> assertThat(steady.refusedCount).isZero());
    }

    @Test
    void refusesNothingOfALargeBankWhileAnotherLargeOneFloods() {
        Client flood = cluster.addClient(CAPACITY_PER_SECOND / 8);
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 55 / 100);

        flood.ratePerSecond = 4 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(60);

        assertThat(flood.refusedCount).isPositive();
        assertThat(steady.refusedCount).isZero();
    }

    private Client startRetryingLoad(int ratePerSecond) {
        Client steady = cluster.addClient(ratePerSecond);
        steady.retrying = true;
        cluster.runForSeconds(90);
        assertUnthrottled(List.of(steady));
        steady.admittedCount = 0;
        return steady;
    }

    /** Raises a flood to the capacity within 40 s, and keeps it there for 15 s. */
    private Client runRisingFlood(Source source, int nodeCount) {
        Client flood = cluster.addClient(0);
        flood.source = source;
        flood.nodeCount = nodeCount;
        for (int second = 1; second <= 40; second++) {
            flood.ratePerSecond = second * CAPACITY_PER_SECOND / 40;
            cluster.runForSeconds(1);
        }
        cluster.runForSeconds(15);
        return flood;
    }

    @Test
    void refusesNothingOfALargeBankAtAnotherNodeThanTwoFloods() {
        Client large = addClientAt(4, CAPACITY_PER_SECOND * 3 / 5);
        cluster.runForSeconds(90);

        addClientAt(0, 2 * CAPACITY_PER_SECOND);
        addClientAt(1, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(60);
        cluster.runForSeconds(10);

        assertThat(large.refusedCount).isZero();
        assertThat(cluster.maxDelayMillis).isLessThan(300);
    }

    @Test
    void sharesTheCapacityEquallyBetweenAnEstablishedFloodAndANewOne() {
        Client small = addClientAt(4, 500);
        Client established = addClientAt(0, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(60);
        Client newcomer = addClientAt(1, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(20);

        established.admittedCount = 0;
        newcomer.admittedCount = 0;
        cluster.runForSeconds(10);

        assertThat(small.refusedCount).isZero();
        for (Client client : List.of(established, newcomer)) {
            assertThat(client.admittedCount / 10.0)
                    .isCloseTo(CAPACITY_PER_SECOND / 2.0, within(CAPACITY_PER_SECOND / 20.0));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void limitsAHeavierSteadyBankForTheFairShareOfANewcomer(int floodSeconds) {
        Client large = addClientAt(0, CAPACITY_PER_SECOND * 4 / 5);
        cluster.runForSeconds(90);
        Client newcomer = addClientAt(1, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(floodSeconds);
        newcomer.ratePerSecond = CAPACITY_PER_SECOND * 3 / 10;
        cluster.runForSeconds(6 * floodSeconds);

        newcomer.refusedCount = 0;
        cluster.runForSeconds(30);

        assertThat(newcomer.refusedCount).isZero();
        assertThat(large.refusedCount).isPositive();
    }

    /** Adds a client whose single requests are refused instead of delayed. */
    private Client addClientAt(int node, int ratePerSecond) {
        Client client = cluster.addClient(ratePerSecond);
        client.source = Source.SINGLE_REQUEST;
        client.firstNode = node;
        client.nodeCount = 1;
        return client;
    }

    private List<Client> addClients(int count, int totalRatePerSecond) {
        return Stream.generate(() -> cluster.addClient(totalRatePerSecond / count))
                .limit(count)
                .toList();
    }

    private static long countRefusals(List<Client> clients) {
        return clients.stream().mapToLong(client -> client.refusedCount).sum();
    }

    private static void assertUnthrottled(List<Client> clients) {
        assertThat(countRefusals(clients)
                        + clients.stream()
                                .mapToLong(client -> client.delayedCount)
                                .sum())
                .isZero();
    }
}
