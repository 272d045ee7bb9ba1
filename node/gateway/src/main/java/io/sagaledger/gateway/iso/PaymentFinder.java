package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExpectedPayment;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ShardSearch;
import io.sagaledger.replica.machine.Sharding;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the payments that the transactions of one message name. Every reference of a transaction must agree with its payment. */
final class PaymentFinder {
    /**
     * The result of a search.
     *
     * @param result the payment or a problem
     * @param inspected the transfers that were compared with the references, including {@code result}
     */
    record Match(Response result, List<Response.Transfer> inspected) {}

    private final SettingsCache settings;
    private final Settings.Participant sender;
    private final IncomingMessage message;
    private final int shardCount;
    private @Nullable Set<String> sharedMessageIds;

    PaymentFinder(SettingsCache settings, Settings.Participant sender, IncomingMessage message, int shardCount) {
        this.settings = settings;
        this.sender = sender;
        this.message = message;
        this.shardCount = shardCount;
    }

    int getShardCount() {
        return shardCount;
    }

    int getShard(long account) {
        return new Sharding(shardCount).getShard(account);
    }

    /** Returns the platform's id that {@code payment} has as its clearing reference, or as the id of the message that carried it, or null. */
    @Nullable
    TransferId findTransferId(PaymentReference payment) {
        TransferId referencedId = parseTransferId(payment.clearingReference());
        // The clearing reference in a pacs.004 is that of the returned payment.
        if (referencedId != null && !isStatusOfReturn(payment)) {
            return referencedId;
        }
        TransferId messageId = findMessageId(payment);
        return messageId != null ? messageId : referencedId;
    }

    /** Returns whether the clearing reference and the message of {@code payment} name different transfers. */
    boolean hasTwoIds(PaymentReference payment) {
        TransferId messageId = payment.clearingReference() == null ? null : findMessageId(payment);
        return messageId != null && !messageId.equals(findTransferId(payment));
    }

    private boolean isStatusOfReturn(PaymentReference payment) {
        return (message.type() == MessageType.STATUS_REPORT || message.type() == MessageType.STATUS_REQUEST)
                && payment.hasMessageType(MessageType.PAYMENT_RETURN);
    }

    private @Nullable TransferId findMessageId(PaymentReference payment) {
        MessageReference original = payment.message();
        boolean carriesPayment = isStatusOfReturn(payment) || payment.hasMessageType(MessageType.CREDIT_TRANSFER);
        return original != null && carriesPayment && !isShared(original.id()) ? parseTransferId(original.id()) : null;
    }

    private @Nullable TransferId parseTransferId(@Nullable String text) {
        TransferId id = text == null ? null : TransferId.parse(text);
        return id != null && id.shard() < shardCount ? id : null;
    }

    /** Each message of the platform has one payment, so an id that different payments inherit from their group cannot name all of them. */
    private boolean isShared(String messageId) {
        if (message.transactions().size() == 1) {
            return false;
        }
        if (sharedMessageIds == null) {
            sharedMessageIds = new HashSet<>();
            Map<String, PaymentReference> firstByMessageId = new HashMap<>();
            for (Transaction transaction : message.transactions()) {
                PaymentReference payment = transaction.payment();
                MessageReference original = payment.message();
                PaymentReference first = original == null ? null : firstByMessageId.putIfAbsent(original.id(), payment);
                if (original != null && first != null && !first.equals(payment)) {
                    sharedMessageIds.add(original.id());
                }
            }
        }
        return sharedMessageIds.contains(messageId);
    }

    /** Returns the references of {@code payment} besides its ids. A BIC of no participant may be a former one, so it states nothing. */
    ExpectedPayment createExpectation(PaymentReference payment) {
        Settings.Participant payer =
                payment.debtorAgentBic() == null ? null : settings.findParticipantByBic(payment.debtorAgentBic());
        Amount amount = payment.amount();
        return new ExpectedPayment(
                payment.endToEndId(),
                payment.uetr(),
                amount == null ? 0 : amount.minorUnits(),
                amount == null ? null : amount.currency(),
                payer == null ? Response.Transfer.UNKNOWN_PARTICIPANT : payer.id());
    }

    /** Passes the payment to {@code callback}, or ends {@code call} with a problem. */
    void findPayment(PaymentReference payment, RouteCall call, Consumer<Response.Transfer> callback) {
        searchPayment(payment, call, match -> {
            if (match.result() instanceof Response.Transfer transfer) {
                callback.accept(transfer);
            } else {
                call.sendView(match.result());
            }
        });
    }

