package io.sagaledger.gateway.iso;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.MessageWrite;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the refund or the recall of a bound transaction so that its shard stores the outcome. The write and the rejection are both an
 * {@link ExecuteMessage}, of which only the first takes effect, so no copy can pay after another one was rejected.
 */
record RecordingCall(RouteCall parent, ExecuteMessage.Scope scope) implements RouteCall {
    /** Returns the call for the route of the transaction, which is {@code call} at level 5. See {@link ExecuteMessage.Scope} for the parameters. */
    static RouteCall create(
            RouteCall call, OutcomeBinding binding, long account, String key, @Nullable TransferId recalledId) {
        return binding.storesOutcomes()
                ? new RecordingCall(
                        call,
                        new ExecuteMessage.Scope(
                                binding.createExecutionKey(),
                                binding.getExecutionCreationMillis(),
                                account,
                                key,
                                recalledId))
                : call;
    }

    /** Ends {@code call} with the outcome that {@code shard} has stored, or runs {@code execution} if there is none. */
    static void executeUnlessRecorded(RouteCall call, OutcomeBinding binding, int shard, Runnable execution) {
        if (!binding.storesOutcomes()) {
            execution.run();
            return;
        }
        call.submitRequest(call.getPrincipal(), binding.createExecutionRead(shard), response -> {
            if (Problems.isTransferNotFound(response)) {
                execution.run();
            } else {
                sendOutcome(call, response);
            }
        });
    }

    /** Ends {@code call} after a read or a write of an outcome has got {@code response}. */
    static void sendOutcome(RouteCall call, Response response) {
        if (!(response instanceof Response.MessageOutcome outcome)) {
            call.sendView(OutcomeBinding.toTemporaryProblem(response));
        } else if (outcome.rejection() != null) {
            call.sendView(outcome.rejection());
        } else {
            sendTransfer(call, Objects.requireNonNull(outcome.transferId()));
        }
    }

    /** Waits for the states for which the first copy has waited. */
    private static void sendTransfer(RouteCall call, TransferId id) {
        call.submitRequest(call.getPrincipal(), new GetTransfer(id, true), response -> {
            if (!(response instanceof Response.Transfer transfer)) {
                call.sendView(OutcomeBinding.toTemporaryProblem(response));
            } else if (transfer.state().isTerminal() || RecallTranslator.isOpenRecall(transfer)) {
                call.sendView(transfer);
            } else {
                call.submitRequest(
                        call.getPrincipal(),
                        new ResolveClaim(id, ResolveClaim.Outcome.UNCHANGED, TransferState.TERMINAL_MASK),
                        ended -> call.sendView(ended.isProblem() ? transfer : ended));
            }
        });
    }

    @Override
    public Principal getPrincipal() {
        return parent.getPrincipal();
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (!(request instanceof MessageWrite write)) {
            parent.submitRequest(principal, request, callback);
            return;
        }
        parent.submitRequest(principal, new ExecuteMessage(scope, write, null), response -> {
            if (response instanceof Response.MessageOutcome) {
                sendOutcome(parent, response);
            } else {
                callback.accept(response);
            }
        });
    }

    @Override
    public void submitRequest(Request request) {
        submitRequest(getPrincipal(), request, this::sendView);
    }

    @Override
    public void sendView(View view) {
        if (view instanceof Response.Problem problem && !Problems.mayHaveMovedMoney(problem)) {
            parent.submitRequest(
                    getPrincipal(),
                    new ExecuteMessage(scope, null, problem),
                    response -> sendOutcome(parent, response));
        } else {
            parent.sendView(view);
        }
    }

    @Override
    public void runFanOut(int shardCount, Runnable task) {
        parent.runFanOut(shardCount, task);
    }

    @Override
    public void setRestartAction(Runnable restartAction) {
        parent.setRestartAction(restartAction);
    }
}
