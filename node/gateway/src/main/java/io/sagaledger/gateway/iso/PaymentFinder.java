package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the payments that the transactions of one message name. */
final class PaymentFinder {
    private static final Operation FIND_TRANSFER =
            new Operation(FindTransfer.SPEC, FindTransfer.SPEC.routes().getFirst());

    private final SettingsCache settings;
    private final Settings.Participant sender;
    private final IncomingMessage message;
    private final Supplier<Fields> fieldsFactory;
    private @Nullable Set<String> sharedMessageIds;

    PaymentFinder(
            SettingsCache settings,
            Settings.Participant sender,
            IncomingMessage message,
            Supplier<Fields> fieldsFactory) {
        this.settings = settings;
        this.sender = sender;
        this.message = message;
        this.fieldsFactory = fieldsFactory;
    }

    /** Returns the platform's id that {@code payment} has as its clearing reference, or as the id of the message that carried it, or null. */
    @Nullable
    TransferId findTransferId(PaymentReference payment) {
        MessageReference original = payment.message();
        // The clearing reference in a pacs.004 is that of the returned payment.
        boolean answersReturn = original != null
                && message.type() == MessageType.STATUS_REPORT
                && original.definition().startsWith(MessageType.PAYMENT_RETURN.getName());
        TransferId referencedId =
                payment.clearingReference() == null ? null : TransferId.parse(payment.clearingReference());
        if (original == null || (referencedId != null && !answersReturn)) {
            return referencedId;
        }
        boolean carriesPayment =
                answersReturn || original.definition().startsWith(MessageType.CREDIT_TRANSFER.getName());
        TransferId messageId = carriesPayment && !isShared(original.id()) ? TransferId.parse(original.id()) : null;
        return messageId != null ? messageId : referencedId;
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

    /** Passes the payment to {@code callback}, or ends {@code call} with a problem. Without a debtor agent, the payment is the sender's own. */
    void findPayment(PaymentReference payment, RouteCall call, Consumer<Response.Transfer> callback) {
        Consumer<View> receiver = view -> {
            if (!(view instanceof Response.Transfer transfer)) {
                call.sendView(Problems.TRANSFER_NOT_FOUND.equals(view) ? describeMiss(payment) : view);
                return;
            }
            Response.Problem mismatch =
                    payment.txId() == null ? null : TransactionIds.findTxIdMismatch(payment.txId(), transfer);
            if (mismatch != null) {
                call.sendView(mismatch);
            } else {
                callback.accept(transfer);
            }
        };
        TransferId id = findTransferId(payment);
        Settings.Participant payer =
                payment.debtorAgentBic() == null ? sender : settings.findParticipantByBic(payment.debtorAgentBic());
        if (id != null && id.shard() < fieldsFactory.get().getShardCount()) {
            call.submitRequest(call.getPrincipal(), new GetTransfer(id, true), receiver::accept);
        } else if (payer == null || payment.getTransactionId() == null) {
            call.sendView(describeMiss(payment));
        } else {
            findByTransactionId(payer, payment.getTransactionId(), call, receiver);
        }
    }

    void findByTransactionId(
            Settings.Participant payer, String transactionId, RouteCall call, Consumer<View> callback) {
        Fields fields = fieldsFactory
                .get()
                .putString(Field.PARTICIPANT, payer.name())
                .putString(Field.TRANSACTION_ID, transactionId);
        NestedCall.executeRoute(FIND_TRANSFER, fields, new NestedCall(call, callback));
    }

    private Response.Problem describeMiss(PaymentReference payment) {
        return new Response.Problem(
                ErrorCode.TRANSFER_NOT_FOUND,
                "no visible payment has transaction_id=%s and DbtrAgt=%s; name a payment by its ClrSysRef, or by its TxId and DbtrAgt"
                        .formatted(
                                payment.getTransactionId(),
                                Objects.requireNonNullElse(
                                        payment.debtorAgentBic(),
                                        sender.delivery().bic())));
    }
}
