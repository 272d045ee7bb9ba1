package io.sagaledger.engine.history;

import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.RecordTimeReader;

/** Finds a log time in a shard's history by bisection. It needs no index, because records are appended in the order of their times. */
public final class TimeSearch {
    private static final long PRECISION_BYTES = 16_384;
    private static final long NO_TIME = RecordTimeReader.NO_TIME;

    private TimeSearch() {}

    /** Returns whether it is certain that no record at or after {@code timeMillis} has been deleted. */
    public static boolean isRetainedFrom(HistoryReader history, long timeMillis) {
        return history.getFirstOffset() <= history.findMinOffset(timeMillis)
                || readFirstMillis(history, 0, history.getEndOffset()) < timeMillis;
    }

    /** Returns an offset, not necessarily of a record, shortly before the first record at or after {@code timeMillis}. */
    static long findOffsetBefore(HistoryReader history, long timeMillis) {
        long minOffset = history.findMinOffset(timeMillis);
        long low = minOffset;
        long high = timeMillis <= 0 ? 0 : history.getEndOffset();
        while (high - low > PRECISION_BYTES) {
            long middle = (low + high) >>> 1;
            if (readFirstMillis(history, middle, high) < timeMillis) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low == minOffset ? history.findScanOffset(timeMillis) : low;
    }

    /** Returns the offset of the first retained transfer or entry at or after {@code timeMillis}, or the end of the history. */
    static long findFirstOffset(HistoryReader history, long timeMillis) {
        long[] firstOffset = {history.getEndOffset()};
        if (timeMillis != Long.MAX_VALUE) {
            history.visitRecords(findOffsetBefore(history, timeMillis), (offset, record) -> {
                boolean earlier = getTimeMillis(record) < timeMillis;
                if (!earlier) {
                    firstOffset[0] = offset;
                }
                return earlier;
            });
        }
        return firstOffset[0];
    }

    /** Like {@link #findFirstOffset}, but also includes the preceding records that have no time, such as hold notices. */
    static long findOffsetAfterEarlierRecords(HistoryReader history, long timeMillis) {
        long endOffset = history.getEndOffset();
        long[] firstOffset = {endOffset};
        history.visitRecords(findOffsetBefore(history, timeMillis), (offset, record) -> {
            long recordMillis = getTimeMillis(record);
            boolean earlier = recordMillis != NO_TIME && recordMillis < timeMillis;
            firstOffset[0] = earlier ? endOffset : Math.min(firstOffset[0], offset);
            return earlier || recordMillis == NO_TIME;
        });
        return firstOffset[0];
    }

    /** Returns {@link Long#MAX_VALUE} if no record between the offsets has a time. */
    private static long readFirstMillis(HistoryReader history, long minOffset, long maxOffset) {
        long[] timeMillis = {NO_TIME};
        history.visitRecords(minOffset, (offset, record) -> {
            timeMillis[0] = getTimeMillis(record);
            return timeMillis[0] == NO_TIME && offset < maxOffset;
        });
        return timeMillis[0] == NO_TIME ? Long.MAX_VALUE : timeMillis[0];
    }

    /** Implements {@link RecordTimeReader}. It includes the operator's writes, sealed windows, claims, outcomes of messages and the keys of updates, because a shard may have no other records. */
    public static long readAppendMillis(HistoryRecord record) {
        if (OperatorWriteRecord.isOperatorWrite(record)) {
            return OperatorWriteRecord.readTimeMillis(record);
        }
        if (record.rowType() == ClaimRecord.ROW_TYPE) {
            return ClaimRecord.getTimeMillis(record);
        }
        WindowRecord window = WindowRecord.readIfWindow(record);
        if (window != null) {
            return window.timeMillis();
        }
        MessageOutcomeRecord outcome = MessageOutcomeRecord.readIfOutcome(record);
        if (outcome != null) {
            return outcome.timeMillis();
        }
        UpdateKeyRecord update = UpdateKeyRecord.readIfUpdateKey(record);
        return update != null ? update.timeMillis() : getTimeMillis(record);
    }

    private static long getTimeMillis(HistoryRecord record) {
        if (TransferRecords.isTransfer(record)) {
            return TransferRecords.readTransfer(0, record).getEndMillis();
        }
        EntryRecord entry = EntryRecord.readUnlessSettle(record);
        return entry == null ? NO_TIME : entry.entry().timeMillis();
    }
}
