package io.sagaledger.transport.session;

import static io.sagaledger.transport.session.SimulatedSession.HEARTBEAT_LANE;
import static io.sagaledger.transport.session.SimulatedSession.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Silent failures of the carriers, in simulated time. */
class CarrierFailureTest {
    private static final int DATA_LANE = 0;
    private static final long RECOVERY_MILLIS = 10_000;

    enum Target {
        DATAGRAMS,
        /** As by a firewall that has lost its table of connections. */
        FIRST_STREAM,
        ALL_STREAMS,
        BOTH_CARRIERS
    }

    enum Direction {
        FORWARD,
        BACKWARD,
        BOTH;

        boolean includes(boolean fromSender) {
            return this == BOTH || fromSender == (this == FORWARD);
        }
    }

    record Scenario(
            Target target,
            Direction direction,
            int maxPacketBytes,
            double lossProbability,
            long durationMillis,
            long seed) {
        boolean dropsPacket(Carrier carrier, boolean fromSender, int streamIndex, int packetBytes) {
            return packetBytes > maxPacketBytes
                    && direction.includes(fromSender)
                    && switch (target) {
                        case DATAGRAMS -> carrier == Carrier.DATAGRAM;
                        case FIRST_STREAM -> carrier == Carrier.STREAM && streamIndex == 0;
                        case ALL_STREAMS -> carrier == Carrier.STREAM;
                        case BOTH_CARRIERS -> true;
                    };
        }
    }

    static List<Scenario> listScenarios() {
        List<Scenario> scenarios = new ArrayList<>();
        for (Target target : Target.values()) {
            for (Direction direction : Direction.values()) {
                for (int maxPacketBytes : new int[] {0, 600, 1_200, 1_400}) {
                    for (double loss : new double[] {0, 0.001, 0.05}) {
                        for (long millis : new long[] {400, 4_000, 45_000}) {
                            scenarios.add(
                                    new Scenario(target, direction, maxPacketBytes, loss, millis, scenarios.size()));
                        }
                    }
                }
            }
        }
        // That is a partition, which ends the session.
        scenarios.removeIf(scenario -> scenario.target() == Target.BOTH_CARRIERS && scenario.maxPacketBytes() == 0);
        return scenarios;
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void deliversEveryFrameInOrderDuringAndAfterFailure(Scenario scenario) {
        var session = new SimulatedSession(scenario.seed());
        session.lossProbability = scenario.lossProbability();
        session.oneWayNanos = session.random.nextLong(10, 81) * MILLISECOND;
        long startMillis = session.random.nextLong(1_000, 3_000);
        List<Long> sendNanos = new ArrayList<>();
        byte[] content = new byte[8_000];
        session.random.nextBytes(content);
        long endNanos = session.nowNanos + (startMillis + scenario.durationMillis() + RECOVERY_MILLIS) * MILLISECOND;
        session.repeatTask(20 * MILLISECOND, endNanos, () -> {
            session.sender.addFrame(
                    DATA_LANE,
                    sendNanos.size(),
                    Arrays.copyOf(content, session.random.nextInt(content.length)),
                    session.nowNanos);
            sendNanos.add(session.nowNanos);
        });
        startHeartbeats(session);

        session.runFor(startMillis);
        session.filter = scenario::dropsPacket;
        session.runFor(scenario.durationMillis());
        SessionStatus statusDuringFailure = session.sender.getStatus(session.nowNanos);
        session.filter = (_, _, _, _) -> false;
        session.runFor(RECOVERY_MILLIS + 2_000);

        List<SimulatedSession.Delivery> deliveries = listDeliveries(session, DATA_LANE);
        assertThat(deliveries.stream()
                        .mapToInt(SimulatedSession.Delivery::worker)
                        .toArray())
                .isEqualTo(IntStream.range(0, sendNanos.size()).toArray());
        // If neither carrier passes its packets, data waits for the second redial, which has the smallest segments.
        boolean waitsForRedial = scenario.target() == Target.BOTH_CARRIERS && scenario.maxPacketBytes() < 1_280;
        assertThat(deliveries.stream()
                        .mapToLong(delivery -> (delivery.nanos() - sendNanos.get(delivery.worker())) / MILLISECOND)
                        .max()
                        .orElseThrow())
                .isLessThan(waitsForRedial ? 8_000 : 2_500);
        if (scenario.durationMillis() >= 4_000 && scenario.target() == Target.DATAGRAMS) {
            boolean dropsDatagrams = scenario.dropsPacket(Carrier.DATAGRAM, true, 0, 1_260)
                    || scenario.dropsPacket(Carrier.DATAGRAM, false, 0, 100);
            assertThat(statusDuringFailure.hasDatagramPath()).isEqualTo(!dropsDatagrams);
        }
        if (scenario.durationMillis() >= 4_000
                && scenario.target() == Target.ALL_STREAMS
                && scenario.maxPacketBytes() == 0) {
            assertThat(statusDuringFailure.hasStream()).isFalse();
        }
        SessionStatus status = session.sender.getStatus(session.nowNanos);
        assertThat(status.hasDatagramPath()).isTrue();
        assertThat(status.hasStream()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void keepsHeartbeatGapBelowFailureTimeoutWhenDatagramsAreBlocked(Direction direction) {
        var session = new SimulatedSession(1);
        startHeartbeats(session);
        session.runFor(2_000);

        session.filter = (carrier, fromSender, _, _) -> carrier == Carrier.DATAGRAM && direction.includes(fromSender);
        session.runFor(3_000);

        List<SimulatedSession.Delivery> heartbeats = listDeliveries(session, HEARTBEAT_LANE);
        for (int index = 1; index < heartbeats.size(); index++) {
            assertThat(heartbeats.get(index).nanos() - heartbeats.get(index - 1).nanos())
                    .isLessThan(500 * MILLISECOND);
        }
        assertThat(session.nowNanos - heartbeats.getLast().nanos()).isLessThan(100 * MILLISECOND);
    }

    private static void startHeartbeats(SimulatedSession session) {
        session.repeatTask(50 * MILLISECOND, Long.MAX_VALUE, () -> {
            if (!session.sender.trySendUnreliableFrame(HEARTBEAT_LANE, 0, new byte[60], session.nowNanos)) {
                session.sender.addFrame(HEARTBEAT_LANE, 0, new byte[60], session.nowNanos);
            }
        });
    }

    private static List<SimulatedSession.Delivery> listDeliveries(SimulatedSession session, int laneCode) {
        return session.deliveries.stream()
                .filter(delivery -> delivery.laneCode() == laneCode)
                .toList();
    }
}
