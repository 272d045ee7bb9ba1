package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.transaction.TransferOutcomes;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the transactions of a pacs.008 into transfers. */
final class CreditTransferTranslator {
    static final Operation CREATE_TRANSFER = Operation.getByBatchName("create_transfer");

    /** No alias has this participant. The settings can lose a BIC after its check. */
    private static final int UNKNOWN_AGENT_ID = Integer.MAX_VALUE;

    private final SettingsCache settings;
    private final Settings.Participant sender;
    private final MessageOptions options;
    private final Supplier<Fields> fieldsFactory;
    private final long deadlineMillis;
    private final Response.@Nullable Problem timeViolation;
    private final MessageValidity validity;
    private final boolean hashesDetails;

    CreditTransferTranslator(
            SettingsCache settings,
            Settings.Participant sender,
            MessageOptions options,
            MessageValidity validity,
            Supplier<Fields> fieldsFactory) {
        this.settings = settings;
        this.sender = sender;
        this.options = options;
        this.fieldsFactory = fieldsFactory;
        // The shard enforces the end too, in its own time.
        deadlineMillis =
                Math.min(options.deadlineMillis(), validity.getDeadline().toEpochMilli());
        timeViolation = validity.isCurrent() ? null : validity.createProblem();
        this.validity = validity;
        hashesDetails = settings.getFeatureLevel() >= FeatureLevel.LEVEL_6;
    }

    /** Returns whether {@code transfer} can be submitted without a read. */
    boolean isDirect(CreditTransfer transfer) {
        return findViolation(transfer) == null
                && (transfer.creditorAgentBic() == null
                        || transfer.creditorAccount().scheme() == AccountId.Scheme.IBAN);
    }

    Fields fillFields(CreditTransfer transfer, Fields fields) {
        putAccount(
                transfer.debtorAccount(),
                fields,
                Field.PAYER,
                Field.PAYER_ALIAS,
                Field.PAYER_ALIAS_TYPE,
                Field.PAYER_ALIAS_VALUE);
        putAccount(
                transfer.creditorAccount(),
                fields,
                Field.PAYEE,
                Field.PAYEE_ALIAS,
                Field.PAYEE_ALIAS_TYPE,
                Field.PAYEE_ALIAS_VALUE);
        fields.putIsoData(createIsoData(transfer));
        return fields.putString(Field.TRANSACTION_ID, transfer.payment().getTransactionId())
                .putString(Field.REFERENCE, transfer.payment().endToEndId())
                .putInteger(Field.AMOUNT, transfer.amount().minorUnits())
                .putString(Field.CURRENCY, transfer.amount().currency())
                .putInteger(Field.TIMEOUT_MS, options.timeoutMillis())
                .putTime(Field.DEADLINE, deadlineMillis)
                .putString(Field.WAIT, options.waitsForOutcome() ? null : "accepted");
    }

    private IsoData createIsoData(CreditTransfer transfer) {
        IsoData data = LedgerValues.toIsoData(transfer, sender.delivery().iso20022() && !options.waitsForOutcome());
        String creditorBic = transfer.creditorAgentBic();
        if (creditorBic != null && transfer.creditorAccount().scheme() == AccountId.Scheme.IBAN) {
            Settings.Participant agent = settings.findParticipantByBic(creditorBic);
            data = data.withCreditorAgent(agent == null ? UNKNOWN_AGENT_ID : agent.id());
        }
        return hashesDetails
                ? data.withDetailsHash(transfer.hashDetails())
                        .withCreationMillis(validity.creationTime().toEpochMilli())
                : data;
    }

    private static void putAccount(
            AccountId account, Fields fields, Field id, Field alias, Field aliasType, Field aliasValue) {
        if (account.scheme() == AccountId.Scheme.IBAN) {
            fields.putObject(alias).putString(aliasType, "iban").putString(aliasValue, account.value());
        } else {
            fields.putInteger(id, FieldParsers.parseDigits(account.value()));
        }
    }

