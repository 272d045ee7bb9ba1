package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SnapshotMemoryTest {
    private static final int ACCOUNT_COUNT = 20_000;
    private static final long HEAP_LIMIT_BYTES = 300_000;

    private final AtomicLong heapBytes = new AtomicLong();
    private final List<MemorySegment> scratchSegments = new ArrayList<>();
    private final PageCopier copier = new PageCopier(
            usedBytes -> {
                heapBytes.set(usedBytes);
                return HEAP_LIMIT_BYTES;
            },
            new ScratchSpace() {
                @Override
                public int getMaxSegmentBytes() {
                    return Long.BYTES << 16;
                }

                @Override
                public MemorySegment allocateSegment(long byteCount) {
                    scratchSegments.add(ScratchSpace.HEAP.allocateSegment(byteCount));
                    return scratchSegments.getLast();
                }
            });
    private final TestReplica replica =
            new TestReplica(new SagaConfig(0, new Sharding(1), 0, Retention.DEFAULT, ScratchSpace.HEAP, copier), true);

    @BeforeEach
    void createAccounts() {
        applyToAllAccounts(id -> new CreateAccount(id, "EUR", null, 1, Limits.NONE));
    }

    @Test
    void limitsTheHeapOfWaitingSnapshotsAndReusesTheScratchSpace() {
        List<Integer> segmentCounts = new ArrayList<>();
        for (String key : List.of("first", "second")) {
            List<byte[]> expectedChunks = listChunks(replica.machine.takeSnapshot());
            Snapshot snapshot = replica.machine.takeSnapshot();

            applyToAllAccounts(id -> new Deposit(id, key, 1));

            assertThat(heapBytes.get()).isBetween(1L, HEAP_LIMIT_BYTES);
            assertThat(listChunks(snapshot)).containsExactlyElementsOf(expectedChunks);
            assertThat(heapBytes.get()).isZero();
            segmentCounts.add(scratchSegments.size());
        }
        assertThat(segmentCounts.getLast()).isPositive().isEqualTo(segmentCounts.getFirst());
    }

    @Test
    void copiesNoPageForADeepAudit() {
        ApplyResult capture = replica.machine.captureCut(Principal.OPERATOR, new GetAudit(true));

        applyToAllAccounts(id -> new Deposit(id, "key", 1));

        assertThat(heapBytes.get()).isZero();
        assertThat(scratchSegments).isEmpty();
        assertThat(((Response.Audit) replica.resolveResult(capture).join()).currencies())
                .containsEntry("EUR", new Response.Audit.Totals(ACCOUNT_COUNT, ACCOUNT_COUNT, 0));
        assertThat(heapBytes.get()).isZero();
    }

    @Test
    @Timeout(30)
    void releasesTheCopiesOfASnapshotThatIsNeverRead() throws InterruptedException {
        abandonSnapshotWithCopies();

        while (heapBytes.get() > 0) {
            System.gc();
            Thread.sleep(10);
        }
    }

    private void abandonSnapshotWithCopies() {
        Snapshot snapshot = replica.machine.takeSnapshot();
        try {
            applyToAllAccounts(id -> new Deposit(id, "key", 1));
            assertThat(heapBytes.get()).isPositive();
        } finally {
            Reference.reachabilityFence(snapshot);
        }
    }

    private void applyToAllAccounts(LongFunction<Request> requestFactory) {
        replica.machine.beginEntry(1_000, 1, 1);
        for (long id = 1; id <= ACCOUNT_COUNT; id++) {
            var _ = replica.machine.applyWrite(Principal.OPERATOR, requestFactory.apply(id), false);
        }
    }

    private static List<byte[]> listChunks(Snapshot snapshot) {
        List<byte[]> chunks = new ArrayList<>();
        snapshot.writeChunks(chunk -> chunks.add(chunk.toByteArray()));
        return chunks;
    }
}
