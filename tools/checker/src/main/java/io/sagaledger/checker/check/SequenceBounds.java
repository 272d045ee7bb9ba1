package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The entries that each account certainly had, and certainly lacked, at any time. */
final class SequenceBounds {
    private record Posting(long account, Entry entry) {}

    private record Observation(long account, long timeMicros, long sequence) {}

    private final History history;
    private final Map<String, List<Posting>> postingsByTransferId = new HashMap<>();
    private final Map<Long, Long> shownSequencesByAccount = new HashMap<>();
    private final List<Observation> observations = new ArrayList<>();
    private final HighWaterMarks<Long> minimums = new HighWaterMarks<>();

    /** By account and start time, the lowest sequence that a confirmed read with that or a later start has shown. */
    private final Map<Long, NavigableMap<Long, Long>> maximumsByAccount = new HashMap<>();

    SequenceBounds(History history) {
        this.history = history;
        for (long account : history.setup.listAccounts()) {
            history.groupEntriesByTransfer(account)
                    .forEach((id, entries) -> entries.forEach(entry -> postingsByTransferId
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(new Posting(account, entry))));
        }
        history.calls.forEach(this::addResponse);
        history.approvalCalls.stream()
                .filter(call -> call.type().equals("credited"))
                .forEach(notice -> addPostings(notice.transferId(), notice.timeMicros(), _ -> true));
        observations.sort(Comparator.comparingLong(Observation::timeMicros));
        observations.forEach(seen -> minimums.addObservation(seen.account(), seen.timeMicros(), seen.sequence()));
        history.calls.stream()
                .filter(call -> !call.request().allowsStaleResult())
                .sorted(Comparator.comparingLong(Call::startMicros).reversed())
                .forEach(read -> findSequence(read).ifPresent(sequence -> addMaximum(read, sequence)));
    }

    /** Returns the highest sequence of {@code account} that a response or notice showed or implied before {@code timeMicros}. */
    long getMinimum(long account, long timeMicros) {
        return minimums.getMarkBefore(account, timeMicros);
    }

    /** Returns the lowest sequence of {@code account} in the confirmed reads that started after {@code timeMicros}. */
    long getMaximum(long account, long timeMicros) {
        Map.Entry<Long, Long> later = maximumsByAccount
                .getOrDefault(account, Collections.emptyNavigableMap())
                .higherEntry(timeMicros);
        return later == null ? Long.MAX_VALUE : later.getValue();
    }

    private void addMaximum(Call read, long sequence) {
        long account = read.request().account();
        maximumsByAccount
                .computeIfAbsent(account, _ -> new TreeMap<>())
                .merge(read.startMicros(), Math.min(sequence, getMaximum(account, read.startMicros())), Math::min);
    }

    private void addResponse(Call call) {
        findSequence(call).ifPresent(sequence -> addView(call.request().account(), sequence, call.endMicros()));
        for (Transfer transfer : call.result().transfers()) {
            // Each entry of a saga has the name of the step that wrote it.
            addPostings(
                    transfer.id(),
                    call.endMicros(),
                    type -> transfer.hasTerminated() || transfer.findStep(type).isPresent());
        }
    }

    /** A view of an account shows the effects of all earlier entries, so it implies the credit of each settlement and the hold of each credit. */
    private void addView(long account, long sequence, long timeMicros) {
        observations.add(new Observation(account, timeMicros, sequence));
        long shownSequence = shownSequencesByAccount.getOrDefault(account, 0L);
        if (sequence <= shownSequence) {
            return;
        }
        shownSequencesByAccount.put(account, sequence);
        for (Entry entry : history.getFinalEntries(account)
                .subMap(shownSequence, false, sequence, true)
                .values()) {
            if (entry.type().equals("settle")) {
                addPostings(String.valueOf(entry.transferId()), timeMicros, "credit"::equals);
            } else if (entry.type().equals("credit")) {
                addPostings(String.valueOf(entry.transferId()), timeMicros, "hold"::equals);
            }
        }
    }

    private void addPostings(String transferId, long timeMicros, Predicate<String> typeFilter) {
        for (Posting posting : postingsByTransferId.getOrDefault(transferId, List.of())) {
            if (typeFilter.test(posting.entry().type())) {
                observations.add(new Observation(
                        posting.account(), timeMicros, posting.entry().sequence()));
            }
        }
    }

    /** Returns the newest sequence of the account of {@code call}, if the response shows it. */
    static OptionalLong findSequence(Call call) {
        if (!call.hasSucceeded() || call.request().query().containsKey("cursor")) {
            return OptionalLong.empty();
        }
        return switch (call.request().operation()) {
            case GET_ACCOUNT, UPDATE_ACCOUNT ->
                call.result().accounts().stream()
                        .mapToLong(Result.Account::sequence)
                        .findFirst();
            case LIST_ENTRIES ->
                OptionalLong.of(call.result().entries().stream()
                        .mapToLong(Entry::sequence)
                        .max()
                        .orElse(0));
            default -> OptionalLong.empty();
        };
    }
}
