package io.sagaledger.gateway.operation;

import static io.sagaledger.gateway.operation.FullQueues.PAUSE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullQueuesTest {
    private final FullQueues queues = new FullQueues();
    private final RequestRow read = createRead();

    @Test
    void refusesForOnePauseThatLateRefusalsDoNotExtend() {
        queues.recordRefusal(1, 2, WorkClass.READ, RequestSource.STREAM, 0);
        queues.recordRefusal(1, 2, WorkClass.READ, RequestSource.STREAM, PAUSE_NANOS / 2);

        assertThat(queues.isFull(read, PAUSE_NANOS - 1)).isTrue();
        assertThat(queues.isFull(read, PAUSE_NANOS)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"9,2,READ,STREAM", "1,9,READ,STREAM", "1,2,NEW_WRITE,STREAM", "1,2,READ,SINGLE_REQUEST"})
    void refusesNothingForAnotherQueue(int participantId, int shard, WorkClass workClass, RequestSource source) {
        queues.recordRefusal(participantId, shard, workClass, source, 0);

        assertThat(queues.isFull(read, 0)).isFalse();
    }

    private static RequestRow createRead() {
        var row = new RequestRow();
        row.setEnvelope(new Principal(1, 1), new GetAccount(1, true), 2);
        row.setSource(RequestSource.STREAM);
        return row;
    }
}
