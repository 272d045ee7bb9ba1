package io.sagaledger.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.server.thread.NodeThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No worker thread runs, so that the worker's queue only fills. */
class RequestDispatcherTest {
    private static final long FAILING_REQUEST_ID = -1;

    private final List<Runnable> eventLoopTasks = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();
    private final RequestDispatcher dispatcher =
            new RequestDispatcher(Topology.createUniform(5, 1, 1), new NodeThreads(1, 0, _ -> {}).workers);
    private final ClientSink receiver = new ClientSink() {
        @Override
        public void sendRow(long requestId, ResponseRow response) {
            throw new AssertionError("requestId=" + requestId + " got a row");
        }

        @Override
        public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
            if (requestId == FAILING_REQUEST_ID) {
                throw new IllegalStateException("injected failure");
            }
            responses.add((Response) response);
        }
    };
    private final RequestChannel channel = dispatcher.openChannel(eventLoopTasks::add, receiver);

    @Test
    void refusesRequestsBeyondTheWorkerQueueOnTheEventLoop() {
        submitRequests(70_000);

        assertThat(responses).isEmpty();
        eventLoopTasks.forEach(Runnable::run);
        assertThat(responses).hasSize(70_000 - 65_536).containsOnly(Backend.OVERLOADED);
        assertThat(dispatcher.hasOpenRequests()).isTrue();
    }

    @Test
    void stoppingNodeRefusesABatchWithOneTaskAndCountsItUntilItsDelivery() {
        dispatcher.refuseNewRequests();
        submitRequests(100);

        assertThat(eventLoopTasks).hasSize(1);
        assertThat(dispatcher.hasOpenRequests()).isTrue();
        eventLoopTasks.forEach(Runnable::run);
        assertThat(responses)
                .hasSize(100)
                .allMatch(response -> ((Response.Problem) response).code() == ErrorCode.NO_QUORUM);
        assertThat(dispatcher.hasOpenRequests()).isFalse();
        assertThat(dispatcher.getApiPollIntervalNanos()).isZero();
    }

    @Test
    void refusesWithNoQuorumOnlyWhileAThreadIsStalled() {
        dispatcher.setStalled(true);
        submitRequests(10);
        dispatcher.setStalled(false);
        submitRequests(10);

        eventLoopTasks.forEach(Runnable::run);
        assertThat(responses)
                .hasSize(10)
                .allMatch(response -> ((Response.Problem) response).code() == ErrorCode.NO_QUORUM);
    }

    @Test
    void recoveringNodeRefusesOnlyTheRequestsThatNeedAMajority() {
        dispatcher.setRecovering(true);
        submitRequest(new GetAccount(1, true));
        submitRequest(new GetAccount(1, false));
        submitRequests(1);

        eventLoopTasks.forEach(Runnable::run);
        assertThat(responses)
                .hasSize(1)
                .allMatch(response -> ((Response.Problem) response).code() == ErrorCode.NO_QUORUM);
    }

    @Test
    void outboxDeliversEachResponseOnceAndInOrderAfterACallbackHasFailed() {
        List<ResponseBatch> batches = new ArrayList<>();
        var outbox = new ResponseOutbox();
        ResponseOutbox.Destination destination = outbox.createDestination(batches::add, new RowExchange(receiver));
        List<Response> expected = IntStream.range(0, 1_000)
                .<Response>mapToObj(index -> new Response.AccruedFees("EUR", index))
                .toList();

        destination.sendResponse(FAILING_REQUEST_ID, new GetStatus(), Backend.OVERLOADED);
        expected.forEach(response -> destination.sendResponse(1, new GetStatus(), response));
        outbox.flushResponses();
        outbox.flushResponses();
        batches.forEach(ResponseBatch::deliverResponses);

        assertThat(batches).hasSize(2);
        assertThat(responses).isEqualTo(expected);
    }

    private void submitRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            submitRequest(new GetStatus());
        }
        channel.flushRequests();
    }

    private void submitRequest(Request request) {
        channel.submitRow(RequestRow.of(Principal.OPERATOR, request, 0, RequestFormat.INSTANCE), 1);
    }
}
