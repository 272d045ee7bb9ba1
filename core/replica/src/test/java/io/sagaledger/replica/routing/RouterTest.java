package io.sagaledger.replica.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.WorkerCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** No peer answers, so only the local replica can execute a call. */
class RouterTest implements LocalReplicas {
    private static final int TICK_MILLIS = 10;
    private static final Principal VALID_CALLER = new Principal(1, 1);
    private static final Principal FAILING_CALLER = new Principal(2, 2);
    private static final MachineResponse SUCCESS = new TestResponse(1);

    private long nowNanos;
    private boolean quorum = true;
    private int failureCount;
    private int rowSink;
    private long rowCallId;
    private RequestRow lastRequest;
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final Router router = new Router(context, this, dispatcher);
    private final CallbackClient callbackClient = new CallbackClient(Stubs.PROTOCOL, router);
    private final List<MachineResponse> replies = new ArrayList<>();
    private final List<Consumer<Reply>> openCallbacks = new ArrayList<>();

    @Test
    void executesACallOnceABrieflyLostQuorumReturns() {
        runTicks(TICK_MILLIS);
        quorum = false;
        submitWrite(VALID_CALLER, replies::add);
        runTicks(900);
        assertThat(replies).isEmpty();

        quorum = true;
        runTicks(TICK_MILLIS);

        assertThat(replies).containsExactly(SUCCESS);
    }

    @Test
    void refusesWaitingAndNewCallsOneSecondAfterTheLossOfTheQuorum() {
        runTicks(TICK_MILLIS);
        quorum = false;
        submitWrite(VALID_CALLER, replies::add);
        runTicks(1_000);
        submitWrite(VALID_CALLER, replies::add);

        assertThat(replies)
                .hasSize(2)
                .allSatisfy(response -> assertThat(response).asString().contains("NO_QUORUM"));
    }

    @Test
    void refusesAtOnceBeforeTheFirstQuorum() {
        quorum = false;
        submitWrite(VALID_CALLER, replies::add);

        assertThat(replies).singleElement().asString().contains("NO_QUORUM");
    }

    @Test
    void executesACallWhileTheTimeoutsOfAnotherParticipantRenewTheBackoff() {
        for (int index = 0; index < 50; index++) {
            submitWrite(FAILING_CALLER, _ -> {});
        }
        List<Consumer<Reply>> timeouts = List.copyOf(openCallbacks);
        timeouts.getFirst().accept(Reply.Failed.NOT_SERVING);
        submitWrite(VALID_CALLER, replies::add);

        for (Consumer<Reply> timeout : timeouts.subList(1, timeouts.size())) {
            runTicks(100);
            timeout.accept(Reply.Failed.NOT_SERVING);
        }

        assertThat(replies).containsExactly(SUCCESS);
    }

    @Test
    void callsAFailingReplicaOncePerBackoff() {
        submitWrite(FAILING_CALLER, replies::add);
        for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis += TICK_MILLIS) {
            if (!openCallbacks.isEmpty()) {
                failureCount++;
                openCallbacks.removeFirst().accept(Reply.Failed.NOT_SERVING);
            }
            runTicks(TICK_MILLIS);
        }

