package io.sagaledger.engine.handler;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.capacity.CapacityGuard;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.Attestations;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.model.AttestationRow;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.ListAliases;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.ListSettlements;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.AwaitGroupMovements;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.GetTransferTerms;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.model.operation.settings.GetRetention;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.ListCurrencies;
import io.sagaledger.model.operation.settings.ListFees;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transaction.FindMissingDebit;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transaction.GetMessageOutcome;
import io.sagaledger.model.operation.transaction.RequestOutcomeNotice;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRecallTotal;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.ListRecalls;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table of the handlers that execute operations on a shard. It authorizes each request first. */
public final class OperationHandlers {
    private static final int CODE_COUNT = 256;

    /** Executes an authorized request. The handler of a query at a cut returns this shard's part. */
    @FunctionalInterface
    private interface Handler<R extends Request> {
        ApplyResult handleRequest(Caller caller, R request);
    }

    private final Authorizer authorizer;
    private final CapacityGuard capacity;
    private final LossTable losses;
    private final KeyLookup keys;
    private final FencedWrites fencedWrites;
    private final RecallLookup recallLookup;
    private final TransactionClaims claims;
    private final MessageOutcomes outcomes;
    private final MessageExecutions executions;
    private final ClaimHolders claimHolders;
    private final AuditLog auditLog;
    private final TransferGroups groups;
    private final @Nullable Handler<?>[] handlersByCode = new Handler<?>[CODE_COUNT];

