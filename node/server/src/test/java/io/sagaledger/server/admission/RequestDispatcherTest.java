package io.sagaledger.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.server.thread.Actor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The workers never start, so an admitted request stays queued and only a refusal gets a response. */
class RequestDispatcherTest {
    private static final long SECOND = 1_000_000_000L;
    /** Each refusal is random, with a probability of about 0.97 here, so one request would not be conclusive. */
    private static final int REQUEST_COUNT = 1_000;

    private static final Request TRANSFER = new CreateTransfer(1, "key", 2, 5, 10_000, null, false, true);
    private static final Topology TOPOLOGY = Topology.createUniform(10, 1, 2);
    private static final int SHARD = TRANSFER.getShard(TOPOLOGY.sharding());
    private static final int WORKER = TOPOLOGY.getWorker(SHARD);

    private final AdmissionController admission = new AdmissionController(0, TOPOLOGY.workerCount(), 0);
    private final RequestDispatcher dispatcher =
            new RequestDispatcher(TOPOLOGY, List.of(createWorker(), createWorker()), admission);
    private long nowNanos;

    @Test
    void answersNewSagasWithOverloadedButQueuesDecisionsUntilTheDelayEnds() {
        recordSustainedDelay(WORKER, SECOND);
        assertThat(submitRequests(TRANSFER))
                .hasSizeGreaterThan(REQUEST_COUNT * 9 / 10)
                .extracting("code")
                .containsOnly(ErrorCode.OVERLOADED);
        assertThat(submitRequests(new AcceptHold(new TransferId(SHARD, 1, 2), 0)))
                .isEmpty();

        recordSustainedDelay(WORKER, 0);
        assertThat(submitRequests(TRANSFER)).isEmpty();
    }

    @Test
    void ignoresTheDelayOfAnotherWorker() {
        recordSustainedDelay(1 - WORKER, SECOND);

        assertThat(submitRequests(TRANSFER)).isEmpty();
    }

    private void recordSustainedDelay(int worker, long delayNanos) {
        for (long endNanos = nowNanos + 12 * SECOND; nowNanos < endNanos; nowNanos += SECOND / 100) {
            admission.admitOperation(Principal.OPERATOR.participantId(), WorkClass.NEW_WRITE, 1);
            admission.recordQueueDelay(worker, delayNanos, nowNanos);
            admission.updateLimits(TOPOLOGY, nowNanos);
        }
    }

    private List<Response> submitRequests(Request request) {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            dispatcher.submitRequest(Principal.OPERATOR, request, responses::add);
        }
        return responses;
    }

    private static Actor<ShardHost> createWorker() {
        return new Actor<>(Thread::new, (_, _) -> 0);
    }
}
