package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlewMeterTest implements ConsensusClock {
    private static final long READING_ERROR_NANOS = 5_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;
    private long slewPpm;

    @ParameterizedTest
    @ValueSource(longs = {-350, 50})
    void ignoresTheCorrectionOfAnOscillatorForThreeMonths(long correctionPpm) {
        assertThat(measureGainMillis(correctionPpm, Duration.ofDays(90))).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {-83_333, -700, 700, 83_333})
    void measuresASlew(long ratePpm) {
        assertThat(measureGainMillis(ratePpm, Duration.ofSeconds(1_000))).isCloseTo(ratePpm, within(1L));
    }

    private long measureGainMillis(long ratePpm, Duration duration) {
        slewPpm = ratePpm;
        var time = new NodeTime(this);
        var meter = new SlewMeter(time);
        long gainMillis = 0;
        for (long endMillis = duration.toMillis(); nowMillis < endMillis; ) {
            nowMillis += 100;
            time.readClock();
            meter.readClock();
            gainMillis += meter.takeGainMillis();
        }
        return gainMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * Timeouts.MILLISECOND_NANOS;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public long getSlewNanos() {
        return nowMillis * slewPpm + random.nextLong(-READING_ERROR_NANOS, READING_ERROR_NANOS);
    }
}
