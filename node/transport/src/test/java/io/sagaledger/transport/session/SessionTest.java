package io.sagaledger.transport.session;

import static io.sagaledger.transport.session.SimulatedSession.HEARTBEAT_LANE;
import static io.sagaledger.transport.session.SimulatedSession.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** All times are simulated. The load is that of one node pair at 60,000 transfers/s, over the longest link. */
class SessionTest {
    private static final int DATA_LANE = 0;
    private static final int FRAME_BYTES = 500;
    private static final long FRAMES_PER_SECOND = 1_600;

    private final SimulatedSession session = new SimulatedSession(1);
    private boolean compressible;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversEachLaneOnceAndInOrderUnderRandomFaults(long seed) {
        var faulty = new SimulatedSession(seed);
        List<List<byte[]>> sent = List.of(new ArrayList<>(), new ArrayList<>());
        faulty.repeatTask(500 * MILLISECOND, 10_000 * MILLISECOND, () -> {
            faulty.lossProbability = faulty.random.nextBoolean() ? 0 : faulty.random.nextDouble(0.4);
            faulty.duplicateProbability = faulty.random.nextDouble(0.2);
            faulty.maxJitterNanos = faulty.random.nextLong(100 * MILLISECOND);
            faulty.datagramsBlocked = faulty.random.nextInt(4) == 0;
        });
        faulty.repeatTask(10 * MILLISECOND, 10_000 * MILLISECOND, () -> {
            int laneCode = faulty.random.nextInt(sent.size());
            byte[] payload = new byte[faulty.random.nextInt(1 << faulty.random.nextInt(15))];
            faulty.random.nextBytes(payload);
            Arrays.fill(payload, 0, faulty.random.nextInt(payload.length + 1), (byte) 0);
            faulty.sender.addFrame(laneCode, sent.get(laneCode).size(), payload, faulty.nowNanos);
            sent.get(laneCode).add(payload);
        });

        faulty.runFor(120_000);

        for (int laneCode = 0; laneCode < sent.size(); laneCode++) {
            int expectedLane = laneCode;
            assertThat(faulty.deliveries.stream().filter(delivery -> delivery.laneCode() == expectedLane))
                    .extracting(SimulatedSession.Delivery::payload)
                    .containsExactlyElementsOf(sent.get(laneCode));
        }
    }

    @Test
    void sendsNoDataAsDatagramsOnCleanLink() {
        runLoad(10_000);

        assertThat(getLatencyMillis(DATA_LANE, 1)).isEqualTo(80);
        assertThat(session.datagramBytes).isLessThan(session.streamBytes / 100);
    }

    @Test
    void asksOnceForANewStreamWhenDataIsAboutToReturnAfterALoss() {
        session.sender.onStreamLoss(session.nowNanos);
        session.runFor(9_000);
        assertThat(session.sender.needsNewStream(session.nowNanos)).isFalse();
        session.runFor(1_000);
        assertThat(session.sender.needsNewStream(session.nowNanos)).isTrue();

        session.sender.onStreamClosed();
        session.sender.onStreamOpened(session.nowNanos);

        assertThat(session.sender.needsNewStream(session.nowNanos)).isFalse();
    }

    @Test
    void sendsNoDataAsDatagramsWhenStreamOvertakesThem() {
        session.extraDatagramNanos = 150 * MILLISECOND;

        runLoad(10_000);

        assertThat(session.datagramBytes).isLessThan(session.streamBytes / 100);
    }

    @Test
    void sendsNoDataAsDatagramsWhileStreamIsLateButDelivers() {
        session.repeatTask(100 * MILLISECOND, 6_000 * MILLISECOND, () -> session.extraStreamNanos += 20 * MILLISECOND);

        runLoad(10_000);

        assertThat(session.sender.getStatus(session.nowNanos).usesDatagrams()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "0.001, 0.9, 81",
        "0.01, 0.97, 100",
        "0.05, 0.9, 100",
        "0.05, 0.99, 600",
        "0.1, 0.7, 100",
        "0.2, 0.5, 1500"
    })
    void carriesWholeLoadThroughRandomLoss(double lossProbability, double quantile, long maxLatencyMillis) {
        session.lossProbability = lossProbability;

        runLoad(20_000);

        assertThat(getLatencies(DATA_LANE)).hasSize((int) (20 * FRAMES_PER_SECOND));
        assertThat(getLatencyMillis(DATA_LANE, quantile)).isLessThan(maxLatencyMillis);
    }

