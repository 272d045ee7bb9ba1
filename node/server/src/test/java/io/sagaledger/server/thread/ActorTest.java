package io.sagaledger.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ActorTest {
    @Test
    void losesNoWakeupWithoutDeadline() throws InterruptedException {
        Actor<int[]> actor = new Actor<>();
        var thread = new ActorThread(actor, Thread::new);
        thread.startThread();
        actor.start(new int[1], _ -> Long.MAX_VALUE);

        IntStream.range(0, 5_000)
                .parallel()
                .forEach(_ -> actor.postQuery(counter -> counter[0]++).join());

        assertThat(actor.postQuery(counter -> counter[0]).join()).isEqualTo(5_000);
        thread.stopThread();
    }

    @Test
    void refusesExternalInputAtLimitButKeepsInternalTasksInOrder() throws InterruptedException {
        Actor<List<String>> actor = new Actor<>();
        var thread = new ActorThread(actor, Thread::new);
        thread.startThread();

        assertThat(actor.offerTask(log -> log.add("first"), 10, 10)).isTrue();
        assertThat(actor.offerTask(log -> log.add("refused"), 10, 10)).isFalse();
        actor.postTask(log -> log.add("internal"));
        actor.start(new ArrayList<>(), _ -> Long.MAX_VALUE);

        assertThat(actor.postQuery(List::copyOf).join()).containsExactly("first", "internal");
        thread.stopThread();
        assertThat(actor.offerTask(log -> log.add("after drain"), 10, 10)).isTrue();
    }
}
