package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyLagExchangeTest {
    private long nowNanos;
    private int servingSiteMask = 0b11111;
    private final List<byte[]> frames = new ArrayList<>();
    private final HostContext context = new HostContext(
            Stubs.CONFIG,
            Topology.createUniform(1, 1, 1),
            Stubs.PROTOCOL,
            Stubs.createEnvironment(() -> nowNanos, _ -> {}, frames::add));
    private final ApplyLagExchange exchange =
            new ApplyLagExchange(context, Stubs.createStub(ReplicaView.class, (method, _) -> switch (method) {
                case "getGroupStatus" ->
                    new GroupStatus(1, 0, Long.MIN_VALUE, true, 0, Health.HEALTHY, -1, servingSiteMask, 0, false);
                case "getShard" -> 0;
                default -> true;
            }));

    @ParameterizedTest
    @CsvSource({
        "11111, 100, 900 800, 0",
        "11111, 100, 900 800 700, 550",
        "01111, 100, 900 800, 650",
        "00111, 100, 900, 750",
        "00011, 100, 900, 0",
        "11111, 700, 700 700 700 700, 0"
    })
    void followsTheThirdFastestServingReplica(String sites, long ownAgeMillis, String peerAges, long expectedMillis) {
        servingSiteMask = Integer.parseInt(sites, 2);

        receiveReports(peerAges);
        runInterval(ownAgeMillis);

        assertThat(exchange.getQuorumLagNanos()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedMillis));
    }

    @Test
    void forgetsReportsThatAreNotRepeated() {
        receiveReports("900 900 900");

        for (int count = 0; count < 4; count++) {
            runInterval(100);
        }

        assertThat(exchange.getQuorumLagNanos()).isZero();
    }

    @Test
    void reportsOnlyALagAndItsEnd() {
        runInterval(100);
        assertThat(frames).isEmpty();

        runInterval(500);
        runInterval(100);
        runInterval(100);

        assertThat(frames).hasSize(2 * 4);
    }

    private void receiveReports(String ages) {
        int site = 1;
        for (String age : ages.split(" ", -1)) {
            var message = new ByteWriter();
            message.writeVarLong(Long.parseLong(age));
            exchange.onReport(site++, new ByteReader(message.toByteArray()));
        }
    }

    private void runInterval(long ageMillis) {
        nowNanos += 100_000_000;
        context.readClock();
        exchange.onEntryApplied(context.getClusterTimeMillis() - ageMillis, 10_000);
        exchange.onTick();
        context.sendFrames();
    }
}
