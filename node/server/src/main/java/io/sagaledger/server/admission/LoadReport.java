package io.sagaledger.server.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;

/**
 * What a node tells the others while any node is congested.
 *
 * @param flags a bit for each {@link Flag} that holds
 * @param workerDelaysNanos each {@link WorkerLoad#delayNanosByIgnoredSite}. Empty if the node is not ready,
 *     because the backlog of a catch-up is no overload
 * @param maxCpuDelayNanos the highest {@link WorkerLoad#getMaxCpuDelayNanos}
 * @param admittedRate the cost per second of all its participants
 * @param baselineRate the long-term average of {@code admittedRate}
 * @param backlogGrowthRate the cost per second by which its unapplied writes grow
 * @param usages its heaviest participants
 */
record LoadReport(
        int flags,
        List<long[]> workerDelaysNanos,
        long maxCpuDelayNanos,
        long linkDelayNanos,
        long admittedRate,
        long baselineRate,
        long backlogGrowthRate,
        List<Usage> usages) {
    /** The share is too high by the part of the load that the reports omit. */
    static final int MAX_USAGE_COUNT = 1_024;

    enum Flag {
        /** The node has a delay or applies a limit, and therefore needs the others' reports. */
        CONGESTED,
        /** It is compiling its code or has just seen a change of owner, whose backlog ends by itself. */
        SETTLING,
        /** It finds the cluster overloaded. All nodes follow it. */
        OVERLOADED,
        /** It finds that a dominant participant delays the others. All nodes follow it. */
        DOMINATED;

        int toBit(boolean holds) {
            return holds ? 1 << ordinal() : 0;
        }
    }

    /**
     * One participant at one node.
     *
     * @param rate the admitted cost per second
     * @param throttled whether it has recently asked for more
     */
    record Usage(int participantId, long rate, int outstandingCount, boolean throttled) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(participantId);
            writer.writeVarLong(rate);
            writer.writeVarLong(outstandingCount);
            writer.writeBoolean(throttled);
        }

        static Usage readFrom(ByteReader reader) {
            return new Usage(reader.readVarInt(), reader.readVarLong(), reader.readVarInt(), reader.readBoolean());
        }
    }

    boolean hasFlag(Flag flag) {
        return (flags & flag.toBit(true)) != 0;
    }

    LoadReport addFlags(int addedFlags) {
        return new LoadReport(
                flags | addedFlags,
                workerDelaysNanos,
                maxCpuDelayNanos,
                linkDelayNanos,
                admittedRate,
                baselineRate,
                backlogGrowthRate,
                usages);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(flags);
        writer.writeList(workerDelaysNanos, (delaysNanos, output) -> output.writeVarLongs(delaysNanos));
        writer.writeVarLong(maxCpuDelayNanos);
        writer.writeVarLong(linkDelayNanos);
        writer.writeVarLong(admittedRate);
        writer.writeVarLong(baselineRate);
        writer.writeLong(backlogGrowthRate);
        writer.writeList(usages, Usage::writeTo);
        return writer.toByteArray();
    }

    static LoadReport decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new LoadReport(
                reader.readVarInt(),
                reader.readList(ByteReader::readVarLongs),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong(),
                reader.readList(Usage::readFrom));
    }
}
