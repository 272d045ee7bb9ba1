package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Checks that a closure, a suspension and a new credit approval each apply to every credit from their acknowledgement. */
record CreditChecker(
        FinalLedger ledger,
        Versions versions,
        WriteIndex writes,
        AccountRuleChecker accountRules,
        ParticipantChecker participants) {

    /** Locates the credit between the last read that lacks it and the first response that implies it. */
    void checkCredit(Response.Transfer transfer) {
        for (FinalLedger.Posting credit : ledger.getPostings(transfer.id())) {
            if (credit.entry().type() == AccountEntry.Type.CREDIT) {
                checkInterval(
                        transfer,
                        Math.max(writes.getStartTime(transfer), versions.findLastAbsenceTime(credit)),
                        versions.findRevealTime(credit));
            }
        }
    }

    private void checkInterval(Response.Transfer transfer, long startTime, long endTime) {
        long payee = transfer.payee();
        requirePermission(
                mayCreditClosedPayee(transfer)
                        || accountRules.listStatuses(payee, startTime, endTime).stream()
                                .anyMatch(status -> status != AccountStatus.CLOSED),
                transfer,
                "its payee was closed");
        requirePermission(
                transfer.payer() == 0
                        || participants.listStatuses(payee, startTime, endTime).contains(ParticipantStatus.ACTIVE),
                transfer,
                "its payee's participant was suspended");
        requirePermission(
                (transfer.kind() != TransferKind.TRANSFER && transfer.kind() != TransferKind.REFUND)
                        || Observations.hasStep(transfer, Step.Name.PAYEE_APPROVE)
                        || participants.mayOmitCreditApproval(payee, startTime, endTime),
                transfer,
                "it needed the approval of its payee's participant");
    }

    private static void requirePermission(boolean permitted, Response.Transfer transfer, String restriction) {
        Invariant.SETTINGS_ENFORCED.checkCondition(permitted, "%s was credited while %s", transfer, restriction);
    }

    /** Each update increments the account's version, so its views show exactly which entries were written while it was closed. */
    void checkClosedAccounts(List<Operation> operations) {
        record AccountVersion(long account, long version) {}
        Map<AccountVersion, Long> firstClosedSequences = new LinkedHashMap<>();
        Map<AccountVersion, Long> lastSequences = new HashMap<>();
        for (Operation operation : operations) {
            for (Response.Account view : operation.listAccounts()) {
                var version = new AccountVersion(view.id(), view.version());
                lastSequences.merge(version, view.sequence(), Math::max);
                if (view.status() == AccountStatus.CLOSED) {
                    firstClosedSequences.merge(version, view.sequence(), Math::min);
                }
                if (operation.getRequest() instanceof UpdateAccount) {
                    lastSequences.merge(new AccountVersion(view.id(), view.version() - 1), view.sequence(), Math::max);
                }
            }
        }
        firstClosedSequences.forEach((closed, firstSequence) -> LongStream.rangeClosed(
                        firstSequence + 1, lastSequences.getOrDefault(closed, 0L))
                .mapToObj(sequence -> ledger.getEntry(closed.account(), sequence))
                .forEach(entry -> Invariant.SETTINGS_ENFORCED.checkCondition(
                        !isRefusedWhileClosed(entry), "%s was closed, and received %s", closed, entry)));
    }

    private boolean isRefusedWhileClosed(AccountEntry entry) {
        return entry.type() == AccountEntry.Type.DEPOSIT
                || (entry.type() == AccountEntry.Type.CREDIT
                        && !mayCreditClosedPayee(ledger.getTransfer(Objects.requireNonNull(entry.transferId()))));
    }

    /** A leg and a sweep check their payee before their pivot, and credit it even if it has been closed since. */
    private static boolean mayCreditClosedPayee(Response.Transfer transfer) {
        return GroupChecker.isLeg(transfer) || transfer.kind() == TransferKind.FEE_SWEEP;
    }
}
