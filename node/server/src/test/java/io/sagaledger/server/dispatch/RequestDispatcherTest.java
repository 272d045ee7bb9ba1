package io.sagaledger.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.server.thread.NodeThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No worker thread runs, so that the worker's queue only fills. */
class RequestDispatcherTest {
    private final List<Runnable> eventLoopTasks = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();
    private final RequestDispatcher dispatcher =
            new RequestDispatcher(Topology.createUniform(5, 1, 1), new NodeThreads(1, 0, _ -> {}).workers);
    private final RequestChannel channel = dispatcher.openChannel(eventLoopTasks::add);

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
        channel.submitRequest(Principal.OPERATOR, new GetAccount(1, true), responses::add);
        channel.submitRequest(Principal.OPERATOR, new GetAccount(1, false), responses::add);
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
        ResponseOutbox.Destination destination = outbox.createDestination(batches::add, new RowExchange());
        List<Response> expected = IntStream.range(0, 1_000)
                .<Response>mapToObj(index -> new Response.AccruedFees("EUR", index))
                .toList();
        Consumer<Response> failingCallback = _ -> {
            throw new IllegalStateException("injected failure");
        };

        destination.wrapCallback(failingCallback).accept(Backend.OVERLOADED);
        expected.forEach(destination.wrapCallback(responses::add));
        outbox.flushResponses();
        outbox.flushResponses();
        batches.forEach(ResponseBatch::deliverResponses);

        assertThat(batches).hasSize(2);
        assertThat(responses).isEqualTo(expected);
    }

    private void submitRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            channel.submitRequest(Principal.OPERATOR, new GetStatus(), responses::add);
        }
        channel.flushRequests();
    }
}
