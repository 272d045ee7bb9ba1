package io.sagaledger.cli.api;

import io.sagaledger.client.Audit;
import io.sagaledger.client.LossPage;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import io.sagaledger.client.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Resolves many losses, and continues past those that are refused. */
final class LossResolver {
    private static final int PAGE_SIZE = 200;

    /** {@code unresolved} has the reason by transfer id. */
    public record Result(int resolved, Map<String, String> unresolved) {
        String formatText() {
            Table table = new Table("UNRESOLVED", "REASON");
            unresolved.forEach((id, reason) -> table.addRow(id, reason));
            return (unresolved.isEmpty() ? "" : table.formatRows() + "\n\n") + "Resolved losses: " + resolved;
        }
    }

    private LossResolver() {}

    static List<Audit.LostTransfer> listAllLosses(SagaledgerClient client) {
        List<Audit.LostTransfer> losses = new ArrayList<>();
        String cursor = null;
        do {
            LossPage page = client.listLosses(PAGE_SIZE, cursor).join();
            losses.addAll(page.losses());
            cursor = page.nextCursor();
        } while (cursor != null);
        return losses;
    }

    /** Resolves {@code selectedIds}, or every listed loss if that is null. */
    static Result resolveLosses(SagaledgerClient client, @Nullable List<String> selectedIds, @Nullable Long account) {
        List<String> ids = selectedIds != null
                ? selectedIds
                : listAllLosses(client).stream().map(Audit.LostTransfer::id).toList();
        Map<String, String> unresolved = new TreeMap<>();
        for (int start = 0; start < ids.size(); start += PAGE_SIZE) {
            Map<String, CompletableFuture<Transfer>> bookings = new TreeMap<>();
            for (String id : ids.subList(start, Math.min(ids.size(), start + PAGE_SIZE))) {
                bookings.put(id, client.resolveLoss(id, account));
            }
            bookings.forEach((id, booking) -> unresolved.compute(id, (_, _) -> awaitFailure(booking)));
        }
        return new Result(ids.size() - unresolved.size(), unresolved);
    }

    /** Returns why {@code booking} did not complete, or null if it did. */
    private static @Nullable String awaitFailure(CompletableFuture<Transfer> booking) {
        try {
            return booking.join().reason();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof SagaledgerException failure && !failure.isOutcomeUnknown()) {
                return String.valueOf(failure.getMessage());
            }
            throw exception;
        }
    }
}
