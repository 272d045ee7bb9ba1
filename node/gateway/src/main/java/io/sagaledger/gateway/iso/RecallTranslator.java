package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.iso.OutcomeBinding.Target;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Turns the transactions of a camt.056 or a camt.029 into recalls and their rejections. */
record RecallTranslator(IncomingMessage message, PaymentFinder finder, Supplier<Fields> fieldsFactory) {
    private static final Operation CREATE_RECALL = Operation.getByBatchName("create_recall");

    static boolean isOpenRecall(TransferView transfer) {
        return transfer.kind() == TransferKind.RECALL && transfer.state() == TransferState.HELD;
    }

    void requestRecall(RecallRequest request, int index, RouteCall call) {
        var binding = new OutcomeBinding(
                call,
                message,
                index,
                request.recallId(),
                null,
                (target, callback) -> findRecallKey(getKey(request), target, call, callback));
        binding.bindTarget(
                (search, callback) -> findOriginal(request.payment(), search, callback),
                target -> RecordingCall.executeUnlessRecorded(
                        call,
                        binding,
                        finder.getShard(target.account()),
                        () -> createRecall(request, target, binding, call)));
    }

    private String getKey(RecallRequest request) {
        return Objects.requireNonNullElse(
                request.recallId(), message.reference().id());
    }

    /** Passes to {@code callback} whether a recall of {@code target} has {@code key}, or ends {@code call} with a temporary problem. */
    private void findRecallKey(String key, Target target, RouteCall call, Consumer<Boolean> callback) {
        Consumer<Response> finish = response -> {
            if (!(response instanceof Response.Problem problem)) {
                callback.accept(true);
            } else if (Problems.mayHaveMovedMoney(problem)) {
                call.sendView(problem);
            } else {
                callback.accept(problem.code() == ErrorCode.IDEMPOTENCY_KEY_REUSED);
            }
        };
        call.submitRequest(
                call.getPrincipal(),
                new FindRecall(finder.getShard(target.account()), target.id(), Long.MAX_VALUE),
                response -> {
                    if (response instanceof Response.Transfer latest) {
                        call.submitRequest(
                                call.getPrincipal(),
                                CreateRecall.createRetry(
                                        latest,
                                        target.id(),
                                        IdempotencyKeys.spellKey(key),
                                        CreateRecall.DEFAULT_TIMEOUT_MILLIS,
                                        null,
                                        TransferAttributes.NONE),
                                finish);
                    } else {
                        finish.accept(response);
                    }
                });
    }

    private void findOriginal(PaymentReference payment, RouteCall search, Consumer<Target> callback) {
        finder.findPaymentOrRecall(
                payment,
                search,
                original -> Target.findCreditedPayment(original, search, callback),
                recall -> callback.accept(new Target(Objects.requireNonNull(recall.refundOf()), recall.payer())));
    }

    private void createRecall(RecallRequest request, Target target, OutcomeBinding binding, RouteCall call) {
        String key = getKey(request);
        Fields fields = fieldsFactory
                .get()
                .putString(Field.ID, target.id().toApiString())
                .putString(Field.KEY, key)
                .putString(Field.REFERENCE, LedgerValues.toReferenceText(request.reason()))
                .putString(
                        Field.REASON_CODE,
                        Objects.requireNonNullElse(
                                LedgerValues.toReasonCode(request.reason()), ReasonCodes.UNSPECIFIED));
        NestedCall.executeRoute(
                CREATE_RECALL,
                fields,
                RecordingCall.create(call, binding, target.account(), IdempotencyKeys.spellKey(key), target.id()));
    }

    /** Only a rejection has an effect, because the money of an accepted recall comes with a pacs.004. A decided recall ignores further rejections. */
    void resolveRecall(RecallResolution resolution, int index, RouteCall call) {
        String returnKey = "%s %s"
                .formatted(
                        message.type().getName(),
                        Objects.requireNonNullElse(
                                resolution.resolutionId(), message.reference().id()));
        if (resolution.status() != RecallResolution.Status.REJECTED) {
            findRecall(resolution.payment(), returnKey, call, call::sendView);
            return;
        }
        new OutcomeBinding(
                        call,
                        message,
                        index,
                        resolution.resolutionId(),
                        null,
                        (target, callback) -> findRejection(returnKey, target, call, callback))
                .bindTarget(
                        (search, callback) -> findRecall(
                                resolution.payment(),
                                returnKey,
                                search,
                                recall -> callback.accept(new Target(recall.id(), recall.payer()))),
                        target -> call.submitRequest(
                                call.getPrincipal(),
                                new RejectHold(target.id(), LedgerValues.toReasonCode(resolution.reason()), returnKey),
                                response -> call.sendView(checkRejection(response))));
    }

    /** Passes to {@code callback} whether {@code returnKey} has rejected the recall {@code target}, or ends {@code call} with a temporary problem. */
    private static void findRejection(String returnKey, Target target, RouteCall call, Consumer<Boolean> callback) {
        call.submitRequest(call.getPrincipal(), new GetTransfer(target.id(), true), response -> {
            if (response instanceof Response.Transfer recall) {
                callback.accept(returnKey.equals(recall.attributes().getReturnKey()));
            } else {
                call.sendView(OutcomeBinding.toTemporaryProblem(response));
            }
        });
    }

    private static Response checkRejection(Response response) {
        return response instanceof Response.Transfer recall && recall.state() == TransferState.COMPLETED
                ? new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "the recall with id=%s was accepted, and has returned amount=%d"
                                .formatted(recall.id().toApiString(), recall.capturedAmount()))
                : response;
    }

    /** Finds the recall that {@code returnKey} has rejected, or else the open or latest one. */
    private void findRecall(
            PaymentReference payment, String returnKey, RouteCall search, Consumer<Response.Transfer> callback) {
        Consumer<Response.Transfer> recallCallback = recall -> {
            MessageReference request = payment.hasMessageType(MessageType.RECALL_REQUEST) ? payment.message() : null;
            TransferId answeredId = request == null ? null : TransferId.parse(request.id());
            if (!search.getPrincipal().canAccess(recall.payerParticipantId())) {
                search.sendView(Problems.NOT_PAYEE);
            } else if (answeredId != null && !answeredId.equals(recall.id())) {
                search.sendView(new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "OrgnlMsgId=%s is not the payment's latest recall, which has id=%s"
                                .formatted(answeredId.toApiString(), recall.id().toApiString())));
            } else {
                callback.accept(recall);
            }
        };
        finder.findPaymentOrRecall(
                payment, search, original -> findRecallOf(original, returnKey, search, recallCallback), recallCallback);
    }

    private void findRecallOf(
            Response.Transfer original, String returnKey, RouteCall search, Consumer<Response.Transfer> callback) {
        if (!search.getPrincipal().canAccess(original.payeeParticipantId())) {
            search.sendView(Problems.NOT_PAYEE);
            return;
        }
        FindRecall.findRecall(search, finder.getShardCount(), original.id(), returnKey, response -> {
            if (response instanceof Response.Transfer recall) {
                callback.accept(recall);
            } else if (Problems.isTransferNotFound(response)) {
                search.sendView(new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "the payment with id=%s has no recall"
                                .formatted(original.id().toApiString())));
            } else {
                search.sendView(response);
            }
        });
    }
}
