package io.sagaledger.server.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;

/**
 * What a node tells the others while any node is congested.
 *
 * @param congested whether the node has a backlog or proposes a limit, and therefore needs the others' reports
 * @param settling whether it is compiling its code or has just seen a change of owner, whose backlog ends by itself
 * @param workerDelaysNanos empty if the node is not ready, because the backlog of a catch-up is no overload
 * @param usages its heaviest participants
 * @param proposal the output of its {@link ShareController}
 */
record LoadReport(
        boolean congested,
        boolean settling,
        long[] workerDelaysNanos,
        long linkDelayNanos,
        List<Usage> usages,
        Share proposal) {
    static final int MAX_USAGE_COUNT = 64;

    /**
     * One participant at one node.
     *
     * @param rate the admitted cost per second
     * @param servedRate the cost per second of the operations that have ended
     * @param throttled whether it has recently asked for more
     */
    record Usage(int participantId, long rate, long servedRate, boolean throttled) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(participantId);
            writer.writeVarLong(rate);
            writer.writeVarLong(servedRate);
            writer.writeBoolean(throttled);
        }

        static Usage readFrom(ByteReader reader) {
            return new Usage(reader.readVarInt(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
        }
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeBoolean(congested);
        writer.writeBoolean(settling);
        writer.writeVarLongs(workerDelaysNanos);
        writer.writeVarLong(linkDelayNanos);
        writer.writeList(usages, Usage::writeTo);
        writer.writeLong(Double.doubleToLongBits(proposal.rate()));
        writer.writeBoolean(proposal.refusing());
        return writer.toByteArray();
    }

    static LoadReport decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new LoadReport(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLongs(),
                reader.readVarLong(),
                reader.readList(Usage::readFrom),
                new Share(Double.longBitsToDouble(reader.readLong()), reader.readBoolean()));
    }
}
