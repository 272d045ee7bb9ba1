package io.sagaledger.gateway.iso;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Response.MessageOutcome.Execution;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transaction.GetMessageOutcome;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.model.operation.transaction.StatusRecords;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Binds one transaction of a pacs.004, a camt.056 or a camt.029 to its target, or to a rejection, once for all of its copies. Two outcomes are
 * stored: that of its id reserves the id for one target and amount, and that of its content is the decision. A rejection leaves the id unused.
 * All messages that agree with the reservation share one execution, however they name their target.
 */
final class OutcomeBinding {
    private static final long ID_HASH = 0;
    private static final PackedKey EXECUTION_ID = PackedKey.of("executed");

    /**
     * The payment that a pacs.004 or a camt.056 acts on, or the recall of a camt.029.
     *
     * @param account that whose shard executes the transaction
     */
    record Target(TransferId id, long account) {
        /** A withdrawal has no payee, so its payer's shard stores the rejection. */
        static Target ofPayment(Response.Transfer payment) {
            return new Target(payment.id(), payment.payee() != 0 ? payment.payee() : payment.payer());
        }

        /** Passes {@code payment} to {@code callback} with the id of its credit, or ends {@code call} with a problem. */
        static void findCreditedPayment(Response.Transfer payment, RouteCall call, Consumer<Target> callback) {
            PaymentFinder.readOriginal(payment.id(), call, response -> {
                if (response instanceof Response.Transfer credited) {
                    callback.accept(ofPayment(credited));
                } else {
                    call.sendView(response);
                }
            });
        }
    }

    /** Finds the target from the present state, and passes it to {@code callback} or ends {@code call} with a problem. */
    @FunctionalInterface
    interface TargetFinder {
        void findTarget(RouteCall call, Consumer<Target> callback);
    }

    /** Passes to {@code callback} whether a copy has acted on {@code target} without a binding, as at level 5, or ends the binding's call with a problem. */
    @FunctionalInterface
    interface EffectProbe {
        void findEffect(Target target, Consumer<Boolean> callback);
    }

    private final RouteCall call;
    private final String id;
    private final @Nullable String ownId;
    private final @Nullable StatusRecords statusRecords;
    private final EffectProbe probe;
    private final long creationMillis;
    private final long amountHash;
    private final MessageKey contentKey;
    private Execution execution;
    private boolean storesOutcomes = true;

    /**
     * Binds the transaction at {@code index} of {@code message}.
     *
     * @param ownId its {@code RtrId}, {@code CxlId} or {@code CxlStsId}, or null
     * @param amount that of a return, or null
     */
    OutcomeBinding(
            RouteCall call,
            IncomingMessage message,
            int index,
            @Nullable String ownId,
            @Nullable Amount amount,
            EffectProbe probe) {
        this.call = call;
        this.ownId = ownId;
        this.probe = probe;
        id = createId(message, index, ownId);
        // A pacs.028 cannot name a camt.029.
        statusRecords = message.type() == MessageType.RECALL_RESOLUTION
                ? null
                : new StatusRecords(
                        call.getPrincipal().participantId(),
                        message.type().getName(),
                        message.reference().id());
        PaymentReference payment = message.transactions().get(index).payment();
        creationMillis =
                message.creationTime() == null ? 0 : message.creationTime().toEpochMilli();
        var content = new ByteWriter();
        writeAmount(amount, content);
        amountHash = hashContent(content);
        content.writeNullableString(
                payment.message() == null ? null : payment.message().id());
        content.writeNullableString(payment.endToEndId());
        content.writeNullableString(payment.txId());
        content.writeNullableString(payment.uetr());
        content.writeNullableString(payment.clearingReference());
        content.writeNullableString(payment.debtorAgentBic());
        writeAmount(payment.amount(), content);
        contentKey = createKey(id, hashContent(content));
        content.writeString(id);
        execution = new Execution(hashContent(content), creationMillis);
    }

    /** Returns the identity, within its bank, of the transaction at {@code index}. */
    private static String createId(IncomingMessage message, int index, @Nullable String ownId) {
        String type = message.type().getName();
        return ownId != null
                ? type + " " + ownId
                : createIndexedId(type, message.reference().id(), index);
    }

    static String createIndexedId(String type, String messageId, int index) {
        return "%s#%d %s".formatted(type, index, messageId);
    }

    private static void writeAmount(@Nullable Amount amount, ByteWriter writer) {
        writer.writeVarLong(amount == null ? 0 : amount.minorUnits());
        writer.writeNullableString(amount == null ? null : amount.currency());
    }

    /** The hash is stored, so its input must not change. */
    private static long hashContent(ByteWriter content) {
        return Hashing.komihash5_0().hashBytesToLong(content.getArray(), 0, content.size());
    }

    private MessageKey createKey(String keyId, long contentHash) {
        return new MessageKey(call.getPrincipal().participantId(), PackedKey.of(keyId), contentHash);
    }

    String getId() {
        return id;
    }

    long getExecutionCreationMillis() {
        return execution.creationMillis();
    }

    /** Returns the key of the outcome on the shard of the target's account. */
    MessageKey createExecutionKey() {
        return createExecutionKey(contentKey.participantId(), execution);
    }

    private static MessageKey createExecutionKey(int participantId, Execution execution) {
        return new MessageKey(participantId, EXECUTION_ID, execution.hash());
    }

    GetMessageOutcome createExecutionRead(int shard) {
        return createExecutionRead(contentKey.participantId(), execution, shard);
    }

