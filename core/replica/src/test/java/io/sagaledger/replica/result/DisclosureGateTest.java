package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.IrrevocableMessage;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In the test application, each response implies all messages. */
class DisclosureGateTest {
    private static final TestResponse RESPONSE = new TestResponse(1);
    private static final Reply EXECUTED = new Reply.Executed(RESPONSE);
    private static final ApplyResult READY = new ApplyResult.Ready(RESPONSE);

    private long nowNanos;
    private boolean isServing = true;
    private final long[] committedSequences = new long[2];
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final DisclosureGate gate = new DisclosureGate(
            context,
            (destination, sequence) -> sequence <= committedSequences[destination],
            () -> isServing,
            dispatcher);
    private final OutcomeWaiters waiters = new OutcomeWaiters(context, dispatcher, gate);
    private final ResultResolver results =
            new ResultResolver(Stubs.createStore(_ -> {}), waiters, dispatcher, gate, () -> _ -> 0);
    private final List<Reply> replies = new ArrayList<>();

    @BeforeEach
    void sendFirstMessage() {
        sendMessage(0, 1);
    }

    @Test
    void holdsEachKindOfResult() {
        resolveRow(false);
        results.resolveRow(new ApplyResult.AwaitingState(7, -1), true, ReplyDispatcher.CALLBACK_SINK, addCallback());
        results.resolveRow(new ApplyResult.AwaitingState(7, -1), true, ReplyDispatcher.CALLBACK_SINK, addCallback());
        List<ApplyResult> objectResults = List.of(
                READY,
                new ApplyResult.Deferred(_ -> READY),
                new ApplyResult.GenerationRead(_ -> READY),
                new ApplyResult.BulkRead(1, new ApplyResult.Deferred(_ -> READY)),
                new ApplyResult.Pending(7, change -> change));
        objectResults.forEach(result -> results.resolveReadResult(1, result, replies::add));
        results.resolveWriteResult(1, READY, replies::add, _ -> {});
        waiters.onStateChange(new ResultResolverTest.StateChange(7, RESPONSE.value()));
        waiters.deliverNotifications();
        gate.sendCommittedOutputs();
        assertThat(replies).isEmpty();

        commitMessages(0, 1);

        assertThat(replies).hasSize(objectResults.size() + 4).containsOnly(EXECUTED);
    }

    @Test
    void awaitsEveryDestinationButNoLaterMessage() {
        sendMessage(1, 1);
        resolveRow(false);
        sendMessage(0, 2);

        commitMessages(1, 1);
        assertThat(replies).isEmpty();
        commitMessages(0, 1);
        assertThat(replies).containsExactly(EXECUTED);
    }

    @Test
    void startsTheNextBulkReadWhileTheResultOfOneIsHeld() {
        List<Integer> startedReads = new ArrayList<>();
        for (int index : List.of(0, 1)) {
            results.resolveReadResult(
                    1,
                    new ApplyResult.BulkRead(1, new ApplyResult.Deferred(_ -> {
                        startedReads.add(index);
                        return READY;
                    })),
                    replies::add);
        }

        assertThat(startedReads).containsExactly(0, 1);
    }

    @Test
    void neverReportsThatAHeldWriteHadNoEffect() {
        resolveRow(false);
        resolveRow(true);
        results.resolveWriteResult(1, READY, replies::add, _ -> {});

        advanceSeconds(10);
        assertThat(replies).singleElement().asString().contains("NO_QUORUM");
        advanceSeconds(50);
        assertThat(replies.subList(1, replies.size()))
                .hasSize(2)
                .allMatch(reply -> reply.toString().contains("OUTCOME_UNKNOWN"));
    }

    @Test
    void failsOverWhenTheReplicaDoesNotServe() {
        resolveRow(true);
        isServing = false;
        gate.interruptReplies();
        resolveRow(true);
        resolveRow(false);

        assertThat(replies)
                .containsExactly(Reply.Failed.INTERRUPTED, Reply.Failed.INTERRUPTED, Reply.Failed.NOT_SERVING);
    }

    @Test
    void holdsARowThatASinkAddsWhileAnotherIsSent() {
        results.resolveRow(
                new ApplyResult.ReadyRow(RESPONSE.toRow()),
                false,
                ReplyDispatcher.CALLBACK_SINK,
                dispatcher.addCallback(_ -> {
                    sendMessage(0, 2);
                    resolveRow(false);
                }));

        commitMessages(0, 1);
        assertThat(replies).isEmpty();
        commitMessages(0, 2);
        assertThat(replies).containsExactly(EXECUTED);
    }

    private void sendMessage(int destination, long sequence) {
        gate.addMessage(destination, sequence, Stubs.createStub(IrrevocableMessage.class, (_, _) -> sequence));
    }

    private void commitMessages(int destination, long sequence) {
        committedSequences[destination] = sequence;
        gate.sendCommittedOutputs();
    }

    private void resolveRow(boolean isWrite) {
        results.resolveRow(
                new ApplyResult.ReadyRow(RESPONSE.toRow()), isWrite, ReplyDispatcher.CALLBACK_SINK, addCallback());
    }

    private long addCallback() {
        return dispatcher.addCallback(replies::add);
    }

    private void advanceSeconds(long seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        context.readClock();
        gate.expireReplies();
    }
}
