package io.sagaledger.gateway.operation;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * Finds a transfer's payee in this site before the transfer is submitted. That saves the two commits in which the saga would learn that the
 * payee's participant must be asked. The read costs CPU, so a sender without an approval endpoint, whose transfers can be plain, skips it.
 * Confined to one event loop.
 */
final class PayeeLookup {
    private final SettingsCache settingsCache;
    private long settingsVersion = -1;

    /** Sorted. */
    private int[] senderIds = {};

    PayeeLookup(SettingsCache settingsCache) {
        this.settingsCache = settingsCache;
    }

    /** Submits {@code request}, after the lookup of its payee if that saves commits. */
    void submitRequest(RequestSubmitter client, Principal sender, Request request, Consumer<Response> callback) {
        if (appliesTo(sender, request)) {
            submitWithHint(client, sender, (CreateTransfer) request, callback);
        } else {
            client.submitRequest(sender, request, callback);
        }
    }

    boolean appliesTo(Principal sender, Request request) {
        if (!(request instanceof CreateTransfer transfer)) {
            return false;
        }
        Settings settings = settingsCache.getNewest();
        if (settings.version() != settingsVersion) {
            settingsVersion = settings.version();
            senderIds = selectSenderIds(settings.participantsById().values());
        }
        return !transfer.hold() && Arrays.binarySearch(senderIds, sender.participantId()) >= 0;
    }

    private static int[] selectSenderIds(Collection<Settings.Participant> participants) {
        boolean approvesCredits =
                participants.stream().anyMatch(participant -> participant.approvesRole(ApprovalRole.PAYEE));
        return participants.stream()
                .filter(participant -> approvesCredits && participant.approvesRole(ApprovalRole.PAYER))
                .mapToInt(Settings.Participant::id)
                .toArray();
    }

    /** A failed lookup only costs the two commits. */
    static void submitWithHint(
            RequestSubmitter client, Principal sender, CreateTransfer transfer, Consumer<Response> callback) {
        client.submitRequest(
                sender,
                new FindPayee(transfer.payee()),
                response -> client.submitRequest(
                        sender,
                        response instanceof Response.PayeeHint hint ? transfer.withPayeeHint(hint) : transfer,
                        callback));
    }
}