    public OperationHandlers(MachineState state, HistoryAppender history, SagaEngine engine, KeyLookup keys) {
        authorizer = new Authorizer(state);
        capacity = state.capacity;
        this.losses = state.losses;
        this.keys = keys;
        fencedWrites = new FencedWrites(state, history, this::executeRequest);
        auditLog = new AuditLog(state, history);
        var starter = new SagaStarter(state, history, engine, keys);
        groups = new TransferGroups(
                state, keys, new GroupCoordinator(state, history), new GroupBranches(state, engine, starter));
        var refunds = new RefundQueries(state);
        recallLookup = new RecallLookup(state, refunds);
        var recalls = new RecallOperations(state, engine, starter, recallLookup);
        var decisions = new SagaDecisions(state, engine, recalls);
        var accounts = new AccountOperations(state, history, engine, groups);
        var groupQueries = new GroupQueries(state, history);
        var issuance = new IssuanceOperations(state, history, keys);
        var transfers = new TransferQueries(state, history, keys);
        claimHolders = new ClaimHolders(state, history, engine, transfers);
        outcomes = new MessageOutcomes(state, history);
        executions = new MessageExecutions(state, this, outcomes, keys, recallLookup);
        claims = new TransactionClaims(state, history, claimHolders, outcomes);
        var historyQueries = new HistoryQueries(state);
        var losses = new LossOperations(state);
        var cuts = new CutQueries(state, authorizer);
        var reports = new ParticipantReports(state);
        var caps = new CapOperations(state);
        var aliases = new AliasOperations(state);
        var windows = new WindowOperations(state);
        var settings = new SettingsOperations(state);

        addHandler(CreateTransfer.SPEC, starter::startTransfer);
        addHandler(CreateRefund.SPEC, starter::startRefund);
        addHandler(ExecuteMessage.SPEC, executions::executeMessage);
        addHandler(CreateRecall.SPEC, recalls::startRecall);
        addHandler(GetRecallTotal.SPEC, recallLookup::getRecallTotal);
        addHandler(FindRecall.SPEC, recallLookup::findRecall);
        addHandler(ListRecalls.SPEC, transfers::listRecalls);
        addHandler(SweepFees.SPEC, starter::startSweep);
        addHandler(CreateTransferGroup.SPEC, groups::startGroup);
        addHandler(RetryLeg.SPEC, (_, request) -> starter.retryLeg(request));
        addHandler(GetTransferGroup.SPEC, groupQueries::getGroup);
        addHandler(AwaitGroupMovements.SPEC, groupQueries::awaitMovements);
        addHandler(ClaimTransaction.SPEC, claims::applyClaim);
        addHandler(GetClaim.SPEC, claims::getClaim);
        addHandler(FindClaimHolder.SPEC, claimHolders::findHolder);
        addHandler(ResolveClaim.SPEC, claimHolders::resolveClaim);
        addHandler(StoreMessageOutcome.SPEC, outcomes::storeOutcome);
        addHandler(GetMessageOutcome.SPEC, outcomes::getOutcome);
        addHandler(FindMissingDebit.SPEC, new MissingDebitSearch(state)::findMissingDebit);
        addHandler(RequestOutcomeNotice.SPEC, claimHolders::requestNotice);
        addHandler(AcceptHold.SPEC, decisions::acceptHold);
        addHandler(RejectHold.SPEC, decisions::rejectHold);
        addHandler(VoidHold.SPEC, decisions::voidHold);
        addHandler(ReleaseHolds.SPEC, decisions::releaseHolds);
        addHandler(SubmitVerdict.SPEC, decisions::applyVerdict);
        addHandler(DeclineOfflinePayee.SPEC, decisions::declineOfflinePayee);
        addHandler(RecordNoticeDelivered.SPEC, decisions::removeNotice);
        addHandler(CreateAccount.SPEC, accounts::createAccount);
        addHandler(UpdateAccount.SPEC, accounts::updateAccount);
        addHandler(GetAccount.SPEC, accounts::getAccount);
        addHandler(GetAccountProfile.SPEC, accounts::getAccountProfile);
        addHandler(ListAccounts.SPEC, accounts::listAccounts);
        addHandler(ListEntries.SPEC, accounts::listEntries);
        addHandler(GetTransferTerms.SPEC, historyQueries::getTransferTerms);
        addHandler(ExportHistory.SPEC, historyQueries::exportHistory);
        addHandler(Deposit.SPEC, issuance::applyDeposit);
        addHandler(Withdraw.SPEC, issuance::applyWithdrawal);
        addHandler(GetTransfer.SPEC, transfers::getTransfer);
        addHandler(FindPayee.SPEC, (_, request) -> attestPayee(request, engine.getStepContext()));
        addHandler(GetRefundOriginal.SPEC, transfers::getRefundOriginal);
        addHandler(FindTransfer.SPEC, transfers::findTransfer);
        addHandler(SearchKey.SPEC, new KeySearch(state, keys)::searchKey);
        addHandler(FindRefundPayer.SPEC, refunds::findRefundPayer);
        addHandler(GetRefundTotal.SPEC, refunds::getRefundTotal);
        addHandler(GetRefundedAmount.SPEC, refunds::getRefundedAmount);
        addHandler(ListEvents.SPEC, transfers::listEvents);
        addHandler(ListHolds.SPEC, transfers::listHolds);
        addHandler(ListLosses.SPEC, losses::listLosses);
        addHandler(BeginLossBooking.SPEC, losses::beginBooking);
        addHandler(BookLoss.SPEC, issuance::bookLoss);
        addHandler(EndLossBooking.SPEC, losses::endBooking);

        addHandler(GetAccounts.SPEC, cuts::captureAccounts);
        addHandler(GetPositions.SPEC, reports::capturePositions);
        addHandler(GetUsage.SPEC, reports::captureUsage);
        addHandler(GetExposures.SPEC, caps::captureExposures);
        addHandler(BookSettlement.SPEC, caps::bookSettlement);
        addHandler(ListSettlements.SPEC, caps::listSettlements);
        addHandler(CreateAlias.SPEC, aliases::createAlias);
        addHandler(UpdateAlias.SPEC, aliases::updateAlias);
        addHandler(DeleteAlias.SPEC, aliases::deleteAlias);
        addHandler(GetAlias.SPEC, aliases::getAlias);
        addHandler(ListAliases.SPEC, aliases::listAliases);
        addHandler(ResolveAlias.SPEC, aliases::attestAlias);
        addHandler(CloseWindow.SPEC, windows::closeWindow);
        addHandler(GetWindow.SPEC, windows::getWindow);
        addHandler(ListWindows.SPEC, windows::listWindows);
        addHandler(GetWindowTotals.SPEC, windows::getTotals);
        addHandler(GetAudit.SPEC, cuts::captureAudit);
        addHandler(GetAccruedFees.SPEC, cuts::captureAccruedFees);
        addHandler(FencedWrite.SPEC, fencedWrites::applyWrite);
        addHandler(RecordAction.SPEC, auditLog::recordAction);
        addHandler(ListAuditLog.SPEC, auditLog::listRecords);
        addHandler(SetCapacity.SPEC, settings::setCapacity);
        addHandler(GetSettings.SPEC, settings::getSettings);
        addHandler(ListFees.SPEC, settings::listFees);
        addHandler(ListCurrencies.SPEC, settings::listCurrencies);
        addHandler(GetRetention.SPEC, settings::getRetention);
        for (OperationSpec<?> spec : Operations.ALL) {
            if (Request.SettingsWrite.class.isAssignableFrom(spec.type())) {
                addHandler(spec, (_, write) -> settings.applyWrite((Request.SettingsWrite) write));
            }
        }
    }