    static GetMessageOutcome createExecutionRead(int participantId, Execution execution, int shard) {
        return new GetMessageOutcome(
                createExecutionKey(participantId, execution), shard, execution.creationMillis(), true);
    }

    /** Returns the name of a transaction with {@code ownId} in {@link StatusRecords}. */
    static String createStatusName(String ownId) {
        return "id " + ownId;
    }

    /** Returns the name of a message's first transaction for {@code paymentId} in {@link StatusRecords}. */
    static String createStatusName(TransferId paymentId) {
        return "payment " + paymentId.toApiString();
    }

    /** Returns false once {@link #bindTarget} has found the cluster at level 5, which stores no outcome. */
    boolean storesOutcomes() {
        return storesOutcomes;
    }

    /** Passes the target of the first copy to {@code callback}, or ends the call with that copy's rejection or with a temporary problem. */
    void bindTarget(TargetFinder finder, Consumer<Target> callback) {
        call.submitRequest(
                call.getPrincipal(),
                new GetMessageOutcome(contentKey, GetMessageOutcome.CLAIM_SHARD, creationMillis, true),
                response -> {
                    if (Problems.isTransferNotFound(response)) {
                        finder.findTarget(
                                new NestedCall(
                                        call, view -> rejectTransaction((Response.Problem) view, null, callback)),
                                target -> reserveId(target, callback));
                    } else if (isLevelRefusal(response)) {
                        storesOutcomes = false;
                        finder.findTarget(call, callback);
                    } else {
                        continueWithOutcome(response, callback);
                    }
                });
    }

    private void reserveId(Target target, Consumer<Target> callback) {
        var reservation = new Response.MessageOutcome(null, target.id(), amountHash, creationMillis, execution);
        storeOutcome(createKey(id, ID_HASH), reservation, response -> {
            if (!(response instanceof Response.MessageOutcome stored)) {
                call.sendView(toTemporaryProblem(response));
            } else if (target.id().equals(stored.transferId()) && stored.value() == amountHash) {
                storeTarget(target, Objects.requireNonNull(stored.execution()), callback);
            } else {
                rejectReusedId(target, callback);
            }
        });
    }

    /** At level 5 an id was unique only within its account or payment, so this transaction may have had its effect. */
    private void rejectReusedId(Target target, Consumer<Target> callback) {
        probe.findEffect(target, hasEffect -> {
            if (hasEffect) {
                storeTarget(target, execution, callback);
            } else {
                rejectTransaction(
                        new Response.Problem(
                                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                                "id=%s was used for another payment or amount".formatted(id)),
                        target.id(),
                        callback);
            }
        });
    }

    private void storeTarget(Target target, Execution targetExecution, Consumer<Target> callback) {
        storeDecision(
                new Response.MessageOutcome(null, target.id(), target.account(), creationMillis, targetExecution),
                callback);
    }

    private void rejectTransaction(Response.Problem problem, @Nullable TransferId targetId, Consumer<Target> callback) {
        if (Problems.mayHaveMovedMoney(problem)) {
            call.sendView(problem);
        } else {
            storeDecision(new Response.MessageOutcome(problem, targetId, 0, creationMillis), callback);
        }
    }

    private void storeDecision(Response.MessageOutcome decision, Consumer<Target> callback) {
        storeOutcome(contentKey, decision, response -> continueWithOutcome(response, callback));
    }

    private void storeOutcome(MessageKey key, Response.MessageOutcome outcome, Consumer<Response> callback) {
        call.submitRequest(call.getPrincipal(), new StoreMessageOutcome(key, outcome, false), callback);
    }

    private void continueWithOutcome(Response response, Consumer<Target> callback) {
        if (!(response instanceof Response.MessageOutcome outcome)) {
            call.sendView(toTemporaryProblem(response));
        } else if (outcome.rejection() != null) {
            Response.Problem rejection = outcome.rejection();
            storeStatus(outcome, () -> call.sendView(rejection));
        } else {
            execution = Objects.requireNonNull(outcome.execution());
            storeStatus(
                    outcome,
                    () -> callback.accept(new Target(Objects.requireNonNull(outcome.transferId()), outcome.value())));
        }
    }

    /** Precedes the execution, so that a pacs.028 finds every transaction that has had an effect. */
    private void storeStatus(Response.MessageOutcome decision, Runnable action) {
        List<String> names = new ArrayList<>();
        if (ownId != null) {
            names.add(createStatusName(ownId));
        }
        if (decision.transferId() != null) {
            names.add(createStatusName(decision.transferId()));
        }
        if (statusRecords == null || names.isEmpty()) {
            action.run();
            return;
        }
        List<Response> responses = new ArrayList<>();
        for (String name : names) {
            call.submitRequest(call.getPrincipal(), statusRecords.createWrite(name, decision), response -> {
                responses.add(response);
                if (responses.size() == names.size()) {
                    responses.stream()
                            .filter(Response::isProblem)
                            .findFirst()
                            .ifPresentOrElse(problem -> call.sendView(toTemporaryProblem(problem)), action);
                }
            });
        }
    }

    static boolean isLevelRefusal(Response response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.CONFLICT;
    }

    /** Returns the answer after an outcome could not be read or stored, as while a shard has yet to activate level 6. It is never a rejection. */
    static Response.Problem toTemporaryProblem(Response response) {
        var problem = (Response.Problem) response;
        return Problems.mayHaveMovedMoney(problem)
                ? problem
                : new Response.Problem(ErrorCode.OUTCOME_UNKNOWN, problem.detail());
    }
}
