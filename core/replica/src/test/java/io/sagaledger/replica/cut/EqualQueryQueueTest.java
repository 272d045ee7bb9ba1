package io.sagaledger.replica.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EqualQueryQueueTest {
    private static final Principal BANK = new Principal(1, 1);

    private final List<Consumer<MachineResponse>> runs = new ArrayList<>();
    private final List<MachineResponse> responses = new ArrayList<>();
    private final EqualQueryQueue queue = new EqualQueryQueue((_, _, callback) -> runs.add(callback));

    @Test
    void answersTheWaitingQueriesWithOneLaterRun() {
        for (int count = 0; count < EqualQueryQueue.MAX_RUN_COUNT + 100; count++) {
            queue.addQuery(BANK, new TestRequest(1), responses::add);
        }
        assertThat(runs).hasSize(EqualQueryQueue.MAX_RUN_COUNT);

        runs.getFirst().accept(new TestResponse(1));
        assertThat(responses).containsExactly(new TestResponse(1));
        runs.getLast().accept(new TestResponse(2));

        assertThat(runs).hasSize(EqualQueryQueue.MAX_RUN_COUNT + 1);
        assertThat(responses.subList(1, responses.size())).hasSize(100).containsOnly(new TestResponse(2));
    }

    @Test
    void sharesNoRunBetweenCallersOrDifferentQueries() {
        for (int number = 1; number <= 5; number++) {
            queue.addQuery(new Principal(number + 1, 1), new TestRequest(0), responses::add);
            queue.addQuery(BANK, new TestRequest(number), responses::add);
        }

        assertThat(runs).hasSize(10);
    }
}
