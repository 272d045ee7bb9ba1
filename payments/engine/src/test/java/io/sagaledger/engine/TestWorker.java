package io.sagaledger.engine;

import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.WriteCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Stands for the worker that receives a client's write and resolves it. A test can delay or refuse each request that it submits. */
final class TestWorker implements WriteCall {
    /** Waits this long at most, in steps of log time. */
    private static final long TIMEOUT_MILLIS = 30_000;

    private static final long STEP_MILLIS = 100;

    private record Submission(Request request, Consumer<MachineResponse> callback) {}

    final List<Request> executedRequests = new ArrayList<>();

    private final TestCluster cluster;
    private final Principal principal;
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private Response response;

    TestWorker(TestCluster cluster, Principal principal, CreateTransfer write) {
        this.cluster = cluster;
        this.principal = principal;
        PaymentProtocol.INSTANCE.getWriteLookup().resolveWrite(write, this);
    }

    /** Executes the oldest waiting request of {@code type}. */
    TestWorker executeRequest(Class<? extends Request> type) {
        executeSubmission(takeSubmission(type));
        return this;
    }

    /** Answers the oldest waiting request of {@code type} with 429. */
    TestWorker refuseRequest(Class<? extends Request> type) {
        takeSubmission(type).callback().accept(Problems.SHARD_OVERLOADED);
        return this;
    }

    /** Executes the requests that the log time allows, delivers all messages, and returns the client's response or null. */
    Response runUntilIdle() {
        do {
            while (!callbacks.isEmpty()) {
                callbacks.remove().run();
            }
            for (Submission submission : List.copyOf(submissions)) {
                if (submission.request().getMinLogTimeMillis(cluster.getTimeMillis()) <= cluster.getTimeMillis()) {
                    submissions.remove(submission);
                    executeSubmission(submission);
                }
            }
            cluster.deliverAllMessages();
        } while (!callbacks.isEmpty());
        return response;
    }

    /** Like {@link #runUntilIdle}, and advances the time until there is a response. */
    Response awaitResponse() {
        for (long millis = 0; runUntilIdle() == null; millis += STEP_MILLIS) {
            if (millis > TIMEOUT_MILLIS) {
                throw new AssertionError("no response after " + executedRequests);
            }
            cluster.advanceTime(STEP_MILLIS);
            cluster.expireSagas();
        }
        return response;
    }

    Response.Transfer awaitTransfer() {
        return (Response.Transfer) awaitResponse();
    }

    private Submission takeSubmission(Class<? extends Request> type) {
        while (!callbacks.isEmpty()) {
            callbacks.remove().run();
        }
        Submission submission = submissions.stream()
                .filter(candidate -> type.isInstance(candidate.request()))
                .findFirst()
                .orElseThrow();
        submissions.remove(submission);
        return submission;
    }

    private void executeSubmission(Submission submission) {
        executedRequests.add(submission.request());
        var _ = cluster.startRequest(principal, submission.request())
                .thenAccept(result -> callbacks.add(() -> submission.callback().accept(result)));
    }

    @Override
    public Principal getPrincipal() {
        return principal;
    }

    @Override
    public long getAgeNanos() {
        return 0;
    }

    @Override
    public long getClusterTimeMillis() {
        return cluster.getTimeMillis();
    }

    @Override
    public void submitRequest(MachineRequest request, Consumer<MachineResponse> callback) {
        submissions.add(new Submission((Request) request, callback));
    }

    @Override
    public void submitWrite(MachineRequest write, Predicate<ResponseRow> isFinal, Consumer<MachineResponse> callback) {
        RequestRow companion = PaymentProtocol.INSTANCE
                .getWriteLookup()
                .createCompanion(
                        RequestRow.of(principal, write, 0, RequestFormat.INSTANCE),
                        TestCluster.SHARDING,
                        cluster.getOwner(((Request) write).getShard(TestCluster.SHARDING)).machine);
        if (companion != null) {
            submitRequest(companion.decodeRequest(RequestFormat.INSTANCE), _ -> {});
        }
        submitRequest(write, callback);
    }

    @Override
    public void sendResponse(MachineResponse finalResponse) {
        if (response != null) {
            throw new AssertionError("a second response " + finalResponse);
        }
        response = (Response) finalResponse;
    }
}
