package io.sagaledger.simulator.workload;

import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks that every shard can complete a transfer. It has an account of its own in each shard. */
public final class LivenessProbe {
    static final String CURRENCY = "GBP";

    private static final long FIRST_ACCOUNT = 2000;
    private static final long OPENING_BALANCE = 1000;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final RecordingClient client;
    private final List<Long> accounts;
    private int roundCount;

    public LivenessProbe(Sharding sharding, RecordingClient client) {
        this.client = client;
        accounts = IntStream.range(0, sharding.shardCount())
                .mapToObj(shard -> findAccountInShard(sharding, shard, FIRST_ACCOUNT))
                .toList();
    }

    /** Returns the least account id of {@code shard} that is not below {@code minAccount}. */
    public static long findAccountInShard(Sharding sharding, int shard, long minAccount) {
        return LongStream.iterate(minAccount, account -> account + 1)
                .filter(account -> sharding.getShard(account) == shard)
                .findFirst()
                .orElseThrow();
    }

    List<Long> getAccounts() {
        return accounts;
    }

    public void createAccounts(SimulatedNode node) {
        client.executeAll(
                node,
                accounts.stream()
                        .map(account -> new CreateAccount(account, CURRENCY, null, OPENING_BALANCE, Limits.NONE))
                        .toList(),
                Response.Account.class);
    }

    /** Transfers from each shard to the next through {@code node}. Fails unless all complete within 30 s. */
    public void checkProgress(SimulatedNode node) {
        String key = "probe-" + ++roundCount;
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < accounts.size(); index++) {
            requests.add(new CreateTransfer(
                    accounts.get(index),
                    key,
                    accounts.get((index + 1) % accounts.size()),
                    1,
                    TIMEOUT_MILLIS,
                    null,
                    false,
                    true));
        }
        for (Response.Transfer transfer : client.executeAll(node, requests, Response.Transfer.class)) {
            Invariant.LIVENESS.checkCondition(
                    transfer.state() == TransferState.COMPLETED, "%s could have completed", transfer);
        }
    }
}
