package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P6: a confirmed read or a decline is at least as new as every response or notice, from any site, that arrived before it started. */
final class ConfirmedReadCheck implements Check {
    @Override
    public String getName() {
        return "P6 confirmed reads are current";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        List<Call> confirmedCalls = history.calls.stream()
                .filter(call -> call.request().authorized() && !call.request().allowsStaleResult())
                .toList();
        checkTransferReads(history, confirmedCalls, violations);
        var bounds = new SequenceBounds(history);
        for (Call call : confirmedCalls) {
            long account = call.request().account();
            long minimum = bounds.getMinimum(account, call.startMicros());
            SequenceBounds.findSequence(call)
                    .ifPresent(sequence -> violations.requireThat(
                            sequence >= minimum,
                            "an account's sequence is below an acknowledged one",
                            call,
                            account,
                            sequence,
                            minimum));
            if (call.request().operation() == Operation.GET_ACCOUNTS) {
                Map<Long, Long> amountsInTransit = sumAmountsInTransit(history, bounds, call);
                call.result()
                        .accounts()
                        .forEach(view -> violations.requireThat(
                                matchesCurrentEntry(
                                        history, bounds, call, view, amountsInTransit.getOrDefault(view.id(), 0L)),
                                "a cut matches no current entry",
                                call,
                                view));
            }
        }
        for (Transfer transfer : history.finalTransfers.values()) {
            if ("insufficient_funds".equals(transfer.reason())) {
                violations.requireThat(
                        mayHaveLackedFunds(history, bounds, transfer),
                        "a decline misses an acknowledged credit",
                        transfer);
            }
        }
    }

    /** Returns the entries of {@code account} that no response implied before {@code cut}, or the last that one did, and that it can include. */
    private static List<Entry> listCandidateEntries(History history, SequenceBounds bounds, Call cut, long account) {
        long maximum = bounds.getMaximum(account, cut.endMicros());
        return history
                .getFinalEntries(account)
                .tailMap(bounds.getMinimum(account, cut.startMicros()), true)
                .values()
                .stream()
                .takeWhile(entry -> entry.sequence() <= maximum)
                .toList();
    }

    /** Returns, by payer, the greatest sum of the irrevocable credits to the accounts of {@code cut} that can have been in their channels. */
    private static Map<Long, Long> sumAmountsInTransit(History history, SequenceBounds bounds, Call cut) {
        Map<Long, Long> amountsByPayer = new HashMap<>();
        for (Result.Account payee : cut.result().accounts()) {
            long minimum = bounds.getMinimum(payee.id(), cut.startMicros());
            for (Entry entry : listCandidateEntries(history, bounds, cut, payee.id())) {
                Transfer credited = findConcurrentCredit(history, cut, entry);
                if (credited != null && entry.sequence() > minimum && credited.isSettledWithoutReply()) {
                    amountsByPayer.merge(credited.payer(), entry.amount(), Long::sum);
                }
            }
        }
        return amountsByPayer;
    }

    /** Returns the transfer of {@code entry} if that is a credit which was requested before the end of {@code cut}. */
    private static @Nullable Transfer findConcurrentCredit(History history, Call cut, Entry entry) {
        Transfer credited = entry.type().equals("credit") ? history.finalTransfers.get(entry.transferId()) : null;
        return credited != null && history.wasAttemptedBy(credited, cut.endMicros()) ? credited : null;
    }

    /**
     * A cut has no sequence, so it is matched by value. Its balance is that of an entry, plus only the later legs of committed groups. It answers
     * once those are applied, so every later read must have them. Its held amount omits what is credited, and adds what is in transit.
     */
    private static boolean matchesCurrentEntry(
            History history, SequenceBounds bounds, Call cut, Result.Account account, long maxAmountInTransit) {
        Set<Long> laterCreditSums = new HashSet<>(Set.of(0L));
        for (Entry entry :
                listCandidateEntries(history, bounds, cut, account.id()).reversed()) {
            if (laterCreditSums.contains(account.balance() - entry.balance())
                    && entry.held() + maxAmountInTransit >= account.held()) {
                return true;
            }
            Transfer credited = findConcurrentCredit(history, cut, entry);
            if (credited != null && credited.groupId() != null) {
                laterCreditSums.addAll(laterCreditSums.stream()
                        .map(sum -> sum + entry.amount())
                        .toList());
            }
        }
        return false;
    }

    /** Returns whether the balance was too low at any entry from the newest that was acknowledged before the first attempt until the decline. */
    private static boolean mayHaveLackedFunds(History history, SequenceBounds bounds, Transfer declined) {
        long payer = declined.payer();
        long requiredBalance =
                declined.amount() + history.setup.getGroup(payer).computeFee(declined, declined.amount());
        long declineMicros = declined.steps().getLast().parseTimeMicros();
        return history
                .getFinalEntries(payer)
                .tailMap(
                        bounds.getMinimum(
                                payer, history.findFirstAttemptMicros(declined).orElse(0)),
                        true)
                .values()
                .stream()
                .takeWhile(entry -> Micros.parse(entry.time()) <= declineMicros)
                .anyMatch(entry -> entry.balance() < requiredBalance);
    }

    private static void checkTransferReads(History history, List<Call> confirmedCalls, Violations violations) {
        HighWaterMarks<String> versionsById = new HighWaterMarks<>();
        HighWaterMarks<ScopedKey> versionsByKey = new HighWaterMarks<>();
        history.forEachObservation((call, transfer) -> {
            versionsById.addObservation(transfer.id(), call.endMicros(), getVersion(transfer));
            versionsByKey.addObservation(transfer.toScopedKey(), call.endMicros(), getVersion(transfer));
        });
        for (Call call : confirmedCalls) {
            long minimum = switch (call.request().operation()) {
                case GET_TRANSFER, ACCEPT, REJECT, VOID, VERDICT ->
                    versionsById.getMarkBefore(call.request().transferId(), call.startMicros());
                // A retry must return the current state of its transfer.
                case FIND_TRANSFER, TRANSFER, HOLD, TRANSFER_GROUP, REFUND, DEPOSIT, WITHDRAWAL, FEE_SWEEP ->
                    versionsByKey.getMarkBefore(call.request().toScopedKey(), call.startMicros());
                default -> 0;
            };
            // VisibilityCheck decides whether a caller should have found a transfer by its id.
            boolean notFound = call.status() == 404 && call.request().operation() != Operation.GET_TRANSFER;
            if (minimum > 0 && (call.hasSucceeded() || notFound)) {
                violations.requireThat(
                        call.result().transfers().stream().anyMatch(transfer -> getVersion(transfer) >= minimum),
                        "a read misses an acknowledged transfer or step",
                        call,
                        call.request(),
                        call.result());
            }
        }
    }

    private static long getVersion(Transfer transfer) {
        return 1L + transfer.steps().size();
    }
}
