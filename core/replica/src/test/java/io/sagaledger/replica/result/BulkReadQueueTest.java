package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkReadQueueTest {
    @Test
    void runsOneReadPerParticipantAtATime() {
        BulkReadQueue queue = new BulkReadQueue();
        List<String> started = new ArrayList<>();

        List.of("a1", "a2", "a3").forEach(name -> queue.addRead(1, () -> started.add(name)));
        queue.addRead(2, () -> started.add("b1"));
        assertThat(started).containsExactly("a1", "b1");

        queue.onReadEnded(2);
        queue.onReadEnded(1);
        queue.addRead(2, () -> started.add("b2"));
        assertThat(started).containsExactly("a1", "b1", "a2", "b2");
    }
}
