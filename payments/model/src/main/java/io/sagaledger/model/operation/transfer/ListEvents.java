package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists terminal transfers, and optionally hold notices, in log order from the untrusted history {@code offset}; 0 is the oldest
 * retained. It selects those in which the caller is a party, and the gateway removes those that the caller may not see.
 *
 * @param fromMillis if positive, the page starts at this log time instead of {@code offset}
 * @param subscribers replaces the caller and {@code includesHolds} in a node's read for all of its streams. Only the operator may set it.
 */
public record ListEvents(
        int shard,
        long offset,
        int limit,
        boolean confirmed,
        boolean includesHolds,
        long fromMillis,
        @Nullable EventSubscribers subscribers)
        implements Request.ForShard {
    public static final OperationSpec<ListEvents> SPEC = new OperationSpec<>(
            19,
            FeatureLevel.LEVEL_1,
            ListEvents.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ListEvents::readFields,
            List.of());
    public static final long END_OF_HISTORY = -1;

    public ListEvents(int shard, long offset, int limit, boolean confirmed) {
        this(shard, offset, limit, confirmed, false);
    }

    public ListEvents(int shard, long offset, int limit, boolean confirmed, boolean includesHolds) {
        this(shard, offset, limit, confirmed, includesHolds, 0, null);
    }

    public static ListEvents createSharedRead(
            int shard, long offset, int limit, boolean confirmed, EventSubscribers subscribers) {
        return new ListEvents(shard, offset, limit, confirmed, false, 0, subscribers);
    }

    /** Returns a confirmed read whose page is empty, and continues after the last event that ended before {@code fromMillis}. */
    public static ListEvents createTimeQuery(int shard, long fromMillis) {
        return new ListEvents(shard, 0, 0, true, false, fromMillis, null);
    }

    /** Returns a confirmed read whose page is empty, with the end of the history as its next offset. */
    public static ListEvents createEndQuery(int shard) {
        return new ListEvents(shard, END_OF_HISTORY, 1, true);
    }

    /** A later entry could add an event before {@code fromMillis}. The gateway refuses a time that is further ahead. */
    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return Math.max(
                Request.ForShard.super.getMinLogTimeMillis(nowMillis),
                Math.min(fromMillis, nowMillis + TimeRange.MAX_CLIENT_CLOCK_LEAD_MILLIS));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeSignedVarLong(offset);
        writer.writeVarLong(limit);
        writer.writeBoolean(confirmed);
        writer.writeBoolean(includesHolds);
        writer.writeVarLong(fromMillis);
        writer.writeNullable(subscribers, EventSubscribers::writeTo);
    }

    private static ListEvents readFields(ByteReader reader) {
        return new ListEvents(
                reader.readVarInt(),
                reader.readSignedVarLong(),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readNullable(EventSubscribers::readFrom));
    }
}
