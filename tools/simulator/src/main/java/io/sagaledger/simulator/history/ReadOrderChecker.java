package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Checks that a confirmed read reflects everything that any response showed before the read started. */
final class ReadOrderChecker {
    private static final String SETTINGS = "settings";

    /** How far an account, a transfer or the settings have advanced. A number never decreases. */
    private record Version(Object subject, long number) {}

    private record Observation(long number, Operation operation) {}

    private final FinalLedger ledger;
    private final Map<Object, Observation> latestBySubject = new HashMap<>();

    ReadOrderChecker(FinalLedger ledger) {
        this.ledger = ledger;
    }

    /** {@code operations} is in order of submission. */
    void checkOrder(List<Operation> operations) {
        PriorityQueue<Operation> running = new PriorityQueue<>(Comparator.comparingLong(Operation::getEndTime));
        for (Operation operation : operations) {
            while (!running.isEmpty() && running.element().getEndTime() < operation.getStartTime()) {
                recordObservations(running.remove());
            }
            running.add(operation);
            if (operation.isConfirmedRead()) {
                listReadVersions(operation).forEach(version -> checkVersion(operation, version));
            } else if (operation.getResponse() instanceof Response.Accounts(List<Response.Account> accounts)) {
                accounts.forEach(account -> checkVersion(operation, getVersion(account)));
            }
        }
    }

    private void checkVersion(Operation read, Version version) {
        Observation latest = latestBySubject.get(version.subject());
        Invariant.P6_CONFIRMED_READ.checkCondition(
                latest == null || latest.number() <= version.number(), "%s shows %s after %s", read, version, latest);
    }

    private void recordObservations(Operation operation) {
        Stream.concat(listReadVersions(operation).stream(), streamImpliedVersions(operation))
                .forEach(version -> latestBySubject.merge(
                        version.subject(),
                        new Observation(version.number(), operation),
                        (earlier, later) -> later.number() > earlier.number() ? later : earlier));
    }

    /** Returns the exact versions that the response shows. */
    private List<Version> listReadVersions(Operation operation) {
        // AccessChecker decides whether a caller should have found a transfer by its id.
        if (operation.hasError(ErrorCode.TRANSFER_NOT_FOUND) && operation.getRequest() instanceof FindTransfer read) {
            return List.of(new Version(ScopedKey.of(read), -1));
        }
        return switch (operation.getResponse()) {
            case Response.Account account -> List.of(getVersion(account));
            case Response.Accounts(List<Response.Account> accounts) ->
                accounts.stream().map(ReadOrderChecker::getVersion).toList();
            case Response.Transfer transfer -> List.of(getVersion(transfer));
            case Response.HoldPage page ->
                page.holds().stream().map(ReadOrderChecker::getVersion).toList();
            case Response.CurrentSettings(Settings settings) -> List.of(new Version(SETTINGS, settings.version()));
            case Response.SettingsExcerpt(Settings excerpt) -> List.of(new Version(SETTINGS, excerpt.version()));
            case Response.EntryPage page
            when operation.getRequest() instanceof ListEntries read && read.cursor() == 0 ->
                List.of(new Version(
                        read.account(),
                        page.entries().isEmpty() ? 0 : page.entries().getFirst().sequence()));
            case null, default -> List.of();
        };
    }

    /** Returns the account versions that must exist, given the response. */
    private Stream<Version> streamImpliedVersions(Operation operation) {
        if (operation.getResponse() instanceof Response.Accounts accounts) {
            // The read excluded credited amounts from the holds, so it must have waited for their settlement.
            AccountCut cut = new AccountCut(ledger, accounts);
            return Stream.concat(
                    cut.listInternalTransfers().stream()
                            .filter(transfer -> cut.includesStep(transfer, AccountEntry.Type.CREDIT))
                            .flatMap(this::streamEntryVersions),
                    new GroupCut(ledger, cut.getAccounts())
                            .getRequiredPostings().stream()
                                    .map(posting -> new Version(
                                            posting.account(), posting.entry().sequence())));
        }
        return operation.getResponse() instanceof Response.Transfer transfer
                ? streamEntryVersions(transfer)
                : Stream.empty();
    }

    private Stream<Version> streamEntryVersions(Response.Transfer transfer) {
        return ledger.getPostings(transfer.id()).stream()
                .filter(posting ->
                        transfer.state().isTerminal() || posting.entry().type() == AccountEntry.Type.HOLD)
                .map(posting -> new Version(posting.account(), posting.entry().sequence()));
    }

    private static Version getVersion(Response.Transfer transfer) {
        // A transfer passes through approving and crediting again once the payee's participant is asked.
        boolean secondPass =
                transfer.creditApprovalRequested() || transfer.state().isTerminal();
        return new Version(
                ScopedKey.of(transfer),
                transfer.state().ordinal() + (secondPass ? (long) TransferState.values().length : 0));
    }

    private static Version getVersion(Response.Account account) {
        return new Version(account.id(), account.sequence());
    }
}
