package io.sagaledger.simulator.workload;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Looks for a payment's settlement on every route that can reveal it, and reads the payee directly after each answer or notice. */
final class SettlementObservers {
    /** The contents that need no closed window. */
    private static final List<ExportHistory.Content> RANGE_CONTENTS =
            List.of(ExportHistory.Content.TRANSFERS, ExportHistory.Content.ENTRIES, ExportHistory.Content.BALANCES);

    private static final int POLL_COUNT = 3;
    private static final int PAGE_SIZE = 100;
    private static final long EXPORTED_MILLIS = 1_000;

    private final SimulatedCluster cluster;
    private final WorkloadClient client;
    private final SplittableRandom random;
    private final Map<Integer, Long> eventOffsetsByShard = new HashMap<>();

    SettlementObservers(SimulatedCluster cluster, WorkloadClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    /** Polls one route while {@code transfer}, which has just been sent, is likely to settle. */
    void observeTransfer(CreateTransfer transfer) {
        Request poll = createPoll(transfer);
        for (int count = 0; count < POLL_COUNT; count++) {
            client.scheduleRequest(
                    random.nextLong(3 * cluster.getCommitNanos()), Principal.OPERATOR, poll, operation -> {
                        if (poll instanceof ListEvents read
                                && operation.getResponse() instanceof Response.EventPage page) {
                            eventOffsetsByShard.put(read.shard(), page.nextOffset());
                        }
                        readAccount(client.chooseNode(), transfer.payee());
                    });
        }
    }

    private Request createPoll(CreateTransfer transfer) {
        long payer = transfer.account();
        int shard = cluster.getTopology().sharding().getShard(payer);
        boolean confirmed = random.nextBoolean();
        return switch (random.nextInt(11)) {
            case 0 -> new FindTransfer(payer, transfer.key(), confirmed);
            case 1 -> new GetAccount(payer, confirmed);
            case 2 -> new ListEntries(payer, 1, 0, confirmed);
            case 3 -> new ListEvents(shard, eventOffsetsByShard.getOrDefault(shard, 0L), PAGE_SIZE, confirmed, false);
            case 4 -> new ListAccounts(shard, 1, ListAccounts.MAX_PAGE_SIZE, null, true);
            case 5 -> new UpdateAccount(payer, null, null);
            case 6 -> new GetAccounts(new long[] {payer});
            case 7, 8 -> createExport(shard, confirmed);
            case 9 -> new GetPositions(null);
            default -> transfer;
        };
    }

    private Request createExport(int shard, boolean confirmed) {
        ExportHistory.Content content = Randoms.chooseElement(random, RANGE_CONTENTS);
        var range = new TimeRange(cluster.getScheduler().getWallMillis() - EXPORTED_MILLIS, Long.MAX_VALUE);
        return new ExportHistory(shard, content, range, null, 0, PAGE_SIZE, null, confirmed);
    }

    /** Reads the payee of a completed payment, and sometimes both accounts and the transfer at every site. */
    void readEffects(TransferId id, long payer, long payee) {
        if (random.nextInt(8) != 0) {
            readAccount(client.chooseNode(), payee);
            return;
        }
        for (SimulatedNode node : client.listSiteNodes()) {
            readAccount(node, payee);
            readAccount(node, payer);
            client.submitRequest(node, Principal.OPERATOR, new GetTransfer(id, true), _ -> {});
        }
    }

    private void readAccount(SimulatedNode node, long account) {
        client.submitRequest(node, Principal.OPERATOR, new GetAccount(account, true), _ -> {});
    }
}
