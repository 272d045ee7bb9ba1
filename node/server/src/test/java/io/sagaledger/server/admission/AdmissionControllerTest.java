package io.sagaledger.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final Principal CALLER = new Principal(1, 1);
    private static final long SECOND = 1_000_000_000L;
    private static final Topology TOPOLOGY = Topology.createUniform(10, 2, 2);
    private static final int GATEWAY_NODE = NodeIds.parse("s1n1");
    private static final int BUSY_NODE = NodeIds.parse("s1n2");
    private static final long BUSY_ACCOUNT = findAccount(BUSY_NODE, 0);
    private static final long OTHER_WORKER_ACCOUNT = findAccount(BUSY_NODE, 1);
    private static final long OTHER_NODE_ACCOUNT = findAccount(GATEWAY_NODE, 0);

    private final AdmissionController gatewayController = new AdmissionController(GATEWAY_NODE, 2, 0);
    private final AdmissionController busyController = new AdmissionController(BUSY_NODE, 2, 0);
    private long nowNanos;

    @Test
    void refusesOnlyTransfersThatInvolveTheOverloadedWorker() {
        runWithDelay(SECOND);

        assertThat(measureRefusedTransfers(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isGreaterThan(0.95);
        assertThat(measureRefusedTransfers(OTHER_NODE_ACCOUNT, BUSY_ACCOUNT)).isGreaterThan(0.95);
        assertThat(measureRefusedTransfers(OTHER_NODE_ACCOUNT, OTHER_WORKER_ACCOUNT))
                .isZero();
    }

    @Test
    void refusesAtIdleSiteOnlyWhenTwoOtherSitesAreOverloaded() {
        byte[] report = encodeReport(300, 300);
        gatewayController.recordReport(NodeIds.parse("s2n1"), report, 0);
        gatewayController.recordReport(NodeIds.parse("s2n2"), report, 0);
        gatewayController.recordReport(NodeIds.parse("s3n1"), encodeReport(300, 0), 0);
        gatewayController.updateLimits(TOPOLOGY, 0);
        assertThat(countRefusedAtGateway()).isZero();

        gatewayController.recordReport(NodeIds.parse("s3n1"), report, 0);
        gatewayController.updateLimits(TOPOLOGY, 0);
        assertThat(countRefusedAtGateway()).isPositive();
    }

    @Test
    void refusesAtEveryGatewayWhileOneLinkStaysFull() {
        for (; nowNanos < 6 * SECOND; nowNanos += SECOND / 100) {
            busyController.recordLinkDelay(SECOND / 2, nowNanos);
            byte[] report = busyController.updateLimits(TOPOLOGY, nowNanos);
            if (report != null) {
                gatewayController.recordReport(BUSY_NODE, report, nowNanos);
            }
            gatewayController.admitOperation(CALLER.participantId(), WorkClass.NEW_WRITE, 1);
            gatewayController.updateLimits(TOPOLOGY, nowNanos);
            assertThat(gatewayController.isLimiting()).isEqualTo(nowNanos >= 4 * SECOND);
        }

        assertThat(countRefusedAtGateway()).isPositive();
    }

    @Test
    void limitsARunawayBankWithinASecondOfFillingALink() {
        int otherBank = CALLER.participantId() + 1;
        for (; nowNanos < SECOND; nowNanos += SECOND / 100) {
            gatewayController.recordLinkDelay(nowNanos / 2, nowNanos);
            gatewayController.admitOperation(CALLER.participantId(), WorkClass.NEW_WRITE, 200);
            assertThat(gatewayController.admitOperation(otherBank, WorkClass.NEW_WRITE, 5))
                    .isTrue();
            gatewayController.updateLimits(TOPOLOGY, nowNanos);
        }

        assertThat(countRefusedAtGateway()).isGreaterThan(500);
    }

    @Test
    void toleratesAShortBurstUnlessRequestsAreBeingRefused() {
        for (; nowNanos < 3 * SECOND; nowNanos += SECOND / 100) {
            busyController.recordQueueDelay(0, SECOND, nowNanos);
            assertThat(busyController.updateLimits(TOPOLOGY, nowNanos)).isNull();
        }
        assertThat(measureRefusedFraction(busyController, new GetAccount(BUSY_ACCOUNT, true)))
                .isZero();

        busyController.recordReport(GATEWAY_NODE, encodeReport(0, 110), nowNanos);
        assertThat(LoadReport.decode(busyController.updateLimits(TOPOLOGY, nowNanos))
                        .overloaded())
                .isFalse();
        busyController.recordReport(GATEWAY_NODE, encodeReport(0, 300), nowNanos);
        busyController.updateLimits(TOPOLOGY, nowNanos);

        assertThat(LoadReport.decode(busyController.updateLimits(TOPOLOGY, nowNanos))
                        .overloaded())
                .isTrue();
        assertThat(measureRefusedFraction(busyController, new GetAccount(BUSY_ACCOUNT, true)))
                .isGreaterThan(0.6);
    }

    @Test
    void reportsBacklogThatDrainsBrieflyEverySecond() {
        for (; nowNanos < 6 * SECOND; nowNanos += SECOND / 100) {
            busyController.recordQueueDelay(0, nowNanos % SECOND == 0 ? 0 : SECOND, nowNanos);
        }

        assertThat(busyController.updateLimits(TOPOLOGY, nowNanos)).isNotNull();
    }

    @Test
    void reportsNothingAfterProcessPause() {
        busyController.recordQueueDelay(0, 30 * SECOND, 30 * SECOND);

        assertThat(busyController.updateLimits(TOPOLOGY, 30 * SECOND)).isNull();
    }

    @Test
    void refusesReadsButNotDecisionsOrStatus() {
        var holdId = new TransferId(TOPOLOGY.sharding().getShard(BUSY_ACCOUNT), 1, 2);

        runWithDelay(SECOND);

        assertThat(measureRefusedFraction(busyController, new GetTransfer(holdId, true)))
                .isGreaterThan(0.95);
        assertThat(measureRefusedFraction(busyController, new GetAccount(BUSY_ACCOUNT, false)))
                .isGreaterThan(0.95);
        assertThat(measureRefusedFraction(busyController, new AcceptHold(holdId, 0)))
                .isZero();
        assertThat(measureRefusedFraction(busyController, new GetStatus())).isZero();
    }

    @Test
    void stopsRefusingAndReportingAfterTheQueueDrains() {
        runWithDelay(SECOND);
        runWithDelay(0);

        assertThat(measureRefusedTransfers(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isZero();

        assertThat(busyController.updateLimits(TOPOLOGY, nowNanos)).isNull();
    }

    @Test
    void expiresTheReportOfSilentNode() {
        runWithDelay(SECOND);

        gatewayController.updateLimits(TOPOLOGY, nowNanos + 2 * SECOND);

        assertThat(measureRefusedTransfers(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isZero();
    }

    /** Gives worker 0 of the busy node a constant delay for 12 s. */
    private void runWithDelay(long delayNanos) {
        for (long endNanos = nowNanos + 12 * SECOND; nowNanos < endNanos; nowNanos += SECOND / 100) {
            busyController.admitOperation(CALLER.participantId(), WorkClass.NEW_WRITE, 1);
            busyController.recordQueueDelay(0, delayNanos, nowNanos);
            byte[] report = busyController.updateLimits(TOPOLOGY, nowNanos);
            if (report != null) {
                gatewayController.recordReport(BUSY_NODE, report, nowNanos);
            }
            gatewayController.updateLimits(TOPOLOGY, nowNanos);
        }
    }

    /** Returns the report of an overloaded node at which only the caller is active. */
    private static byte[] encodeReport(long firstDelayMillis, long secondDelayMillis) {
        var demands = Demands.summarize(List.of(new Demand(CALLER.participantId(), 100, 0, 100)));
        return new LoadReport(
                        true,
                        false,
                        new long[] {1_000 * firstDelayMillis, 1_000 * secondDelayMillis},
                        new long[2],
                        0,
                        demands)
                .encode();
    }

    private long countRefusedAtGateway() {
        return IntStream.range(0, 1_000)
                .filter(_ -> !gatewayController.admitOperation(CALLER.participantId(), WorkClass.NEW_WRITE, 1))
                .count();
    }

    private double measureRefusedTransfers(long payer, long payee) {
        return measureRefusedFraction(
                gatewayController, new CreateTransfer(payer, "key", payee, 5, 10_000, null, false, true));
    }

    private static double measureRefusedFraction(AdmissionController admission, Request request) {
        return LongStream.range(0, 10_000)
                        .filter(_ -> admission.shouldRefuse(CALLER, request))
                        .count()
                / 10_000.0;
    }

    private static long findAccount(int node, int worker) {
        return LongStream.rangeClosed(1, 1_000)
                .filter(account -> {
                    int shard = TOPOLOGY.sharding().getShard(account);
                    return TOPOLOGY.getNode(shard, 0) == node && TOPOLOGY.getWorker(shard) == worker;
                })
                .findFirst()
                .orElseThrow();
    }
}