    @ParameterizedTest
    @CsvSource({
        "80, 2000, 750000",
        "80, 50, 750000",
        "20, 2000, 750000",
        "20, 50, 750000",
        "80, 20, 750000",
        "50, 2000, 200000"
    })
    void fillsBottleneckWithoutDelayingOrLosingHeartbeats(long oneWayMillis, long queueMillis, long bytesPerSecond) {
        session.oneWayNanos = oneWayMillis * MILLISECOND;
        session.maxQueueNanos = queueMillis * MILLISECOND;
        session.bytesPerSecond = bytesPerSecond;
        runLoad(5_000);
        session.deliveries.clear();

        runLoad(30_000);

        long deliveredBytes = (long) getLatencies(DATA_LANE).length * FRAME_BYTES;
        assertThat(deliveredBytes).isGreaterThan((long) (0.85 * 31 * bytesPerSecond));
        assertThat(getLatencies(HEARTBEAT_LANE)).hasSizeGreaterThan(540);
        assertThat(getLatencyMillis(HEARTBEAT_LANE, 1)).isLessThan(oneWayMillis + 150);
    }

    @ParameterizedTest
    @CsvSource({"40, 400000", "80, 400000", "20, 270000", "40, 270000"})
    void keepsQueueShortWhenBandwidthFallsAtOnce(long oneWayMillis, long bytesPerSecond) {
        session.oneWayNanos = oneWayMillis * MILLISECOND;
        runLoad(5_000);
        session.deliveries.clear();
        session.bytesPerSecond = bytesPerSecond;

        runLoad(10_000);

        // A longer delay would end the leases.
        assertThat(getLatencyMillis(HEARTBEAT_LANE, 1)).isLessThan(465);
    }

    @ParameterizedTest
    @CsvSource({"20, 200000", "20, 400000", "80, 200000"})
    void keepsQueueShortOnceBothDirectionsAreFull(long oneWayMillis, long bytesPerSecond) {
        fillBothDirections(oneWayMillis, bytesPerSecond);
        runLoad(7_000);
        session.deliveries.clear();

        runLoad(15_000);

        assertThat(getLatencyMillis(HEARTBEAT_LANE, 1)).isLessThan(465);
    }

    @Test
    @ExpectedToFail(value = "K15", withExceptions = MultipleFailuresError.class)
    void keepsQueueShortWhenBandwidthFallsToASixthInBothDirections() {
        fillBothDirections(80, 133_000);

        runLoad(4_000);

        long latencyMillis = getLatencyMillis(HEARTBEAT_LANE, 1);
        assertAll(() -> assertThat(latencyMillis).isLessThan(465));
    }

    @Test
    void usesMostOfBottleneckThatDropsInsteadOfQueuing() {
        session.maxQueueNanos = 5 * MILLISECOND;
        session.bytesPerSecond = 750_000;

        runLoad(30_000);

        assertThat((long) getLatencies(DATA_LANE).length * FRAME_BYTES)
                .isGreaterThan((long) (0.7 * 31 * session.bytesPerSecond));
    }

    @Test
    void compressesFramesOnFullLink() {
        compressible = true;
        session.bytesPerSecond = 600_000;

        runLoad(30_000);

        assertThat(getLatencies(DATA_LANE)).hasSize((int) (30 * FRAMES_PER_SECOND));
        assertThat(getLatencyMillis(DATA_LANE, 0.5)).isLessThan(90);
    }

    @Test
    void givesLaneItsShareBehindBacklogOfAnother() {
        session.bytesPerSecond = 2_000_000;
        IntStream.range(0, 100).forEach(_ -> session.sender.addFrame(1, 0, new byte[1 << 20], session.nowNanos));
        session.runFor(5_000);

        runLoad(10_000);

        assertThat(getLatencyMillis(DATA_LANE, 0.99)).isLessThan(400);
    }

    @Test
    void keepsFullRateWhileReceiverReadsSeldom() {
        runLoad(3_000);
        session.receiverPollNanos = 150 * MILLISECOND;

        runLoad(10_000);

        assertThat(getLatencyMillis(DATA_LANE, 1)).isLessThanOrEqualTo(80 + 150);
    }

    @ParameterizedTest
    @CsvSource({"1, 40", "40, 1", "40, 30", "25, 100"})
    void keepsFullRateOnLossyLinkWhileItsEndsRunInLongCycles(long senderMillis, long receiverMillis) {
        session.lossProbability = 0.01;
        runLoad(3_000);
        session.deliveries.clear();
        session.senderPollNanos = senderMillis * MILLISECOND;
        session.receiverPollNanos = receiverMillis * MILLISECOND;
        int frameCount = (int) (10_000 / senderMillis);
        byte[] frame = new byte[(int) (2_000 * senderMillis)];
        session.random.nextBytes(frame);

        session.repeatTask(
                session.senderPollNanos,
                session.nowNanos + 10_000 * MILLISECOND,
                () -> session.sender.addFrame(DATA_LANE, 0, frame, session.nowNanos));
        session.runFor(10_500);

        assertThat(session.deliveries.size()).isEqualTo(frameCount);
    }

    @Test
    void keepsWindowThroughDelayOfIdleLink() {
        session.extraStreamNanos = 70 * MILLISECOND;
        session.extraDatagramNanos = 70 * MILLISECOND;
        session.runFor(1_100);
        session.extraStreamNanos = 0;
        session.extraDatagramNanos = 0;
        session.runFor(1_000);

        runLoad(5_000);

        assertThat(getLatencyMillis(DATA_LANE, 1)).isEqualTo(80);
    }

