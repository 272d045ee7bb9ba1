package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.issuance.IssuanceAllowance;
import io.sagaledger.engine.message.IssuanceClaim;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.BookingReceipts;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Counterparty;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.loss.BookLoss;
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
        return applyDeposit(caller, request, null);
    }

    private ApplyResult applyDeposit(Caller caller, Deposit request, @Nullable Counterparty counterparty) {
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
        if (refusal == null
                && !account.hasBalanceCapacity(request.amount())
                && state.context.getRules().refusesOverflows()) {
            // This check is the last, because release 0.3.0 halts only once the allowance is consumed.
            state.allowance.addAllowance(account.getCurrency(), request.amount());
            refusal = Reason.CAPACITY_EXCEEDED;
        }
        TransferRecord deposit = createRecord(request, account, refusal);
        if (refusal == null) {
            account.depositFunds(request.amount());
            history.appendEntry(account, AccountEntry.Type.DEPOSIT, request.amount(), deposit.getId());
        }
        return finishRecord(deposit, counterparty);
    }

    ApplyResult applyWithdrawal(Caller caller, Withdraw request) {
        return applyWithdrawal(caller, request, null);
    }

    private ApplyResult applyWithdrawal(Caller caller, Withdraw request, @Nullable Counterparty counterparty) {
        Account account = state.ledger.getAccount(request.account());
        Response.Problem problem = state.capacity.checkHistory(caller.principal(), account.getParticipantId());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        Reason refusal = account.checkDebit(request.amount(), false);
        TransferRecord withdrawal = createRecord(request, account, refusal);
        if (refusal == null) {
            account.withdrawFunds(request.amount());
            state.allowance.addAllowance(account.getCurrency(), request.amount());
            history.appendEntry(account, AccountEntry.Type.WITHDRAWAL, request.amount(), withdrawal.getId());
        }
        return finishRecord(withdrawal, counterparty);
    }

    ApplyResult bookLoss(Caller caller, BookLoss request) {
        Request.KeyedWrite movement = request.missingAmount() > 0
                ? new Deposit(request.account(), request.key(), request.missingAmount())
                : new Withdraw(request.account(), request.key(), -request.missingAmount());
        Counterparty counterparty =
                state.context.getRules().countsBookingsInPositions() ? request.counterparty() : null;
        BookingReceipts.Receipt receipt = state.bookingReceipts.findReceipt(request.account(), request.key());
        if (receipt != null) {
            TransferRecord record = createRecord(
                    movement,
                    state.ledger.getAccount(request.account()),
                    receipt.refusal(),
                    receipt.id(),
                    receipt.stamp());
            record.setWindow(receipt.window());
            setCounterparty(record, counterparty);
            return new ApplyResult.Ready(record.toResponse());
        }
        // The receipt needs the outcome on every replica.
        var awaitingCaller = new Caller(caller.principal(), true);
        ApplyResult result = movement instanceof Deposit deposit
                ? applyDeposit(awaitingCaller, deposit, counterparty)
                : applyWithdrawal(awaitingCaller, (Withdraw) movement, counterparty);
        if (result instanceof ApplyResult.Ready(Response.Transfer transfer)) {
            state.bookingReceipts.addReceipt(new BookingReceipts.Receipt(
                    transfer.id(),
                    request.account(),
                    request.key(),
                    state.context.getStamp(),
                    transfer.window(),
                    transfer.reason()));
        }
        return result;
    }

    private TransferRecord createRecord(Request.KeyedWrite request, Account account, @Nullable Reason refusal) {
        return createRecord(
                request,
                account,
                refusal,
                state.sagas.allocateId(request.account(), keys.getStoredKey(request)),
                state.context.getStamp());
    }

    private TransferRecord createRecord(
            Request.KeyedWrite request, Account account, @Nullable Reason refusal, TransferId id, Stamp stamp) {
        TransferRecord record;
        if (request instanceof Deposit deposit) {
            record = new TransferRecord(id, TransferKind.DEPOSIT, account.getCurrency(), deposit.amount());
            record.setPayee(account.getId());
            record.setPayeeParticipantId(account.getParticipantId());
        } else {
            record = new TransferRecord(
                    id, TransferKind.WITHDRAWAL, account.getCurrency(), ((Withdraw) request).amount());
            record.setPayer(account.getId());
            record.setPayerParticipantId(account.getParticipantId());
        }
        Step.Name successStep = request instanceof Deposit ? Step.Name.CREDIT : Step.Name.SETTLE;
        record.setDetails(new SagaDetails(keys.getStoredKey(request), null, null));
        record.setState(refusal == null ? TransferState.COMPLETED : TransferState.COMPENSATED);
        record.setReason(refusal);
        record.setCapturedAmount(refusal == null ? record.getAmount() : 0);
        record.setDeadlineMillis(stamp.timeMillis());
        record.setStep(refusal == null ? successStep : Step.Name.CHECK, stamp);
        return record;
    }

    /** Makes {@code counterparty} the other party of a completed booking, which then counts in its window like a payment. */
    private static void setCounterparty(TransferRecord record, @Nullable Counterparty counterparty) {
        if (counterparty == null || record.getReason() != null) {
            return;
        }
        if (record.getKind() == TransferKind.DEPOSIT) {
            record.setPayer(counterparty.account());
            record.setPayerParticipantId(counterparty.participantId());
        } else {
            record.setPayee(counterparty.account());
            record.setPayeeParticipantId(counterparty.participantId());
        }
    }

    private void addNetDebit(int participantId, TransferRecord record, long delta) {
        state.caps.allowances.addNetDebit(NetDebitCap.toId(participantId, record.getCurrencyNumber()), delta);
    }

    private ApplyResult finishRecord(TransferRecord record, @Nullable Counterparty counterparty) {
        if (counterparty != null) {
            setCounterparty(record, counterparty);
            addNetDebit(record.getPayerParticipantId(), record, record.getCapturedAmount());
            addNetDebit(record.getPayeeParticipantId(), record, -record.getCapturedAmount());
        }
        state.sagas.countTransfer(record);
        history.appendTransfer(record);
        return new ApplyResult.Ready(record.toResponse());
    }
}
