package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * A period whose payments the participants settle together. Its times are those of the control shard's log.
 *
 * @param cutoffMillis when the next window opened, or 0
 * @param closedMillis when the totals became final, or 0
 * @param recovered whether a restore or a forced recovery may have removed or moved some of its payments
 */
public record SettlementWindow(int id, long openedMillis, long cutoffMillis, long closedMillis, boolean recovered) {
    /** The stamp of a transfer that has not completed, and of whatever ended before level 5. */
    public static final int NONE = 0;

    public enum State {
        OPEN,
        CLOSING,
        CLOSED
    }

    public State getState() {
        if (closedMillis != 0) {
            return State.CLOSED;
        }
        return cutoffMillis == 0 ? State.OPEN : State.CLOSING;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(id);
        writer.writeVarLong(openedMillis);
        writer.writeVarLong(cutoffMillis);
        writer.writeVarLong(closedMillis);
        writer.writeBoolean(recovered);
    }

    static SettlementWindow readFrom(ByteReader reader) {
        return new SettlementWindow(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean());
    }
}
