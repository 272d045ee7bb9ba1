package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.routing.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long SECOND = 1_000_000_000L;

    private final AdmissionQueue queue = new AdmissionQueue();
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void refusesOnArrivalAfterLongWaitAndKeepsTheQueuedWrites() {
        addWrite(0);
        addWrite(2 * SECOND);
        assertThat(replies).isEmpty();

        addWrite(3 * SECOND);

        assertThat(replies).containsExactly(WriteForwarder.OVERLOADED);
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void toleratesNoBurstUntilTheOverloadHasEnded() {
        addWrite(0);
        addWrite(3 * SECOND);
        queue.admitWrite(3 * SECOND);
        addWrite(4 * SECOND);
        addWrite(5 * SECOND);
        assertThat(queue.size()).isOne();

        queue.admitWrite(5 * SECOND);
        addWrite(10 * SECOND);
        addWrite(11 * SECOND);
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void refusesWriteThatIsNeverAdmitted() {
        addWrite(0);
        addWrite(2 * SECOND);

        queue.expireWrites(11 * SECOND);

        assertThat(replies).containsExactly(WriteForwarder.OVERLOADED);
        assertThat(queue.admitWrite(11 * SECOND).timerStartNanos).isEqualTo(11 * SECOND);
    }

    @Test
    void neitherDelaysNorRefusesAParticipantBehindAnothersBacklog() {
        IntStream.range(0, 100).forEach(_ -> addWrite(0));
        addWrite(3 * SECOND);
        var light = new PendingWrite(new Principal(7, 1), new TestRequest(1), replies::add, 3 * SECOND);

        queue.addOrRefuse(light, 3 * SECOND);

        assertThat(replies).hasSize(1);
        assertThat(List.of(queue.admitWrite(3 * SECOND), queue.admitWrite(3 * SECOND)))
                .contains(light);
    }

    private void addWrite(long nowNanos) {
        queue.addOrRefuse(new PendingWrite(Principal.OPERATOR, new TestRequest(1), replies::add, nowNanos), nowNanos);
    }
}
