package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks suspensions, account id ranges and the lists of a participant's accounts. */
record ParticipantChecker(ChangeLog changes, Observations observations, WriteIndex writes) {
    void checkSuspension(Response.Transfer transfer) {
        if (transfer.payer() == 0 || transfer.payee() == 0) {
            return;
        }
        List<Boolean> exemptions = writes.listDebitRequests(transfer).stream()
                .map(creation -> transfer.kind().returnsOriginal()
                        && creation.getPrincipal().isOperator())
                .toList();
        if (transfer.reason() == Reason.PAYER_SUSPENDED) {
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    exemptions.contains(false), "a suspension stopped the operator's %s", transfer);
            checkStatus(transfer, transfer.payer(), ParticipantStatus.SUSPENDED);
        } else if (transfer.reason() == Reason.PAYEE_SUSPENDED) {
            checkStatus(transfer, transfer.payee(), ParticipantStatus.SUSPENDED);
        } else if (transfer.state() == TransferState.COMPLETED) {
            checkStatus(transfer, transfer.payee(), ParticipantStatus.ACTIVE);
        }
        if (Observations.hasStep(transfer, Step.Name.HOLD) && !exemptions.contains(true)) {
            checkStatus(transfer, transfer.payer(), ParticipantStatus.ACTIVE);
        }
    }

    /** Requires that a group which a suspension failed names a leg of the suspended participant. */
    void checkGroupReason(Response.Transfer failedLeg, @Nullable Reason reason) {
        if (reason == Reason.PAYER_SUSPENDED || reason == Reason.PAYEE_SUSPENDED) {
            checkStatus(
                    failedLeg,
                    reason == Reason.PAYER_SUSPENDED ? failedLeg.payer() : failedLeg.payee(),
                    ParticipantStatus.SUSPENDED);
        }
    }

    private void checkStatus(Response.Transfer transfer, long account, ParticipantStatus expected) {
        Invariant.SETTINGS_ENFORCED.checkCondition(
                listStatuses(account, writes.getStartTime(transfer), observations.findTerminalTime(transfer.id()))
                        .contains(expected),
                "%s needs status=%s of the participant of account=%s",
                transfer,
                expected,
                account);
    }

    /** Returns each status that the participant of {@code account} may have had between two logical times. */
    List<ParticipantStatus> listStatuses(long account, long startTime, long endTime) {
        return listValues(
                account,
                startTime,
                endTime,
                ParticipantStatus.ACTIVE,
                put -> put.controls().status());
    }

    /** Returns whether the participant of {@code account} may have had no credit approval URL between two logical times. */
    boolean mayOmitCreditApproval(long account, long startTime, long endTime) {
        return listValues(
                        account,
                        startTime,
                        endTime,
                        false,
                        put -> put.creditApprovalUrl().present()
                                ? put.creditApprovalUrl().value() != null
                                : null)
                .contains(false);
    }

    /** Returns whether the credit approval URL of the payee's participant may have been removed after {@code transfer} started. */
    boolean mayHaveRemovedCreditApproval(Response.Transfer transfer) {
        return mayHaveChangedCreditApproval(transfer, false);
    }

    boolean mayHaveAddedCreditApproval(Response.Transfer transfer) {
        return mayHaveChangedCreditApproval(transfer, true);
    }

    private boolean mayHaveChangedCreditApproval(Response.Transfer transfer, boolean hasUrl) {
        return !changes.listChanges(
                        change -> change.getRequest() instanceof PutParticipant put
                                && put.name()
                                        .equals(getAccount(transfer.payee()).participant())
                                && put.creditApprovalUrl().present()
                                && (put.creditApprovalUrl().value() != null) == hasUrl
                                && change.getEffectDeadline() > writes.getStartTime(transfer),
                        Observations.NEVER)
                .isEmpty();
    }

    private <T> List<T> listValues(
            long account, long startTime, long endTime, T initial, Function<PutParticipant, @Nullable T> mapper) {
        String name = getAccount(account).participant();
        return changes.listPossibleValues(
                startTime,
                endTime,
                initial,
                change -> change.getRequest() instanceof PutParticipant put
                                && put.name().equals(name)
                        ? mapper.apply(put)
                        : null);
    }

    /** The workloads set each range once, while no creation is in flight. */
    void checkIdRanges(Operation operation) {
        if (!(operation.getRequest() instanceof CreateAccount creation)) {
            return;
        }
        boolean forbidden = !changes.listChanges(change -> forbidsCreation(change, creation), operation.getStartTime())
                .isEmpty();
        Invariant.SETTINGS_ENFORCED.checkCondition(
                forbidden
                        ? !operation.isSuccessful()
                        : !(operation.getPrincipal().isOperator() && operation.hasError(ErrorCode.FORBIDDEN)),
                "%s contradicts the account id ranges",
                operation);
    }

    private static boolean forbidsCreation(Operation change, CreateAccount creation) {
        return change.getRequest() instanceof PutParticipant put
                && put.controls().idRanges() != null
                && put.name().equals(creation.participant())
                        != put.controls().idRanges().stream().anyMatch(range -> range.containsId(creation.account()));
    }

    /** The workloads list whole shards, after creating all accounts. A cursor needs the same order on every replica. */
    void checkAccountLists(List<Operation> operations, Set<Long> accounts, Sharding sharding) {
        Map<Set<Long>, List<Long>> ordersByContent = new HashMap<>();
        for (Operation read : operations) {
            if (read.getRequest() instanceof ListAccounts request
                    && read.getResponse() instanceof Response.AccountPage page) {
                List<Long> listed =
                        page.accounts().stream().map(Response.Account::id).toList();
                Set<Long> expected = accounts.stream()
                        .filter(id -> sharding.getShard(id) == request.shard()
                                && read.getPrincipal().canAccess(getAccount(id).participantId()))
                        .collect(Collectors.toSet());
                Invariant.VISIBILITY.checkCondition(
                        listed.size() == expected.size()
                                && listed.containsAll(expected)
                                && ordersByContent
                                        .computeIfAbsent(expected, _ -> listed)
                                        .equals(listed),
                        "%s differs from the accounts %s or from their earlier order",
                        read,
                        expected);
            }
        }
    }

    private Response.Account getAccount(long id) {
        return Objects.requireNonNull(observations.findAccount(id));
    }
}