        assertThat(replies).singleElement().asString().contains("NO_QUORUM");
        assertThat(failureCount).isBetween(15, 22);
    }

    @Test
    void reportsAReusedKeyAfterAnInterruptedAttempt() {
        Reply problem = createProblem(true);

        assertThat(replyAfterInterruption(problem)).isSameAs(problem.toResponse(Stubs.PROTOCOL));
    }

    @Test
    void reportsAnUnknownOutcomeForAnyOtherProblemAfterAnInterruptedAttempt() {
        assertThat(replyAfterInterruption(createProblem(false)))
                .asString()
                .contains(Refusal.Kind.OUTCOME_UNKNOWN.name());
    }

    @Test
    void reportsADefinitiveProblemAfterAnInterruptedAttempt() {
        Reply problem = new Reply.Executed(Stubs.createStub(MachineResponse.class, (method, _) -> switch (method) {
            case "isProblem", "isDefinitive" -> true;
            case "isKeyReused" -> false;
            default -> "problem";
        }));

        assertThat(replyAfterInterruption(WorkClass.DECISION, Idempotency.NATURAL, problem))
                .isSameAs(problem.toResponse(Stubs.PROTOCOL));
    }

    /** A stale verdict has such a problem if its transfer was decided in the verdict's epoch. */
    @Test
    @ExpectedToFail(value = "F194", withExceptions = MultipleFailuresError.class)
    void reportsTheProblemOfADecisionAfterAnInterruptedAttempt() {
        Reply problem = createProblem(false);

        MachineResponse reply = replyAfterInterruption(WorkClass.DECISION, Idempotency.NATURAL, problem);

        assertAll(() -> assertThat(reply).isSameAs(problem.toResponse(Stubs.PROTOCOL)));
    }

    @Test
    void passesTheRowOfAFirstAttemptToItsClient() {
        List<String> answers = routeRow();

        dispatcher.sendRow(rowSink, rowCallId, new TestResponse(5).toRow());

        assertThat(answers).containsExactly("77: row 5");
    }

    @Test
    void repeatsAnInterruptedRowWithItsCallerAndIgnoresTheLateAnswer() {
        List<String> answers = routeRow();

        dispatcher.sendReply(rowSink, rowCallId, Reply.Failed.INTERRUPTED);
        dispatcher.sendRow(rowSink, rowCallId, new TestResponse(5).toRow());
        runTicks(500);
        dispatcher.sendReply(rowSink, rowCallId, new Reply.Executed(new TestResponse(6)));

        assertThat(lastRequest.getPrincipal()).isEqualTo(new Principal(2, 2));
        assertThat(lastRequest.decodeRequest(Stubs.PROTOCOL.getRequestFormat())).isEqualTo(new TestRequest(1));
        assertThat(answers).containsExactly("77: %s to %s".formatted(new TestResponse(6), new TestRequest(1)));
    }

    @Test
    void reportsAnUnknownOutcomeForAProblemAfterAnInterruptedRow() {
        List<String> answers = routeRow();

        dispatcher.sendReply(rowSink, rowCallId, Reply.Failed.INTERRUPTED);
        runTicks(500);
        dispatcher.sendReply(rowSink, rowCallId, createProblem(false));

        assertThat(answers).singleElement().asString().contains("OUTCOME_UNKNOWN");
    }

    private List<String> routeRow() {
        return routeRow(new TestRequest(1).toRow(new Principal(2, 2)));
    }

    private List<String> routeRow(RequestRow row) {
        List<String> answers = new ArrayList<>();
        int client = router.addClient(new ClientSink() {
            @Override
            public void sendRow(long requestId, ResponseRow response) {
                answers.add(requestId + ": row " + response.get(0));
            }

            @Override
            public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
                replies.add(response);
                answers.add(requestId + ": " + response + " to " + request);
            }
        });
        router.routeRequest(row, client, 77);
        row.copyFrom(new TestRequest(9).toRow(Principal.OPERATOR));
        return answers;
    }

    @Override
    public void executeRequest(RequestRow request, int sink, long callId) {
        lastRequest = request.copy();
        rowSink = sink;
        rowCallId = callId;
        if (request.getPrincipal().equals(VALID_CALLER)) {
            dispatcher.sendReply(sink, callId, new Reply.Executed(SUCCESS));
        } else {
            openCallbacks.add(dispatcher.createCallback(sink, callId));
        }
    }

    private static Reply createProblem(boolean keyReused) {
        return new Reply.Executed(Stubs.createStub(MachineResponse.class, (method, _) -> switch (method) {
            case "isProblem" -> true;
            case "isKeyReused" -> keyReused;
            case "isDefinitive" -> false;
            default -> "problem";
        }));
    }

    private MachineResponse replyAfterInterruption(Reply secondReply) {
        return replyAfterInterruption(WorkClass.NEW_WRITE, Idempotency.KEYED, secondReply);
    }

    private MachineResponse replyAfterInterruption(WorkClass workClass, Idempotency idempotency, Reply secondReply) {
        MachineRequest write = Stubs.createStub(MachineRequest.class, (method, _) -> switch (method) {
            case "getWorkClass" -> workClass;
            case "getIdempotency" -> idempotency;
            case "confirmed" -> true;
            default -> 1;
        });
        RequestRow row = new TestRequest(1).toRow(new Principal(2, 2));
        row.setEnvelope(new Principal(2, 2), write, 0);
        routeRow(row);
        dispatcher.sendReply(rowSink, rowCallId, Reply.Failed.INTERRUPTED);
        runTicks(500);
        dispatcher.sendReply(rowSink, rowCallId, secondReply);
        return replies.getFirst();
    }

    private void submitWrite(Principal caller, Consumer<MachineResponse> callback) {
        callbackClient.submitRequest(caller, new TestRequest(1), 0, RequestSource.SINGLE_REQUEST, callback);
    }

    private void runTicks(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TICK_MILLIS) {
            nowNanos += Duration.ofMillis(TICK_MILLIS).toNanos();
            context.readClock();
            router.onTick();
        }
    }

    @Override
    public void executeCall(int shard, Call call, Consumer<Reply> callback) {
        throw new AssertionError("unexpected call=" + call);
    }

    @Override
    public boolean hasQuorum() {
        return quorum;
    }

    @Override
    public boolean hasServingReplica() {
        return false;
    }

    @Override
    public WorkerCondition getCondition() {
        return WorkerCondition.HEALTHY;
    }
}
