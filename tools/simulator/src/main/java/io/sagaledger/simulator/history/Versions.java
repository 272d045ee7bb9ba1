package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far each account, each transfer and the settings had advanced by each logical time, as responses and notices show or imply. */
final class Versions {
    private static final String SETTINGS = "settings";

    /** {@code subject} is an account's id, a transfer's {@link ScopedKey} or {@link #SETTINGS}. Its number never decreases. */
    record Version(Object subject, long number) {}

    /** {@code evidence} is the operation or notice that revealed {@code number}. */
    record Observation(long number, Object evidence) {}

    private final FinalLedger ledger;
    private final Map<Object, NavigableMap<Long, Observation>> observationsBySubject = new HashMap<>();
    private final Map<Long, Long> shownSequencesByAccount = new HashMap<>();

    /** By account and sequence, the start of the last confirmed read that showed it. */
    private final Map<Long, NavigableMap<Long, Long>> lastReadTimesByAccount = new HashMap<>();

    Versions(FinalLedger ledger, List<Operation> operations, List<RecordingClient.Notice> notices) {
        this.ledger = ledger;
        NavigableMap<Long, Runnable> recordersByTime = new TreeMap<>();
        operations.stream()
                .filter(operation -> operation.getResponse() != null)
                .forEach(operation -> recordersByTime.put(operation.getEndTime(), () -> recordResponse(operation)));
        notices.forEach(notice -> recordersByTime.put(notice.time(), () -> recordNotice(notice)));
        recordersByTime.values().forEach(Runnable::run);
    }

    /** Returns the highest version of {@code subject} that was revealed before {@code time}. */
    @Nullable
    Observation findLatest(Object subject, long time) {
        Map.Entry<Long, Observation> latest = getObservations(subject).lowerEntry(time);
        return latest == null ? null : latest.getValue();
    }

