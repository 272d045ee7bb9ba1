package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.SagaDetails;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.issuance.IssuanceAllowance;
import io.sagaledger.engine.issuance.IssuanceClaim;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.replica.machine.ApplyResult;
import org.jspecify.annotations.Nullable;

/** Applies deposits and withdrawals, which change the total issued and finish in one commit. */
final class IssuanceOperations {
    private final MachineState state;
    private final HistoryAppender history;
    private final KeyLookup keys;

    IssuanceOperations(MachineState state, HistoryAppender history, KeyLookup keys) {
        this.state = state;
        this.history = history;
        this.keys = keys;
    }

    ApplyResult applyDeposit(Caller caller, Deposit request) {
        Account account = state.ledger.getAccount(request.account());
        Response.Problem problem = state.capacity.checkHistory(caller.principal(), account.getParticipantId());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        Reason refusal = account.checkCredit(account.getCurrencyNumber());
        if (refusal == null) {
            long keyHash = state.context.hashKey(request.account(), keys.getStoredKey(request));
            IssuanceAllowance.Outcome outcome = state.allowance.consumeAllowance(
                    new IssuanceClaim(account.getCurrency(), request.amount(), keyHash));
            if (outcome == IssuanceAllowance.Outcome.PENDING) {
                return new ApplyResult.Resubmit(true);
            }
            refusal = outcome == IssuanceAllowance.Outcome.DENIED ? Reason.ISSUANCE_LIMIT_EXCEEDED : null;
        }
        TransferRecord deposit = createRecord(request, TransferKind.DEPOSIT, account, request.amount());
        deposit.setPayee(account.getId());
        deposit.setPayeeParticipantId(account.getParticipantId());
        if (refusal == null) {
            account.depositFunds(request.amount());
            history.appendEntry(account, AccountEntry.Type.DEPOSIT, request.amount(), deposit.getId());
        }
        return finishRecord(deposit, Step.Name.CREDIT, refusal);
    }

    ApplyResult applyWithdrawal(Caller caller, Withdraw request) {
        Account account = state.ledger.getAccount(request.account());
        Response.Problem problem = state.capacity.checkHistory(caller.principal(), account.getParticipantId());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        Reason refusal = account.checkDebit(request.amount(), false);
        TransferRecord withdrawal = createRecord(request, TransferKind.WITHDRAWAL, account, request.amount());
        withdrawal.setPayer(account.getId());
        withdrawal.setPayerParticipantId(account.getParticipantId());
        if (refusal == null) {
            account.withdrawFunds(request.amount());
            state.allowance.addAllowance(account.getCurrency(), request.amount());
            history.appendEntry(account, AccountEntry.Type.WITHDRAWAL, request.amount(), withdrawal.getId());
        }
        return finishRecord(withdrawal, Step.Name.SETTLE, refusal);
    }

    private TransferRecord createRecord(Request.KeyedWrite request, TransferKind kind, Account account, long amount) {
        PackedKey key = keys.getStoredKey(request);
        var record =
                new TransferRecord(state.sagas.allocateId(request.account(), key), kind, account.getCurrency(), amount);
        record.setDetails(new SagaDetails(key, null, null));
        return record;
    }

    private ApplyResult finishRecord(TransferRecord record, Step.Name successStep, @Nullable Reason refusal) {
        record.setState(refusal == null ? TransferState.COMPLETED : TransferState.COMPENSATED);
        record.setReason(refusal);
        record.setCapturedAmount(refusal == null ? record.getAmount() : 0);
        record.setDeadlineMillis(state.context.getTimeMillis());
        record.setStep(refusal == null ? successStep : Step.Name.CHECK, state.context.getStamp());
        state.sagas.countTransfer(record);
        history.appendTransfer(record);
        return new ApplyResult.Ready(record.toResponse());
    }
}
