package io.sagaledger.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadSchedulerTest {
    private final ReadScheduler scheduler = new ReadScheduler(8);
    private final List<TestRead> startedReads = new ArrayList<>();

    private final class TestRead implements ReadScheduler.Read {
        private final int participantId;
        private boolean abandoned;

        TestRead(int participantId) {
            this.participantId = participantId;
        }

        @Override
        public int getParticipantId() {
            return participantId;
        }

        @Override
        public void startRead() {
            startedReads.add(this);
        }

        @Override
        public boolean isAbandoned() {
            return abandoned;
        }
    }

    @Test
    void startsTheReadOfAnotherParticipantDuringTwoFloods() {
        addReads(1, 100);
        addReads(2, 100);
        addReads(3, 1);

        assertThat(startedReads).map(TestRead::getParticipantId).containsExactly(1, 1, 1, 1, 2, 2, 3);
    }

    @Test
    void startsTheParticipantWithTheFewestReadsWhenOneEnds() {
        for (int participantId = 1; participantId <= 5; participantId++) {
            addReads(participantId, 100);
        }
        assertThat(startedReads).hasSize(8);

        scheduler.removeRead(startedReads.getFirst());

        assertThat(startedReads).hasSize(9).map(TestRead::getParticipantId).endsWith(5);
    }

    @Test
    void skipsCancelledReadsAndThoseOfAClosedReplica() {
        List<TestRead> reads = addReads(1, 12);
        assertThat(scheduler.tryCancelRead(reads.getFirst())).isFalse();
        assertThat(scheduler.tryCancelRead(reads.get(10))).isTrue();
        reads.subList(0, 10).forEach(read -> read.abandoned = true);
        startedReads.clear();

        scheduler.removeAbandonedReads();

        assertThat(startedReads).containsExactly(reads.getLast());
    }

    private List<TestRead> addReads(int participantId, int count) {
        List<TestRead> reads =
                Stream.generate(() -> new TestRead(participantId)).limit(count).toList();
        reads.forEach(scheduler::addRead);
        return reads;
    }
}
