package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.protocol.Request;
import io.sagaledger.protocol.TransferId;
import io.sagaledger.shard.Topology;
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

        assertThat(refusesTransfer(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isTrue();
        assertThat(refusesTransfer(OTHER_NODE_ACCOUNT, BUSY_ACCOUNT)).isTrue();
        assertThat(refusesTransfer(OTHER_NODE_ACCOUNT, OTHER_WORKER_ACCOUNT)).isFalse();
    }

    @Test
    void refusesConfirmedReadsButNotDecisionsOrStatus() {
        var holdId = new TransferId(TOPOLOGY.sharding().getShard(BUSY_ACCOUNT), 1, 2);

        runWithDelay(SECOND);

        assertThat(busyShedder.shouldRefuse(new Request.GetTransfer(holdId, true)))
                .isTrue();
        assertThat(busyShedder.shouldRefuse(new Request.GetTransfer(holdId, false)))
                .isFalse();
        assertThat(busyShedder.shouldRefuse(new Request.GetAccount(BUSY_ACCOUNT, false)))
                .isFalse();
        assertThat(busyShedder.shouldRefuse(new Request.AcceptHold(holdId, 0))).isFalse();
        assertThat(busyShedder.shouldRefuse(new Request.GetStatus())).isFalse();
    }

    @Test
    void stopsRefusingAndReportingAfterTheQueueDrains() {
        runWithDelay(SECOND);
        runWithDelay(0);

        assertThat(gatewayShedder.isOverloaded()).isFalse();
        assertThat(busyShedder.updateRefusals(TOPOLOGY, nowNanos)).isNull();
    }

    @Test
    void expiresTheReportOfSilentNode() {
        runWithDelay(SECOND);

        gatewayShedder.updateRefusals(TOPOLOGY, nowNanos + 2 * SECOND);

        assertThat(refusesTransfer(BUSY_ACCOUNT, OTHER_NODE_ACCOUNT)).isFalse();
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

    private boolean refusesTransfer(long payer, long payee) {
        return gatewayShedder.shouldRefuse(
                new Request.CreateTransfer(payer, "key", payee, 5, 10_000, null, false, true));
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