    /** Like {@link #findPayment}, but does not end {@code call}. Without a debtor agent, a {@code TxId} is the sender's own or the platform's. */
    void searchPayment(PaymentReference payment, RouteCall call, Consumer<Match> callback) {
        TransferId id = findTransferId(payment);
        if (id != null) {
            readTransfer(id, call, response -> {
                Match match = matchTransfer(payment, response);
                if (Problems.isTransferNotFound(match.result()) && mayBeOwnMessageId(payment, id)) {
                    searchPayment(payment.withMessage(null), call, callback);
                } else {
                    callback.accept(match);
                }
            });
            return;
        }
        Retention retention = Objects.requireNonNullElse(settings.getNewest().retention(), Retention.DEFAULT);
        var selection = new HolderSelection(
                message, payment, createExpectation(payment), Duration.ofHours(retention.keyHours()));
        TransferId deliveredId = parseTransferId(payment.txId());
        if (deliveredId == null) {
            searchClaims(payment, selection, call, callback);
            return;
        }
        readTransfer(deliveredId, call, response -> {
            if (response instanceof Response.Transfer transfer
                    && LedgerValues.hasTransferIdAsTxId(transfer, findPayerBic(transfer))) {
                selection.addHolder(transfer);
            } else if (response.isProblem() && !Problems.isTransferNotFound(response)) {
                callback.accept(new Match(response, List.of()));
                return;
            }
            // The payer's bank can have chosen the same text as the TxId of another payment.
            searchClaims(payment, selection, call, callback);
        });
    }

    private @Nullable String findPayerBic(Response.Transfer transfer) {
        Settings.Participant payer = settings.getNewest().participantsById().get(transfer.payerParticipantId());
        return payer == null ? null : payer.delivery().bic();
    }

    /** Returns whether {@code id} may be the id of a message that the sender wrote, and only looks like one of the platform. */
    private boolean mayBeOwnMessageId(PaymentReference payment, TransferId id) {
        int payerId = createExpectation(payment).payerParticipantId();
        boolean mayBePayer = payerId == sender.id() || payerId == Response.Transfer.UNKNOWN_PARTICIPANT;
        boolean mayBeAuthor = message.type() == MessageType.STATUS_REQUEST
                ? mayBePayer || isStatusOfReturn(payment)
                : mayBePayer && message.type() == MessageType.RECALL_REQUEST;
        return mayBeAuthor
                && !id.equals(parseTransferId(payment.clearingReference()))
                && (payment.getTransactionId() != null || payment.clearingReference() != null);
    }

    private void searchClaims(
            PaymentReference payment, HolderSelection selection, RouteCall call, Consumer<Match> callback) {
        Consumer<Response> finish = last -> {
            Response result = last.isProblem() && !Problems.isTransferNotFound(last) ? last : selection.selectHolder();
            callback.accept(new Match(result != null ? result : describeMiss(payment), selection.getHolders()));
        };
        Settings.Participant payer =
                payment.debtorAgentBic() == null ? sender : settings.findParticipantByBic(payment.debtorAgentBic());
        if (payer == null || payment.getTransactionId() == null) {
            finish.accept(Problems.TRANSFER_NOT_FOUND);
            return;
        }
        var lookup = new TransactionLookup(
                (read, readCallback) -> call.submitRequest(call.getPrincipal(), read, readCallback),
                payer.id(),
                null,
                PackedKey.of(payment.getTransactionId()),
                true);
        if (message.type() != MessageType.STATUS_REPORT
                || selection.getHolders().isEmpty()) {
            lookup.findTransfer(selection::addHolder, finish);
            return;
        }
        // A payment that has the id of a waiting one as its TxId is newer, so this verdict need not wait for the
        // archive.
        lookup.findCurrentHolder(false, (_, holder) -> {
            if (holder instanceof Response.Transfer transfer) {
                selection.addHolder(transfer);
            }
            finish.accept(holder);
        });
    }

    /** A payment whose debit was repaired has its record under the id of the retry, whereas its payee's bank knows that of the credit. */
    private static void readTransfer(TransferId id, RouteCall call, Consumer<Response> callback) {
        call.submitRequest(call.getPrincipal(), new GetTransfer(id, true), response -> {
            if (Problems.isTransferNotFound(response)) {
                readOriginal(id, call, callback);
            } else {
                callback.accept(response);
            }
        });
    }

