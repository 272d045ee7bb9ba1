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
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.worker.HostContext;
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
    private static final Call VALID_CALL = new Call.Execute(new Principal(1, 1), new TestRequest(1));
    private static final Call FAILING_CALL = new Call.Execute(new Principal(2, 2), new TestRequest(1));
    private static final Reply SUCCESS = new Reply.MessagesApplied();

    private long nowNanos;
    private boolean quorum = true;
    private int failureCount;
    private int rowSink;
    private long rowCallId;
    private Call lastCall;
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final Router router = new Router(context, this, dispatcher);
    private final List<Reply> replies = new ArrayList<>();
    private final List<Consumer<Reply>> openCallbacks = new ArrayList<>();

    @Test
    void executesACallOnceABrieflyLostQuorumReturns() {
        runTicks(TICK_MILLIS);
        quorum = false;
        router.callShard(0, VALID_CALL, replies::add);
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
        router.callShard(0, VALID_CALL, replies::add);
        runTicks(1_000);
        router.callShard(0, VALID_CALL, replies::add);

        assertThat(replies).hasSize(2).hasOnlyElementsOfType(Reply.Refused.class);
    }

    @Test
    void refusesAtOnceBeforeTheFirstQuorum() {
        quorum = false;
        router.callShard(0, VALID_CALL, replies::add);

        assertThat(replies).singleElement().isInstanceOf(Reply.Refused.class);
    }

    @Test
    void executesACallWhileTheTimeoutsOfAnotherParticipantRenewTheBackoff() {
        for (int index = 0; index < 50; index++) {
            router.callShard(0, FAILING_CALL, _ -> {});
        }
        List<Consumer<Reply>> timeouts = List.copyOf(openCallbacks);
        timeouts.getFirst().accept(Reply.Failed.NOT_SERVING);
        router.callShard(0, VALID_CALL, replies::add);

        for (Consumer<Reply> timeout : timeouts.subList(1, timeouts.size())) {
            runTicks(100);
            timeout.accept(Reply.Failed.NOT_SERVING);
        }

        assertThat(replies).containsExactly(SUCCESS);
    }

    @Test
    void callsAFailingReplicaOncePerBackoff() {
        router.callShard(0, FAILING_CALL, replies::add);
        for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis += TICK_MILLIS) {
            if (!openCallbacks.isEmpty()) {
                failureCount++;
                openCallbacks.removeFirst().accept(Reply.Failed.NOT_SERVING);
            }
            runTicks(TICK_MILLIS);
        }

        assertThat(replies).singleElement().isInstanceOf(Reply.Refused.class);
        assertThat(failureCount).isBetween(15, 22);
    }

    @Test
    void reportsAReusedKeyAfterAnInterruptedAttempt() {
        Reply problem = createProblem(true);

        assertThat(replyAfterInterruption(problem)).isSameAs(problem);
    }

    @Test
    void reportsAnUnknownOutcomeForAnyOtherProblemAfterAnInterruptedAttempt() {
        assertThat(replyAfterInterruption(createProblem(false)))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.refusal().kind()).isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN));
    }

    @Test
    void reportsADefinitiveProblemAfterAnInterruptedAttempt() {
        Reply problem = new Reply.Executed(Stubs.createStub(MachineResponse.class, (method, _) -> switch (method) {
            case "isProblem", "isDefinitive" -> true;
            case "isKeyReused" -> false;
            default -> "problem";
        }));

        assertThat(replyAfterInterruption(WorkClass.DECISION, Idempotency.NATURAL, problem))
                .isSameAs(problem);
    }

    /** A stale verdict has such a problem if its transfer was decided in the verdict's epoch. */
    @Test
    @ExpectedToFail(value = "F194", withExceptions = MultipleFailuresError.class)
    void reportsTheProblemOfADecisionAfterAnInterruptedAttempt() {
        Reply problem = createProblem(false);

        Reply reply = replyAfterInterruption(WorkClass.DECISION, Idempotency.NATURAL, problem);

        assertAll(() -> assertThat(reply).isSameAs(problem));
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
        openCallbacks.removeFirst().accept(new Reply.Executed(new TestResponse(6)));

        assertThat(lastCall).isEqualTo(FAILING_CALL);
        assertThat(answers).containsExactly("77: %s to %s".formatted(new TestResponse(6), new TestRequest(1)));
    }

    @Test
    void reportsAnUnknownOutcomeForAProblemAfterAnInterruptedRow() {
        List<String> answers = routeRow();

        dispatcher.sendReply(rowSink, rowCallId, Reply.Failed.INTERRUPTED);
        runTicks(500);
        openCallbacks.removeFirst().accept(createProblem(false));

        assertThat(answers).singleElement().asString().contains("OUTCOME_UNKNOWN");
    }

    private List<String> routeRow() {
        List<String> answers = new ArrayList<>();
        int client = router.addClient(new ClientSink() {
            @Override
            public void sendRow(long requestId, ResponseRow response) {
                answers.add(requestId + ": row " + response.get(0));
            }

            @Override
            public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
                answers.add(requestId + ": " + response + " to " + request);
            }
        });
        RequestRow row = new TestRequest(1).toRow(new Principal(2, 2));
        router.routeRequest(row, client, 77);
        row.copyFrom(new TestRequest(9).toRow(Principal.OPERATOR));
        return answers;
    }

    @Override
    public void executeRequest(RequestRow request, int sink, long callId) {
        rowSink = sink;
        rowCallId = callId;
    }

    private static Reply createProblem(boolean keyReused) {
        return new Reply.Executed(Stubs.createStub(MachineResponse.class, (method, _) -> switch (method) {
            case "isProblem" -> true;
            case "isKeyReused" -> keyReused;
            case "isDefinitive" -> false;
            default -> "problem";
        }));
    }

    private Reply replyAfterInterruption(Reply secondReply) {
        return replyAfterInterruption(WorkClass.NEW_WRITE, Idempotency.KEYED, secondReply);
    }

    private Reply replyAfterInterruption(WorkClass workClass, Idempotency idempotency, Reply secondReply) {
        MachineRequest write = Stubs.createStub(MachineRequest.class, (method, _) -> switch (method) {
            case "getWorkClass" -> workClass;
            case "getIdempotency" -> idempotency;
            default -> false;
        });
        router.callShard(0, new Call.Execute(new Principal(2, 2), write), replies::add);
        openCallbacks.removeFirst().accept(Reply.Failed.INTERRUPTED);
        runTicks(500);
        openCallbacks.removeFirst().accept(secondReply);
        return replies.getFirst();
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
        lastCall = call;
        if (call.equals(VALID_CALL)) {
            callback.accept(SUCCESS);
        } else {
            openCallbacks.add(callback);
        }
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
    public boolean isDegraded() {
        return false;
    }
}
