package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;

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
                call.result()
                        .accounts()
                        .forEach(view -> violations.requireThat(
                                matchesCurrentEntry(history, bounds, call, view),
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

    /**
     * A cut has no sequence, and omits from held what is already credited, so it is matched by value. Its balance can include later credits that
     * were certain. It answers only once those are applied, so every later read must have them.
     */
    private static boolean matchesCurrentEntry(
            History history, SequenceBounds bounds, Call cut, Result.Account account) {
        SequencedCollection<Entry> entries = history.getFinalEntries(account.id())
                .tailMap(bounds.getMinimum(account.id(), cut.startMicros()), true)
                .sequencedValues();
        long maximum = bounds.getMaximum(account.id(), cut.endMicros());
        List<Entry> candidates =
                entries.stream().takeWhile(entry -> entry.sequence() <= maximum).toList();
        Set<Long> laterCreditSums = new HashSet<>(Set.of(0L));
        for (Entry entry : candidates.reversed()) {
            if (laterCreditSums.contains(account.balance() - entry.balance()) && entry.held() >= account.held()) {
                return true;
            }
            Transfer credited = entry.type().equals("credit") ? history.finalTransfers.get(entry.transferId()) : null;
            if (credited != null
                    && mayBeCountedInAdvance(credited, cut)
                    && history.wasAttemptedBy(credited, cut.endMicros())) {
                laterCreditSums.addAll(laterCreditSums.stream()
                        .map(sum -> sum + entry.amount())
                        .toList());
            }
        }
        return false;
    }

    /** A cut counts a leg from the commit of its group, and an irrevocable credit only if it reads the payer too. */
    private static boolean mayBeCountedInAdvance(Transfer credited, Call cut) {
        return credited.groupId() != null
                || (credited.isSettledWithoutReply()
                        && cut.result().accounts().stream().anyMatch(account -> account.id() == credited.payer()));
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
