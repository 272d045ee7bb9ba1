package io.sagaledger.gateway.api;

import io.sagaledger.gateway.operation.TransferAuthorizer;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the transfers of one event page that a principal may see. Checks complete in any order; the result keeps the page's. */
final class VisibilityFilter {
    private final List<Response.Transfer> transfers;
    private final boolean[] visible;
    private final Consumer<List<Response.Transfer>> onSuccess;
    private final Consumer<Response.Problem> onFailure;
    private int pendingCheckCount;
    private Response.@Nullable Problem failure;

    VisibilityFilter(
            List<Response.Transfer> transfers,
            Consumer<List<Response.Transfer>> onSuccess,
            Consumer<Response.Problem> onFailure) {
        this.transfers = transfers;
        this.visible = new boolean[transfers.size()];
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        this.pendingCheckCount = transfers.size();
    }

    /** Calls one of the callbacks, possibly during this call. */
    void startFiltering(TransferAuthorizer authorizer, Principal principal) {
        if (principal.isOperator() || transfers.isEmpty()) {
            onSuccess.accept(transfers);
            return;
        }
        IntStream.range(0, visible.length)
                .forEach(index -> authorizer.checkVisibility(
                        principal,
                        transfers.get(index),
                        allowed -> recordDecision(index, allowed),
                        this::recordFailure));
    }

    private void recordDecision(int index, boolean allowed) {
        visible[index] = allowed;
        completeCheck();
    }

    private void recordFailure(Response.Problem problem) {
        failure = problem;
        completeCheck();
    }

    private void completeCheck() {
        if (--pendingCheckCount > 0) {
            return;
        }
        if (failure == null) {
            onSuccess.accept(IntStream.range(0, visible.length)
                    .filter(index -> visible[index])
                    .mapToObj(transfers::get)
                    .toList());
        } else {
            onFailure.accept(failure);
        }
    }
}
