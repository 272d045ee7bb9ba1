package io.sagaledger.gateway.operation;

import io.sagaledger.codec.RecordTable;
import io.sagaledger.gateway.RowChannel;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.Sharding;

/**
 * Finds a transfer's payee in this site before the transfer is submitted. That saves the two commits in which the saga would learn that the
 * payee's participant must be asked. The read has the negated request id of its transfer. Confined to one event loop.
 */
final class PayeeLookup {
    private final SettingsCache settingsCache;
    private final Sharding sharding;
    private final RowChannel channel;
    private final RecordTable waitingTransfers = new RecordTable(0, RequestRow.CAPACITY);
    private final RequestRow workingRow = new RequestRow();

    private long settingsVersion = -1;
    private boolean hasCreditApprovals;

    PayeeLookup(SettingsCache settingsCache, Sharding sharding, RowChannel channel) {
        this.settingsCache = settingsCache;
        this.sharding = sharding;
        this.channel = channel;
    }

    static boolean isLookup(long requestId) {
        return requestId < 0;
    }

    /** Starts the lookup and returns true, unless it cannot save a commit. {@code request} is the body of {@code row}. */
    boolean tryStartLookup(RowOperation request, RequestRow row, long requestId) {
        if (!(request instanceof CreateTransfer transfer) || transfer.hold() || !hasCreditApprovals()) {
            return false;
        }
        waitingTransfers.storeRecord(waitingTransfers.addId(requestId), row);
        var lookup = new FindPayee(transfer.payee());
        lookup.copyTo(workingRow);
        workingRow.setEnvelope(row.getPrincipal(), lookup, lookup.getShard(sharding));
        channel.submitRow(workingRow, -requestId);
        return true;
    }

    private boolean hasCreditApprovals() {
        Settings settings = settingsCache.getNewest();
        if (settings.version() != settingsVersion) {
            settingsVersion = settings.version();
            hasCreditApprovals = settings.participantsById().values().stream()
                    .anyMatch(participant -> participant.approvesRole(ApprovalRole.PAYEE));
        }
        return hasCreditApprovals;
    }

    /** Submits the transfer of the lookup {@code lookupId}. A failed lookup passes no hint, which only costs the two commits. */
    void submitTransfer(long lookupId, Response.Attestation hint) {
        int slot = waitingTransfers.findSlot(-lookupId);
        waitingTransfers.loadRecord(slot, workingRow);
        waitingTransfers.removeSlot(slot);
        CreateTransfer.addAttestation(
                workingRow,
                hint.isPresent() ? Response.Attestation.ofHint(hint.participantId(), hint.currencyNumber()) : hint);
        channel.submitRow(workingRow, -lookupId);
    }
}
