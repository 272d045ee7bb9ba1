package io.sagaledger.engine.table;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Message;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.replica.machine.Effect;
import java.util.Arrays;
import java.util.BitSet;

/** The control shard's list of all settlement windows. A window is closed once every account shard has sealed it. */
public final class WindowRegistry {
    /** The keys of settings are negative versions, which are far above this. */
    private static final long FIRST_WAIT_KEY = Long.MIN_VALUE / 2 - (1L << 40);

    private final MachineContext context;

    /** Both are indexed by the window minus 1. */
    private final LongArrayList openedMillis = new LongArrayList();

    private final LongArrayList closedMillis = new LongArrayList();
    private final BitSet recoveredWindows = new BitSet();

    /** By account shard, the last window that it has sealed. */
    private long[] sealedWindows;

    public WindowRegistry(MachineContext context) {
        this.context = context;
        sealedWindows = new long[context.getSharding().shardCount()];
    }

    /** Returns the key on which a request waits until {@code window} is closed. */
    public static long getWaitKey(int window) {
        return FIRST_WAIT_KEY + window;
    }

    /** Returns 0 before level 5, and on an account shard. */
    public int getOpenWindow() {
        return openedMillis.size();
    }

    public int getClosedWindow() {
        return closedMillis.size();
    }

    public SettlementWindow describeWindow(int window) {
        return new SettlementWindow(
                window,
                openedMillis.get(window - 1),
                window < getOpenWindow() ? openedMillis.get(window) : 0,
                window <= getClosedWindow() ? closedMillis.get(window - 1) : 0,
                recoveredWindows.get(window));
    }

    /** Returns the cutoff of the oldest window that is closing, or 0. */
    public long getClosingSinceMillis() {
        return getClosedWindow() + 1 < getOpenWindow() ? openedMillis.get(getClosedWindow() + 1) : 0;
    }

    public void openFirstWindow() {
        openedMillis.add(context.getTimeMillis());
    }

    /** Starts to close the open window. */
    public void openNextWindow() {
        openedMillis.add(context.getTimeMillis());
        context.broadcastMessage(createProgress());
    }

    /** Opens and marks the windows through {@code lastWindow}, whose ids were used before a restore or a forced recovery. */
    public void openLostWindows(int lastWindow) {
        recoveredWindows.set(getOpenWindow(), lastWindow + 1);
        while (getOpenWindow() < lastWindow) {
            openedMillis.add(context.getTimeMillis());
        }
    }

    public Message.WindowProgress createProgress() {
        return new Message.WindowProgress(getOpenWindow(), 0, 0, 0);
    }

    public void applyProgress(int shard, Message.WindowProgress progress) {
        if (progress.openWindow() > getOpenWindow()) {
            // A forced recovery has removed these windows from this shard.
            openLostWindows(progress.openWindow());
            context.broadcastMessage(createProgress());
        }
        if (progress.firstRecoveredWindow() != 0) {
            recoveredWindows.set(progress.firstRecoveredWindow(), getOpenWindow() + 1);
        }
        sealedWindows[shard] = progress.sealedWindow();
        long sealedWindow = Arrays.stream(sealedWindows).min().orElseThrow();
        while (getClosedWindow() < sealedWindow) {
            closedMillis.add(context.getTimeMillis());
            SettlementWindow closed = describeWindow(getClosedWindow());
            context.emitEffect(new Effect.NotifyWaiter(getWaitKey(closed.id()), () -> new Response.Window(closed)));
        }
        context.getStateHash().add(getClosedWindow(), recoveredWindows.length());
    }

    public void markOpenWindow() {
        recoveredWindows.set(getOpenWindow());
    }

    /** Marks every window that is not closed. */
    public void markRecovered() {
        if (getOpenWindow() > 0) {
            recoveredWindows.set(getClosedWindow() + 1, getOpenWindow() + 1);
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLongs(openedMillis.toArray());
        writer.writeVarLongs(closedMillis.toArray());
        writer.writeBytes(recoveredWindows.toByteArray());
        writer.writeVarLongs(sealedWindows);
    }

    public void restore(ByteReader reader) {
        openedMillis.add(reader.readVarLongs());
        closedMillis.add(reader.readVarLongs());
        recoveredWindows.or(BitSet.valueOf(reader.readBytes()));
        sealedWindows = reader.readVarLongs();
    }
}
