package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Checks that each response shows a state that the final ledger passed through. */
final class ResponseChecker {
    private final FinalLedger ledger;

    ResponseChecker(FinalLedger ledger) {
        this.ledger = ledger;
    }

    void checkResponse(Operation operation) {
        switch (operation.getResponse()) {
            case null -> {}
            case Response.Problem problem ->
                Invariant.VALID_RESPONSE.checkCondition(
                        isPossibleError(operation, problem), "unexpected error in %s", operation);
            case Response.Transfer transfer -> {
                checkTransfer(operation, transfer);
                checkAnswersRequest(operation, transfer);
            }
            case Response.EventPage page -> checkEvents(operation, page.transfers());
            case Response.Account account -> checkAccount(operation, account, 0);
            case Response.AccountPage page -> page.accounts().forEach(account -> checkAccount(operation, account, 0));
            case Response.Accounts accounts -> checkCut(operation, new AccountCut(ledger, accounts));
            case Response.EntryPage page -> checkEntries(operation, page.entries());
            case Response.Audit audit -> audit.currencies().values().forEach(totals -> checkTotals(operation, totals));
            case Response.RefundCandidate candidate -> checkTransfer(operation, candidate.transfer());
            case Response.HoldPage page -> page.holds().forEach(hold -> checkTransfer(operation, hold));
            case Response.CurrentSettings _,
                    Response.SettingsExcerpt _,
                    Response.AccruedFees _,
                    Response.ExportPage _,
                    Response.FoundTerms _,
                    Response.Positions _,
                    Response.Usage _,
                    Response.Exposures _,
                    Response.BookedSettlement _,
                    Response.SettlementPage _,
                    Response.Window _,
                    Response.WindowTotals _,
                    Response.WindowPage _,
                    Response.ReleasedHolds _,
                    Response.Claim _,
                    Response.MessageOutcome _,
                    Response.Attestation _,
                    Response.Alias _,
                    Response.AliasPage _,
                    Response.AliasAttestation _,
                    Response.AuditRecords _,
                    Response.LossPage _,
                    Response.KeyMatchPage _,
                    Response.GroupStatus _,
                    Response.WithBranches _,
                    Response.MovementsApplied _,
                    Response.CommittedGroups _,
                    Response.LossBooking _,
                    Response.RefundOriginal _,
                    Response.RefundTotal _,
                    Response.AccountProfile _,
                    Response.SiteStatus _ -> {}
        }
    }

    private boolean isPossibleError(Operation operation, Response.Problem problem) {
        Request request = operation.getRequest();
        return switch (problem.code()) {
            case OVERLOADED, NO_QUORUM -> true;
            // The simulated archive has outages, but loses no object.
            case ARCHIVE_UNAVAILABLE ->
                operation.overlapsArchiveFault()
                        && !problem.detail().matches(".* is (missing|damaged)|.* has expired .*");
            case CAPACITY_EXCEEDED, QUOTA_EXCEEDED -> request.getWorkClass() == WorkClass.NEW_WRITE;
            case OUTCOME_UNKNOWN -> operation.isWrite();
            case UNAUTHORIZED -> !operation.getPrincipal().isOperator();
            // ParticipantChecker decides whether the id ranges forbid a creation.
            case FORBIDDEN -> !operation.getPrincipal().isOperator() || request instanceof CreateAccount;
            case NET_DEBIT_CAP_EXCEEDED -> request instanceof BookSettlement settlement && settlement.amount() < 0;
            case DEADLINE_PASSED ->
                request instanceof CreateTransfer transfer && transfer.deadlineMillis() != CreateTransfer.NO_DEADLINE;
            case STALE_EPOCH -> request instanceof SubmitVerdict;
            case RECALL_EXISTS -> request instanceof CreateRecall;
            case INSUFFICIENT_FUNDS ->
                request instanceof AcceptHold accept
                        && ledger.getTransfer(accept.id()).kind() == TransferKind.RECALL;
            case INVALID_STATE ->
                request instanceof CreateRecall
                        || request instanceof AcceptHold
                        || request instanceof RejectHold
                        || request instanceof VoidHold;
            // ReadOrderChecker and AccessChecker decide whether the transfer should have been found.
            case TRANSFER_NOT_FOUND ->
                !operation.isWrite() || !operation.getPrincipal().isOperator();
            case ACCOUNT_NOT_FOUND -> !request.confirmed();
            // AliasChecker decides whether the alias should have been found.
            case ALIAS_NOT_FOUND ->
                request instanceof GetAlias || (request instanceof CreateTransfer transfer && transfer.account() == 0);
            case IDEMPOTENCY_KEY_REUSED -> request instanceof Request.KeyedWrite write && isKeyOfOtherRequest(write);
            default -> false;
        };
    }