    /** Returns the logical time by which {@code posting} existed, or {@link Observations#NEVER}. */
    long findRevealTime(FinalLedger.Posting posting) {
        return getObservations(posting.account()).entrySet().stream()
                .filter(entry -> entry.getValue().number() >= posting.entry().sequence())
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Observations.NEVER);
    }

    /** Returns the start of the last confirmed read that lacks {@code posting}, or 0. */
    long findLastAbsenceTime(FinalLedger.Posting posting) {
        return lastReadTimesByAccount
                .getOrDefault(posting.account(), Collections.emptyNavigableMap())
                .headMap(posting.entry().sequence())
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private NavigableMap<Long, Observation> getObservations(Object subject) {
        return observationsBySubject.computeIfAbsent(subject, _ -> new TreeMap<>());
    }

    private void recordNotice(RecordingClient.Notice notice) {
        Response.Transfer transfer = ledger.getTransfer(notice.transferId());
        Stream.concat(Stream.of(getVersion(transfer)), streamEntryVersions(transfer))
                .forEach(version -> recordVersion(version, notice.time(), notice));
    }

    private void recordResponse(Operation operation) {
        // A cut counts later entries than those of its sequences.
        if (!(operation.getResponse() instanceof Response.Accounts)) {
            for (Version current : listCurrentVersions(operation)) {
                if (current.subject() instanceof Long account) {
                    lastReadTimesByAccount
                            .computeIfAbsent(account, _ -> new TreeMap<>())
                            .merge(current.number(), operation.getStartTime(), Math::max);
                }
            }
        }
        List<Version> revealed = new ArrayList<>();
        for (Version shown : listShownVersions(operation)) {
            revealed.add(shown);
            if (shown.subject() instanceof Long account) {
                streamCounterparts(account, shown.number()).forEach(revealed::add);
            }
        }
        listShownTransfers(operation).stream()
                .flatMap(this::streamEntryVersions)
                .forEach(revealed::add);
        if (operation.getResponse() instanceof Response.Accounts accounts) {
            streamAwaitedVersions(new AccountCut(ledger, accounts)).forEach(revealed::add);
        }
        revealed.forEach(version -> recordVersion(version, operation.getEndTime(), operation));
    }

    private void recordVersion(Version version, long time, Object evidence) {
        Observation latest = findLatest(version.subject(), Long.MAX_VALUE);
        if (latest == null || version.number() > latest.number()) {
            getObservations(version.subject()).put(time, new Observation(version.number(), evidence));
        }
    }

    /** Returns the versions of the response that must be at least those revealed before the request started. */
    List<Version> listCurrentVersions(Operation operation) {
        // AccessChecker decides whether a caller should have found a transfer by its id.
        if (operation.hasError(ErrorCode.TRANSFER_NOT_FOUND) && operation.getRequest() instanceof FindTransfer read) {
            return read.confirmed() ? List.of(new Version(ScopedKey.of(read), -1)) : List.of();
        }
        boolean current = switch (operation.getRequest()) {
            case GetAccounts _, UpdateAccount _, CreateTransfer _, AcceptHold _ -> true;
            case ListEvents _, ExportHistory _ -> false;
            case ListEntries read -> read.confirmed() && read.cursor() == 0;
            default -> operation.isConfirmedRead();
        };
        return current ? listShownVersions(operation) : List.of();
    }

    private List<Version> listShownVersions(Operation operation) {
        return switch (operation.getResponse()) {
            case Response.CurrentSettings(Settings settings) -> List.of(new Version(SETTINGS, settings.version()));
            case Response.SettingsExcerpt(Settings excerpt) -> List.of(new Version(SETTINGS, excerpt.version()));
            case Response.EntryPage page
            when operation.getRequest() instanceof ListEntries read ->
                List.of(new Version(
                        read.account(),
                        page.entries().isEmpty() ? 0 : page.entries().getFirst().sequence()));
            case Response.ExportPage page ->
                Stream.concat(
                                page.entries().stream()
                                        .map(row -> new Version(
                                                row.account(), row.entry().sequence())),
                                page.balances().stream().map(row -> new Version(row.account(), row.sequence())))
                        .toList();
            case null, default ->
                Stream.concat(
                                operation.listAccounts().stream()
                                        .map(account -> new Version(account.id(), account.sequence())),
                                operation.listTransfers().stream().map(Versions::getVersion))
                        .toList();
        };
    }

    private static List<Response.Transfer> listShownTransfers(Operation operation) {
        return operation.getResponse() instanceof Response.ExportPage page
                ? page.listTransfers()
                : operation.listTransfers();
    }

    /**
     * A view of {@code account} at {@code sequence} shows the effects of all earlier entries. So it implies the credit of each settlement,
     * and the hold of each credit. Those of lower sequences that were shown before are omitted.
     */
    private Stream<Version> streamCounterparts(long account, long sequence) {
        long shownSequence = shownSequencesByAccount.getOrDefault(account, 0L);
        shownSequencesByAccount.put(account, Math.max(shownSequence, sequence));
        return LongStream.rangeClosed(shownSequence + 1, sequence)
                .mapToObj(next -> ledger.getEntry(account, next))
                .flatMap(entry -> switch (entry.type()) {
                    case SETTLE -> streamPostings(entry, AccountEntry.Type.CREDIT);
                    case CREDIT -> streamPostings(entry, AccountEntry.Type.HOLD);
                    default -> Stream.empty();
                })
                .map(Versions::getVersion);
    }

    private Stream<FinalLedger.Posting> streamPostings(AccountEntry entry, AccountEntry.Type type) {
        return ledger.getPostings(Objects.requireNonNull(entry.transferId())).stream()
                .filter(posting -> posting.entry().type() == type);
    }

    /** A cut counts a payment of which it includes one side as complete, so it must have waited for the other side. */
    private Stream<Version> streamAwaitedVersions(AccountCut cut) {
        return Stream.concat(
                cut.listInternalTransfers().stream()
                        .filter(transfer -> cut.includesStep(transfer, AccountEntry.Type.CREDIT))
                        .flatMap(this::streamEntryVersions),
                new GroupCut(ledger, cut.getAccounts())
                        .getRequiredPostings().stream().map(Versions::getVersion));
    }

    private Stream<Version> streamEntryVersions(Response.Transfer transfer) {
        return ledger.getPostings(transfer.id()).stream()
                .filter(posting -> transfer.state().isTerminal()
                        || (posting.entry().type() == AccountEntry.Type.HOLD
                                && Observations.hasStep(transfer, Step.Name.HOLD)))
                .map(Versions::getVersion);
    }

    private static Version getVersion(FinalLedger.Posting posting) {
        return new Version(posting.account(), posting.entry().sequence());
    }

    private static Version getVersion(Response.Transfer transfer) {
        // A transfer passes through approving and crediting again once the payee's participant is asked, and a recall
        // after it was held.
        boolean secondPass = transfer.creditApprovalRequested()
                || (transfer.kind() == TransferKind.RECALL && transfer.state() != TransferState.HELD)
                || transfer.state().isTerminal();
        return new Version(
                ScopedKey.of(transfer),
                transfer.state().ordinal() + (secondPass ? (long) TransferState.values().length : 0));
    }
}
