package io.sagaledger.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentEventIndexTest {
    private static final EventSubscribers PAYEE = EventSubscribers.ofParticipant(2, false);

    private final RecentEventIndex index = new RecentEventIndex();

    @Test
    void addsEachEventOfOverlappingScansOnce() {
        addScan(100, 900, 0);
        addScan(500, 1_500, 0);
        addScan(200, 300, 0);

        RecentEventIndex.Candidates candidates = index.findCandidates(150, 1_400, PAYEE, 10_000);

        assertThat(candidates.offsets().toArray())
                .isEqualTo(LongStream.range(75, 700).map(half -> 2 * half).toArray());
        assertThat(candidates.endOffset()).isEqualTo(1_400);
        assertThat(index.findCandidates(150, 1_400, PAYEE, 2).endOffset()).isEqualTo(154);
    }

    @Test
    void leavesNoGapAndMovesOnlyAfterTheFeedsHaveStopped() {
        addScan(100, 200, 0);
        addScan(300, 400, 1_000);
        assertThat(index.findCandidates(100, 400, PAYEE, 1_000).endOffset()).isEqualTo(200);
        assertThat(index.findCandidates(300, 400, PAYEE, 1_000)).isNull();

        addScan(400, 500, 3_000);

        assertThat(index.findCandidates(100, 500, PAYEE, 1_000)).isNull();
        assertThat(index.findCandidates(400, 500, PAYEE, 1_000).offsets().size())
                .isEqualTo(50);
    }

    @Test
    void forgetsEventsAfterTwentySeconds() {
        for (int second = 1; second <= 30; second++) {
            addScan(1_000L * second, 1_000L * (second + 1), 1_000L * second);
        }

        assertThat(index.findCandidates(8_000, Long.MAX_VALUE, PAYEE, 1)).isNull();
        assertThat(index.findCandidates(10_000, Long.MAX_VALUE, PAYEE, 100_000)
                        .offsets()
                        .size())
                .isEqualTo(10_500);
    }

    /** Each offset has an event, and the even ones are to the payee. */
    private void addScan(long startOffset, long endOffset, long timeMillis) {
        var events = new LongArrayList();
        LongStream.range(startOffset, endOffset)
                .forEach(offset -> events.add(offset, RecentEventIndex.packParties(1, 2 + (int) (offset % 2))));
        index.addScan(startOffset, endOffset, events, timeMillis);
    }
}
