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

class SnapshotQueryQueueTest {
    @Test
    void answersQueriesThatArriveDuringARunFromOneLaterRun() {
        List<Consumer<MachineResponse>> runs = new ArrayList<>();
        List<MachineResponse> responses = new ArrayList<>();
        var queue = new SnapshotQueryQueue((_, _, callback) -> runs.add(callback));
        for (int index = 0; index < 3; index++) {
            queue.addQuery(Principal.OPERATOR, new TestRequest(0, true), responses::add);
        }
        assertThat(runs).hasSize(1);

        runs.get(0).accept(new TestResponse(1));
        runs.get(1).accept(new TestResponse(2));

        assertThat(runs).hasSize(2);
        assertThat(responses).containsExactly(new TestResponse(1), new TestResponse(2), new TestResponse(2));
    }
}
