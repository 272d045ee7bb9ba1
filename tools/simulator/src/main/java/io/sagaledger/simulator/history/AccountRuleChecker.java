package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that the existence, currency, status and limits of accounts decide the outcomes, and that the stricter of the two parties' controls applies. */
final class AccountRuleChecker {
    private final ChangeLog changes;
    private final Observations observations;
    private final WriteIndex writes;

    AccountRuleChecker(ChangeLog changes, Observations observations, WriteIndex writes) {
        this.changes = changes;
        this.observations = observations;
        this.writes = writes;
    }

    void checkTransfer(Response.Transfer transfer) {
        if (transfer.kind() == TransferKind.RECALL) {
            checkRecallPayer(transfer);
        } else if (transfer.payer() != 0) {
            checkPayerStatus(transfer);
            checkPayerLimits(transfer);
        }
        if (transfer.payee() != 0) {
            checkPayee(transfer);
        }
    }

    void checkOperation(Operation operation) {
        if (operation.getRequest() instanceof UpdateAccount update
                && !operation.getPrincipal().isOperator()) {
            checkParticipantUpdate(operation, update);
        }
        if (operation.isConfirmedRead() || operation.isWrite()) {
            operation.listAccounts().forEach(account -> checkShownStatus(operation, account));
            operation.listTransfers().stream()
                    .filter(transfer -> transfer.state() == TransferState.APPROVING)
                    .forEach(transfer -> checkSurvivedNoFreeze(operation, transfer));
        }
    }

    /** A closure that was refused or still waits must not show. */
    private void checkShownStatus(Operation operation, Response.Account account) {
        List<AccountStatus> statuses = listStatuses(account.id(), operation.getStartTime(), operation.getEndTime());
        Invariant.SETTINGS_ENFORCED.checkCondition(
                statuses.contains(account.status()), "%s has none of the statuses %s", operation, statuses);
    }

    /** An accept ignores the limits and the participant's freeze. Only the operator's accept ignores the operator's freeze, and none a closure. */
    private void checkRecallPayer(Response.Transfer recall) {
        if (!Observations.hasStep(recall, Step.Name.HOLD)) {
            return;
        }
        long endTime = observations.findTerminalTime(recall.id());
        List<Operation> accepts = writes.listDebitRequests(recall);
        checkRule(
                accepts.stream().anyMatch(accept -> isAcceptAllowed(accept, recall.payer(), endTime)),
                recall,
                "the payer's status during each accept",
                accepts);
    }

    private boolean isAcceptAllowed(Operation accept, long payer, long endTime) {
        long startTime = accept.getStartTime();
        List<AccountStatus> operatorStatuses =
                listPartyValues(true, startTime, endTime, AccountStatus.OPEN, change -> getStatus(change, payer));
        return listStatuses(payer, startTime, endTime).stream().anyMatch(status -> status != AccountStatus.CLOSED)
                && (accept.getPrincipal().isOperator() || operatorStatuses.contains(AccountStatus.OPEN));
    }

    private void checkPayerStatus(Response.Transfer transfer) {
        List<AccountStatus> statuses =
                listStatuses(transfer.payer(), writes.getStartTime(transfer), writes.getCreationDeadline(transfer));
        AccountStatus blamedStatus = transfer.reason() == Reason.PAYER_FROZEN
                ? AccountStatus.FROZEN
                : transfer.reason() == Reason.PAYER_CLOSED ? AccountStatus.CLOSED : null;
        if (!Observations.hasStep(transfer, Step.Name.HOLD)) {
            checkRule(
                    blamedStatus == null || statuses.contains(blamedStatus), transfer, "the payer's status", statuses);
            return;
        }
        boolean ignoresFreeze = transfer.kind() == TransferKind.REFUND
                && writes.listCreations(transfer).stream()
                        .anyMatch(creation -> creation.getPrincipal().isOperator());
        checkRule(
                statuses.contains(AccountStatus.OPEN) || (ignoresFreeze && statuses.contains(AccountStatus.FROZEN)),
                transfer,
                "the payer's status",
                statuses);
        if (blamedStatus != null) {
            List<Operation> locks = listOperatorLocks(transfer.payer(), observations.findTerminalTime(transfer.id()));
            checkRule(
                    !Observations.hasStep(transfer, Step.Name.RESOLVE_PAYEE)
                            && locks.stream()
                                    .anyMatch(lock -> getStatus(lock, transfer.payer()) == blamedStatus
                                            && lock.getEffectDeadline() > writes.getStartTime(transfer)),
                    transfer,
                    "the operator's freeze or close",
                    locks);
        }
    }

