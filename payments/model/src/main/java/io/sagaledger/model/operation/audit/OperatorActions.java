package io.sagaledger.model.operation.audit;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Limits;
import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.settings.CreateOperatorToken;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.settings.RetireSigningSecrets;
import io.sagaledger.model.operation.settings.RevokeOperatorToken;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.settings.RotateSigningSecret;
import io.sagaledger.model.operation.settings.UpdateParticipant;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.RequestOutcomeNotice;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.model.operation.window.CloseWindow;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the operators' writes for the audit log. No description has a secret, a token's hash or an approval URL. */
public final class OperatorActions {
    private OperatorActions() {}

    /** Returns false for a write that only wraps, prepares or follows another one, which is recorded. */
    public static boolean isRecorded(Request request) {
        return request.getWorkClass().isWrite()
                && !(request instanceof FencedWrite
                        || request instanceof ClaimTransaction
                        || request instanceof ExecuteMessage
                        || request instanceof ResolveClaim
                        || request instanceof StoreMessageOutcome
                        || request instanceof RequestOutcomeNotice
                        || request instanceof BeginLossBooking
                        || request instanceof EndLossBooking);
    }

    public static OperatorAction describeWrite(Request request) {
        return switch (request) {
            case RecordAction write -> write.action();
            case CreateAccount write ->
                addLimits(describeAccount("create_account", write), write.limits())
                        .withText("currency", write.currency())
                        .withText("participant", write.participant())
                        .withNumber("opening_balance", write.openingBalance());
            case UpdateAccount write -> describeUpdate(write);
            case Deposit write -> describeKeyed("deposit", write).withNumber("amount", write.amount());
            case Withdraw write -> describeKeyed("withdraw", write).withNumber("amount", write.amount());
            case SweepFees write -> describeKeyed("sweep_fees", write).withText("currency", write.currency());
            case BookLoss write ->
                describeAccount("resolve_loss", write)
                        .withText("key", write.key())
                        .withNumber("missing_amount", write.missingAmount());
            case CreateTransfer write ->
                describeKeyed(write.hold() ? "create_hold" : "create_transfer", write)
                        .withText(
                                "payer_alias_hash",
                                formatHash(write.attributes().aliases().payer()))
                        .withText(
                                "payee_alias_hash",
                                formatHash(write.attributes().aliases().payee()))
                        .withNumber("payee", write.payee())
                        .withNumber("amount", write.amount());
            case CreateTransferGroup write -> describeGroup(write);
            case RetryLeg write ->
                describeAccount("create_transfer_group", write)
                        .withText("key", write.key())
                        .withText("legs", describeLeg(write.leg()));
            case CreateRefund write ->
                describeKeyed("create_refund", write)
                        .withText("refund_of", write.original().toApiString())
                        .withText("reason_code", write.reasonCode())
                        .withNumber("amount", write.amount());
            case CreateRecall write ->
                new OperatorAction(
                                "create_recall", "transfers/" + write.original().toApiString())
                        .withText("key", write.key())
                        .withText("reason_code", write.reasonCode());
            case AcceptHold write ->
                describeTransfer("accept_transfer", write).withNumberUnless("amount", write.amount(), 0);
            case RejectHold write ->
                describeTransfer("reject_transfer", write).withText("reason_code", write.reasonCode());
            case VoidHold write -> describeTransfer("void_transfer", write);
            case SubmitVerdict write ->
                describeTransfer("submit_verdict", write)
                        .withText("verdict", write.approved() ? "approved" : "declined");
            case ReleaseHolds write ->
                describeParticipant("release_holds", write.participant()).withNumber("shard", write.shard());
            case PutParticipant write -> describeChange("put_participant", write);
            case UpdateParticipant write -> describeChange("update_participant", write.change());
            case PutAvailability write ->
                describeParticipant("put_availability", write.name())
                        .withText("available", Boolean.toString(write.available()));
            case PutCap write ->
                describeParticipant(write.amount() == null ? "delete_cap" : "put_cap", write.name())
                        .withText("currency", write.currency())
                        .withNumberUnless("amount", Objects.requireNonNullElse(write.amount(), -1L), -1);
            case BookSettlement write ->
                describeParticipant("book_settlement", write.name())
                        .withText("key", write.key())
                        .withText("currency", write.currency())
                        .withNumberUnless("window", write.window(), Settlement.NO_WINDOW)
                        .withNumber("amount", write.amount());
            case CreateAlias write -> describeAlias("create_alias", write).withNumber("account", write.account());
            case UpdateAlias write -> describeAlias("update_alias", write).withNumber("account", write.account());
            case DeleteAlias write -> describeAlias("delete_alias", write);
            case RotateSigningSecret write -> describeParticipant("rotate_signing_secret", write.name());
            case RetireSigningSecrets write -> describeParticipant("retire_signing_secrets", write.name());
            case CreateToken write -> describeParticipant("create_token", write.participant());
            case RevokeToken write ->
                describeParticipant("revoke_token", write.participant()).withNumber("token_id", write.tokenId());
            case CreateOperatorToken write ->
                new OperatorAction("create_operator_token", "operators/" + write.name())
                        .withText("role", write.role().getApiName());
            case RevokeOperatorToken write ->
                new OperatorAction("revoke_operator_token", "operators/" + write.name())
                        .withNumber("token_id", write.tokenId());
            case RegisterCurrency write ->
                new OperatorAction(
                        write.registered() ? "register_currency" : "unregister_currency",
                        "currencies/" + write.currency());
            case PutFee write ->
                new OperatorAction("put_fee", "fees/" + write.currency())
                        .withNumber("fixed", write.schedule().fixed())
                        .withNumber("basis_points", write.schedule().basisPoints());
            case PutRetention write -> describeRetention(write);
            case CloseWindow write -> new OperatorAction("close_window", "windows/" + write.window());
            default -> new OperatorAction(request.getSpec().toString(), "");
        };
    }

