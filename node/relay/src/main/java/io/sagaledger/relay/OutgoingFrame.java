package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.table.ApprovalTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches, for any participants, that a worker sends to one relay together. {@link RelayedBatch} decodes each. */
final class OutgoingFrame {
    /**
     * Precedes the batches.
     *
     * @param sentNanos a time on the clock of {@code relayProcessId} that is not after the owners' lease checks
     */
    record Header(int worker, long frameId, long relayProcessId, long sentNanos, long settingsVersion, int batchCount) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(worker);
            writer.writeLong(frameId);
            writer.writeLong(relayProcessId);
            writer.writeLong(sentNanos);
            writer.writeVarLong(settingsVersion);
            writer.writeVarLong(batchCount);
        }

        static Header readFrom(ByteReader reader) {
            return new Header(
                    reader.readVarInt(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readVarInt());
        }
    }

    final int relayNode;
    final long leaseCheckNanos;
    long settingsVersion;
    int openCount;
    int unconfirmedTickCount;

    /** Null for a batch that has ended. */
    final List<@Nullable ApprovalBatch> batches = new ArrayList<>();

    OutgoingFrame(int relayNode, long leaseCheckNanos) {
        this.leaseCheckNanos = leaseCheckNanos;
        this.relayNode = relayNode;
    }

    void addBatch(ApprovalBatch batch, LineEncoder encoder, ByteWriter writer) {
        batches.add(batch);
        openCount++;
        settingsVersion = Math.max(settingsVersion, batch.getSettings().version());
        writer.writeVarLong(batch.participant().id());
        writer.writeCode(batch.role());
        writer.writeBoolean(batch.participant().pullsMessages());
        writer.writeCode(batch.calls().getMergeGroup());
        int lineCount = batch.calls().getCallCount();
        writer.writeVarLong(lineCount);
        for (int index = 0; index < lineCount; index++) {
            ApprovalTask task = batch.getTask(index);
            LineKind kind = LineKind.of(task);
            writer.writeCode(kind);
            if (task.isNotice()) {
                writer.writeVarLong(
                        task.description() == null || kind == LineKind.OFFLINE
                                ? 0
                                : task.description().verdictMillis());
            } else {
                task.id().writeTo(writer);
                writer.writeVarLong(batch.calls().getEpoch(index));
            }
        }
        writer.writeInt(0);
        int textStart = writer.size();
        for (int index = 0; index < lineCount; index++) {
            encoder.writeLine(batch.getTask(index), batch.calls().getEpoch(index), batch.getSettings(), writer);
        }
        LittleEndian.putInt(writer.getArray(), textStart - Integer.BYTES, writer.size() - textStart);
    }
}
