package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.iso.OutcomeBinding.Target;
import io.sagaledger.gateway.iso.ReturnLookup.Probe;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes the transaction at {@code index} of a pacs.004 as a refund, or as the accept of the open recall. */
final class ReturnTranslator {
    private static final Operation CREATE_REFUND = Operation.getByBatchName("create_refund");

    private final IncomingMessage message;
    private final int index;
    private final PaymentReturn paymentReturn;
    private final MessageValidity validity;
    private final PaymentFinder finder;
    private final Supplier<Fields> fieldsFactory;
    private final RouteCall call;
    private final OutcomeBinding binding;

    ReturnTranslator(
            IncomingMessage message,
            int index,
            MessageValidity validity,
            PaymentFinder finder,
            Supplier<Fields> fieldsFactory,
            RouteCall call) {
        this.message = message;
        this.index = index;
        this.validity = validity;
        this.finder = finder;
        this.fieldsFactory = fieldsFactory;
        this.call = call;
        paymentReturn = (PaymentReturn) message.transactions().get(index);
        binding = new OutcomeBinding(
                call, message, index, paymentReturn.returnId(), paymentReturn.amount(), this::findEffect);
    }

    void returnPayment() {
        binding.bindTarget(
                (search, callback) -> findTarget(new NestedCall(search, view -> confirmMiss(view, search)), callback),
                target -> RecordingCall.executeUnlessRecorded(
                        call, binding, finder.getShard(target.account()), () -> selectKey(target)));
    }

    /** A forced recovery can lose the binding of a paid return together with its payment. Only the shard that has paid still knows it then. */
    private void confirmMiss(View problem, RouteCall search) {
        boolean isPaymentMissing =
                problem instanceof Response.Problem miss && (Problems.isTransferNotFound(miss) || miss.awaitsRepair());
        if (!binding.storesOutcomes() || !isPaymentMissing) {
            search.sendView(problem);
            return;
        }
        finder.searchShards(binding::createExecutionRead, search, response -> {
            if (Problems.isTransferNotFound(response)) {
                search.sendView(problem);
            } else {
                RecordingCall.sendOutcome(call, response);
            }
        });
    }

    private void findTarget(RouteCall search, Consumer<Target> callback) {
        if (validity.isCurrent()) {
            searchTarget(search, callback);
            return;
        }
        // A target is bound like that of a current message, so that the rejection in answerWithoutExecution applies to
        // all references to it.
        Consumer<View> reject = view -> search.sendView(
                view instanceof Response.Problem problem && Problems.mayHaveMovedMoney(problem)
                        ? problem
                        : validity.createProblem());
        searchTarget(new NestedCall(search, reject), callback);
    }

    private void searchTarget(RouteCall search, Consumer<Target> callback) {
        finder.searchPayment(paymentReturn.payment(), search, match -> {
            TransferId missingId = finder.findMissingId(paymentReturn.payment(), match);
            if (missingId != null) {
                findDeletedTarget(missingId, match.result(), search, callback);
            } else if (match.result() instanceof Response.Transfer original
                    && match.inspected().size() == 1) {
                checkOriginal(original, search, callback);
            } else {
                selectAmongHolders(match, search, callback);
            }
        });
    }

    /** A copy may have paid without a stored binding: at level 5, or before a forced recovery. Its payment stays the target. */
    private void selectAmongHolders(PaymentFinder.Match match, RouteCall search, Consumer<Target> callback) {
        List<Probe> probes = new ArrayList<>();
        for (Response.Transfer holder : match.inspected()) {
            listKeys(List.of(holder.id())).forEach(key -> probes.add(new Probe(Target.ofPayment(holder), key)));
        }
        new ReturnLookup(search, finder.getShardCount())
                .findFirstReturn(probes, (probe, _) -> callback.accept(probe.target()), () -> {
                    if (match.result() instanceof Response.Transfer original) {
                        checkOriginal(original, search, callback);
                    } else {
                        search.sendView(match.result());
                    }
                });
    }

    private void checkOriginal(Response.Transfer original, RouteCall search, Consumer<Target> callback) {
        if (hasCurrencyOf(original, search)) {
            Target.findCreditedPayment(original, search, callback);
        }
    }

    /** Ends {@code search} unless the result is true. */
    private boolean hasCurrencyOf(Response.Transfer transfer, RouteCall search) {
        String currency = paymentReturn.amount().currency();
        if (!currency.equals(transfer.currency())) {
            search.sendView(Response.Problem.ofInvalidField(
                    Field.CURRENCY.getName(),
                    "currency=%s differs from the payment's %s".formatted(currency, transfer.currency())));
        }
        return currency.equals(transfer.currency());
    }

    /** Retention can delete a payment before its open recall ends, or before the key of its refund expires. */
    private void findDeletedTarget(TransferId id, Response miss, RouteCall search, Consumer<Target> callback) {
        finder.searchRecall(paymentReturn.payment(), id, search, response -> {
            if (response instanceof Response.Transfer recall) {
                if (hasCurrencyOf(recall, search)) {
                    callback.accept(new Target(id, recall.payer()));
                }
            } else if (Problems.isTransferNotFound(response)) {
                findRefundedTarget(id, miss, search, callback);
            } else {
                search.sendView(response);
            }
        });
    }

