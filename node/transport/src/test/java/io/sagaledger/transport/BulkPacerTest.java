package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that always has data shares an uplink with other traffic. The pacer learns of the queue 200 ms late. */
class BulkPacerTest {
    private static final int FRAME_BYTES = 256 << 10;
    private static final int DURATION_MILLIS = 60_000;
    private static final long MILLISECOND_NANOS = 1_000_000;

    private record Result(double bytesPerSecond, double medianQueueMillis) {}

    @ParameterizedTest
    @ValueSource(doubles = {5e6, 10e6, 100e6})
    void usesMostOfTheSpareCapacityWithoutAStandingQueue(double spareBytesPerSecond) {
        Result result = runCopy(spareBytesPerSecond + 10e6, 10e6);

        assertThat(result.bytesPerSecond()).isBetween(0.65 * spareBytesPerSecond, spareBytesPerSecond);
        assertThat(result.medianQueueMillis()).isLessThan(15);
    }

    @Test
    void keepsTheMinimumRateWhileLinksAreFullAndRecoversWithoutCopies() {
        var pacer = new BulkPacer(0);

        IntStream.range(0, 50).forEach(_ -> pacer.adjustRate(50 * MILLISECOND_NANOS));
        assertThat(pacer.getBytesPerSecond()).isEqualTo((long) BulkPacer.MIN_BYTES_PER_SECOND);

        IntStream.range(0, 100).forEach(_ -> pacer.adjustRate(0));
        assertThat(pacer.getBytesPerSecond()).isEqualTo((long) BulkPacer.IDLE_BYTES_PER_SECOND);
    }

    private static Result runCopy(double capacityBytesPerSecond, double otherBytesPerSecond) {
        var pacer = new BulkPacer(0);
        double[] queueMillis = new double[DURATION_MILLIS];
        double queuedBytes = 0;
        long sentBytes = 0;
        long sendNanos = pacer.reserveSendTime(FRAME_BYTES, 0);
        for (int millis = 0; millis < DURATION_MILLIS; millis++) {
            while (sendNanos <= millis * MILLISECOND_NANOS) {
                queuedBytes += FRAME_BYTES;
                sentBytes += FRAME_BYTES;
                sendNanos = pacer.reserveSendTime(FRAME_BYTES, millis * MILLISECOND_NANOS);
            }
            queuedBytes = Math.max(0, queuedBytes + (otherBytesPerSecond - capacityBytesPerSecond) / 1e3);
            queueMillis[millis] = 1e3 * queuedBytes / capacityBytesPerSecond;
            if (millis % 100 == 0 && millis >= 200) {
                double leastMillis = Arrays.stream(queueMillis, millis - 200, millis - 100)
                        .min()
                        .orElseThrow();
                pacer.adjustRate((long) (leastMillis * MILLISECOND_NANOS));
            }
        }
        Arrays.sort(queueMillis);
        return new Result(sentBytes * 1e3 / DURATION_MILLIS, queueMillis[DURATION_MILLIS / 2]);
    }
}
