package io.sagaledger.engine.history;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.replica.machine.HistoryReader;
import org.jspecify.annotations.Nullable;

/** Finds an account's entries around {@code timeMillis} without following the links from its newest entry. Runs off the apply thread. */
record EntrySeek(HistoryReader history, KeyHasher hasher, int shard, long timeMillis) {
    /** With fewer entries, an account's index takes fewer reads than a bisection of the shard's history. */
    private static final int MIN_BUSY_ENTRY_COUNT = 4 * EntryIndex.INTERVAL;

    private static final int MAX_SCANNED_COUNT = 4_096;

    /** Returns one of the first entries at or after the time, given the account's {@code newest} entry, which is not before it. */
    EntryRecord findLaterEntry(EntryRecord newest) {
        long entryCount = newest.entry().sequence();
        EntryRecord found = entryCount >= MIN_BUSY_ENTRY_COUNT ? scanForEntry(newest.account()) : null;
        if (found == null) {
            found = new EntryIndex(hasher, shard, newest.account())
                    .findOldestEntryFrom(history, timeMillis, entryCount);
        }
        return found == null ? newest : found;
    }

    /** Looks among the shard's first records at or after the time. */
    private @Nullable EntryRecord scanForEntry(long account) {
        long[] entryOffset = {0};
        int[] scannedCount = {0};
        boolean[] paysLastTransfer = {false};
        history.visitRecords(TimeSearch.findFirstOffset(history, timeMillis), (offset, stored) -> {
            EntryRecord record = EntryRecord.readUnlessSettle(stored);
            if (TransferRecords.isTransfer(stored)) {
                paysLastTransfer[0] =
                        TransferRecords.readTransfer(shard, stored).getPayer() == account;
            } else if (record == null
                    ? paysLastTransfer[0] && EntryRecord.hasImpliedHold(stored)
                    : record.account() == account) {
                entryOffset[0] = offset;
            }
            return entryOffset[0] == 0 && ++scannedCount[0] < MAX_SCANNED_COUNT;
        });
        return entryOffset[0] == 0 ? null : EntryRecord.readFrom(history, shard, entryOffset[0]);
    }
}