    private static OperatorAction describeAccount(String name, Request.ForAccount write) {
        return new OperatorAction(name, "accounts/" + write.account());
    }

    private static OperatorAction describeKeyed(String name, Request.KeyedWrite write) {
        return describeAccount(name, write).withText("key", write.key());
    }

    private static OperatorAction describeAlias(String name, Request.ForAlias write) {
        return new OperatorAction(name, "aliases/" + write.alias().toApiString())
                .withText("type", write.alias().getType().getApiName());
    }

    private static @Nullable String formatHash(@Nullable AliasHash hash) {
        return hash == null ? null : hash.toApiString();
    }

    private static OperatorAction describeGroup(CreateTransferGroup write) {
        return describeKeyed("create_transfer_group", write)
                .withText(
                        "legs",
                        write.legs().stream().map(OperatorActions::describeLeg).collect(Collectors.joining(" ")));
    }

    private static String describeLeg(GroupLeg leg) {
        return leg.payer() + ":" + leg.payee() + ":" + leg.amount();
    }

    private static OperatorAction describeTransfer(String name, Request.ForTransfer write) {
        return new OperatorAction(name, "transfers/" + write.id().toApiString());
    }

    private static OperatorAction describeParticipant(String name, String participant) {
        return new OperatorAction(name, "participants/" + participant);
    }

    private static OperatorAction describeUpdate(UpdateAccount write) {
        OperatorAction action = describeAccount("update_account", write)
                .withText(
                        "status",
                        write.status() == null ? null : write.status().name().toLowerCase(Locale.ROOT));
        return write.limits() == null
                ? action
                : addLimits(action, write.limits())
                        .withText("limits", write.limits().equals(Limits.NONE) ? "removed" : null);
    }

    private static OperatorAction addLimits(OperatorAction action, Limits limits) {
        return action.withNumberUnless(Field.PER_TRANSFER.getName(), limits.perTransfer(), Limits.UNLIMITED)
                .withNumberUnless(Field.DAILY.getName(), limits.daily(), Limits.UNLIMITED);
    }

    private static OperatorAction describeChange(String name, PutParticipant write) {
        ParticipantStatus status = write.controls().status();
        Delivery.Change delivery = write.delivery();
        Quotas quotas = Objects.requireNonNullElse(write.quotas().value(), Quotas.NONE);
        return describeParticipant(name, write.name())
                .withText("approval_url", describePatch(write.approvalUrl()))
                .withText("credit_approval_url", describePatch(write.creditApprovalUrl()))
                .withText("delivery", delivery.pull() == null ? null : Delivery.formatMode(delivery.pull()))
                .withText("approves_debits", Objects.toString(delivery.approvesDebits(), null))
                .withText("approves_credits", Objects.toString(delivery.approvesCredits(), null))
                .withText(
                        "bic",
                        delivery.bic().present()
                                ? Objects.requireNonNullElse(delivery.bic().value(), "removed")
                                : null)
                .withText(
                        "message_format",
                        delivery.iso20022() == null ? null : Delivery.formatMessageFormat(delivery.iso20022()))
                .withNumberUnless("max_streams", Objects.requireNonNullElse(delivery.maxStreams(), 0), 0)
                .withText("status", status == null ? null : status.getApiName())
                .withText("account_id_ranges", Objects.toString(write.controls().idRanges(), null))
                .withText("quotas", describePatch(write.quotas()))
                .withNumberUnless(Field.QUOTA_ACCOUNTS.getName(), quotas.accounts(), Quotas.UNLIMITED)
                .withNumberUnless(Field.QUOTA_OPEN_SAGAS.getName(), quotas.openSagas(), Quotas.UNLIMITED)
                .withNumberUnless(Field.QUOTA_ALIASES.getName(), quotas.aliases(), Quotas.UNLIMITED);
    }

    private static OperatorAction describeRetention(PutRetention write) {
        Integer historyHours = write.historyHours().value();
        return new OperatorAction("put_retention", "retention")
                .withNumberUnless("key_hours", write.keyHours(), 0)
                .withNumberUnless("local_history_hours", write.localHistoryHours(), 0)
                .withNumberUnless("history_days", historyHours == null ? 0 : historyHours / Retention.HOURS_PER_DAY, 0)
                .withText("history_limit", describePatch(write.historyHours()))
                .withText("archive", describePatch(write.archiveUrl()))
                .withText("archive_url", write.archiveUrl().value());
    }

    private static @Nullable String describePatch(Patch<?> patch) {
        if (!patch.present()) {
            return null;
        }
        return patch.value() == null ? "removed" : "set";
    }
}
