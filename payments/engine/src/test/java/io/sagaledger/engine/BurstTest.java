package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Grows the saga table over several pages and lets it shrink, while holds, replies and a snapshot outlast each burst. */
class BurstTest {
    private static final long OPENING_BALANCE = 1_000_000;
    private static final int BURST_COUNT = 6;

    @Property(tries = 5, shrinking = ShrinkingMode.OFF)
    void keepsReplicasEqualAndConservesMoneyAcrossShrinking(@ForAll Random random) {
        TestCluster cluster = new TestCluster(997);
        cluster.createAccount(PAYER, null, OPENING_BALANCE);
        cluster.createAccount(PAYEE, null, 0);
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        List<TransferId> longHolds = new ArrayList<>();
        int shrinkCount = 0;

        for (int burst = 0; burst < BURST_COUNT; burst++) {
            startBurst(cluster, random, burst, longHolds);
            long peakBytes = cluster.getOwner(0).machine.estimateInFlightBytes();
            List<String> expectedChunks =
                    encodeSnapshot(cluster.getOwner(0).machine.takeSnapshot());
            Snapshot openSnapshot = cluster.getOwner(0).machine.takeSnapshot();
            if (random.nextBoolean()) {
                cluster.deliverAllMessages();
            }
            for (int period = 0; period < 3; period++) {
                cluster.advanceTime(TIMEOUT_MILLIS);
                cluster.expireSagas();
                if (period == 1) {
                    cluster.deliverAllMessages();
                }
            }
            shrinkCount += cluster.getOwner(0).machine.estimateInFlightBytes() < peakBytes ? 1 : 0;
            for (TransferId id : longHolds) {
                if (random.nextBoolean()) {
                    applyWrite(cluster, random.nextBoolean() ? new AcceptHold(id, 0) : new RejectHold(id));
                }
            }
            assertThat(encodeSnapshot(openSnapshot)).isEqualTo(expectedChunks);
            assertThat(cluster.auditTotals()).isEqualTo(OPENING_BALANCE);
        }

        longHolds.forEach(id -> applyWrite(cluster, new RejectHold(id)));
        cluster.deliverAllMessages();
        assertThat(cluster.getAccount(PAYER).held()).isZero();
        assertThat(shrinkCount).isPositive();
    }

    private static void startBurst(TestCluster cluster, Random random, int burst, List<TransferId> longHolds) {
        int sagaCount = random.nextInt(300, 3_000);
        for (int index = 0; index < sagaCount; index++) {
            boolean longHold = random.nextInt(index < 50 ? 10 : 2_000) == 0;
            ApplyResult result = applyWrite(
                    cluster,
                    new CreateTransfer(
                            PAYER,
                            burst + "-" + index,
                            random.nextInt(4) == 0 ? SAME_SHARD_PAYEE : PAYEE,
                            1,
                            longHold ? 100 * TIMEOUT_MILLIS : random.nextLong(1, TIMEOUT_MILLIS),
                            "r".repeat(random.nextInt(100)),
                            longHold || random.nextBoolean(),
                            false));
            if (longHold) {
                longHolds.add(
                        ((Response.Transfer) ResponseCodec.decodeRow(((ApplyResult.ReadyRow) result).response())).id());
            }
            if (random.nextInt(3) == 0) {
                cluster.deliverMessage(random.nextInt(SHARDING.shardCount()));
            }
        }
    }

    /** Omits the key lookup, which scans the whole test history. */
    private static ApplyResult applyWrite(TestCluster cluster, Request write) {
        List<ApplyResult> results = new ArrayList<>();
        cluster.applyEntry(0, replica -> {
            replica.machine.prefetchCommands(List.of(write), List.of());
            results.add(replica.machine.applyWrite(Principal.OPERATOR, write, true));
        });
        return results.getFirst();
    }

    private static List<String> encodeSnapshot(Snapshot snapshot) {
        List<String> chunks = new ArrayList<>();
        snapshot.writeChunks(chunk -> chunks.add(HexFormat.of().formatHex(chunk.toByteArray())));
        return chunks;
    }
}
