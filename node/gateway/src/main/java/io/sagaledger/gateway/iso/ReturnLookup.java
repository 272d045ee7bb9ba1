package io.sagaledger.gateway.iso;

import io.sagaledger.iso20022.MessageType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.replica.machine.Sharding;
import java.util.List;
import java.util.function.Consumer;

/** Finds what the key of a pacs.004 has done: the refund that has the key, or the recall that it has accepted. */
record ReturnLookup(RouteCall call, int shardCount) {
    /** A return of {@code target} with {@code key}. */
    record Probe(OutcomeBinding.Target target, String key) {}

    /** Returns the key that level 5 gives a return without {@code RtrId}. It depends on the id under which the payment was found. */
    static String createLevel5Key(String messageId, TransferId originalId) {
        return "%s %s %s".formatted(MessageType.PAYMENT_RETURN.getName(), messageId, originalId.toApiString());
    }

    /** Receives the first probe that has a return. */
    @FunctionalInterface
    interface Receiver {
        void onReturnFound(Probe probe, Response.Transfer transfer);
    }

    /** Calls {@code receiver} or {@code missAction}, or ends the call with the problem of a read. */
    void findFirstReturn(List<Probe> probes, Receiver receiver, Runnable missAction) {
        if (probes.isEmpty()) {
            missAction.run();
            return;
        }
        findReturn(probes.getFirst(), response -> {
            if (response instanceof Response.Transfer transfer) {
                receiver.onReturnFound(probes.getFirst(), transfer);
            } else if (Problems.isTransferNotFound(response)) {
                findFirstReturn(probes.subList(1, probes.size()), receiver, missAction);
            } else {
                call.sendView(response);
            }
        });
    }

    private void findReturn(Probe probe, Consumer<Response> callback) {
        TransferId originalId = probe.target().id();
        String key = IdempotencyKeys.spellKey(probe.key());
        call.submitRequest(call.getPrincipal(), new FindTransfer(probe.target().account(), key, true), response -> {
            // Another bank's account, or none, has no key of the caller.
            boolean isAbsent = response instanceof Response.Problem problem
                    ? problem.code() == ErrorCode.FORBIDDEN
                            || problem.code() == ErrorCode.ACCOUNT_NOT_FOUND
                            || Problems.isTransferNotFound(problem)
                    : !originalId.equals(((Response.Transfer) response).refundOf());
            if (!isAbsent) {
                callback.accept(response);
                return;
            }
            int shard = new Sharding(shardCount).getShard(probe.target().account());
            call.submitRequest(
                    call.getPrincipal(),
                    new FindRecall(shard, originalId, Long.MAX_VALUE, key, 0),
                    recall -> callback.accept(
                            recall instanceof Response.Transfer found
                                            && (found.state() == TransferState.HELD
                                                    || !key.equals(
                                                            found.attributes().getReturnKey()))
                                    ? Problems.TRANSFER_NOT_FOUND
                                    : recall));
        });
    }
}
