package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.iso.OutcomeBinding.Target;
import io.sagaledger.gateway.iso.ReturnLookup.Probe;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.FindRecall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Answers a pacs.028 with the transfer of the message that it names: a payment, a recall or a return. */
record StatusRequestTranslator(PaymentFinder finder) {
    void findStatus(PaymentReference payment, RouteCall call) {
        if (payment.hasMessageType(MessageType.RECALL_REQUEST)) {
            finder.findPaymentOrRecall(
                    payment,
                    call,
                    found -> findRecall(payment, found, call),
                    recall -> sendRecall(payment, recall, call));
        } else if (payment.hasMessageType(MessageType.PAYMENT_RETURN)) {
            finder.findPayment(payment, call, found -> findReturn(payment, found, call));
        } else if (payment.hasMessageType(MessageType.RECALL_RESOLUTION)) {
            call.sendView(new Response.Problem(
                    ErrorCode.INVALID_REQUEST,
                    "a camt.029 has no status; ask for that of its camt.056",
                    "OrgnlMsgNmId"));
        } else {
            finder.findPayment(payment, call, call::sendView);
        }
    }

    private void findRecall(PaymentReference payment, Response.Transfer found, RouteCall call) {
        if (found.kind() == TransferKind.RECALL) {
            call.sendView(found);
            return;
        }
        FindRecall.findLatestRecall(call, finder.getShardCount(), found.id(), response -> {
            if (response instanceof Response.Transfer recall) {
                sendRecall(payment, recall, call);
            } else {
                call.sendView(Problems.isTransferNotFound(response) ? describeMiss(payment, "CxlId") : response);
            }
        });
    }

    /** An {@code OrgnlInstrId} other than the payment's is a {@code CxlId}. */
    private static void sendRecall(PaymentReference payment, Response.Transfer recall, RouteCall call) {
        String recallId = payment.instructionId();
        IsoData iso = Objects.requireNonNullElse(recall.attributes().iso(), IsoData.EMPTY);
        boolean isNamed = recallId == null
                || recallId.equals(iso.instructionId())
                || recallId.equals(recall.key())
                || recallId.equals(recall.id().toApiString());
        call.sendView(isNamed ? recall : describeMiss(payment, "CxlId"));
    }

    private void findReturn(PaymentReference payment, Response.Transfer found, RouteCall call) {
        if (found.refundOf() != null) {
            call.sendView(RecallTranslator.isOpenRecall(found) ? describeMiss(payment, "RtrId") : found);
            return;
        }
        String messageId = Objects.requireNonNull(payment.message()).id();
        String type = MessageType.PAYMENT_RETURN.getName();
        List<String> keys = new ArrayList<>();
        if (payment.instructionId() != null) {
            keys.add(type + " " + payment.instructionId());
        }
        keys.add(OutcomeBinding.createIndexedId(type, messageId, 0));
        keys.add(ReturnLookup.createLevel5Key(messageId, found.id()));
        Target.findCreditedPayment(
                found,
                call,
                target -> new ReturnLookup(call, finder.getShardCount())
                        .findFirstReturn(
                                keys.stream().map(key -> new Probe(target, key)).toList(),
                                (_, transfer) -> call.sendView(transfer),
                                () -> call.sendView(describeMiss(payment, "RtrId"))));
    }

    private static Response.Problem describeMiss(PaymentReference payment, String idElement) {
        MessageReference message = Objects.requireNonNull(payment.message());
        return new Response.Problem(
                ErrorCode.TRANSFER_NOT_FOUND,
                "no current %s of this payment has %s=%s, which does not prove that it had no effect; name it by its own ClrSysRef, or give its %s as OrgnlInstrId"
                        .formatted(message.definition(), idElement, payment.instructionId(), idElement));
    }
}
