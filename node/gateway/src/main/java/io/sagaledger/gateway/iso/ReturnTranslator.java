package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.RejectHold;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the transactions of a camt.056, a camt.029 or a pacs.004 into recalls, their rejections and refunds. */
record ReturnTranslator(MessageReference message, Supplier<Fields> fieldsFactory) {
    private static final Operation CREATE_RECALL = Operation.getByBatchName("create_recall");
    private static final Operation CREATE_REFUND = Operation.getByBatchName("create_refund");

    void requestRecall(RecallRequest request, Response.Transfer original, RouteCall call) {
        Fields fields = createFields(original, request.reason())
                .putString(Field.KEY, Objects.requireNonNullElse(request.recallId(), message.id()))
                .putString(
                        Field.REASON_CODE,
                        Objects.requireNonNullElse(
                                LedgerValues.toReasonCode(request.reason()), ReasonCodes.UNSPECIFIED));
        NestedCall.executeRoute(CREATE_RECALL, fields, call);
    }

    void returnPayment(
            PaymentReturn paymentReturn, Response.Transfer original, MessageValidity validity, RouteCall call) {
        if (!validity.isCurrent()) {
            call.sendView(validity.createProblem());
            return;
        }
        String currency = paymentReturn.amount().currency();
        if (!currency.equals(original.currency())) {
            call.sendView(Response.Problem.ofInvalidField(
                    Field.CURRENCY.getName(),
                    "currency=%s differs from the payment's %s".formatted(currency, original.currency())));
            return;
        }
        // The key has the scope of the account, which the bank's other keys and transaction ids share.
        String returnId = paymentReturn.returnId() != null
                ? paymentReturn.returnId()
                : message.id() + " " + original.id().toApiString();
        Fields fields = createFields(original, paymentReturn.reason())
                .putString(Field.KEY, "pacs.004 " + returnId)
                .putString(Field.REASON_CODE, LedgerValues.toReasonCode(paymentReturn.reason()))
                .putInteger(Field.AMOUNT, paymentReturn.amount().minorUnits());
        fields.putIsoData(IsoData.EMPTY);
        NestedCall.executeRoute(CREATE_REFUND, fields, call);
    }

    /** Only a rejection has an effect, because the money of an accepted recall comes with a pacs.004. */
    void resolveRecall(RecallResolution resolution, Response.Transfer original, RouteCall call) {
        if (!call.getPrincipal().canAccess(original.payeeParticipantId())) {
            call.sendView(Problems.NOT_PAYEE);
            return;
        }
        String returnKey = "camt.029 " + Objects.requireNonNullElse(resolution.resolutionId(), message.id());
        FindRecall.findRecall(call, fieldsFactory.get().getShardCount(), original.id(), returnKey, response -> {
            if (Problems.isTransferNotFound(response)) {
                call.sendView(new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "the payment with id=%s has no recall"
                                .formatted(original.id().toApiString())));
            } else if (response instanceof Response.Transfer recall
                    && resolution.status() == RecallResolution.Status.REJECTED) {
                call.submitRequest(
                        new RejectHold(recall.id(), LedgerValues.toReasonCode(resolution.reason()), returnKey));
            } else {
                call.sendView(response);
            }
        });
    }

    private Fields createFields(Response.Transfer original, @Nullable StatusReason reason) {
        String text = reason == null ? null : reason.text();
        if (text != null && text.codePointCount(0, text.length()) > CreateTransfer.MAX_REFERENCE_LENGTH) {
            text = text.substring(0, text.offsetByCodePoints(0, CreateTransfer.MAX_REFERENCE_LENGTH));
        }
        return fieldsFactory
                .get()
                .putString(Field.ID, original.id().toApiString())
                .putString(Field.REFERENCE, text);
    }
}
