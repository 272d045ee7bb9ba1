package io.sagaledger.engine.saga;

import io.sagaledger.engine.table.UsageCounter;
import io.sagaledger.ledger.table.BlobTable;

/** What the sagas in a {@link SagaTable} use, by the participants that requested them. */
public final class SagaUsage {
    private final UsageCounter sagaCounts = new UsageCounter();
    private final UsageCounter legCounts = new UsageCounter();
    private final UsageCounter detailBytes = new UsageCounter();
    private long allocatedDetailBytes;

    public UsageCounter getSagaCounts() {
        return sagaCounts;
    }

    /** Returns the part of {@link #getSagaCounts} that are legs of groups. */
    public UsageCounter getLegCounts() {
        return legCounts;
    }

    public UsageCounter getDetailBytes() {
        return detailBytes;
    }

    /** Returns the highest total of {@link #getDetailBytes} since the last compaction. Unlike the size of their table, it is replicated. */
    public long getAllocatedDetailBytes() {
        return allocatedDetailBytes;
    }

    void setAllocatedDetailBytes(long byteCount) {
        allocatedDetailBytes = byteCount;
    }

    void countSaga(Saga saga, int sign) {
        sagaCounts.add(saga.getRequesterId(), sign);
        if (saga.getDefinition().isLeg()) {
            legCounts.add(saga.getRequesterId(), sign);
        }
        addDetailBytes(saga, sign * BlobTable.getStoredBytes(saga.getDetailBytes()));
    }

    void addDetailBytes(Saga saga, long byteCount) {
        detailBytes.add(saga.getRequesterId(), byteCount);
        allocatedDetailBytes = Math.max(allocatedDetailBytes, detailBytes.getTotal());
    }
}
