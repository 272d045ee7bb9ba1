package io.sagaledger.replica.admission;

import static io.sagaledger.replica.admission.ReadScheduler.MAX_READS_PER_CYCLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import org.junit.jupiter.api.Test;

class ReadSchedulerTest {
    private static final int FLOOD = 1;
    private static final int LIGHT = 2;

    private long nowNanos;
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher replies = new ReplyDispatcher(Stubs.PROTOCOL);
    private final int[] startedCounts = new int[LIGHT + 1];
    private final int[] refusedCounts = new int[LIGHT + 1];
    private final ReadScheduler scheduler =
            new ReadScheduler(context, replies, (read, _, _) -> startedCounts[read.getParticipantId()]++);

    @Test
    void startsReadsAtOnceWithinTheLimitOfACycle() {
        submitReads(LIGHT, MAX_READS_PER_CYCLE + 1);

        assertThat(startedCounts[LIGHT]).isEqualTo(MAX_READS_PER_CYCLE);
        assertThat(scheduler.getWaitingCount()).isOne();
    }

    @Test
    void refusesAFloodAndStartsTheOtherReadsInTheirCycle() {
        submitReads(FLOOD, 3 * MAX_READS_PER_CYCLE);
        scheduler.flushReads();

        for (int cycle = 1; cycle <= 40; cycle++) {
            nowNanos += 10_000_000;
            context.readClock();
            submitReads(FLOOD, 3 * MAX_READS_PER_CYCLE);
            submitReads(LIGHT, 100);
            scheduler.flushReads();
            assertThat(startedCounts[LIGHT]).isEqualTo(100 * cycle);
        }

        assertThat(startedCounts[FLOOD] + startedCounts[LIGHT]).isEqualTo(41 * MAX_READS_PER_CYCLE);
        assertThat(refusedCounts[FLOOD]).isPositive();
        assertThat(scheduler.getWaitingCount()).isLessThanOrEqualTo(2 * MAX_READS_PER_CYCLE);
    }

    private void submitReads(int participantId, int count) {
        RequestRow read =
                Requests.createRow(new Principal(participantId, 1), WorkClass.READ, RequestSource.SINGLE_REQUEST, 1);
        for (int index = 0; index < count; index++) {
            scheduler.submitRead(
                    read, ReplyDispatcher.CALLBACK_SINK, replies.addCallback(_ -> refusedCounts[participantId]++));
        }
    }
}