    /** Passes the payment {@code id} to {@code callback} with the id of its credit, which no repair changes, or a problem. */
    static void readOriginal(TransferId id, RouteCall call, Consumer<Response> callback) {
        call.submitRequest(
                call.getPrincipal(),
                new GetRefundOriginal(id, true),
                response -> callback.accept(
                        response instanceof Response.RefundOriginal original ? original.transfer() : response));
    }

    private Match matchTransfer(PaymentReference payment, Response response) {
        if (!(response instanceof Response.Transfer transfer)) {
            return new Match(Problems.isTransferNotFound(response) ? describeMiss(payment) : response, List.of());
        }
        Response.Problem mismatch = findMismatch(payment, transfer);
        return new Match(mismatch != null ? mismatch : transfer, List.of(transfer));
    }

    private Response.@Nullable Problem findMismatch(PaymentReference payment, Response.Transfer transfer) {
        // The payer's bank knows the payment by a message id of its own.
        if (hasTwoIds(payment) && transfer.payerParticipantId() != sender.id()) {
            return new Response.Problem(
                    ErrorCode.TRANSFER_NOT_FOUND,
                    "OrgnlMsgId=%s and ClrSysRef=%s name different payments"
                            .formatted(Objects.requireNonNull(payment.message()).id(), payment.clearingReference()));
        }
        Response.Problem mismatch =
                payment.txId() == null ? null : TransactionIds.findTxIdMismatch(payment.txId(), transfer);
        return mismatch != null ? mismatch : createExpectation(payment).findMismatch(transfer);
    }

    /** Passes the payment to {@code paymentCallback}, or its latest recall to {@code recallCallback} if retention has deleted the payment. */
    void findPaymentOrRecall(
            PaymentReference payment,
            RouteCall search,
            Consumer<Response.Transfer> paymentCallback,
            Consumer<Response.Transfer> recallCallback) {
        searchPayment(payment, search, match -> {
            TransferId missingId = findMissingId(payment, match);
            if (match.result() instanceof Response.Transfer original) {
                paymentCallback.accept(original);
            } else if (missingId == null) {
                search.sendView(match.result());
            } else {
                searchRecall(payment, missingId, search, response -> {
                    if (response instanceof Response.Transfer recall) {
                        recallCallback.accept(recall);
                    } else {
                        search.sendView(Problems.isTransferNotFound(response) ? match.result() : response);
                    }
                });
            }
        });
    }

    /** Returns the id of the payment if {@code match} has found no record under it, which retention may have deleted. Otherwise returns null. */
    @Nullable
    TransferId findMissingId(PaymentReference payment, Match match) {
        if (!match.inspected().isEmpty() || !Problems.isTransferNotFound(match.result())) {
            return null;
        }
        TransferId id = findTransferId(payment);
        return id != null ? id : parseTransferId(payment.txId());
    }

    /** Passes the open or latest recall of the payment {@code missingId} to {@code callback}, or a problem. A recall has its payment's references. */
    void searchRecall(PaymentReference payment, TransferId missingId, RouteCall call, Consumer<Response> callback) {
        searchShards(shard -> new FindRecall(shard, missingId, Long.MAX_VALUE), call, response -> {
            Response.Problem mismatch =
                    response instanceof Response.Transfer recall ? findMismatch(payment, recall) : null;
            callback.accept(mismatch != null ? mismatch : response);
        });
    }

    void searchShards(IntFunction<Request> readFactory, RouteCall call, Consumer<Response> callback) {
        ShardSearch.searchShards(call, shardCount, readFactory, callback);
    }

    private Response.Problem describeMiss(PaymentReference payment) {
        TransferId id = findTransferId(payment);
        String names = id != null
                ? "id=" + id.toApiString()
                : "transaction_id=%s and DbtrAgt=%s"
                        .formatted(
                                payment.getTransactionId(),
                                Objects.requireNonNullElse(
                                        payment.debtorAgentBic(),
                                        sender.delivery().bic()));
        return new Response.Problem(
                ErrorCode.TRANSFER_NOT_FOUND,
                "no visible payment has %s; name a payment by its ClrSysRef, or by its TxId and DbtrAgt"
                        .formatted(names));
    }
}
