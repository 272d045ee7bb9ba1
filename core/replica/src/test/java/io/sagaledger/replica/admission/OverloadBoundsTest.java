package io.sagaledger.replica.admission;

import static io.sagaledger.replica.admission.ClusterModel.CAPACITY_PER_SECOND;
import static io.sagaledger.replica.admission.ClusterModel.countRefusals;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.admission.ClusterModel.Client;
import io.sagaledger.replica.machine.RequestSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The bounds and loads that the admission controller of 0.4.0 met. {@link OverloadModelTest} has each of these tests with a weaker bound. */
class OverloadBoundsTest {
    private static final int STEADY_RATE_PER_SECOND = 10_000;

    private final ClusterModel cluster = new ClusterModel(8);

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void refusesTwiceTheCapacityWithinASecond() {
        List<Client> clients = cluster.addClients(20, 2 * CAPACITY_PER_SECOND);

        cluster.runForSeconds(1);

        assertAll(() -> assertThat(countRefusals(clients)).isPositive());
    }

    @Test
    void boundsTheDelayOfAnOverloadByHundredsOfBanks() {
        cluster.addClients(300, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(11);

        cluster.runForSeconds(30);

        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void refusesWithinASecondWhenASteadyLoadRisesToTwiceTheCapacity() {
        List<Client> clients = startSteadyLoad();

        clients.forEach(client -> client.ratePerSecond = (int) (2 * cluster.capacityPerSecond / clients.size()));
        cluster.runForSeconds(1);

        assertAll(() -> assertThat(countRefusals(clients)).isPositive());
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void refusesWithinTenSecondsWhenASteadyLoadNoLongerFits() {
        List<Client> clients = startSteadyLoad();

        cluster.capacityPerSecond = 0.8 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(10);

        assertAll(() -> assertThat(countRefusals(clients)).isPositive());
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void boundsTheDelayOfAnOverloadAtALowCapacity() {
        List<Client> clients = startSteadyLoad();

        cluster.capacityPerSecond = 0.8 * STEADY_RATE_PER_SECOND;
        cluster.runForSeconds(40);
        cluster.runForSeconds(10);

        assertThat(countRefusals(clients)).isPositive();
        assertAll(() -> assertThat(cluster.maxDelayMillis).isLessThan(150));
    }

    @Test
    void keepsTheGoodputOfAnOverloadWhileStallsDelayTheWorkers() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND;
        cluster.addClients(10, 2 * STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(10);
        double servedCount = 0;
        for (int stall = 0; stall < 10; stall++) {
            cluster.extraDelayMillis = _ -> 300;
            cluster.runForSeconds(1);
            servedCount += cluster.servedCount;
            cluster.extraDelayMillis = _ -> 0;
            cluster.runForSeconds(2);
            servedCount += cluster.servedCount;
        }

        double goodputPerSecond = servedCount / 30;
        assertThat(goodputPerSecond).isGreaterThan(0.9 * cluster.capacityPerSecond);
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void refusesNothingWhileAColdClusterReachesItsCapacity() {
        List<Client> clients = cluster.addClients(8, CAPACITY_PER_SECOND / 2);
        for (int second = 1; second <= 12; second++) {
            cluster.capacityPerSecond = CAPACITY_PER_SECOND * second / 12.0;
            cluster.runForSeconds(1);
        }
        cluster.runForSeconds(10);

        assertAll(() -> assertThat(countRefusals(clients)).isZero());
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void sharesAGeneralOverloadEquallyAmongTheBanksThatCauseIt() {
        Client small = cluster.addClientAt(4, CAPACITY_PER_SECOND / 20);
        List<Client> large = List.of(
                cluster.addClientAt(0, CAPACITY_PER_SECOND),
                cluster.addClientAt(1, 3 * CAPACITY_PER_SECOND / 2),
                cluster.addClientAt(2, CAPACITY_PER_SECOND));
        cluster.runForSeconds(40);

        checkEqualShares(large, CAPACITY_PER_SECOND - small.ratePerSecond, CAPACITY_PER_SECOND / 40.0);
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void sharesTheCapacityEquallyBetweenAnEstablishedFloodAndANewOne() {
        cluster.addClientAt(4, 500);
        Client established = cluster.addClientAt(0, 4 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(60);
        Client newcomer = cluster.addClientAt(1, 2 * CAPACITY_PER_SECOND);
        cluster.runForSeconds(20);

        checkEqualShares(List.of(established, newcomer), CAPACITY_PER_SECOND, CAPACITY_PER_SECOND / 20.0);
    }

    @Test
    @ExpectedToFail(value = "F660", withExceptions = MultipleFailuresError.class)
    void admitsTheOtherBanksInTheNextCycleBesideAFile() {
        List<Client> others = cluster.addClients(5, CAPACITY_PER_SECOND / 5);
        cluster.runForSeconds(5);
        Client flood = cluster.addClient(2 * CAPACITY_PER_SECOND);
        flood.source = RequestSource.FILE;
        flood.siteCount = 1;
        cluster.runForSeconds(6);

        cluster.runForSeconds(30);

        assertAll(others.stream()
                .map(client -> () -> assertThat(client.maxWaitMillis).isLessThanOrEqualTo(ClusterModel.STEP_MILLIS)));
    }

    private void checkEqualShares(List<Client> clients, double totalRatePerSecond, double tolerancePerSecond) {
        clients.forEach(client -> client.admittedCount = 0);
        cluster.runForSeconds(10);

        assertAll(clients.stream()
                .map(client -> () -> assertThat(client.admittedCount / 10.0)
                        .isCloseTo(totalRatePerSecond / clients.size(), within(tolerancePerSecond))));
    }

    private List<Client> startSteadyLoad() {
        cluster.capacityPerSecond = STEADY_RATE_PER_SECOND / 0.8;
        List<Client> clients = cluster.addClients(10, STEADY_RATE_PER_SECOND);
        cluster.runForSeconds(90);
        return clients;
    }
}
