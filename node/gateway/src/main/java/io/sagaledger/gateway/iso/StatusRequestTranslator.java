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
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transaction.GetMessageOutcome;
import io.sagaledger.model.operation.transaction.StatusRecords;
import io.sagaledger.model.operation.transfer.FindRecall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Answers a pacs.028 with the transfer of the message that it names: a payment, a recall or a return. */
record StatusRequestTranslator(PaymentFinder finder) {
    void findStatus(PaymentReference payment, RouteCall call) {
        if (payment.hasMessageType(MessageType.RECALL_REQUEST)) {
            finder.findPaymentOrRecall(
                    payment,
                    call,
                    found -> findDecision(
                            payment, MessageType.RECALL_REQUEST, found, call, () -> findRecall(payment, found, call)),
                    recall -> findDecision(
                            payment,
                            MessageType.RECALL_REQUEST,
                            Objects.requireNonNull(recall.refundOf()),
                            recall,
                            call,
                            () -> sendRecall(payment, recall, call)));
        } else if (payment.hasMessageType(MessageType.PAYMENT_RETURN)) {
            finder.findPayment(
                    payment,
                    call,
                    found -> findDecision(
                            payment, MessageType.PAYMENT_RETURN, found, call, () -> findReturn(payment, found, call)));
        } else if (payment.hasMessageType(MessageType.RECALL_RESOLUTION)) {
            call.sendView(new Response.Problem(
                    ErrorCode.INVALID_REQUEST,
                    "a camt.029 has no status; ask for that of its camt.056",
                    "OrgnlMsgNmId"));
        } else {
            finder.findPayment(payment, call, found -> sendPayment(payment, found, call));
        }
    }

    /** A message other than that of {@code holder} either had a copy of it, or a transaction that was rejected and has a record. */
    private static void sendPayment(PaymentReference payment, Response.Transfer holder, RouteCall call) {
        MessageReference message = payment.message();
        IsoData iso = Objects.requireNonNullElse(holder.attributes().iso(), IsoData.EMPTY);
        String transactionId = holder.getTransactionId();
        int senderId = call.getPrincipal().participantId();
        if (message == null
                || transactionId == null
                || message.id().equals(iso.messageId())
                || holder.payerParticipantId() != senderId) {
            call.sendView(holder);
            return;
        }
        readOutcome(
                new StatusRecords(senderId, StatusRecords.CREDIT_TRANSFER, message.id()).createRead(transactionId),
                call,
                outcome -> RecordingCall.sendOutcome(call, outcome),
                () -> call.sendView(holder));
    }

    private void findDecision(
            PaymentReference payment, MessageType type, Response.Transfer found, RouteCall call, Runnable missAction) {
        if (found.refundOf() != null) {
            missAction.run();
        } else {
            Target.findCreditedPayment(
                    found, call, target -> findDecision(payment, type, target.id(), found, call, missAction));
        }
    }

    /** Ends {@code call} with the stored outcome of the named transaction. Runs {@code missAction} if it has none, as at level 5. */
    private void findDecision(
            PaymentReference payment,
            MessageType type,
            TransferId paymentId,
            Response.Transfer found,
            RouteCall call,
            Runnable missAction) {
        int senderId = call.getPrincipal().participantId();
        var records = new StatusRecords(
                senderId,
                type.getName(),
                Objects.requireNonNull(payment.message()).id());
        GetMessageOutcome paymentRead = records.createRead(OutcomeBinding.createStatusName(paymentId));
        Runnable readByPayment =
                () -> readOutcome(paymentRead, call, decision -> sendDecision(decision, call, missAction), missAction);
        String ownId = payment.instructionId();
        if (ownId == null) {
            readByPayment.run();
            return;
        }
        // OrgnlInstrId can also be that of the payment.
        IsoData iso = Objects.requireNonNullElse(found.attributes().iso(), IsoData.EMPTY);
        Runnable idMissAction = ownId.equals(iso.instructionId()) ? readByPayment : missAction;
        readOutcome(
                records.createRead(OutcomeBinding.createStatusName(ownId)),
                call,
                decision -> {
                    if (decision.transferId() == null) {
                        Runnable reject = () -> sendDecision(decision, call, missAction);
                        readOutcome(
                                paymentRead, call, bound -> findCorrection(type, ownId, bound, call, reject), reject);
                    } else if (paymentId.equals(decision.transferId())) {
                        sendDecision(decision, call, missAction);
                    } else {
                        idMissAction.run();
                    }
                },
                idMissAction);
    }

    /** Runs {@code missAction} if {@code decision} has a target, but no stored execution. */
    private void sendDecision(Response.MessageOutcome decision, RouteCall call, Runnable missAction) {
        if (decision.rejection() != null) {
            call.sendView(decision.rejection());
            return;
        }
        readOutcome(
                OutcomeBinding.createExecutionRead(
                        call.getPrincipal().participantId(),
                        Objects.requireNonNull(decision.execution()),
                        finder.getShard(decision.value())),
                call,
                outcome -> RecordingCall.sendOutcome(call, outcome),
                missAction);
    }

    /**
     * A rejection without a payment leaves {@code ownId} unused, so a corrected transaction can have taken effect under it. {@code decision} is
     * the message's first one for the payment, and can belong to another id. Runs {@code missAction} unless a transfer has {@code ownId}.
     */
    private void findCorrection(
            MessageType type, String ownId, Response.MessageOutcome decision, RouteCall call, Runnable missAction) {
        if (decision.rejection() != null) {
            missAction.run();
        } else if (type == MessageType.PAYMENT_RETURN) {
            var target = new Target(Objects.requireNonNull(decision.transferId()), decision.value());
            new ReturnLookup(call, finder.getShardCount())
                    .findFirstReturn(
                            List.of(new Probe(target, createReturnKey(ownId))),
                            (_, transfer) -> call.sendView(transfer),
                            missAction);
        } else {
            var recallCall = new NestedCall(call, view -> {
                if ((view instanceof Response.Transfer recall && ownId.equals(recall.key()))
                        || (view instanceof Response.Problem problem && Problems.mayHaveMovedMoney(problem))) {
                    call.sendView(view);
                } else {
                    missAction.run();
                }
            });
            sendDecision(decision, recallCall, missAction);
        }
    }

    private static String createReturnKey(String returnId) {
        return MessageType.PAYMENT_RETURN.getName() + " " + returnId;
    }

    private static void readOutcome(
            GetMessageOutcome read, RouteCall call, Consumer<Response.MessageOutcome> callback, Runnable missAction) {
        call.submitRequest(call.getPrincipal(), read, response -> {
            if (response instanceof Response.MessageOutcome outcome) {
                callback.accept(outcome);
            } else if (Problems.isTransferNotFound(response) || OutcomeBinding.isLevelRefusal(response)) {
                missAction.run();
            } else {
                call.sendView(OutcomeBinding.toTemporaryProblem(response));
            }
        });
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

    /** An {@code OrgnlInstrId} other than the payment's is a {@code CxlId}. Without one, the message's id must be the recall's key or id. */
    private static void sendRecall(PaymentReference payment, Response.Transfer recall, RouteCall call) {
        IsoData iso = Objects.requireNonNullElse(recall.attributes().iso(), IsoData.EMPTY);
        String instructionId = payment.instructionId();
        String recallId = instructionId == null || instructionId.equals(iso.instructionId())
                ? Objects.requireNonNull(payment.message()).id()
                : instructionId;
        boolean isNamed = recallId.equals(recall.key())
                || Objects.equals(instructionId, recall.key())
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
            keys.add(createReturnKey(payment.instructionId()));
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
