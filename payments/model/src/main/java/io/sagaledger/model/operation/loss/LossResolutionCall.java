package io.sagaledger.model.operation.loss;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.account.GetAccount;

/**
 * Books a loss to an account, which can be on another shard: binds the loss to the account, makes a deposit or withdrawal, and
 * records its outcome. A repeated call continues an interrupted one.
 */
record LossResolutionCall(RouteCall call, TransferId id) {
    static void executeRoute(RequestFields fields, RouteCall call) {
        var resolution = new LossResolutionCall(call, FieldParsers.parseTransferId(fields));
        if (!fields.hasValue(Field.ACCOUNT)) {
            resolution.beginBooking(0, "");
            return;
        }
        call.submitRequest(
                call.getPrincipal(), new GetAccount(fields.getPositiveInteger(Field.ACCOUNT), true), response -> {
                    if (response instanceof Response.Account account) {
                        resolution.beginBooking(account.id(), account.currency());
                    } else {
                        call.sendView(response);
                    }
                });
    }

    private void beginBooking(long account, String currency) {
        call.submitRequest(call.getPrincipal(), new BeginLossBooking(id, account, currency), response -> {
            if (response instanceof Response.LossBooking booking) {
                call.submitRequest(
                        call.getPrincipal(),
                        new BookLoss(booking.account(), booking.key(), booking.missingAmount(), booking.counterparty()),
                        outcome -> endBooking(booking.key(), outcome));
            } else {
                call.sendView(response);
            }
        });
    }

    private void endBooking(String key, Response outcome) {
        if (outcome instanceof Response.Transfer movement) {
            call.submitRequest(
                    call.getPrincipal(),
                    new EndLossBooking(id, key, movement.state() == TransferState.COMPLETED),
                    response -> call.sendView(
                            response instanceof Response.Problem problem ? describeInterruption(problem) : movement));
        } else {
            call.sendView(describeInterruption((Response.Problem) outcome));
        }
    }

    /** A refusal promises that the call had no effect, which is untrue once the loss is bound. */
    private Response describeInterruption(Response.Problem cause) {
        return new Response.Problem(
                ErrorCode.OUTCOME_UNKNOWN,
                "The resolution of loss id=%s did not finish; repeat the request. %s"
                        .formatted(id.toApiString(), cause.detail()));
    }
}
