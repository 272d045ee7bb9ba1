package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.table.RowMap;

/** The accounts that were created in a shard's latest generations of level 3. One of them can have the id of an account that a recovery lost. */
final class NewAccounts {
    /** Far more than a shard creates before its channels resume. Beyond it, no account is known to be older. */
    private static final int MAX_ACCOUNT_COUNT = 65_536;

    /** A generation that starts within this time of the previous one keeps that one's accounts. */
    private static final long RETENTION_MILLIS = 86_400_000;

    private static final long NOT_RECORDING = Long.MAX_VALUE;
    private static final int GAP_START_MILLIS = 1;
    private static final int COLUMN_COUNT = 2;

    /** By account, the start of the gap that precedes the generation which created it. */
    private RowMap accounts = new RowMap(COLUMN_COUNT);

    private long firstGapStartMillis = NOT_RECORDING;
    private long lastGapStartMillis;
    private long lastGapEndMillis;

    void startGeneration(long gapStartMillis, long gapEndMillis) {
        if (gapStartMillis - lastGapEndMillis > RETENTION_MILLIS) {
            stopRecording();
        }
        firstGapStartMillis = Math.min(firstGapStartMillis, gapStartMillis);
        lastGapStartMillis = gapStartMillis;
        lastGapEndMillis = gapEndMillis;
    }

    void recordCreation(long account) {
        if (accounts.size() == MAX_ACCOUNT_COUNT) {
            stopRecording();
        } else if (firstGapStartMillis != NOT_RECORDING) {
            accounts.findOrInsert(account).set(GAP_START_MILLIS, lastGapStartMillis);
        }
    }

    /** Returns whether the existing {@code account} is known to precede the gap that starts at {@code gapStartMillis}. */
    boolean existedBefore(long account, long gapStartMillis) {
        Row row = accounts.findRow(account);
        return firstGapStartMillis <= gapStartMillis && (row == null || row.get(GAP_START_MILLIS) < gapStartMillis);
    }

    private void stopRecording() {
        accounts = new RowMap(COLUMN_COUNT);
        firstGapStartMillis = NOT_RECORDING;
    }

    SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(
                SnapshotPart.encodeItem(writer -> {
                    writer.writeVarLong(firstGapStartMillis);
                    writer.writeVarLong(lastGapStartMillis);
                    writer.writeVarLong(lastGapEndMillis);
                }),
                accounts.takeSnapshot());
    }

    void restore(ChunkReader chunks) {
        ByteReader reader = chunks.beginItem();
        firstGapStartMillis = reader.readVarLong();
        lastGapStartMillis = reader.readVarLong();
        lastGapEndMillis = reader.readVarLong();
        accounts.restore(chunks);
    }
}
