package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkReadQueueTest {
    private static final int PAGE_SIZE = 1_000;

    @Test
    void runsOneLargeReadPerParticipantAtATime() {
        BulkReadQueue queue = new BulkReadQueue();
        List<String> started = new ArrayList<>();

        List.of("a1", "a2", "a3").forEach(name -> queue.addRead(1, PAGE_SIZE, () -> started.add(name)));
        queue.addRead(2, PAGE_SIZE, () -> started.add("b1"));
        assertThat(started).containsExactly("a1", "b1");

        queue.onReadEnded(2, PAGE_SIZE);
        queue.onReadEnded(1, PAGE_SIZE);
        queue.addRead(2, PAGE_SIZE, () -> started.add("b2"));
        assertThat(started).containsExactly("a1", "b1", "a2", "b2");
    }

    @Test
    void runsSmallReadsTogetherAndInOrder() {
        BulkReadQueue queue = new BulkReadQueue();
        List<String> started = new ArrayList<>();

        List.of("a", "b", "c")
                .forEach(name -> queue.addRead(1, BulkReadQueue.MAX_RUNNING_RECORD_COUNT / 2, () -> started.add(name)));
        queue.addRead(1, PAGE_SIZE, () -> started.add("page"));
        queue.addRead(1, 1, () -> started.add("d"));
        assertThat(started).containsExactly("a", "b");

        queue.onReadEnded(1, BulkReadQueue.MAX_RUNNING_RECORD_COUNT / 2);
        queue.onReadEnded(1, BulkReadQueue.MAX_RUNNING_RECORD_COUNT / 2);
        assertThat(started).containsExactly("a", "b", "c");

        queue.onReadEnded(1, BulkReadQueue.MAX_RUNNING_RECORD_COUNT / 2);
        assertThat(started).containsExactly("a", "b", "c", "page");

        queue.onReadEnded(1, PAGE_SIZE);
        assertThat(started).endsWith("d");
    }
}