    private boolean isKeyOfOtherRequest(Request.KeyedWrite write) {
        Response.Transfer original = ledger.findTransfer(ScopedKey.of(write));
        return original != null && !WriteIndex.isResultOf(write, original);
    }

    /** A page from the start with holds has one notice before the outcome of each hold that was held. */
    private void checkEvents(Operation operation, List<Response.Transfer> events) {
        ListEvents read = (ListEvents) operation.getRequest();
        Set<TransferId> announcedIds = new HashSet<>();
        for (Response.Transfer event : events) {
            checkTransfer(operation, event);
            boolean hasNotice = read.includesHolds()
                    && (event.kind() == TransferKind.RECALL
                            || (event.kind() == TransferKind.HOLD
                                    && Observations.hasStep(event, Step.Name.RESOLVE_PAYEE)));
            boolean valid = event.state().isTerminal()
                    ? read.offset() > 0 || hasNotice == announcedIds.contains(event.id())
                    : hasNotice && event.state() == TransferState.HELD && announcedIds.add(event.id());
            Invariant.VALID_RESPONSE.checkCondition(valid, "%s has a wrong number of notices of %s", operation, event);
        }
    }

    private void checkTransfer(Operation operation, Response.Transfer transfer) {
        Response.Transfer last = ledger.getTransfer(transfer.id());
        boolean consistent = transfer.state().isTerminal()
                ? transfer.equals(last)
                : hasEarlierSteps(transfer, last) && transfer.metadata().equals(last.metadata());
        Invariant.P2_ONE_OUTCOME.checkCondition(consistent, "%s contradicts the outcome %s", operation, last);
    }

    /** A recall that waits for its cap already lists its accept, which follows {@code reserve_cap} in the list. */
    private static boolean hasEarlierSteps(Response.Transfer view, Response.Transfer last) {
        boolean mayAwaitCap = view.kind() == TransferKind.RECALL && !Observations.hasStep(view, Step.Name.RESERVE_CAP);
        List<Step> lastSteps = last.steps().stream()
                .filter(step -> !mayAwaitCap || step.name() != Step.Name.RESERVE_CAP)
                .toList();
        return Collections.indexOfSubList(lastSteps, view.steps()) == 0;
    }

    private static void checkAnswersRequest(Operation operation, Response.Transfer transfer) {
        boolean matches = switch (operation.getRequest()) {
            case Request.KeyedWrite write -> WriteIndex.isResultOf(write, transfer);
            case FindTransfer read -> ScopedKey.of(transfer).equals(ScopedKey.of(read));
            case FindClaimHolder read ->
                ScopedKey.of(transfer)
                        .equals(new ScopedKey(
                                read.account(), read.transactionId().toString()));
            case Request.ForTransfer request -> request.id().equals(transfer.id());
            default -> false;
        };
        Invariant.P8_IDEMPOTENCY.checkCondition(matches, "%s answers another request", operation);
        boolean mayBeInFlight = switch (operation.getRequest()) {
            case CreateTransfer request ->
                !request.waitForOutcome() || (request.hold() && transfer.state() != TransferState.APPROVING);
            case CreateRecall _ -> transfer.state() == TransferState.HELD;
            case SubmitVerdict _, CreateTransferGroup _ -> true;
            default -> !operation.isWrite();
        };
        Invariant.VALID_RESPONSE.checkCondition(
                mayBeInFlight || transfer.state().isTerminal(), "%s did not wait for the outcome", operation);
    }