    private void findRefundedTarget(TransferId id, Response miss, RouteCall search, Consumer<Target> callback) {
        finder.searchShards(shard -> new FindRefundPayer(shard, id, true), search, response -> {
            if (!(response instanceof Response.RefundTotal total)) {
                search.sendView(Problems.isTransferNotFound(response) ? miss : response);
                return;
            }
            var target = new Target(id, total.payer());
            new ReturnLookup(search, finder.getShardCount())
                    .findFirstReturn(
                            createProbes(target, listKeys(List.of(id))),
                            (_, refund) -> {
                                if (hasCurrencyOf(refund, search)) {
                                    callback.accept(target);
                                }
                            },
                            () -> search.sendView(miss));
        });
    }

    /** Returns the keys that a copy may have used for a payment with {@code originalIds}. The first one is that of level 6. */
    private List<String> listKeys(List<TransferId> originalIds) {
        List<String> keys = new ArrayList<>(List.of(binding.getId()));
        if (paymentReturn.returnId() == null) {
            originalIds.forEach(id ->
                    keys.add(ReturnLookup.createLevel5Key(message.reference().id(), id)));
        }
        return keys.stream().distinct().toList();
    }

    private static List<Probe> createProbes(Target target, List<String> keys) {
        return keys.stream().map(key -> new Probe(target, key)).toList();
    }

    /** Release 0.5.0 may get a copy, so a new key waits for level 6. */
    private void selectKey(Target target) {
        if (!validity.isCurrent()) {
            answerWithoutExecution(target);
        } else if (paymentReturn.returnId() != null) {
            executeRefund(target, binding.getId());
        } else {
            findKeys(
                    target,
                    keys -> new ReturnLookup(call, finder.getShardCount())
                            .findFirstReturn(
                                    createProbes(target, keys),
                                    (probe, _) -> executeRefund(target, probe.key()),
                                    () -> executeRefund(
                                            target, binding.storesOutcomes() ? keys.getFirst() : keys.getLast())));
        }
    }

    /** The message is not current. Unless a copy has paid, the payee's shard stores the rejection, which keeps any copy from paying. */
    private void answerWithoutExecution(Target target) {
        findEarlierReturn(
                target,
                call::sendView,
                () -> RecordingCall.create(
                                call, binding, target.account(), IdempotencyKeys.spellKey(binding.getId()), null)
                        .sendView(validity.createProblem()));
    }

    private void findEffect(Target target, Consumer<Boolean> callback) {
        findEarlierReturn(target, _ -> callback.accept(true), () -> callback.accept(false));
    }

    /** Passes the refund or the accepted recall of a copy to {@code callback}, runs {@code missAction}, or ends the call with a problem. */
    private void findEarlierReturn(Target target, Consumer<Response.Transfer> callback, Runnable missAction) {
        findKeys(
                target,
                keys -> new ReturnLookup(call, finder.getShardCount())
                        .findFirstReturn(
                                createProbes(target, keys),
                                (probe, transfer) -> {
                                    long amount = transfer.kind() == TransferKind.RECALL
                                            ? transfer.capturedAmount()
                                            : transfer.amount();
                                    if (amount == paymentReturn.amount().minorUnits()
                                            && !sharesLevel5Key(probe.key())) {
                                        callback.accept(transfer);
                                    } else {
                                        missAction.run();
                                    }
                                },
                                missAction));
    }

    /** Passes the result of {@link #listKeys} to {@code callback}. Without {@code RtrId}, level 5 has a key per id of the payment. */
    private void findKeys(Target target, Consumer<List<String>> callback) {
        if (paymentReturn.returnId() != null) {
            callback.accept(List.of(binding.getId()));
            return;
        }
        finder.searchPayment(paymentReturn.payment(), call, match -> {
            if (match.result() instanceof Response.Problem problem && Problems.mayHaveMovedMoney(problem)) {
                call.sendView(problem);
                return;
            }
            // The retry that has repaired a payment has the key hash of its credit.
            TransferId foundId = match.result() instanceof Response.Transfer found
                            && found.id().keyHash() == target.id().keyHash()
                    ? found.id()
                    : target.id();
            callback.accept(listKeys(List.of(target.id(), foundId)));
        });
    }

    private boolean sharesLevel5Key(String key) {
        return !key.equals(binding.getId()) && repeatsEarlierTransaction();
    }

    private void executeRefund(Target target, String key) {
        RouteCall refundCall =
                RecordingCall.create(call, binding, target.account(), IdempotencyKeys.spellKey(key), null);
        if (sharesLevel5Key(key)) {
            refundCall.sendView(
                    new Response.Problem(
                            ErrorCode.IDEMPOTENCY_KEY_REUSED,
                            "an earlier transaction of this message returns the same amount of this payment; give each a RtrId"));
            return;
        }
        Fields fields = fieldsFactory
                .get()
                .putString(Field.ID, target.id().toApiString())
                .putString(Field.KEY, key)
                .putString(Field.REFERENCE, LedgerValues.toReferenceText(paymentReturn.reason()))
                .putString(Field.REASON_CODE, LedgerValues.toReasonCode(paymentReturn.reason()))
                .putInteger(Field.AMOUNT, paymentReturn.amount().minorUnits());
        fields.putIsoData(IsoData.EMPTY);
        NestedCall.executeRoute(CREATE_REFUND, fields, refundCall);
    }

    /** Under a key of level 5, such a transaction would be answered with the refund of the earlier one. */
    private boolean repeatsEarlierTransaction() {
        return message.transactions().subList(0, index).stream()
                .anyMatch(earlier -> earlier instanceof PaymentReturn other
                        && other.returnId() == null
                        && other.amount().equals(paymentReturn.amount())
                        && other.payment().equals(paymentReturn.payment()));
    }
}
