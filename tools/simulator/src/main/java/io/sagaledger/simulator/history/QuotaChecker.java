package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Checks that a participant never has more open sagas, over all shards, than a quota that was set before its first one. */
final class QuotaChecker {
    private final FinalLedger ledger;
    private final Observations observations;
    private final WriteIndex writes;

    QuotaChecker(FinalLedger ledger, Observations observations, WriteIndex writes) {
        this.ledger = ledger;
        this.observations = observations;
        this.writes = writes;
    }

    void checkQuotas(List<Operation> operations) {
        Map<Integer, Long> quotasByParticipantId = new TreeMap<>();
        for (Operation operation : operations) {
            if (operation.getRequest() instanceof PutParticipant request
                    && operation.getResponse() instanceof Response.SettingsExcerpt(Settings excerpt)) {
                Settings.Participant participant = excerpt.getParticipant(request.name());
                if (participant.quotas().openSagas() != Quotas.UNLIMITED) {
                    quotasByParticipantId.put(
                            participant.id(), participant.quotas().openSagas());
                }
            }
            if (operation.hasError(ErrorCode.QUOTA_EXCEEDED)) {
                Invariant.SETTINGS_ENFORCED.checkCondition(
                        listRequestingAccounts(operation.getRequest()).stream()
                                .anyMatch(payer -> quotasByParticipantId.containsKey(getParticipantId(payer))),
                        "no quota applies to %s",
                        operation);
            }
        }
        Map<TransferId, Long> lastOpenTimes = collectLastOpenTimes(operations);
        quotasByParticipantId.forEach((participantId, quota) -> checkQuota(participantId, quota, lastOpenTimes));
    }

    /** Returns, for each saga, the latest logical time at which it cannot have ended yet. */
    private Map<TransferId, Long> collectLastOpenTimes(List<Operation> operations) {
        Map<TransferId, Long> times = new HashMap<>();
        for (Operation operation : operations) {
            // A hold notice shows a past state.
            if (operation.isWrite()
                    || (operation.isConfirmedRead() && !(operation.getResponse() instanceof Response.EventPage))) {
                operation.listTransfers().stream()
                        .filter(transfer -> !transfer.state().isTerminal())
                        .forEach(transfer -> times.merge(transfer.id(), operation.getStartTime(), Math::max));
            }
        }
        ledger.getTransfers().stream()
                .filter(Observations::isDecided)
                .forEach(hold -> times.merge(hold.id(), writes.findFirstDecisionTime(hold), Math::max));
        return times;
    }

    private void checkQuota(int participantId, long quota, Map<TransferId, Long> lastOpenTimes) {
        NavigableMap<Long, Integer> countChanges = new TreeMap<>();
        for (Response.Transfer saga : ledger.getTransfers()) {
            long startTime = writes.getCreationDeadline(saga);
            long endTime = lastOpenTimes.getOrDefault(saga.id(), 0L);
            if (startTime < endTime
                    && saga.payer() != 0
                    && getParticipantId(saga.kind() == TransferKind.RECALL ? saga.payee() : saga.payer())
                            == participantId) {

                countChanges.merge(startTime, 1, Integer::sum);
                countChanges.merge(endTime, -1, Integer::sum);
            }
        }
        int openCount = 0;
        for (Map.Entry<Long, Integer> change : countChanges.entrySet()) {
            openCount += change.getValue();
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    openCount <= quota,
                    "participantId=%s has %s open sagas at time=%s, above quota=%s",
                    participantId,
                    openCount,
                    change.getKey(),
                    quota);
        }
    }

    private int getParticipantId(long account) {
        return Objects.requireNonNull(observations.findAccount(account)).participantId();
    }

    private static List<Long> listRequestingAccounts(Request request) {
        return switch (request) {
            case CreateRecall recall -> List.of(recall.payee());
            case Request.Payment payment -> List.of(payment.account());
            case CreateTransferGroup group ->
                group.legs().stream().map(GroupLeg::payer).toList();
            default -> List.of();
        };
    }
}
