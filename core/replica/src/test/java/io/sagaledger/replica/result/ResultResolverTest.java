package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultResolverTest {
    private static final long WAIT_KEY = -7;

    private long nowNanos;
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final DisclosureGate gate = new DisclosureGate(context, (_, _) -> true, () -> true, dispatcher);
    private final OutcomeWaiters waiters = new OutcomeWaiters(context, dispatcher, gate);
    private final ResultResolver results =
            new ResultResolver(Stubs.createStore(_ -> {}), waiters, dispatcher, gate, () -> _ -> 0);
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void answersEachWaiterAtFirstNotificationThatItsResolverAccepts() {
        results.resolveReadResult(1, awaitValue(2), replies::add);
        results.resolveWriteResult(1, awaitValue(3), replies::add, _ -> {});

        List.of(1, 2, 3, 4).forEach(this::notifyValue);
        waiters.deliverNotifications();

        assertThat(replies)
                .containsExactly(new Reply.Executed(new TestResponse(2)), new Reply.Executed(new TestResponse(3)));
    }

    @Test
    void passesNoQueuedNotificationToLaterWaiter() {
        results.resolveReadResult(1, awaitValue(3), replies::add);
        notifyValue(1);
        results.resolveReadResult(1, awaitValue(0), replies::add);
        notifyValue(2);
        waiters.deliverNotifications();

        assertThat(replies).containsExactly(new Reply.Executed(new TestResponse(2)));
    }

    @Test
    void startsAReplayWhileTheOtherBulkReadsOfItsParticipantWait() {
        results.resolveReadResult(1, new ApplyResult.BulkRead(1, awaitValue(1)), replies::add);
        results.resolveReadResult(
                1, new ApplyResult.BulkRead(1, new ApplyResult.Ready(new TestResponse(2))), replies::add);
        results.resolveReadResult(
                1, ApplyResult.BulkRead.createReplay(1, new ApplyResult.Ready(new TestResponse(3))), replies::add);

        assertThat(replies).containsExactly(new Reply.Executed(new TestResponse(3)));
    }

    @Test
    void buildsNoResponseWithoutWaiter() {
        results.resolveReadResult(1, awaitValue(0), replies::add);

        waiters.addNotification(new Effect.NotifyWaiter(WAIT_KEY + 1, () -> {
            throw new AssertionError("no request waits for this key");
        }));

        assertThat(replies).isEmpty();
    }

    @Test
    void timesOutEachWaiterOfOneKeyAtItsOwnDeadline() {
        results.resolveWriteResult(1, awaitValue(1), replies::add, _ -> {});
        advanceSeconds(30);
        results.resolveReadResult(1, awaitValue(1), replies::add);

        advanceSeconds(30);
        assertThat(replies).singleElement().asString().contains("OUTCOME_UNKNOWN", "The request is committed");

        advanceSeconds(30);
        assertThat(replies).hasSize(2).last().asString().contains("OUTCOME_UNKNOWN", "The read has no result");
    }

    @Test
    void resubmitsWriteWhenHistoryHasNoOriginal() {
        List<ApplyResult.Resubmit> resubmissions = new ArrayList<>();

        results.resolveWriteResult(
                1, new ApplyResult.Deferred(_ -> new ApplyResult.Resubmit(false)), replies::add, resubmissions::add);

        assertThat(resubmissions).containsExactly(new ApplyResult.Resubmit(false));
        assertThat(replies).isEmpty();
    }

    @Test
    void answersEachStateWaiterOfOneKeyInItsOwnStatesOnceTheEntryEnds() {
        results.resolveWriteResult(1, new ApplyResult.AwaitingState(WAIT_KEY, 1 << 3), replies::add, _ -> {});
        results.resolveWriteResult(1, new ApplyResult.AwaitingState(WAIT_KEY, 1 << 2 | 1 << 3), replies::add, _ -> {});
        results.resolveReadResult(1, awaitValue(4), replies::add);

        List.of(1, 2, 3, 4).forEach(state -> waiters.onStateChange(new StateChange(WAIT_KEY, state)));
        assertThat(replies).isEmpty();
        waiters.deliverNotifications();

        assertThat(replies)
                .containsExactlyInAnyOrder(
                        new Reply.Executed(new TestResponse(2)),
                        new Reply.Executed(new TestResponse(3)),
                        new Reply.Executed(new TestResponse(4)));
    }

    @Test
    void timesOutAndInterruptsStateWaiters() {
        results.resolveWriteResult(1, new ApplyResult.AwaitingState(WAIT_KEY, 1), replies::add, _ -> {});
        advanceSeconds(30);
        results.resolveWriteResult(1, new ApplyResult.AwaitingState(WAIT_KEY + 1, 1), replies::add, _ -> {});

        advanceSeconds(30);
        assertThat(replies).singleElement().asString().contains("OUTCOME_UNKNOWN", "The request is committed");

        waiters.interruptAll();
        assertThat(replies).hasSize(2).last().isEqualTo(Reply.Failed.INTERRUPTED);
    }

    record StateChange(long waitKey, int state) implements Effect.StateChange {
        @Override
        public long getWaitKey() {
            return waitKey;
        }

        @Override
        public int getStateCode() {
            return state;
        }

        @Override
        public void writeResponse(ResponseRow target) {
            target.copyFrom(new TestResponse(state).toRow());
        }
    }

    private static ApplyResult awaitValue(int minValue) {
        return new ApplyResult.Pending(WAIT_KEY, change -> ((TestResponse) change).value() >= minValue ? change : null);
    }

    private void notifyValue(int value) {
        waiters.addNotification(new Effect.NotifyWaiter(WAIT_KEY, () -> new TestResponse(value)));
    }

    private void advanceSeconds(long seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        context.readClock();
        waiters.expireWaiters();
    }
}
