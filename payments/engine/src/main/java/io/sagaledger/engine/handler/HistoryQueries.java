package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.EntryRecord;
import io.sagaledger.engine.history.ExportScan;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.GetTransferTerms;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        return caller.readInBulk(history -> new Response.FoundTerms(Stream.concat(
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
        return new ApplyResult.BulkRead(caller.principal().participantId(), new ApplyResult.Deferred(history -> {
            var scan = new ExportScan(request, viewer);
            Response.Problem problem = scan.readRecords(history);
            // Only the apply thread may read the ledger.
            return problem != null
                    ? new ApplyResult.Ready(problem)
                    : new ApplyResult.GenerationRead(_ ->
                            new ApplyResult.Ready(scan.createPage(selectVisibleEntries(scan.getEntries(), viewer))));
        }));
    }

    private List<ExportedEntry> selectVisibleEntries(List<EntryRecord> records, Principal viewer) {
        Map<Integer, String> namesById = state.settings.getSettings().participants().values().stream()
                .collect(Collectors.toMap(Settings.Participant::id, Settings.Participant::name));
        List<ExportedEntry> visible = new ArrayList<>();
        for (EntryRecord record : records) {
            Account account = state.ledger.getAccount(record.account());
            if (viewer.canAccess(account.getParticipantId())) {

                visible.add(new ExportedEntry(
                        record.account(),
                        namesById.get(account.getParticipantId()),
                        account.getCurrency(),
                        record.entry()));
            }
        }
        return visible;
    }
}