    private void checkSurvivedNoFreeze(Operation read, Response.Transfer transfer) {
        // A freeze does not end a recall that is still held, and the operator can accept it afterwards.
        long createdTime = transfer.kind() == TransferKind.RECALL
                ? observations.findFirstTime(transfer.id(), view -> view.state() != TransferState.HELD)
                : writes.getCreationDeadline(transfer);
        for (Operation lock : listOperatorLocks(transfer.payer(), read.getStartTime())) {
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    lock.getStartTime() < createdTime
                            || lock.getEffectDeadline() > read.getStartTime()
                            || isApprovingSinceReopening(transfer, lock),
                    "%s shows a saga that is still approving after %s",
                    read,
                    lock);
        }
    }

    /**
     * A freeze does not end a crediting saga, which the reply of the payee's shard redirects to {@code payee_approve} if the payer is open
     * again. Returns whether a response showed {@code transfer} crediting before {@code lock} was answered, and none showed its credit
     * approval before the operator's reopening.
     */
    private boolean isApprovingSinceReopening(Response.Transfer transfer, Operation lock) {
        long creditingTime = observations.findFirstTime(transfer.id(), view -> view.state() == TransferState.CREDITING);
        if (!transfer.creditApprovalRequested() || creditingTime > lock.getEffectDeadline()) {
            return false;
        }
        List<Operation> reopenings = changes.listChanges(
                change -> change.getPrincipal().isOperator()
                        && getStatus(change, transfer.payer()) == AccountStatus.OPEN
                        && change.getEffectDeadline() > lock.getStartTime(),
                observations.findFirstTime(transfer.id(), Response.Transfer::creditApprovalRequested));
        return !reopenings.isEmpty();
    }

    private void checkPayerLimits(Response.Transfer transfer) {
        boolean limited = transfer.kind() == TransferKind.TRANSFER || transfer.kind() == TransferKind.HOLD;
        List<Limits> candidates = listEffectiveValues(
                writes.getStartTime(transfer),
                writes.getCreationDeadline(transfer),
                Limits.NONE,
                change -> getLimits(change, transfer.payer()),
                AccountRuleChecker::selectStricterLimits);
        Predicate<Limits> permitsAmount = limits -> isWithin(transfer.amount(), limits.perTransfer());
        if (transfer.reason() == Reason.LIMIT_EXCEEDED) {
            boolean possible = candidates.stream()
                    .anyMatch(permitsAmount.negate().or(limits -> limits.daily() != Limits.UNLIMITED));
            checkRule(limited && possible, transfer, "the payer's limits", candidates);
        } else if (limited && Observations.hasStep(transfer, Step.Name.HOLD)) {
            checkRule(candidates.stream().anyMatch(permitsAmount), transfer, "the payer's limits", candidates);
        }
    }

    private void checkPayee(Response.Transfer transfer) {
        Response.Account payee = observations.findAccount(transfer.payee());
        boolean sameCurrency = payee != null && payee.currency().equals(transfer.currency());
        List<AccountStatus> statuses = listStatuses(
                transfer.payee(), writes.getStartTime(transfer), observations.findTerminalTime(transfer.id()));
        boolean confirmed = Observations.hasStep(transfer, Step.Name.RESOLVE_PAYEE);
        if (confirmed || transfer.state() == TransferState.COMPLETED) {
            boolean mayBeOpen = statuses.stream().anyMatch(status -> status != AccountStatus.CLOSED);
            checkRule(sameCurrency && mayBeOpen, transfer, "the payee", payee + " with " + statuses);
        }
        boolean justified = switch (transfer.reason()) {
            case PAYEE_NOT_FOUND -> payee == null;
            case CURRENCY_MISMATCH -> payee != null && !sameCurrency;
            case PAYEE_CLOSED -> statuses.contains(AccountStatus.CLOSED);
            case null, default -> true;
        };

        checkRule(
                justified
                        && (confirmed
                                || transfer.kind() == TransferKind.RECALL
                                || transfer.reason() == Reason.VOIDED
                                || !Observations.isDecided(transfer)),
                transfer,
                "the payee",
                payee + " with " + statuses);
    }

    private void checkParticipantUpdate(Operation operation, UpdateAccount update) {
        boolean refused = operation.hasError(ErrorCode.FORBIDDEN);
        if (!refused && !operation.isSuccessful()) {
            return;
        }
        long account = update.account();
        List<Limits> ceilings = listOperatorValues(operation, Limits.NONE, change -> getLimits(change, account));
        List<AccountStatus> locks =
                listOperatorValues(operation, AccountStatus.OPEN, change -> getStatus(change, account));
        Limits limits = update.limits();
        Predicate<Limits> permitsLimits = ceiling -> limits == null
                || (isWithin(limits.perTransfer(), ceiling.perTransfer()) && isWithin(limits.daily(), ceiling.daily()));
        Predicate<AccountStatus> permitsStatus =
                lock -> update.status() != AccountStatus.OPEN || lock == AccountStatus.OPEN;
        boolean possible = refused
                ? !ceilings.stream().allMatch(permitsLimits) || !locks.stream().allMatch(permitsStatus)
                : ceilings.stream().anyMatch(permitsLimits) && locks.stream().anyMatch(permitsStatus);
        Invariant.SETTINGS_ENFORCED.checkCondition(
                possible, "%s contradicts the operator's limits %s and status %s", operation, ceilings, locks);
    }

    private <T> List<T> listOperatorValues(Operation during, T initial, Function<Operation, @Nullable T> mapper) {
        return listPartyValues(true, during.getStartTime(), during.getEndTime(), initial, mapper);
    }

    private List<Operation> listOperatorLocks(long account, long startedBeforeTime) {
        return changes.listChanges(
                change -> change.getPrincipal().isOperator()
                        && (getStatus(change, account) == AccountStatus.FROZEN
                                || getStatus(change, account) == AccountStatus.CLOSED),
                startedBeforeTime);
    }

    List<AccountStatus> listStatuses(long account, long startTime, long endTime) {
        return listEffectiveValues(
                startTime,
                endTime,
                AccountStatus.OPEN,
                change -> getStatus(change, account),
                BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** Combines each value that the operator may have had with each that the participant may have had. */
    private <T> List<T> listEffectiveValues(
            long startTime,
            long endTime,
            T initial,
            Function<Operation, @Nullable T> mapper,
            BinaryOperator<T> stricter) {
        List<T> participantValues = listPartyValues(false, startTime, endTime, initial, mapper);
        return listPartyValues(true, startTime, endTime, initial, mapper).stream()
                .flatMap(operatorValue -> participantValues.stream().map(value -> stricter.apply(operatorValue, value)))
                .distinct()
                .toList();
    }

    private <T> List<T> listPartyValues(
            boolean operator, long startTime, long endTime, T initial, Function<Operation, @Nullable T> mapper) {
        return changes.listPossibleValues(
                startTime,
                endTime,
                initial,
                change -> change.getPrincipal().isOperator() == operator ? mapper.apply(change) : null);
    }

    private static Limits selectStricterLimits(Limits first, Limits second) {
        return new Limits(
                isWithin(first.perTransfer(), second.perTransfer()) ? first.perTransfer() : second.perTransfer(),
                isWithin(first.daily(), second.daily()) ? first.daily() : second.daily());
    }

    private static @Nullable AccountStatus getStatus(Operation change, long account) {
        return change.getRequest() instanceof UpdateAccount update && update.account() == account
                ? update.status()
                : null;
    }

    private static @Nullable Limits getLimits(Operation change, long account) {
        return switch (change.getRequest()) {
            case CreateAccount creation when creation.account() == account -> creation.limits();
            case UpdateAccount update when update.account() == account -> update.limits();
            default -> null;
        };
    }

    private static boolean isWithin(long value, long limit) {
        return limit == Limits.UNLIMITED || (value != Limits.UNLIMITED && value <= limit);
    }

    private static void checkRule(boolean condition, Response.Transfer transfer, String subject, Object candidates) {
        Invariant.SETTINGS_ENFORCED.checkCondition(condition, "%s contradicts %s: %s", transfer, subject, candidates);
    }
}
