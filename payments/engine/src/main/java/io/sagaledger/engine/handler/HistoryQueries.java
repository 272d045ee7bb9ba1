package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.history.BalanceScan;
import io.sagaledger.engine.history.EntryRecord;
import io.sagaledger.engine.history.ExportScan;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedBalance;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.GetTransferTerms;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads pages of an export, and the transfers that entries name. It changes no replicated state. */
final class HistoryQueries {
    private final MachineState state;

    HistoryQueries(MachineState state) {
        this.state = state;
    }

    ApplyResult getTransferTerms(Caller caller, GetTransferTerms request) {
        List<TransferTerms> inFlightTerms = new ArrayList<>();
        List<TransferId> otherIds = new ArrayList<>();
        for (TransferId id : request.ids()) {
            Saga saga = state.sagas.findById(id);
            if (saga == null) {
                otherIds.add(id);
            } else {
                inFlightTerms.add(saga.toTerms());
            }
        }
        return caller.readInBulk(
                request.ids().size(),
                history -> new Response.FoundTerms(Stream.concat(
                                inFlightTerms.stream(),
                                otherIds.stream()
                                        .map(id -> TransferRecords.findById(history, id))
                                        .filter(Objects::nonNull)
                                        .map(TransferRecord::toTerms))
                        .toList()));
    }

    ApplyResult exportHistory(Caller caller, ExportHistory request) {
        Settings settings = state.settings.getSettings();
        String name = request.participant();
        Response.Problem refusal =
                name == null ? null : Authorizer.checkParticipant(settings, caller.principal(), name);
        if (refusal != null) {
            return new ApplyResult.Ready(refusal);
        }
        Principal viewer = name == null
                ? caller.principal()
                : new Principal(settings.getParticipant(name).id(), 0);
        // No budget counts the accounts of a balance page, so they are listed only when the read leaves its queue.
        return new ApplyResult.BulkRead(
                caller.principal().participantId(),
                request.content() == ExportHistory.Content.BALANCES
                        ? new ApplyResult.GenerationRead(_ -> readBalances(request, viewer))
                        : readRecords(request, viewer));
    }

    private ApplyResult.Deferred readRecords(ExportHistory request, Principal viewer) {
        var scan = new ExportScan(request, viewer, state.context);
        return new ApplyResult.Deferred(history -> {
            Response.Problem problem = scan.readRecords(history);
            return problem != null
                    ? new ApplyResult.Ready(problem)
                    : finishOnApplyThread(() -> scan.createPage(selectVisibleEntries(scan.getEntries(), viewer)));
        });
    }

    private List<ExportedEntry> selectVisibleEntries(List<EntryRecord> records, Principal viewer) {
        List<ExportedEntry> visible = new ArrayList<>();
        for (EntryRecord record : records) {
            Account account = state.ledger.getAccount(record.account());
            if (viewer.canAccess(account.getParticipantId())) {
                visible.add(new ExportedEntry(
                        record.account(), findParticipantName(account), account.getCurrency(), record.entry()));
            }
        }
        return visible;
    }

    private ApplyResult.Deferred readBalances(ExportHistory request, Principal viewer) {
        List<BalanceScan.CurrentBalance> accounts = new ArrayList<>();
        scanAccounts(
                request,
                viewer,
                request.limit(),
                account -> accounts.add(new BalanceScan.CurrentBalance(
                        new ExportedBalance(
                                account.getId(),
                                findParticipantName(account),
                                account.getCurrency(),
                                account.getSequence(),
                                account.getBalance(),
                                account.getHeld()),
                        account.getLastEntryOffset())));
        KeyHasher hasher = state.context.getKeyHasher();
        return new ApplyResult.Deferred(history -> {
            var scan = new BalanceScan(history, hasher, request);
            int count = scan.addAccounts(accounts);
            return finishOnApplyThread(() -> scan.createPage(viewer, scanAccounts(request, viewer, count, _ -> {})));
        });
    }

    /** Returns the cursor after the first {@code limit} accounts of the page, or null if no account follows. */
    private @Nullable ExportCursor scanAccounts(
            ExportHistory request, Principal viewer, int limit, Consumer<Account> action) {
        ExportCursor cursor = request.cursor();
        int nextIndex = state.ledger.scanAccounts(
                viewer.isOperator() ? Ledger.ALL_PARTICIPANTS : viewer.participantId(),
                cursor == null ? 0 : Math.clamp(cursor.offset() - 1, 0, state.ledger.getAccountCount()),
                limit,
                (account, _) -> action.accept(account));
        return nextIndex < 0
                ? null
                : new ExportCursor(nextIndex + 1L, state.ledger.getAccountCount() + 1L, HistoryReader.UNKNOWN_CHECKSUM);
    }

    private @Nullable String findParticipantName(Account account) {
        Settings.Participant participant =
                state.settings.getSettings().participantsById().get(account.getParticipantId());
        return participant == null ? null : participant.name();
    }

    /** Only the apply thread may read the ledger. */
    private static ApplyResult finishOnApplyThread(Supplier<Response> read) {
        return new ApplyResult.GenerationRead(_ -> new ApplyResult.Ready(read.get()));
    }
}
