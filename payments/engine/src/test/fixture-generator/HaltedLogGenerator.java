package io.sagaledger.engine.replay;

import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;
import static io.sagaledger.ledger.Money.MAX_AMOUNT;

import io.sagaledger.model.Limits;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;

/** Writes level3-halted.zip, the log of a shard whose last entry overflows a held amount. It runs only against release 0.3.0. */
final class HaltedLogGenerator {
    public static void main(String[] arguments) throws IOException {
        RecordedCluster cluster = new RecordedCluster(new Random(1));
        for (RecordedShard shard : cluster.shards) {
            shard.startTerm(1);
            shard.builder.addFeatureLevelActivation(FeatureLevel.LEVEL_3);
        }
        List<Long> cycle = List.of(findAccount(0), findAccount(1), findAccount(2));
        cycle.forEach(id -> cluster.submitWrite(Principal.OPERATOR, new CreateAccount(id, "EUR", null, 0, Limits.NONE)));
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.submitWrite(Principal.OPERATOR, new Deposit(cycle.getFirst(), "deposit", MAX_AMOUNT));
            commitEntries(cluster);
        }
        RecordedShard halting = cluster.shards.getFirst();
        halting.delayedSource = 1;
        for (int count = 0; count < 8 * cycle.size(); count++) {
            submitTransfer(cluster, cycle.get(count % 3), cycle.get((count + 1) % 3), MAX_AMOUNT);
            commitEntries(cluster);
        }
        submitTransfer(cluster, cycle.get(0), cycle.get(1), MAX_AMOUNT);
        submitTransfer(cluster, cycle.get(0), cycle.get(1), 1);
        try {
            halting.commitEntry(true);
        } catch (IllegalStateException expected) {
            System.out.println(expected.getMessage());
            try (FileSystem archive = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
                Files.writeString(archive.getPath("shard-0.txt"), halting.transcript);
            }
            return;
        }
        throw new IllegalStateException("the last entry did not halt the shard");
    }

    private static long findAccount(int shard) {
        return LongStream.iterate(1, id -> id + 1).filter(id -> SHARDING.getShard(id) == shard).findFirst().orElseThrow();
    }

    private static void submitTransfer(RecordedCluster cluster, long payer, long payee, long amount) {
        cluster.submitWrite(Principal.OPERATOR, new CreateTransfer(payer, "key" + cluster.requestCount, payee, amount, 10_000, null, false, true));
    }

    private static void commitEntries(RecordedCluster cluster) {
        for (int round = 0; round < 4; round++) {
            cluster.shards.forEach(shard -> shard.commitEntry(true));
        }
    }
}
