package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.HashMap;
import java.util.Map;

/** All replicated state of one shard, and the order of its parts in a snapshot. */
final class MachineState {
    int featureLevel = FeatureLevel.LEVEL_1;

    final MachineContext context;
    final Ledger ledger = new Ledger();
    final SagaTable sagas;
    final ReplicatedSettings settings;
    final RefundCounters refunds;
    final CancelNotices cancelNotices;
    final IssuanceAllowance allowance;
    private final Map<String, IssuancePool> poolsByCurrency = new HashMap<>();

    MachineState(MachineContext context) {
        this.context = context;
        sagas = new SagaTable(context, ledger);
        settings = new ReplicatedSettings(context);
        refunds = new RefundCounters(context);
        cancelNotices = new CancelNotices(context);
        allowance = new IssuanceAllowance(context);
    }

    IssuancePool getIssuancePool(String currency) {
        return poolsByCurrency.computeIfAbsent(currency, _ -> new IssuancePool(context));
    }

    Snapshot takeSnapshot() {
        ByteWriter header = new ByteWriter();
        writeHeader(header);
        SnapshotPart body = SnapshotPart.concatenateParts(
                settings.takeSnapshot(),
                ledger.takeSnapshot(),
                sagas.takeSnapshot(),
                refunds.takeSnapshot(),
                cancelNotices.takeSnapshot());
        return chunkSink -> {
            ChunkWriter chunks = new ChunkWriter(chunkSink);
            chunks.writeLargeItem(header);
            body.writeTo(chunks);
            chunks.flushChunk();
        };
    }

    /** Loads a snapshot into this empty state, or throws {@link MalformedDataException}. */
    void restore(ChunkReader chunks) {
        try {
            restoreParts(chunks);
        } catch (IndexOutOfBoundsException | IllegalArgumentException cause) {
            var error = new MalformedDataException("snapshot has an invalid index or key: " + cause.getMessage());
            error.initCause(cause);
            throw error;
        }
    }

    private void restoreParts(ChunkReader chunks) {
        readHeader(chunks.readLargeItem());
        settings.restore(chunks);
        ledger.restore(chunks);
        sagas.restore(chunks);
        refunds.restore(chunks);
        cancelNotices.restore(chunks);
    }

    private void writeHeader(ByteWriter writer) {
        writer.writeVarLong(featureLevel);
        context.writeTo(writer);
        allowance.writeTo(writer);
        writer.writeMap(poolsByCurrency, IssuancePool::writeTo);
    }

    private void readHeader(ByteReader reader) {
        featureLevel = reader.readVarInt();
        context.restore(reader);
        allowance.restore(reader);
        poolsByCurrency.putAll(reader.readMap(source -> IssuancePool.readFrom(context, source)));
    }
}
