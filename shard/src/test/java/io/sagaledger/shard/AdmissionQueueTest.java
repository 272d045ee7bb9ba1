package io.sagaledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.protocol.Principal;
import io.sagaledger.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long SECOND = 1_000_000_000L;

    private final AdmissionQueue queue = new AdmissionQueue();
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void refusesOnlyAfterLongWaitAndThenKeepsOnlyNewWrites() {
        addWrite(0);
        addWrite(2 * SECOND);
        queue.refuseOverdueWrites(3 * SECOND);
        assertThat(replies).isEmpty();

        addWrite(4 * SECOND);
        queue.refuseOverdueWrites(4 * SECOND);

        assertThat(replies).containsExactly(WriteForwarder.OVERLOADED, WriteForwarder.OVERLOADED);
        assertThat(queue.remove().arrivalNanos).isEqualTo(4 * SECOND);
    }

    @Test
    void toleratesBurstAgainAfterTheOverload() {
        addWrite(0);
        queue.refuseOverdueWrites(4 * SECOND);

        addWrite(10 * SECOND);
        queue.refuseOverdueWrites(12 * SECOND);

        assertThat(queue.size()).isOne();
    }

    private void addWrite(long arrivalNanos) {
        queue.add(new PendingWrite(Principal.OPERATOR, new Request.Deposit(1, "key", 1), replies::add, arrivalNanos));
    }
}
