package io.sagaledger.model.operation.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Adds the counterparty, fee and reference to entries, which do not store them, from the shards of their transfers. Those values never
 * change, so a local read suffices unless its replica is behind the entry.
 */
public final class EntryDetailsCall {
    /** Bounds the time for which one request occupies a read thread, also if each transfer is in the archive. */
    private static final int MAX_IDS_PER_REQUEST = 16;

    private final RouteCall call;
    private final List<AccountEntry> entries;
    private final IntToLongFunction accountByIndex;
    private final Function<List<AccountEntry>, View> viewFactory;
    private final Map<TransferId, TransferTerms> termsById = new HashMap<>();
    private int pendingReplyCount;
    private @Nullable Response problem;

    private EntryDetailsCall(
            RouteCall call,
            List<AccountEntry> entries,
            IntToLongFunction accountByIndex,
            Function<List<AccountEntry>, View> viewFactory) {
        this.call = call;
        this.entries = new ArrayList<>(entries);
        this.accountByIndex = accountByIndex;
        this.viewFactory = viewFactory;
    }

    /** Ends {@code call} with the view of the completed entries. Unless {@code confirmed}, an entry stays without details if the local read fails. */
    public static void addDetails(
            RouteCall call,
            List<AccountEntry> entries,
            IntToLongFunction accountByIndex,
            boolean confirmed,
            Function<List<AccountEntry>, View> viewFactory) {
        var details = new EntryDetailsCall(call, entries, accountByIndex, viewFactory);
        details.readMissingTerms(
                false, confirmed ? () -> details.readMissingTerms(true, details::endCall) : details::endCall);
    }

    private void readMissingTerms(boolean confirmed, Runnable onFinished) {
        List<GetTransferTerms> requests = createRequests(confirmed);
        pendingReplyCount = requests.size();
        if (requests.isEmpty()) {
            onFinished.run();
        }
        for (GetTransferTerms request : requests) {
            call.submitRequest(call.getPrincipal(), request, response -> {
                if (response instanceof Response.FoundTerms found) {
                    found.terms().forEach(terms -> termsById.put(terms.id(), terms));
                } else if (confirmed) {
                    problem = response;
                }
                if (--pendingReplyCount == 0) {
                    applyTerms();
                    onFinished.run();
                }
            });
        }
    }

    private List<GetTransferTerms> createRequests(boolean confirmed) {
        Map<Integer, Set<TransferId>> idsByShard = new TreeMap<>();
        for (AccountEntry entry : entries) {
            TransferId id = entry.transferId();
            if (id != null && entry.details() == null) {
                idsByShard
                        .computeIfAbsent(id.shard(), _ -> new LinkedHashSet<>())
                        .add(id);
            }
        }
        return idsByShard.values().stream()
                .flatMap(ids -> ids.stream().gather(Gatherers.windowFixed(MAX_IDS_PER_REQUEST)))
                .map(ids -> new GetTransferTerms(ids.getFirst().shard(), ids, confirmed))
                .toList();
    }

    private void applyTerms() {
        for (int index = 0; index < entries.size(); index++) {
            AccountEntry entry = entries.get(index);
            TransferTerms terms = entry.details() == null ? termsById.get(entry.transferId()) : null;
            if (terms != null) {
                entries.set(index, terms.addDetails(accountByIndex.applyAsLong(index), entry));
            }
        }
    }

    private void endCall() {
        call.sendView(problem != null ? problem : viewFactory.apply(entries));
    }
}
