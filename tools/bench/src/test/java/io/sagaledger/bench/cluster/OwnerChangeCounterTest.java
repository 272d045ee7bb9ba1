package io.sagaledger.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OwnerChangeCounterTest {
    @Test
    void countsTheJumpOfARecoveryOnceAndIgnoresStaleSamples() {
        var counter = new OwnerChangeCounter();

        LongStream.of(4, 6, 5, 1_800_000_000_000L, 6, 1_800_000_000_001L)
                .forEach(epoch -> counter.recordEpoch(0, epoch));

        assertThat(counter.getChangeCount()).isEqualTo(4);
    }
}
