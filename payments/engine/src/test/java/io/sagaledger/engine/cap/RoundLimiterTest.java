package io.sagaledger.engine.cap;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundLimiterTest {
    /** Permits two rounds at a time. */
    private static final int SHARD_COUNT = 500;

    @Test
    void startsTheNeededRoundsInOrderAsEarlierOnesEnd() {
        var limiter = new RoundLimiter(SHARD_COUNT);
        List<Long> startedCapIds = new ArrayList<>();
        LongStream.of(5, 4, 4, 3, 2, 1).forEach(limiter::requestRound);
        limiter.startRounds(startedCapIds::add);
        assertThat(startedCapIds).containsExactly(5L, 4L);

        var snapshot = new ByteWriter();
        limiter.writeTo(snapshot);
        var restored = new RoundLimiter(SHARD_COUNT);
        restored.restore(new ByteReader(snapshot.toByteArray()));
        restored.endRound(4);
        restored.requestRound(4);
        restored.startRounds(capId -> capId != 3 && startedCapIds.add(capId));

        assertThat(startedCapIds).containsExactly(5L, 4L, 2L);
    }
}