    @Test
    void regainsFullRateAfterRouteBecomesLonger() {
        runLoad(5_000);
        session.oneWayNanos += 100 * MILLISECOND;
        runLoad(10_000);
        session.deliveries.clear();

        runLoad(5_000);

        assertThat(getLatencyMillis(DATA_LANE, 1)).isEqualTo(180);
    }

    @ParameterizedTest
    @CsvSource({"20, 0.001, 25000, 0", "40, 0.01, 25000, 0", "20, 0.001, 0, 25000", "40, 0.01, 0, 25000"})
    void carriesWholeLoadThroughLossAfterRouteBecomesSlightlyLonger(
            long extraMillis, double lossProbability, long cleanMillis, long unmeasuredMillis) {
        session.oneWayNanos = 20 * MILLISECOND;
        runLoad(2_000);
        session.oneWayNanos += extraMillis * MILLISECOND;
        runLoad(cleanMillis);
        session.lossProbability = lossProbability;
        runLoad(unmeasuredMillis);
        session.deliveries.clear();

        runLoad(20_000);

        assertThat(getLatencies(DATA_LANE)).hasSize((int) (20 * FRAMES_PER_SECOND));
        assertThat(getLatencyMillis(DATA_LANE, 0.9)).isLessThan(20 + extraMillis + 20);
    }

    @Test
    void keepsFullRateWhileAcknowledgementsWaitInQueue() {
        runLoad(5_000);
        session.extraReturnNanos = 80 * MILLISECOND;

        runLoad(5_000);

        assertThat(getLatencyMillis(DATA_LANE, 1)).isEqualTo(80);
    }

    @Test
    void returnsToStreamAfterLossEnds() {
        session.lossProbability = 0.01;
        runLoad(5_000);
        assertThat(session.sender.getStatus(session.nowNanos).usesDatagrams()).isTrue();

        session.lossProbability = 0;
        runLoad(30_000);

        assertThat(session.sender.getStatus(session.nowNanos).usesDatagrams()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0.01", "false, 0"})
    void continuesOnOtherCarrierWhenOneIsBlocked(boolean blocksDatagrams, double lossProbability) {
        session.lossProbability = lossProbability;
        runLoad(3_000);
        session.datagramsBlocked = blocksDatagrams;
        session.streamBlocked = !blocksDatagrams;

        runLoad(10_000);
        session.runFor(10_000);

        assertThat(getLatencies(DATA_LANE)).hasSize((int) (13 * FRAMES_PER_SECOND));
        assertThat(session.sender.getStatus(session.nowNanos).hasDatagramPath()).isEqualTo(!blocksDatagrams);
    }

    /** Sends frames and heartbeats that contain their send time, and then waits for one second. */
    private void fillBothDirections(long oneWayMillis, long bytesPerSecond) {
        session.oneWayNanos = oneWayMillis * MILLISECOND;
        SimulatedSession opposite = session.createOppositeSession();
        addFrames(opposite, Long.MAX_VALUE);
        runLoad(2_000);
        session.deliveries.clear();
        session.bytesPerSecond = bytesPerSecond;
        opposite.bytesPerSecond = bytesPerSecond;
    }

    private void addFrames(SimulatedSession target, long endNanos) {
        target.repeatTask(
                1_000 * MILLISECOND / FRAMES_PER_SECOND,
                endNanos,
                () -> target.sender.addFrame(DATA_LANE, 0, createPayload(FRAME_BYTES), target.nowNanos));
    }

    private void runLoad(long durationMillis) {
        long endNanos = session.nowNanos + durationMillis * MILLISECOND;
        addFrames(session, endNanos);
        session.repeatTask(
                50 * MILLISECOND,
                endNanos,
                () -> session.sender.trySendUnreliableFrame(HEARTBEAT_LANE, 0, createPayload(60), session.nowNanos));
        session.runFor(durationMillis + 1_000);
    }

    private byte[] createPayload(int byteCount) {
        var writer = new ByteWriter();
        writer.writeLong(session.nowNanos);
        byte[] payload = new byte[byteCount];
        if (!compressible) {
            session.random.nextBytes(payload);
        }
        System.arraycopy(writer.getArray(), 0, payload, 0, writer.size());
        return payload;
    }

    private long[] getLatencies(int laneCode) {
        return session.deliveries.stream()
                .filter(delivery -> delivery.laneCode() == laneCode)
                .mapToLong(delivery -> delivery.nanos() - new ByteReader(delivery.payload()).readLong())
                .sorted()
                .toArray();
    }

    private long getLatencyMillis(int laneCode, double quantile) {
        long[] latencies = getLatencies(laneCode);
        return latencies[(int) (quantile * (latencies.length - 1))] / MILLISECOND;
    }
}
