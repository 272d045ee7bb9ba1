package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.cap.PutCap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** One shard's state of the net debit caps. It follows the caps in the settings, and the recoveries of the shard's channels. */
public final class NetDebitCaps {
    // These are part of the feature level, because they decide which writes are refused.
    private static final int ALLOWANCE_BYTES = 200;
    private static final int POOL_BYTES = 300;
    private static final int POOL_BYTES_PER_SHARD = 2 * Long.BYTES;

    public final CapOutbox outbox;
    public final CapAllowances allowances;
    public final CapPools pools;
    public final SettlementTable settlements;
    private final MachineContext context;
    private final BooleanSupplier isRecovering;

    /** {@code isRecovering} tells whether the shard has yet to reconcile with an account shard after its forced recovery. */
    public NetDebitCaps(MachineContext context, ScratchSpace space, BooleanSupplier isRecovering) {
        this.context = context;
        this.isRecovering = isRecovering;
        outbox = new CapOutbox(context);
        allowances = new CapAllowances(context, outbox, isRecovering);
        settlements = new SettlementTable(context, space);
        pools = new CapPools(context, outbox, isRecovering, settlements);
    }

    /** Returns the heap of this shard's allowances, with their caps in its settings, and of its pools. */
    public long estimateBytes() {
        return (long) allowances.getCount() * ALLOWANCE_BYTES
                + (long) pools.getCount()
                        * (POOL_BYTES
                                + POOL_BYTES_PER_SHARD * context.getSharding().shardCount());
    }

    /** Returns whether the present command has left messages to this shard, or allowances that are due. */
    public boolean hasPendingWork() {
        return allowances.hasScheduledAllowances() || outbox.hasLocalMessages();
    }

    /** Runs on an account shard after it has applied {@code write}, with the resulting {@code settings}. */
    public void onSettingsChange(Request.SettingsWrite write, Settings settings) {
        if (write instanceof PutCap change) {
            adoptCap(change.getCapId(settings), settings);
        }
    }

    /** Runs on an account shard after {@code settings} have replaced its own. Every pool has an allowance on its own shard. */
    public void onSettingsSnapshot(Settings settings) {
        Arrays.stream(allowances.listCapIds())
                .filter(capId -> !settings.caps().containsKey(capId))
                .forEach(capId -> adoptCap(capId, settings));
        settings.caps().keySet().forEach(capId -> adoptCap(capId, settings));
    }

    private void adoptCap(long capId, Settings settings) {
        NetDebitCap cap = settings.caps().get(capId);
        if (cap == null) {
            allowances.removeCap(capId);
            pools.removeCap(capId);
            return;
        }
        String name = Objects.requireNonNull(settings.participantsById().get(NetDebitCap.getParticipantId(capId)))
                .name();
        int poolShard = NetDebitCap.getPoolShard(name, context.getSharding());
        allowances.setCap(capId, poolShard, cap);
        if (poolShard == context.getShard()) {
            pools.setCap(capId, cap);
        }
    }

    /** Runs after the messages between this and another account shard were discarded. */
    public void applyChannelReset(int peerShard) {
        allowances.applyChannelReset(peerShard);
        pools.applyChannelReset(peerShard);
    }

    /** Continues what has waited for the end of a forced recovery. */
    public void resumeAfterRecovery() {
        if (!isRecovering.getAsBoolean()) {
            allowances.scheduleAllAllowances();
            pools.updateTargets();
        }
    }

    public SnapshotPart takeSnapshot() {
        if (!context.getRules().enforcesCaps()) {
            return _ -> {};
        }
        ByteWriter writer = new ByteWriter();
        allowances.writeTo(writer);
        pools.writeTo(writer);
        return SnapshotPart.concatenateParts(chunks -> chunks.writeLargeItem(writer), settlements.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        if (context.getRules().enforcesCaps()) {
            ByteReader reader = chunks.readLargeItem();
            allowances.restore(reader);
            pools.restore(reader);
            settlements.restore(chunks);
        }
    }
}
