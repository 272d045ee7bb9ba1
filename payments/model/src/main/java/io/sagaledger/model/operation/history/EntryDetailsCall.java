package io.sagaledger.model.operation.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferTerms;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Adds the counterparty, fee and reference to entries, which do not store them, from the shards of their transfers. Those values never
 * change, so a local read suffices unless its replica is behind the entry.
 */
public final class EntryDetailsCall {
    /** Bounds the memory of a page, as objects and as JSON. */
    public static final int MAX_PAGE_BYTES = 1_024_000;

    /** An entry without its reference. */
    private static final int MIN_ENTRY_BYTES = 512;

    /** A UTF-16 code unit in a string, and its escape in JSON. */
    private static final int MAX_CHAR_BYTES = 2 + 6;

    /** An entry whose reference consists of surrogate pairs. */
    public static final int MAX_ENTRY_BYTES =
            MIN_ENTRY_BYTES + CreateTransfer.MAX_REFERENCE_LENGTH * 2 * MAX_CHAR_BYTES;

    /** Bounds the time for which one request occupies a read thread, also if each transfer is in the archive. */
    private static final int MAX_IDS_PER_REQUEST = 16;

    private final RouteCall call;
    private final List<AccountEntry> entries;
    private final IntToLongFunction accountByIndex;
    private final Function<List<AccountEntry>, View> viewFactory;
    private final IntConsumer readShorterPage;
    private final Map<TransferId, TransferTerms> termsById = new HashMap<>();
    private @Nullable Response problem;

    private EntryDetailsCall(
            RouteCall call,
            List<AccountEntry> entries,
            IntToLongFunction accountByIndex,
            Function<List<AccountEntry>, View> viewFactory,
            IntConsumer readShorterPage) {
        this.call = call;
        this.entries = new ArrayList<>(entries);
        this.accountByIndex = accountByIndex;
        this.viewFactory = viewFactory;
        this.readShorterPage = readShorterPage;
    }

    /**
     * Ends {@code call} with the view of the completed entries. Unless {@code confirmed}, an entry stays without details if the local read fails.
     *
     * @param readShorterPage called instead if the entries exceed {@link #MAX_PAGE_BYTES}, with the number of entries that fit
     */
    public static void addDetails(
            RouteCall call,
            List<AccountEntry> entries,
            IntToLongFunction accountByIndex,
            boolean confirmed,
            Function<List<AccountEntry>, View> viewFactory,
            IntConsumer readShorterPage) {
        var details = new EntryDetailsCall(call, entries, accountByIndex, viewFactory, readShorterPage);
        details.copyDetailsOfSettleEntries();
        details.readMissingTerms(
                false, confirmed ? () -> details.readMissingTerms(true, details::endCall) : details::endCall);
    }

    /** A settle entry has its details. If it has the amount of its hold entry, all was captured, and both have the same fee. */
    private void copyDetailsOfSettleEntries() {
        Map<TransferId, AccountEntry> settleEntriesById = new HashMap<>();
        for (AccountEntry entry : entries) {
            if (entry.type() == AccountEntry.Type.SETTLE) {
                settleEntriesById.put(entry.transferId(), entry);
            }
        }
        entries.replaceAll(entry -> {
            AccountEntry settle =
                    entry.type() == AccountEntry.Type.HOLD ? settleEntriesById.get(entry.transferId()) : null;
            AccountEntry.Details details =
                    settle != null && settle.amount() == entry.amount() ? settle.details() : null;
            return details == null ? entry : entry.withDetails(details);
        });
    }

    private void readMissingTerms(boolean confirmed, Runnable onFinished) {
        call.submitRequests(createRequests(confirmed), responses -> {
            for (Response response : responses) {
                if (response instanceof Response.FoundTerms found) {
                    found.terms().forEach(terms -> termsById.put(terms.id(), terms));
                } else if (confirmed) {
                    problem = response;
                }
            }
            applyTerms();
            onFinished.run();
        });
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
        if (problem != null) {
            call.sendView(problem);
            return;
        }
        int pageBytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            pageBytes += estimateBytes(entries.get(index).details());
            if (pageBytes > MAX_PAGE_BYTES) {
                readShorterPage.accept(index);
                return;
            }
        }
        call.sendView(viewFactory.apply(entries));
    }

    private static int estimateBytes(AccountEntry.@Nullable Details details) {
        String reference = details == null ? null : details.reference();
        if (reference == null) {
            return MIN_ENTRY_BYTES;
        }
        boolean plainAscii =
                reference.chars().allMatch(unit -> unit >= ' ' && unit <= '~' && unit != '"' && unit != '\\');
        return MIN_ENTRY_BYTES + reference.length() * (plainAscii ? 2 : MAX_CHAR_BYTES);
    }
}
