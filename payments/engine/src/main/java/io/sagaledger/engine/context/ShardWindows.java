package io.sagaledger.engine.context;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.TransferId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The settlement windows as one shard sees them. It stamps new payments with the open window. An earlier window still accepts the payments that
 * were stamped with it, until it is sealed. Before level 5, and on the control shard, there is none and every stamp is 0.
 */
public final class ShardWindows {
    /**
     * A window whose totals can still change.
     *
     * @param startOffset the history offset before which no record has this window
     * @param pendingGroupIds the committed groups that this shard coordinated when the next window opened
     */
    public record UnsealedWindow(long startOffset, PositionTable totals, ArrayDeque<TransferId> pendingGroupIds) {
        private void writeTo(ByteWriter writer) {
            writer.writeVarLong(startOffset);
            writer.writeVarLongs(totals.copyRows());
            writer.writeList(pendingGroupIds, TransferId::writeTo);
        }

        private static UnsealedWindow readFrom(ByteReader reader) {
            long startOffset = reader.readVarLong();
            PositionTable totals = PositionTable.createWithCounts();
            totals.addRows(reader.readVarLongs());
            return new UnsealedWindow(startOffset, totals, new ArrayDeque<>(reader.readList(TransferId::readFrom)));
        }
    }

    private final int ownShard;

    /** From {@code sealedWindow + 1} to the open window. */
    private final List<UnsealedWindow> unsealedWindows = new ArrayList<>();

    private int sealedWindow;

    /** By account shard, its open window when it sent the last message that this shard has applied. */
    private long[] sourceWindows;

    /** By account shard, the last window in which it has no saga or group left. Its credits of that window precede that report. */
    private long[] drainedWindows;

    /** The first window that the present reconciliation can change, or 0. */
    private int firstRecoveredWindow;

    ShardWindows(int ownShard, int shardCount) {
        this.ownShard = ownShard;
        sourceWindows = new long[shardCount];
        drainedWindows = new long[shardCount];
    }

    public int getOpenWindow() {
        return sealedWindow + unsealedWindows.size();
    }

    public int getSealedWindow() {
        return sealedWindow;
    }

    public int getDrainedWindow() {
        return (int) drainedWindows[ownShard];
    }

    public int getFirstRecoveredWindow() {
        return firstRecoveredWindow;
    }

    public void setFirstRecoveredWindow(int window) {
        firstRecoveredWindow = window;
    }

    /** Returns whether a window before the open one is not sealed. */
    public boolean isClosing() {
        return unsealedWindows.size() > 1;
    }

    public List<UnsealedWindow> listUnsealedWindows() {
        return Collections.unmodifiableList(unsealedWindows);
    }

    public UnsealedWindow getUnsealedWindow(int window) {
        return unsealedWindows.get(window - sealedWindow - 1);
    }

    /** Returns the unsealed window that is nearest to {@code stamp}. They differ only after an upgrade or a forced recovery. */
    public int clampStamp(int stamp) {
        return Math.min(getOpenWindow(), Math.max(stamp, sealedWindow + 1));
    }

    /** Returns the window in which {@code sourceShard} sent the message that is being applied. */
    public int getSourceWindow(int sourceShard) {
        return sourceShard == ownShard ? getOpenWindow() : clampStamp((int) sourceWindows[sourceShard]);
    }

    /** Returns the number of rows in the totals of the open window. */
    public int getOpenRowCount() {
        return unsealedWindows.isEmpty()
                ? 0
                : unsealedWindows.getLast().totals().size();
    }

    public void openNextWindow(long startOffset) {
        unsealedWindows.add(new UnsealedWindow(startOffset, PositionTable.createWithCounts(), new ArrayDeque<>()));
    }

    /** Either value can decrease, because a forced recovery can roll {@code shard} back. */
    public void recordProgress(int shard, int openWindow, int drainedWindow) {
        sourceWindows[shard] = openWindow;
        drainedWindows[shard] = drainedWindow;
    }

    /** Returns the last window that every account shard has drained. */
    public int findSealableWindow() {
        return (int) Arrays.stream(drainedWindows).min().orElseThrow();
    }

    /** Removes the first unsealed window. */
    public UnsealedWindow sealNextWindow() {
        sealedWindow++;
        return unsealedWindows.removeFirst();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(sealedWindow);
        writer.writeList(unsealedWindows, UnsealedWindow::writeTo);
        writer.writeVarLongs(sourceWindows);
        writer.writeVarLongs(drainedWindows);
        writer.writeVarLong(firstRecoveredWindow);
    }

    public void restore(ByteReader reader) {
        sealedWindow = reader.readVarInt();
        unsealedWindows.addAll(reader.readList(UnsealedWindow::readFrom));
        sourceWindows = reader.readVarLongs();
        drainedWindows = reader.readVarLongs();
        firstRecoveredWindow = reader.readVarInt();
    }
}
