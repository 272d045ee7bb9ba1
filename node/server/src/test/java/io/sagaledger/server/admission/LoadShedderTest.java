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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private static final long SECOND = 1_000_000_000L;
    private static final Topology TOPOLOGY = Topology.createUniform(10, 2, 2);
    private static final int GATEWAY_NODE = NodeIds.parse("s1n1");
    private static final int BUSY_NODE = NodeIds.parse("s1n2");
    private static final long BUSY_ACCOUNT = findAccount(BUSY_NODE, 0);
    private static final long OTHER_WORKER_ACCOUNT = findAccount(BUSY_NODE, 1);
    private static final long OTHER_NODE_ACCOUNT = findAccount(GATEWAY_NODE, 0);

    private final LoadShedder gatewayShedder = new LoadShedder(GATEWAY_NODE, 2, 0);
    private final LoadShedder busyShedder = new LoadShedder(BUSY_NODE, 2, 0);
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
        byte[] report = {-30, -30};
        gatewayShedder.recordReport(NodeIds.parse("s2n1"), report, 0);
        gatewayShedder.recordReport(NodeIds.parse("s2n2"), report, 0);
        gatewayShedder.recordReport(NodeIds.parse("s3n1"), new byte[] {-30, 0}, 0);
        gatewayShedder.updateRefusals(TOPOLOGY, 0);
        assertThat(gatewayShedder.getGatewayRefusedFraction()).isZero();

        gatewayShedder.recordReport(NodeIds.parse("s3n1"), report, 0);
        gatewayShedder.updateRefusals(TOPOLOGY, 0);
        assertThat(gatewayShedder.getGatewayRefusedFraction()).isPositive();
    }

    @Test
    void reportsNoShortBurstUnlessRequestsAreBeingRefused() {
        for (; nowNanos < 3 * SECOND; nowNanos += SECOND / 100) {
            busyShedder.recordQueueDelay(0, SECOND, nowNanos);
            assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).isNull();
        }
        assertThat(measureRefusedFraction(busyShedder, new GetAccount(BUSY_ACCOUNT, true)))
                .isZero();

        busyShedder.recordReport(GATEWAY_NODE, new byte[] {0, -11}, nowNanos);
        assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).isNull();

        busyShedder.recordReport(GATEWAY_NODE, new byte[] {0, -30}, nowNanos);
        busyShedder.updateRefusals(TOPOLOGY, nowNanos);

        assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).containsExactly(-100, 0);
        assertThat(measureRefusedFraction(busyShedder, new GetAccount(BUSY_ACCOUNT, true)))
                .isGreaterThan(0.6);
    }

    @Test
    void reportsBacklogThatDrainsBrieflyEverySecond() {
        for (; nowNanos < 6 * SECOND; nowNanos += SECOND / 100) {
            busyShedder.recordQueueDelay(0, nowNanos % SECOND == 0 ? 0 : SECOND, nowNanos);
        }

        assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).isNotNull();
    }

    @Test
    void reportsNothingAfterProcessPause() {
        busyShedder.recordQueueDelay(0, 30 * SECOND, 30 * SECOND);

        assertThat(busyShedder.updateRefusals(TOPOLOGY, 30 * SECOND)).isNull();
    }

    @Test
    void refusesConfirmedReadsButNotDecisionsOrStatus() {
        var holdId = new TransferId(TOPOLOGY.sharding().getShard(BUSY_ACCOUNT), 1, 2);

        runWithDelay(SECOND);

        assertThat(measureRefusedFraction(busyShedder, new GetTransfer(holdId, true)))
                .isGreaterThan(0.95);
        assertThat(measureRefusedFraction(busyShedder, new GetTransfer(holdId, false)))
                .isZero();
        assertThat(measureRefusedFraction(busyShedder, new GetAccount(BUSY_ACCOUNT, false)))
                .isZero();
        assertThat(measureRefusedFraction(busyShedder, new AcceptHold(holdId, 0)))
                .isZero();
        assertThat(measureRefusedFraction(busyShedder, new GetStatus())).isZero();
    }

    @Test
    void stopsRefusingAndReportingAfterTheQueueDrains() {
        runWithDelay(SECOND);
        runWithDelay(0);

        assertThat(measureRefusedTransfers(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isZero();

        assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).isNull();
    }

    @Test
    void expiresTheReportOfSilentNode() {
        runWithDelay(SECOND);

        gatewayShedder.updateRefusals(TOPOLOGY, nowNanos + 2 * SECOND);

        assertThat(measureRefusedTransfers(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isZero();
    }

    /** Gives worker 0 of the busy node a constant delay for 12 s. */
    private void runWithDelay(long delayNanos) {
        for (long endNanos = nowNanos + 12 * SECOND; nowNanos < endNanos; nowNanos += SECOND / 100) {
            busyShedder.recordQueueDelay(0, delayNanos, nowNanos);
            byte[] report = busyShedder.updateRefusals(TOPOLOGY, nowNanos);
            if (report != null) {
                gatewayShedder.recordReport(BUSY_NODE, report, nowNanos);
            }
            gatewayShedder.updateRefusals(TOPOLOGY, nowNanos);
        }
    }

    private double measureRefusedTransfers(long payer, long payee) {
        return measureRefusedFraction(
                gatewayShedder, new CreateTransfer(payer, "key", payee, 5, 10_000, null, false, true));
    }

    private static double measureRefusedFraction(LoadShedder shedder, Request request) {
        return LongStream.range(0, 10_000)
                        .filter(_ -> shedder.shouldRefuse(request))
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
