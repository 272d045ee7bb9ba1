package io.sagaledger.replica;

import io.sagaledger.engine.SagaMachine;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delays the reply to an applied write until its saga has an outcome, or until every shard enforces its settings. */
final class OutcomeWaiters {
    /** Exceeds the longest transfer timeout plus the 30 s within which a saga finishes. */
    private static final long WAIT_TIMEOUT_NANOS = 56_000_000_000L;

    private static final Reply TIMED_OUT = Reply.createProblem(
            ErrorCode.OUTCOME_UNKNOWN, "The request is committed but has no outcome yet. Repeat it to keep waiting.");

    private record SagaWaiter(
            Request.Write write,
            Consumer<Reply> callback,
            long deadlineNanos,
            @Nullable SagaWaiter next) {}

    private record SettingsWaiter(Response.CurrentSettings response, Consumer<Reply> callback, long deadlineNanos) {}

    private final HostContext context;
    private final IdMap<SagaWaiter> waitersBySequence = new IdMap<>();
    private final ArrayDeque<SettingsWaiter> settingsWaiters = new ArrayDeque<>();

    OutcomeWaiters(HostContext context) {
        this.context = context;
    }

    void replyWhenFinal(Request.Write write, Response response, Consumer<Reply> callback) {
        replyWhenFinal(write, response, callback, context.getNowNanos() + WAIT_TIMEOUT_NANOS);
    }

    private void replyWhenFinal(Request.Write write, Response response, Consumer<Reply> callback, long deadlineNanos) {
        if (response instanceof Response.Transfer transfer && !isFinal(write, transfer.state())) {
            long sequence = transfer.id().sequence();
            SagaWaiter earlier = waitersBySequence.remove(sequence);
            // The waiters of one saga time out together, with the first of them.
            waitersBySequence.add(
                    sequence,
                    new SagaWaiter(
                            write, callback, earlier == null ? deadlineNanos : earlier.deadlineNanos(), earlier));
        } else if (response instanceof Response.CurrentSettings settings) {
            settingsWaiters.add(new SettingsWaiter(settings, callback, deadlineNanos));
        } else {
            callback.accept(new Reply.Executed(response));
        }
    }

    private static boolean isFinal(Request.Write write, TransferState state) {
        if (state.isTerminal()) {
            return true;
        }
        if (write instanceof Request.CreateTransfer transfer) {
            return !transfer.waitForOutcome() || state == TransferState.HELD;
        }
        return write instanceof Request.SubmitVerdict;
    }

    boolean isWatched(long sequence) {
        return waitersBySequence.containsKey(sequence);
    }

    void onTransferChanged(Response.Transfer transfer) {
        for (SagaWaiter waiter = waitersBySequence.remove(transfer.id().sequence());
                waiter != null;
                waiter = waiter.next()) {
            replyWhenFinal(waiter.write(), transfer, waiter.callback(), waiter.deadlineNanos());
        }
    }

    void onEntryApplied(SagaMachine machine) {
        while (!settingsWaiters.isEmpty()
                && settingsWaiters.element().response().settings().version() <= machine.getEnforcedSettingsVersion()) {
            SettingsWaiter waiter = settingsWaiters.remove();
            waiter.callback().accept(new Reply.Executed(waiter.response()));
        }
    }

    void expireWaiters() {
        failWaiters(context.getNowNanos(), TIMED_OUT);
    }

    void interruptAll() {
        failWaiters(Long.MAX_VALUE, Reply.Failed.INTERRUPTED);
    }

    private void failWaiters(long maxDeadlineNanos, Reply reply) {
        for (SagaWaiter first : waitersBySequence.removeIf(waiter -> waiter.deadlineNanos() <= maxDeadlineNanos)) {
            for (SagaWaiter waiter = first; waiter != null; waiter = waiter.next()) {
                waiter.callback().accept(reply);
            }
        }
        while (!settingsWaiters.isEmpty() && settingsWaiters.element().deadlineNanos() <= maxDeadlineNanos) {
            settingsWaiters.remove().callback().accept(reply);
        }
    }
}
