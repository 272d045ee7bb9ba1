package io.sagaledger.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes, one per site, whose workers are one queue that serves {@code CAPACITY} requests per second. */
class FairAdmissionTest {
    private static final long STEP_NANOS = 25_000_000;
    private static final int STEPS_PER_SECOND = 40;
    private static final int CAPACITY = 40_000;
    private static final Topology TOPOLOGY = Topology.createUniform(10, 1, 2);

    private final List<AdmissionController> nodes = IntStream.range(0, NodeIds.SITE_COUNT)
            .mapToObj(site -> new AdmissionController(NodeIds.of(site, 0), 2, 0))
            .toList();
    private final List<Bank> banks = new ArrayList<>();
    private long nowNanos;
    private double backlog;
    private double utilization;
    private double maxDelaySeconds;
    private boolean reportsUtilization;

    private final class Bank {
        int id = banks.size() + 1;
        final int site;
        int rate;
        WorkClass workClass = WorkClass.NEW_WRITE;
        long admittedCount;
        long refusedCount;

        Bank(int site, int rate) {
            this.site = site;
            this.rate = rate;
            banks.add(this);
        }

        void sendRequests() {
            for (int index = 0; index < rate / STEPS_PER_SECOND; index++) {
                if (nodes.get(site).admitOperation(id, workClass, 1)) {
                    admittedCount++;
                    backlog++;
                } else {
                    refusedCount++;
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void refusesOnlyTheRunawayBankAndKeepsTheQueueShort(int siteOfSmallBank) {
        Bank small = new Bank(siteOfSmallBank, 40);
        Bank medium = new Bank(1, 8_000);
        runSeconds(10);
        Bank runaway = new Bank(0, 3 * CAPACITY);

        runSeconds(5);
        assertThat(small.refusedCount + medium.refusedCount).isZero();
        resetMeasurements();
        runSeconds(20);

        assertThat(small.refusedCount + medium.refusedCount).isZero();
        assertThat(maxDelaySeconds).isLessThan(0.06);
        assertThat(runaway.admittedCount / 20).isGreaterThan(CAPACITY / 2);
    }

    @Test
    void limitsAFloodOfDecisions() {
        Bank other = new Bank(1, 8_000);
        runSeconds(10);
        new Bank(0, 3 * CAPACITY).workClass = WorkClass.DECISION;
        runSeconds(5);
        resetMeasurements();

        runSeconds(120);

        assertThat(other.refusedCount).isZero();
        assertThat(maxDelaySeconds).isLessThan(0.06);
    }

    @Test
    void admitsTheUsualDecisionsOfABankThatFloodsWithTransfers() {
        new Bank(1, 8_000);
        Bank decisions = new Bank(0, 4_000);
        decisions.workClass = WorkClass.DECISION;
        runSeconds(120);
        Bank transfers = new Bank(0, 3 * CAPACITY);
        transfers.id = decisions.id;

        runSeconds(20);

        assertThat(transfers.refusedCount).isPositive();
        assertThat(decisions.refusedCount).isZero();
    }

    @Test
    void keepsTheUtilizationAtItsTargetDuringALongFloodThatFormsNoQueue() {
        reportsUtilization = true;
        Bank small = new Bank(4, 2_000);
        runSeconds(10);
        new Bank(0, 6 * CAPACITY / 10);
        runSeconds(10);

        for (int minute = 0; minute < 5; minute++) {
            assertThat(utilization).isCloseTo(0.5, within(0.03));
            runSeconds(60);
        }
        assertThat(small.refusedCount).isZero();
    }

    @Test
    void sharesAGeneralOverloadEquallyAmongTheBanksThatCauseIt() {
        Bank small = new Bank(4, 2_000);
        Bank large = new Bank(0, CAPACITY);
        Bank larger = new Bank(1, 3 * CAPACITY / 2);
        Bank third = new Bank(2, CAPACITY);
        runSeconds(40);
        resetMeasurements();

        runSeconds(10);

        assertThat(small.refusedCount).isZero();
        for (Bank bank : List.of(large, larger, third)) {
            assertThat(bank.admittedCount / 10.0).isCloseTo((CAPACITY - small.rate) / 3.0, within(1_000.0));
        }
    }

    @Test
    void refusesNothingOfASteadyLargeBankDuringTheBacklogOfATakeover() {
        new Bank(4, 400);
        Bank large = new Bank(0, 16_000);
        runSeconds(120);

        backlog = 1.5 * CAPACITY;
        runSeconds(10);

        assertThat(large.refusedCount).isZero();
    }

    @Test
    void letsABurstOfTheOnlyActiveBankWait() {
        Bank only = new Bank(0, 2 * CAPACITY);
        runSeconds(1);
        only.rate = 0;
        runSeconds(5);

        assertThat(only.refusedCount).isZero();
    }

    private void resetMeasurements() {
        maxDelaySeconds = 0;
        for (Bank bank : banks) {
            bank.admittedCount = 0;
            bank.refusedCount = 0;
        }
    }

    private void runSeconds(int secondCount) {
        for (int step = 0; step < secondCount * STEPS_PER_SECOND; step++) {
            nowNanos += STEP_NANOS;
            double previousBacklog = backlog;
            banks.forEach(Bank::sendRequests);
            double stepUtilization = Math.min(1, (backlog - previousBacklog) * STEPS_PER_SECOND / CAPACITY);
            // The average of 0.5 s, as a worker reports it.
            utilization += (stepUtilization - utilization) * 2 / STEPS_PER_SECOND;
            backlog = Math.max(0, backlog - (double) CAPACITY / STEPS_PER_SECOND);
            maxDelaySeconds = Math.max(maxDelaySeconds, backlog / CAPACITY);
            for (int site = 0; site < nodes.size(); site++) {
                exchangeReport(site, (long) (1e9 * backlog / CAPACITY));
            }
        }
    }

    private void exchangeReport(int site, long delayNanos) {
        AdmissionController node = nodes.get(site);
        node.recordQueueDelay(0, delayNanos, nowNanos);
        node.recordQueueDelay(1, delayNanos, nowNanos);
        if (reportsUtilization) {
            node.recordUtilization(0, utilization);
            node.recordUtilization(1, utilization);
        }
        byte[] report = node.updateLimits(TOPOLOGY, nowNanos);
        if (report != null) {
            nodes.forEach(peer -> peer.recordReport(NodeIds.of(site, 0), report, nowNanos));
        }
    }
}