    private void checkAccount(Operation operation, Response.Account account, long creditedAmount) {
        AccountEntry entry = ledger.getEntry(account.id(), account.sequence());
        Invariant.P5_CONSERVATION.checkCondition(
                matchesEntry(account, creditedAmount),
                "%s contradicts %s of account=%s with creditedAmount=%s",
                operation,
                entry,
                account.id(),
                creditedAmount);
    }

    private void checkCut(Operation operation, AccountCut cut) {
        Map<Long, Long> creditedAmounts = new HashMap<>();
        Map<Long, Long> amountsInTransit = new HashMap<>();
        for (Response.Transfer transfer : cut.listInternalTransfers()) {
            boolean held = cut.includesStep(transfer, AccountEntry.Type.HOLD);
            boolean credited = cut.includesStep(transfer, AccountEntry.Type.CREDIT);
            boolean settled = cut.includesStep(transfer, AccountEntry.Type.SETTLE);
            Invariant.P5_CONSERVATION.checkCondition(
                    (held || !credited) && (credited || !settled || isSettledWithoutReply(transfer)),
                    "%s includes a step of %s without the previous step",
                    operation,
                    transfer);
            if (credited && !settled && !GroupChecker.isLeg(transfer)) {
                creditedAmounts.merge(transfer.payer(), transfer.capturedAmount(), Long::sum);
            } else if (settled && !credited) {
                amountsInTransit.merge(transfer.payer(), transfer.capturedAmount(), Long::sum);
            }
        }
        List<Response.Account> settledAccounts = cut.getAccounts().stream()
                .map(shown -> shown.withAmounts(
                        shown.balance(), shown.held() - amountsInTransit.getOrDefault(shown.id(), 0L)))
                .toList();
        ToLongFunction<Response.Account> creditedAmountOf = account -> {
            long minCreditedAmount = creditedAmounts.getOrDefault(account.id(), 0L);
            // The read does not show whether a payee outside it has been credited.
            long maxCreditedAmount = minCreditedAmount + cut.sumUnsettledExternalAmounts(account.id());
            long omittedAmount =
                    ledger.getEntry(account.id(), account.sequence()).held() - account.held();
            return Math.clamp(omittedAmount, minCreditedAmount, maxCreditedAmount);
        };
        Map<Long, GroupCut.Change> changes = new GroupCut(ledger, settledAccounts)
                .findChanges(operation, (shown, change) -> {
                    Response.Account account = revertChange(shown, change);
                    return matchesEntry(account, creditedAmountOf.applyAsLong(account));
                });
        for (Response.Account shown : settledAccounts) {
            Response.Account account = revertChange(shown, changes.getOrDefault(shown.id(), GroupCut.Change.NONE));
            checkAccount(operation, account, creditedAmountOf.applyAsLong(account));
        }
    }

    /** Returns whether one entry of the payer's shard executed the steps credit and settle, so that the credit can be in transit. */
    private static boolean isSettledWithoutReply(Response.Transfer transfer) {
        Step settlement = transfer.steps().getLast();
        return !GroupChecker.isLeg(transfer)
                && transfer.steps()
                        .contains(new Step(
                                Step.Name.CREDIT, settlement.site(), settlement.epoch(), settlement.timeMillis()));
    }

    private static Response.Account revertChange(Response.Account account, GroupCut.Change change) {
        return account.withAmounts(account.balance() - change.credited(), account.held() + change.settled());
    }

    private boolean matchesEntry(Response.Account account, long creditedAmount) {
        AccountEntry entry = ledger.getEntry(account.id(), account.sequence());
        return account.balance() == entry.balance() && entry.held() - creditedAmount == account.held();
    }

    private void checkEntries(Operation operation, List<AccountEntry> entries) {
        long account = ((ListEntries) operation.getRequest()).account();
        for (int index = 0; index < entries.size(); index++) {
            AccountEntry expected = ledger.getEntry(account, entries.getFirst().sequence() - index);
            Invariant.P9_ENTRY_ORDER.checkCondition(
                    entries.get(index).equals(expected), "%s contradicts %s", operation, expected);
        }
    }

    private static void checkTotals(Operation operation, Response.Audit.Totals totals) {
        Invariant.P5_CONSERVATION.checkCondition(
                totals.issued() == totals.balances() + totals.openHolds() && totals.openHolds() >= 0,
                "%s does not balance",
                operation);
    }
}
