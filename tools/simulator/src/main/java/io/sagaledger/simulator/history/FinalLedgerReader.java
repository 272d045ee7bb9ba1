package io.sagaledger.simulator.history;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads all events and entries from the replicas of every site, and checks that the sites agree. */
final class FinalLedgerReader {
    private static final int PAGE_SIZE = 64;

    record SiteLedger(List<Response.Transfer> transfers, Map<Long, List<AccountEntry>> entriesByAccount) {}

    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final List<Long> accounts;
    private final List<Integer> shards;

    FinalLedgerReader(SimulatedCluster cluster, RecordingClient client, List<Long> accounts) {
        this.cluster = cluster;
        this.client = client;
        this.accounts = accounts;
        shards = IntStream.range(0, cluster.getTopology().sharding().shardCount())
                .boxed()
                .toList();
    }

    FinalLedger readLedger() {
        SiteLedger ledger = readAllSites();
        return new FinalLedger(ledger.transfers(), ledger.entriesByAccount());
    }

    SiteLedger readAllSites() {
        SiteLedger first = readSite(cluster.getNodes().getFirst());
        for (SimulatedNode node : cluster.getNodes().subList(1, NodeIds.SITE_COUNT)) {
            SiteLedger other = readSite(node);
            Invariant.P1_DURABILITY.checkCondition(
                    other.transfers().equals(first.transfers()),
                    "node=%s has the events %s, expected %s",
                    node,
                    other.transfers(),
                    first.transfers());
            first.entriesByAccount().forEach((account, expected) -> {
                List<AccountEntry> actual = other.entriesByAccount().get(account);
                Invariant.P9_ENTRY_ORDER.checkCondition(
                        expected.equals(actual),
                        "account=%s at node=%s has %s, expected %s",
                        account,
                        node,
                        actual,
                        expected);
            });
        }
        checkSelections(first.transfers());
        return first;
    }

    /** A replica selects the events of a node's streams by their stored columns, and must omit none of a subscribed participant. */
    private void checkSelections(List<Response.Transfer> transfers) {
        List<Integer> participantIds = transfers.stream()
                .flatMap(transfer -> Stream.of(transfer.payerParticipantId(), transfer.payeeParticipantId()))
                .filter(id -> id > 0)
                .distinct()
                .toList();
        for (int id : participantIds) {
            SimulatedNode node = cluster.getNodes().get(id % NodeIds.SITE_COUNT);
            List<Response.Transfer> actual = readEvents(node, EventSubscribers.ofParticipant(id, false));
            List<Response.Transfer> expected = transfers.stream()
                    .filter(transfer -> transfer.payerParticipantId() == id || transfer.payeeParticipantId() == id)
                    .toList();
            Invariant.VALID_RESPONSE.checkCondition(
                    actual.equals(expected),
                    "participantId=%s at node=%s has the events %s, expected %s",
                    id,
                    node,
                    actual,
                    expected);
        }
    }

    private SiteLedger readSite(SimulatedNode node) {
        // A replica that does not serve would pass its reads to another site.
        cluster.awaitServing();
        return new SiteLedger(readEvents(node, null), readEntries(node));
    }

    private List<Response.Transfer> readEvents(SimulatedNode node, @Nullable EventSubscribers subscribers) {
        List<Response.Transfer> transfers = new ArrayList<>();
        List<ListEvents> reads = shards.stream()
                .map(shard -> new ListEvents(shard, 0, PAGE_SIZE, true, false, 0, subscribers))
                .toList();
        readPages(node, reads, Response.EventPage.class, (read, page) -> {
            transfers.addAll(page.transfers());
            return page.nextOffset() == read.offset()
                    ? Optional.empty()
                    : Optional.of(
                            new ListEvents(read.shard(), page.nextOffset(), PAGE_SIZE, true, false, 0, subscribers));
        });
        transfers.sort(Comparator.comparingInt(transfer -> transfer.id().shard()));
        return transfers;
    }

    private Map<Long, List<AccountEntry>> readEntries(SimulatedNode node) {
        Map<Long, List<AccountEntry>> entriesByAccount = new TreeMap<>();
        List<ListEntries> reads = accounts.stream()
                .map(account -> new ListEntries(account, PAGE_SIZE, 0, true))
                .toList();
        readPages(node, reads, Response.EntryPage.class, (read, page) -> {
            entriesByAccount
                    .computeIfAbsent(read.account(), _ -> new ArrayList<>())
                    .addAll(0, page.entries().reversed());
            return page.nextCursor() == 0
                    ? Optional.empty()
                    : Optional.of(new ListEntries(read.account(), PAGE_SIZE, page.nextCursor(), true));
        });
        return entriesByAccount;
    }

    /** Pages through several lists concurrently. {@code onPage} returns the read of a list's next page. */
    private <R extends Request, P extends Response> void readPages(
            SimulatedNode node, List<R> reads, Class<P> pageType, BiFunction<R, P, Optional<R>> onPage) {
        List<P> pages = client.executeAll(node, reads, pageType);
        List<R> nextReads = new ArrayList<>();
        for (int index = 0; index < reads.size(); index++) {
            onPage.apply(reads.get(index), pages.get(index)).ifPresent(nextReads::add);
        }
        if (!nextReads.isEmpty()) {
            readPages(node, nextReads, pageType, onPage);
        }
    }
}
