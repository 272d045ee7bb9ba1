package io.sagaledger.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Applies authorized writes that create or update an account, or change the total issued. */
final class AccountOperations {
    private final MachineContext context;
    private final Ledger ledger;
    private final SagaTable sagas;
    private final ReplicatedSettings settings;
    private final IssuanceAllowance allowance;
    private final HistoryAppender history;

    AccountOperations(MachineState state, HistoryAppender history) {
        context = state.context;
        ledger = state.ledger;
        sagas = state.sagas;
        settings = state.settings;
        allowance = state.allowance;
        this.history = history;
    }

    Answer createAccount(Principal principal, Request.CreateAccount request) {
        Settings.Participant owner = request.participant() == null
                ? null
                : settings.getSettings().participants().get(request.participant());
        int ownerId = owner == null ? principal.participantId() : owner.id();
        Account existing = ledger.findAccount(request.account());
        if (existing != null) {
            return new Answer.Ready(handleRepeatedCreation(existing, ownerId, request));
        }
        return switch (allowance.consumeAllowance(
                new IssuanceClaim(request.currency(), request.openingBalance(), request.account()))) {
            case GRANTED -> new Answer.Ready(openAccount(ownerId, request));
            case PENDING -> new Answer.Retry();
            case DENIED ->
                new Answer.Ready(Response.Problem.ofInvalidField(
                        "opening_balance",
                        "opening_balance=%d would raise the total issued in currency=%s above %d"
                                .formatted(request.openingBalance(), request.currency(), Money.MAX_AMOUNT)));
        };
    }

    Response updateAccount(Principal principal, Request.UpdateAccount request) {
        Account account = ledger.getAccount(request.account());
        AccountStatus status = request.status();
        boolean locked = account.isLockedByOperator() && !principal.isOperator();
        if (status != null && locked && status != account.getStatus()) {
            return Problems.createOperatorRequired(
                    "changing the status that the operator set on account id=" + request.account());
        }
        if (status != null && !locked) {
            account.setStatus(status, principal.isOperator() && status != AccountStatus.OPEN);
            context.getStateHash().add(request.account(), status.ordinal());
        }
        Limits limits = request.limits();
        if (limits != null) {
            account.setLimits(limits);
            context.getStateHash().add(limits.perTransfer(), limits.daily());
        }
        return account.toResponse();
    }

    Answer applyDeposit(Request.Deposit request) {
        Account account = ledger.getAccount(request.account());
        Reason refusal = account.checkCredit(account.getCurrency());
        if (refusal == null) {
            IssuanceAllowance.Outcome outcome = allowance.consumeAllowance(new IssuanceClaim(
                    account.getCurrency(), request.amount(), context.hashKey(request.account(), request.key())));
            if (outcome == IssuanceAllowance.Outcome.PENDING) {
                return new Answer.Retry();
            }
            refusal = outcome == IssuanceAllowance.Outcome.DENIED ? Reason.ISSUANCE_LIMIT_EXCEEDED : null;
        }
        Saga deposit = createRecord(request, TransferKind.DEPOSIT, account, request.amount());
        deposit.payee = account.getId();
        deposit.payeeParticipantId = account.getParticipantId();
        if (refusal == null) {
            account.depositFunds(request.amount());
            history.appendEntry(account, AccountEntry.Type.DEPOSIT, request.amount(), deposit.id);
        }
        return finishRecord(deposit, Step.Name.CREDIT, refusal);
    }

    Answer applyWithdrawal(Request.Withdraw request) {
        Account account = ledger.getAccount(request.account());
        Reason refusal = account.checkDebit(request.amount());
        Saga withdrawal = createRecord(request, TransferKind.WITHDRAWAL, account, request.amount());
        withdrawal.payer = account.getId();
        withdrawal.payerParticipantId = account.getParticipantId();
        if (refusal == null) {
            account.withdrawFunds(request.amount());
            allowance.addAllowance(account.getCurrency(), request.amount());
            history.appendEntry(account, AccountEntry.Type.WITHDRAWAL, request.amount(), withdrawal.id);
        }
        return finishRecord(withdrawal, Step.Name.SETTLE, refusal);
    }

    private Response openAccount(int ownerId, Request.CreateAccount request) {

        Account account = ledger.createAccount(
                request.account(), request.currency(), ownerId, request.limits(), request.openingBalance());
        context.getStateHash().add(request.account(), hashCreation(request) + ownerId);
        if (request.openingBalance() > 0) {
            account.depositFunds(request.openingBalance());
            history.appendEntry(account, AccountEntry.Type.OPENING, request.openingBalance(), null);
        }
        return account.toResponse();
    }

    private Saga createRecord(Request.KeyedWrite request, TransferKind kind, Account account, long amount) {
        return new Saga(
                sagas.allocateId(request),
                kind,
                account.getCurrency(),
                amount,
                new SagaDetails(request.key(), null, null).encode());
    }

    private Answer finishRecord(Saga record, Step.Name successStep, @Nullable Reason refusal) {
        record.state = refusal == null ? TransferState.COMPLETED : TransferState.COMPENSATED;
        record.reason = refusal;
        record.capturedAmount = refusal == null ? record.amount : 0;
        record.deadlineMillis = context.getTimeMillis();
        record.setStep(refusal == null ? successStep : Step.Name.CHECK, context.getStamp());
        sagas.storeSaga(record);
        history.appendTransfer(record);
        return new Answer.Ready(record.toResponse());
    }

    private Response handleRepeatedCreation(Account existing, int ownerId, Request.CreateAccount request) {
        if (existing.getParticipantId() == ownerId
                && existing.getCurrency().equals(request.currency())
                && ledger.wasCreatedWith(existing, request.openingBalance(), request.limits())) {
            return existing.toResponse();
        }
        return new Response.Problem(
                ErrorCode.ACCOUNT_EXISTS,
                "account id=" + request.account()
                        + " was created with a different currency, participant, opening_balance or limits");
    }

    /** Hashes the creation terms for the state hash. */
    private static long hashCreation(Request.CreateAccount request) {
        return Hashing.komihash5_0()
                .hashLongLongLongToLong(
                        request.openingBalance(),
                        request.limits().perTransfer(),
                        request.limits().daily());
    }
}