    private static ApplyResult attestPayee(FindPayee request, StepContext context) {
        ApplyResult.ReadyRow result = context.machine().getRowResult();
        AttestationRow.setAttestation(result.response(), Attestations.attestPayee(request.account(), context));
        return result;
    }

    private <R extends Request> void addHandler(OperationSpec<R> spec, Handler<R> handler) {
        handlersByCode[spec.code()] = handler;
    }

    public TransferGroups getTransferGroups() {
        return groups;
    }

    public ClaimHolders getClaimHolders() {
        return claimHolders;
    }

    public boolean hasHandler(OperationSpec<?> spec) {
        return handlersByCode[spec.code()] != null;
    }

    public ApplyResult executeRequest(Caller caller, Request request) {
        Response.Problem problem = executions.checkUnwrappedWrite(request);
        return problem == null ? dispatchRequest(caller, request) : new ApplyResult.Ready(problem);
    }

    // addHandler pairs each code with a handler of that spec's type.
    @SuppressWarnings("unchecked")
    ApplyResult dispatchRequest(Caller caller, Request request) {
        Handler<Request> handler =
                (Handler<Request>) handlersByCode[request.getSpec().code()];
        if (handler == null) {
            throw new MalformedDataException("operation=%s does not execute on a shard".formatted(request.getSpec()));
        }
        Response.Problem problem = authorizer.checkAccess(caller.principal(), request);
        if (problem == null && request instanceof Request.KeyedWrite write) {
            problem = keys.validateNewKey(write);
        }
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        if (!auditLog.isRecorded(caller.principal(), request)) {
            return handler.handleRequest(caller, request);
        }
        ApplyResult result = handler.handleRequest(new Caller(caller.principal(), true), request);
        auditLog.recordWrite(caller.principal(), request, result);
        return result;
    }

    public KeyScope getKeyScope(Request write) {
        return switch (write) {
            case FencedWrite _ -> fencedWrites;
            case ClaimTransaction _ -> claims;
            case StoreMessageOutcome _ -> outcomes;
            case CreateRecall _ -> recallLookup;
            case ExecuteMessage _ -> executions;
            default -> keys;
        };
    }

    public ApplyResult resolveRetry(Principal principal, Request write) {
        KeyScope scope = getKeyScope(write);
        Response.Problem problem = authorizer.checkAccess(principal, scope.unwrapRequest(write));
        return problem == null ? scope.resolveRetry(principal, write) : new ApplyResult.Ready(problem);
    }

    /** Returns the problem of a write for which the shard lacks capacity or a refund total, or null. A problem of authorization takes precedence. */
    public Response.@Nullable Problem checkCapacity(Principal principal, Request write, int unappliedCount) {
        if (write instanceof ExecuteMessage message && message.write() != null) {
            return checkCapacity(principal, message.write(), unappliedCount);
        }
        Response.Problem problem = capacity.checkWrite(principal, write, unappliedCount);
        if (problem == null && !losses.isEmpty() && write instanceof CreateRefund refund) {
            problem = LostDebits.checkRefund(refund, keys.hashKey(refund), losses);
        }
        return problem == null ? null : Objects.requireNonNullElse(authorizer.checkAccess(principal, write), problem);
    }
}
