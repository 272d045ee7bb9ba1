package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.Set;

/** P6: a confirmed read is at least as new as every response, from any site, that arrived before it started. */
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
        for (long account : history.setup.listAccounts()) {
            HighWaterMarks<Long> sequences = collectSequences(history, account);
            for (Call call : confirmedCalls) {
                if (call.request().account() != account && call.request().operation() != Operation.GET_ACCOUNTS) {
                    continue;
                }
                long minimum = sequences.getMarkBefore(account, call.startMicros());
                findSequence(call, account)
                        .ifPresent(sequence -> violations.requireThat(
                                sequence >= minimum,
                                "an account's sequence is below an acknowledged one",
                                call,
                                account,
                                sequence,
                                minimum));
                if (call.request().operation() == Operation.GET_ACCOUNTS) {
                    checkCut(
                            history,
                            call,
                            account,
                            history.getFinalEntries(account)
                                    .tailMap(minimum, true)
                                    .sequencedValues(),
                            violations);
                }
            }
        }
    }

    /** A cut has no sequence, and omits from held what is already credited, so it is matched by value. */
    private static void checkCut(
            History history, Call call, long accountId, SequencedCollection<Entry> candidates, Violations violations) {
        for (Result.Account account : call.result().accounts()) {
            if (account.id() == accountId) {
                violations.requireThat(
                        matchesAnyEntry(history, call, account, candidates),
                        "a cut matches no current entry",
                        call,
                        account);
            }
        }
    }

    /** The balance can include later credits of groups that had started, which the cut counts from their commit. */
    private static boolean matchesAnyEntry(
            History history, Call cut, Result.Account account, SequencedCollection<Entry> entries) {
        // Most cuts equal one of the first entries, which the search below would reach last.
        if (entries.stream()
                .anyMatch(entry -> entry.balance() == account.balance() && entry.held() >= account.held())) {
            return true;
        }
        Set<Long> laterCreditSums = new HashSet<>(Set.of(0L));
        for (Entry entry : entries.reversed()) {
            if (laterCreditSums.contains(account.balance() - entry.balance()) && entry.held() >= account.held()) {
                return true;
            }
            Transfer credited = entry.type().equals("credit") ? history.finalTransfers.get(entry.transferId()) : null;
            if (credited != null && credited.groupId() != null && history.wasAttemptedBy(credited, cut.endMicros())) {
                laterCreditSums.addAll(laterCreditSums.stream()
                        .map(sum -> sum + entry.amount())
                        .toList());
            }
        }
        return false;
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

    private static HighWaterMarks<Long> collectSequences(History history, long account) {
        HighWaterMarks<Long> sequences = new HighWaterMarks<>();
        Map<String, List<Entry>> entries = history.groupEntriesByTransfer(account);
        for (Call call : history.calls) {
            findSequence(call, account)
                    .ifPresent(sequence -> sequences.addObservation(account, call.endMicros(), sequence));
            for (Transfer transfer : call.result().transfers()) {
                for (Entry entry : entries.getOrDefault(transfer.id(), List.of())) {
                    // Each entry of a saga has the name of the step that wrote it.
                    if (transfer.hasTerminated()
                            || transfer.findStep(entry.type()).isPresent()) {
                        sequences.addObservation(account, call.endMicros(), entry.sequence());
                    }
                }
            }
        }
        return sequences;
    }

    /** Returns the newest sequence of {@code account}, if {@code call} shows it. */
    private static Optional<Long> findSequence(Call call, long account) {
        if (!call.hasSucceeded()
                || call.request().account() != account
                || call.request().query().containsKey("cursor")) {
            return Optional.empty();
        }
        return switch (call.request().operation()) {
            case GET_ACCOUNT -> Optional.of(call.result().accounts().getFirst().sequence());
            case LIST_ENTRIES ->
                Optional.of(call.result().entries().stream()
                        .mapToLong(Entry::sequence)
                        .max()
                        .orElse(0));
            default -> Optional.empty();
        };
    }
}
