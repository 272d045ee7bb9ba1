package io.sagaledger.engine.saga;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import java.util.Objects;

/** Maps a key hash to the slots of the in-flight sagas that may have it. Colliding sagas are chained through their rows. */
final class SagaKeyIndex {
    private static final int FIRST_SLOT = 1;

    /** Few pages, so that their array headers stay in the CPU cache. */
    private static final int PAGE_COUNT = 8;

    private final RowMap chains = new RowMap(2, PAGE_COUNT);
    private final SlotTable sagas;

    SagaKeyIndex(SlotTable sagas) {
        this.sagas = sagas;
    }

    int getFirstSlot(long keyHash) {
        Row chain = chains.findRow(toNonZeroKey(keyHash));
        return chain == null ? SlotTable.NO_SLOT : chain.getInt(FIRST_SLOT);
    }

    long prefetchChains(LongArrayList keyHashes) {
        LongArrayList keys = new LongArrayList(keyHashes.size());
        for (int index = 0; index < keyHashes.size(); index++) {
            keys.add(toNonZeroKey(keyHashes.get(index)));
        }
        return chains.prefetchRows(keys);
    }

    int getNextSlot(int slot) {
        return sagas.get(slot).getInt(SagaRow.NEXT_WITH_KEY_HASH);
    }

    void add(long keyHash, int slot) {
        Row chain = chains.findOrInsert(toNonZeroKey(keyHash));
        sagas.get(slot).set(SagaRow.NEXT_WITH_KEY_HASH, chain.get(FIRST_SLOT));
        chain.set(FIRST_SLOT, slot);
    }

    void remove(long keyHash, int slot) {
        Row chain = Objects.requireNonNull(chains.findRow(toNonZeroKey(keyHash)));
        int nextSlot = getNextSlot(slot);
        int previousSlot = chain.getInt(FIRST_SLOT);
        if (previousSlot != slot) {
            while (getNextSlot(previousSlot) != slot) {
                previousSlot = getNextSlot(previousSlot);
            }
            sagas.get(previousSlot).set(SagaRow.NEXT_WITH_KEY_HASH, nextSlot);
        } else if (nextSlot == SlotTable.NO_SLOT) {
            chains.remove(toNonZeroKey(keyHash));
        } else {
            chain.set(FIRST_SLOT, nextSlot);
        }
    }

    SnapshotPart takeSnapshot() {
        return chains.takeSnapshot();
    }

    void restore(ChunkReader chunks) {
        chains.restore(chunks);
    }

    private static long toNonZeroKey(long keyHash) {
        return keyHash | 1;
    }
}
