package io.sagaledger.simulator.history;

import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks that all legs of a transfer group have its outcome, and that only the failed leg tells the cause. */
record GroupChecker(FinalLedger ledger, WriteIndex writes, ParticipantChecker participants) {
    static boolean isLeg(Response.Transfer transfer) {
        return transfer.attributes().group() != null;
    }

    static GroupMembership getMembership(Response.Transfer leg) {
        return Objects.requireNonNull(leg.attributes().group());
    }

    /** Returns a read that waits for the end of each group with a leg in {@code transfers}. */
    static List<GetTransferGroup> createOutcomeReads(Collection<Response.Transfer> transfers) {
        return transfers.stream()
                .filter(GroupChecker::isLeg)
                .map(leg -> new GetTransferGroup(getMembership(leg).groupId(), true, true))
                .distinct()
                .toList();
    }

    void checkGroups(List<Operation> operations) {
        ledger.getLegsByGroupId().values().forEach(this::checkLegs);
        for (Operation read : operations) {
            if (read.getResponse() instanceof Response.GroupStatus status) {
                checkStatus(read, status);
            }
        }
    }

    private void checkLegs(List<Response.Transfer> legs) {
        var request = (CreateTransferGroup)
                writes.listCreations(legs.getFirst()).getFirst().getRequest();
        Invariant.GROUP_ATOMICITY.checkCondition(
                legs.size() == request.legs().size()
                        && legs.stream()
                                        .map(Response.Transfer::state)
                                        .distinct()
                                        .count()
                                == 1,
                "%s ended with the legs %s",
                request,
                legs);
    }

    private void checkStatus(Operation read, Response.GroupStatus status) {
        List<Response.Transfer> legs =
                status.legIds().stream().map(ledger::getTransfer).toList();
        Invariant.GROUP_ATOMICITY.checkCondition(
                Set.copyOf(legs).equals(Set.copyOf(ledger.getLegsByGroupId().getOrDefault(status.id(), List.of()))),
                "%s lists the wrong legs",
                read);
        for (Response.Transfer leg : legs) {
            Invariant.VISIBILITY.checkCondition(
                    read.getPrincipal().canAccess(leg.payerParticipantId()), "%s reveals the group of %s", read, leg);
            Invariant.GROUP_ATOMICITY.checkCondition(
                    !status.state().isTerminal() || (leg.state() == status.state() && isPermittedReason(leg, status)),
                    "%s contradicts %s",
                    read,
                    leg);
            if (getMembership(leg).legIndex() == status.failedLegIndex()) {
                participants.checkGroupReason(leg, status.reason());
            }
        }
    }

    /** Several legs can fail by themselves, and {@link AccountRuleChecker} checks each of their reasons. */
    private boolean isPermittedReason(Response.Transfer leg, Response.GroupStatus status) {
        if (getMembership(leg).legIndex() != status.failedLegIndex() || leg.reason() == status.reason()) {
            return status.reason() != Reason.GROUP_FAILED;
        }
        // These can fail a group without a refusal by the leg itself.
        return status.reason() == Reason.EXPIRED
                || status.reason() == Reason.PAYER_SUSPENDED
                || status.reason() == Reason.PAYEE_SUSPENDED
                || (status.reason() == Reason.PAYEE_DECLINED && participants.mayHaveAddedCreditApproval(leg))
                || status.reason() == Reason.PAYER_FROZEN
                || status.reason() == Reason.PAYER_CLOSED
                || status.reason() == Reason.CAPACITY_EXCEEDED;
    }
}
