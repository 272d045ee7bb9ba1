package io.sagaledger.replica.admission;

import static io.sagaledger.replica.admission.ClusterModel.CAPACITY_PER_SECOND;
import static io.sagaledger.replica.admission.ClusterModel.countRefusals;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.admission.ClusterModel.Client;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The behavior of the windows and queues of a whole cluster. */
class OverloadModelTest {
    private static final int STEADY_RATE_PER_SECOND = 60_000;

    private ClusterModel cluster = new ClusterModel(8);

    @ParameterizedTest
    @ValueSource(ints = {4, 20, 100, 300})
    void refusesTwiceTheCapacityWithinThreeSecondsKeepsTheGoodputAndRecovers(int clientCount) {
        warmUp();
        List<Client> clients = cluster.addClients(clientCount, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(3);
        assertThat(countRefusals(clients)).isPositive();

        cluster.runForSeconds(10);
        assertThat(cluster.servedCount).isGreaterThan(0.9 * 10 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(30);
        assertThat(cluster.servedCount).isGreaterThan(0.95 * 30 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(160);

        clients.subList(clientCount / 4, clientCount).forEach(client -> client.ratePerSecond = 0);
        cluster.runForSeconds(4);
        long expectedCount = countRefusals(clients);
        cluster.runForSeconds(10);
        assertThat(countRefusals(clients)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"1000,1", "1100,5", "3000,1"})
    void boundsTheBacklogOfThousandsOfEqualParticipants(int clientCount, int siteCount) {
        List<Client> clients = cluster.addClients(clientCount, 3 * CAPACITY_PER_SECOND);
        for (int index = 0; index < clientCount; index++) {
            clients.get(index).siteCount = siteCount;
            clients.get(index).firstSite = index % (6 - siteCount);
        }
        cluster.runForSeconds(6);

        cluster.runForSeconds(4);

        assertThat(cluster.servedCount).isGreaterThan(0.9 * 4 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(300);
    }

    @Test
    void throttlesNothingAfterAStepToNinetyPercentAndACollectorPause() {
        List<Client> clients = cluster.addClients(10, CAPACITY_PER_SECOND * 9 / 10);
        cluster.runForSeconds(5);
        cluster.backlog += 0.2 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(5);

        assertUnthrottled(clients);
    }

    @ParameterizedTest
    @CsvSource({"160,8", "400,3", "900,1.5"})
    void throttlesNothingOfASteadyLoadWhileTwoSitesAreBrieflySlow(long delayMillis, double seconds) {
        List<Client> clients = startSteadyLoad();

        cluster.extraDelayMillis = site -> site <= 1 ? delayMillis : 0;
        cluster.capacityPerSecond = 0.999 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(seconds);
        cluster.extraDelayMillis = _ -> 0;
        cluster.capacityPerSecond = 2 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(5);

        assertUnthrottled(clients);
    }

    @Test
    void refusesWithinThreeSecondsWhenASteadyLoadRisesToTwiceTheCapacity() {
        List<Client> clients = startSteadyLoad();

        clients.forEach(client -> client.ratePerSecond = (int) (2 * cluster.capacityPerSecond / clients.size()));
        cluster.runForSeconds(3);

        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void limitsASteadyLoadThatNoLongerFits() {
        List<Client> clients = startSteadyLoad();

        cluster.capacityPerSecond = 0.8 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(20);
        assertThat(countRefusals(clients)).isPositive();
        cluster.runForSeconds(30);
        cluster.runForSeconds(10);

        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    private void warmUp() {
        Client client = cluster.addClient(CAPACITY_PER_SECOND / 2);
        cluster.runForSeconds(21);
        client.ratePerSecond = 0;
    }

    private List<Client> startSteadyLoad() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND / 0.8;
        List<Client> clients = cluster.addClients(10, STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(60);
        return clients;
    }

    @Test
    void throttlesNothingForTheBacklogOfATakeover() {
        List<Client> clients = cluster.addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.backlog += 2 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    private void runBursts(List<Client> clients, int seconds) {
        for (int second = 0; second < seconds; second++) {
            clients.forEach(client -> client.ratePerSecond = 50);
            cluster.runForSeconds(0.8);
            clients.forEach(client -> client.ratePerSecond = 550);
            cluster.runForSeconds(0.2);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "NEW_WRITE,STREAM,5,true",
        "NEW_WRITE,SINGLE_REQUEST,1,true",
        "DECISION,STREAM,5,true",
        "NEW_WRITE,FILE,1,false",
        "NEW_WRITE,STREAM,1,false"
    })
    void givesAFloodWhatDoesNotDelayOthers(WorkClass workClass, RequestSource source, int siteCount, boolean refused) {
        List<Client> others = cluster.addClients(5, CAPACITY_PER_SECOND / 5);
        cluster.runForSeconds(5);
        Client flood = cluster.addClient(2 * CAPACITY_PER_SECOND);
        flood.workClass = workClass;
        flood.source = source;
        flood.siteCount = siteCount;
        cluster.runForSeconds(2);
        assertThat(cluster.servedCount).isGreaterThan(0.8 * 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(4);
        assertThat(cluster.servedCount).isGreaterThan(0.7 * 4 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
        cluster.runForSeconds(30);

        assertBriefWaits(others);
        assertThat(flood.refusedCount > 0).isEqualTo(refused);
        assertThat(cluster.servedCount).isGreaterThan(0.7 * 30 * CAPACITY_PER_SECOND);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
    }

    @Test
    void givesAFloodTheSpareCapacityWithoutThrottlingOthers() {
        List<Client> others = cluster.addClients(5, CAPACITY_PER_SECOND / 5);
        Client flood = cluster.addClient(2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(20);
        double initialServedCount = cluster.servedCount;
        cluster.runForSeconds(30);

        assertBriefWaits(others);
        assertThat(flood.refusedCount).isPositive();
        assertThat(cluster.maxDelayMillis).isLessThan(50);
        assertAll(
                () -> assertThat(initialServedCount).isGreaterThan(0.9 * 20 * CAPACITY_PER_SECOND),
                () -> assertThat(cluster.servedCount).isGreaterThan(0.9 * 30 * CAPACITY_PER_SECOND));
    }

    @ParameterizedTest
    @CsvSource({"NEW_WRITE,0", "NEW_WRITE,4", "DECISION,4"})
    void refusesOnlyTheFloodingBankForLongerThanTheRateAverage(WorkClass workClass, int siteOfSmallBank) {
        List<Client> others =
                List.of(cluster.addClientAt(siteOfSmallBank, 50), cluster.addClientAt(1, CAPACITY_PER_SECOND / 5));
        cluster.runForSeconds(10);
        Client flood = cluster.addClientAt(0, 3 * CAPACITY_PER_SECOND);
        flood.workClass = workClass;
        cluster.runForSeconds(5);
        cluster.runForSeconds(120);

        assertBriefWaits(others);
        assertThat(cluster.maxDelayMillis).isLessThan(60);
        assertThat(flood.admittedCount / 125).isGreaterThan(CAPACITY_PER_SECOND / 2);
    }

    @Test
    void admitsTheUsualDecisionsOfABankThatFloodsWithTransfers() {
        cluster.addClientAt(1, CAPACITY_PER_SECOND / 5);
        Client decisions = cluster.addClientAt(0, CAPACITY_PER_SECOND / 10);
        decisions.workClass = WorkClass.DECISION;
        cluster.runForSeconds(20);
        Client transfers = cluster.addClientAt(0, 3 * CAPACITY_PER_SECOND);
        transfers.principal = decisions.principal;
        cluster.runForSeconds(20);

        assertThat(transfers.refusedCount).isPositive();
        assertThat(decisions.refusedCount).isZero();
    }

    @Test
    void sharesAGeneralOverloadEquallyAmongTheBanksThatCauseIt() {
        Client small = cluster.addClientAt(4, CAPACITY_PER_SECOND / 20);
        List<Client> large = List.of(
                cluster.addClientAt(0, CAPACITY_PER_SECOND),
                cluster.addClientAt(1, 3 * CAPACITY_PER_SECOND / 2),
                cluster.addClientAt(2, CAPACITY_PER_SECOND));
        cluster.runForSeconds(40);
        large.forEach(client -> client.admittedCount = 0);
        cluster.runForSeconds(10);

        assertThat(small.refusedCount).isZero();
        for (Client client : large) {
            assertThat(client.admittedCount / 10.0)
                    .isCloseTo((CAPACITY_PER_SECOND - small.ratePerSecond) / 3.0, within(CAPACITY_PER_SECOND / 10.0));
        }
    }

    @Test
    void refusesNothingOfASteadyLargeBankDuringTheBacklogOfATakeover() {
        cluster.addClientAt(4, CAPACITY_PER_SECOND / 100);
        Client large = cluster.addClientAt(0, CAPACITY_PER_SECOND * 2 / 5);
        cluster.runForSeconds(60);
        cluster.backlog += 1.5 * CAPACITY_PER_SECOND;
        cluster.runForSeconds(10);

        assertThat(large.refusedCount).isZero();
    }

    @Test
    void limitsAFloodThatStartsDuringATakeover() {
        List<Client> others = cluster.addClients(5, CAPACITY_PER_SECOND / 5);
        cluster.runForSeconds(20);
        cluster.addClientAt(0, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(2);
        cluster.runForSeconds(120);

        assertBriefWaits(others);
        assertThat(cluster.maxDelayMillis).isLessThan(50);
    }

    @Test
    void refusesNothingOfABurstOfTheOnlyActiveBank() {
        Client only = cluster.addClientAt(0, 2 * CAPACITY_PER_SECOND);
        only.source = RequestSource.STREAM;
        cluster.runForSeconds(1);
        only.ratePerSecond = 0;
        cluster.runForSeconds(5);

        assertThat(only.refusedCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"FILE", "STREAM"})
    void runsALongPayrollBesideAQuietBankAtTheCapacityWithoutRefusals(RequestSource source) {
        Client quietBank = cluster.addClient(10);
        Client payroll = cluster.addClient(20 * CAPACITY_PER_SECOND);
        payroll.source = source;
        payroll.siteCount = 1;
        cluster.runForSeconds(60);

        assertBriefWaits(List.of(quietBank));
        assertThat(payroll.refusedCount).isZero();
        assertThat(cluster.servedCount).isGreaterThan(0.97 * 60 * CAPACITY_PER_SECOND);
    }

    @Test
    void throttlesNothingWhileAColdClusterReachesItsCapacity() {
        List<Client> clients = cluster.addClients(8, CAPACITY_PER_SECOND / 2);
        for (int second = 2; second <= 12; second++) {
            cluster.capacityPerSecond = CAPACITY_PER_SECOND * second / 12.0;
            cluster.runForSeconds(1);
        }
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    @Test
    void throttlesNothingOfALoadThatStartsJustAfterAnOverload() {
        Client loader = cluster.addClient(2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(5);
        loader.ratePerSecond = 0;
        cluster.runForSeconds(1.5);
        List<Client> clients = cluster.addClients(8, CAPACITY_PER_SECOND / 2);
        cluster.runForSeconds(10);

        assertUnthrottled(clients);
    }

    @Test
    void refusesOnAColdClusterWhoseCommitsTakeSeconds() {
        List<Client> clients = cluster.addClients(8, 2 * CAPACITY_PER_SECOND);
        cluster.extraDelayMillis = _ -> 2_000;
        cluster.runForSeconds(4);

        assertThat(countRefusals(clients)).isPositive();
    }

    @Test
    void keepsTheGoodputOfAnOverloadWhileStallsDelayTheWorkers() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND;
        cluster.addClients(10, 2 * STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(60);
        double servedCount = 0;
        for (int stall = 0; stall < 10; stall++) {
            cluster.extraDelayMillis = _ -> 300;
            cluster.runForSeconds(1);
            servedCount += cluster.servedCount;
            cluster.extraDelayMillis = _ -> 0;
            cluster.runForSeconds(2);
            servedCount += cluster.servedCount;
        }

        assertThat(servedCount).isGreaterThan(0.75 * 30 * cluster.capacityPerSecond);
    }

    @Test
    void followsACapacityThatFallsAndReturns() {
        cluster.addClients(16, CAPACITY_PER_SECOND * 8 / 10);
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
        List<Client> clients = cluster.addClients(10, CAPACITY_PER_SECOND / 2);
        cluster.hotShardDelayMillis = 900;
        cluster.runForSeconds(20);

        assertThat(clients).allMatch(client -> client.coldShardRefusedCount == 0);
    }

    @Test
    void limitsNoLargeBankForASlowNetworkWhileTheWorkersAreIdle() {
        List<Client> clients =
                List.of(cluster.addClient(CAPACITY_PER_SECOND / 4), cluster.addClient(CAPACITY_PER_SECOND / 20));
        cluster.extraDelayMillis = _ -> 70;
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
    void limitsNoLightLoadWhileOtherProcessesDelayAllWorkers() {
        List<Client> clients = cluster.addClients(3, 450);
        cluster.extraDelayMillis = _ -> 300;
        runBursts(clients, 20);

        assertUnthrottled(clients);
    }

    @ParameterizedTest
    @CsvSource({
        "4,80000,STREAM,5,20",
        "4,90000,STREAM,5,20",
        "1,60000,STREAM,5,20",
        "1,40000,STREAM,5,20",
        "4,90000,SINGLE_REQUEST,1,40",
        "1,60000,FILE,1,40",
        "4,90000,STREAM,5,1"
    })
    void refusesNothingOfASteadyLoadNearTheCapacityWhenAFloodStarts(
            int clientCount, int steadyRatePerSecond, RequestSource source, int siteCount, int floodSeconds) {
        List<Client> others = cluster.addClients(clientCount, steadyRatePerSecond);
        Client small = cluster.addClient(500);
        cluster.runForSeconds(60);
        assertUnthrottled(others);

        Client flood = cluster.addClient(4 * CAPACITY_PER_SECOND);
        flood.source = source;
        flood.siteCount = siteCount;
        cluster.runForSeconds(floodSeconds);
        assertThat(flood.maxWaitMillis).isGreaterThan(100);
        assertThat(flood.admittedCount / floodSeconds).isGreaterThan((CAPACITY_PER_SECOND - steadyRatePerSecond) / 2);
        flood.ratePerSecond = 0;
        cluster.runForSeconds(20);

        assertThat(small.refusedCount).isZero();
        assertThat(countRefusals(others)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"FILE,5", "FILE,1", "STREAM,5", "SINGLE_REQUEST,1"})
    void refusesNothingOfASteadyBankBesideASlowlyRisingFlood(RequestSource source, int siteCount) {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 2 / 5);

        runRisingFlood(source, siteCount);

        assertThat(steady.refusedCount).isZero();
        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    @ParameterizedTest
    @EnumSource(names = {"FILE", "STREAM"})
    void doesNotTreatTheRetriesOfASteadyBankAsAFlood(RequestSource source) {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 7 / 10);

        runRisingFlood(source, 5);

        assertThat(steady.admittedCount / 55).isGreaterThan(CAPACITY_PER_SECOND / 2);
        assertThat(cluster.servedCount).isGreaterThan(0.95 * 15 * CAPACITY_PER_SECOND);
    }

    @Test
    @ExpectedToFail(value = "K21", withExceptions = MultipleFailuresError.class)
    void refusesNothingOfABankAboveHalfOfTheCapacityBesideASlowlyRisingFlood() {
        Client steady = startRetryingLoad(CAPACITY_PER_SECOND * 7 / 10);

        runRisingFlood(RequestSource.FILE, 5);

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
        cluster.runForSeconds(60);
        assertUnthrottled(List.of(steady));
        steady.admittedCount = 0;
        return steady;
    }

    /** Raises a flood to the capacity within 40 s, and keeps it there for 15 s. */
    private Client runRisingFlood(RequestSource source, int siteCount) {
        Client flood = cluster.addClient(0);
        flood.source = source;
        flood.siteCount = siteCount;
        for (int second = 1; second <= 40; second++) {
            flood.ratePerSecond = second * CAPACITY_PER_SECOND / 40;
            cluster.runForSeconds(1);
        }
        cluster.runForSeconds(15);
        return flood;
    }

    @Test
    void refusesNothingOfALargeBankAtAnotherNodeThanTwoFloods() {
        Client large = cluster.addClientAt(4, CAPACITY_PER_SECOND * 3 / 5);
        cluster.runForSeconds(60);

        cluster.addClientAt(0, 2 * CAPACITY_PER_SECOND);
        cluster.addClientAt(1, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(60);
        cluster.runForSeconds(10);

        assertThat(large.refusedCount).isZero();
        assertThat(cluster.maxDelayMillis).isLessThan(300);
    }

    @Test
    void sharesTheCapacityEquallyBetweenAnEstablishedFloodAndANewOne() {
        Client small = cluster.addClientAt(4, 500);
        Client established = cluster.addClientAt(0, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(60);
        Client newcomer = cluster.addClientAt(1, 2 * CAPACITY_PER_SECOND);
        // The newcomer's baseline includes the queue until all windows have shrunk once.
        cluster.runForSeconds(35);

        established.admittedCount = 0;
        newcomer.admittedCount = 0;
        cluster.runForSeconds(10);

        assertThat(small.refusedCount).isZero();
        for (Client client : List.of(established, newcomer)) {
            assertThat(client.admittedCount / 10.0)
                    .isCloseTo(CAPACITY_PER_SECOND / 2.0, within(CAPACITY_PER_SECOND / 6.0));
        }
    }

    @Test
    @ExpectedToFail(value = "F540", withExceptions = MultipleFailuresError.class)
    void limitsAHeavierSteadyBankForTheFairShareOfANewcomer() {
        checkShareOfNewcomer(0);
    }

    @Test
    @ExpectedToFail(value = "F540", withExceptions = MultipleFailuresError.class)
    void limitsAHeavierSteadyBankForTheFairShareOfAFormerFlood() {
        checkShareOfNewcomer(5);
    }

    private void checkShareOfNewcomer(int floodSeconds) {
        Client large = cluster.addClientAt(0, CAPACITY_PER_SECOND * 4 / 5);
        cluster.runForSeconds(60);
        Client newcomer = cluster.addClientAt(1, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(floodSeconds);
        newcomer.ratePerSecond = CAPACITY_PER_SECOND * 3 / 10;
        cluster.runForSeconds(6 * floodSeconds);

        newcomer.refusedCount = 0;
        cluster.runForSeconds(30);

        assertThat(newcomer.admittedCount / (30 + 7 * floodSeconds)).isGreaterThan(CAPACITY_PER_SECOND / 6);
        assertAll(
                () -> assertThat(newcomer.refusedCount).isZero(),
                () -> assertThat(large.refusedCount).isPositive());
    }

    /** {@link ClusterModel#maxDelayMillis} excludes the wait in a queue. */
    private static void assertBriefWaits(List<Client> clients) {
        assertUnthrottled(clients);
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.maxWaitMillis).isLessThanOrEqualTo(20));
    }

    private static void assertUnthrottled(List<Client> clients) {
        assertThat(countRefusals(clients)).isZero();
    }
}