    private Response.@Nullable Problem findViolation(CreditTransfer transfer) {
        if (timeViolation != null) {
            return timeViolation;
        }
        String debtorBic = transfer.payment().debtorAgentBic();
        Settings.Participant debtorAgent = debtorBic == null ? sender : settings.findParticipantByBic(debtorBic);
        if (debtorAgent == null || debtorAgent.id() != sender.id()) {
            return createBicProblem("DbtrAgt=%s is not the sender's bic=%s"
                    .formatted(debtorBic, sender.delivery().bic()));
        }
        String creditorBic = transfer.creditorAgentBic();
        if (CreditTransfer.AGENT_WITHOUT_BIC.equals(creditorBic)) {
            return createBicProblem(
                    "CdtrAgt has no FinInstnId/BICFI, which is the only supported identification of a participant");
        }
        return creditorBic != null && settings.findParticipantByBic(creditorBic) == null
                ? createBicProblem("CdtrAgt=%s is the bic of no participant".formatted(creditorBic))
                : null;
    }

    private static Response.Problem createBicProblem(String detail) {
        return Response.Problem.ofInvalidField(Field.BIC.getName(), detail);
    }

    /** Executes a {@code transfer} that is not direct. */
    void executeTransfer(CreditTransfer transfer, RouteCall call) {
        Response.Problem violation = findViolation(transfer);
        if (violation == null) {
            checkCreditorAccount(transfer, call, false);
        } else {
            rejectTransfer(transfer, violation, call);
        }
    }

    /** A sender may take {@code Othr/Id} for a number within the creditor's bank, and would then pay another bank's account. */
    private void checkCreditorAccount(CreditTransfer transfer, RouteCall call, boolean confirmed) {
        long account = FieldParsers.parseDigits(transfer.creditorAccount().value());
        if (account <= 0) {
            submitTransfer(transfer, call);
            return;
        }
        call.submitRequest(Principal.OPERATOR, new GetAccountProfile(account, confirmed), response -> {
            Settings.Participant agent =
                    settings.findParticipantByBic(Objects.requireNonNull(transfer.creditorAgentBic()));
            if (response instanceof Response.AccountProfile profile
                    && agent != null
                    && profile.participantId() == agent.id()) {
                submitTransfer(transfer, call);
            } else if (response instanceof Response.Problem && !confirmed) {
                checkCreditorAccount(transfer, call, true);
            } else if (response instanceof Response.Problem problem && problem.code() != ErrorCode.ACCOUNT_NOT_FOUND) {
                call.sendView(problem);
            } else {
                // The same answer for both causes tells nothing about other banks' accounts.
                rejectTransfer(
                        transfer,
                        Response.Problem.ofInvalidField(
                                Field.PAYEE.getName(),
                                "CdtrAgt=%s has no account with id=%d".formatted(transfer.creditorAgentBic(), account)),
                        call);
            }
        });
    }

    private void submitTransfer(CreditTransfer transfer, RouteCall call) {
        NestedCall.executeRoute(CREATE_TRANSFER, fillFields(transfer, fieldsFactory.get()), call);
    }

    /** A BIC can have changed, or the message have expired, since an earlier copy has paid. The call then ends with that copy's transfer. */
    private void rejectTransfer(CreditTransfer transfer, Response.Problem violation, RouteCall call) {
        CreateTransfer request;
        try {
            request = (CreateTransfer) ((RowHandler) CREATE_TRANSFER.route().handler())
                    .parseRow(fillFields(transfer, fieldsFactory.get()), new RequestRow());
        } catch (ApiException _) {
            // Every copy has the same invalid field.
            call.sendView(violation);
            return;
        }
        var outcomes = new TransferOutcomes(
                (other, callback) -> call.submitRequest(call.getPrincipal(), other, callback), sender.id(), request);
        if (timeViolation == null) {
            outcomes.rejectRequest(violation, call::sendView);
        } else if (validity.creationTime().isAfter(validity.now())) {
            outcomes.rejectEarlyRequest(violation, call::sendView);
        } else {
            outcomes.rejectExpiredRequest(violation, result -> {
                if (result instanceof Response.Problem problem && problem.awaitsRepair()) {
                    // A retry repairs a missing debit at any time, and starts nothing else after its deadline.
                    call.submitRequest(request.withDeadline(1));
                } else {
                    call.sendView(result);
                }
            });
        }
    }
}
