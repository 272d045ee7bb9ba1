package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.MachineStatistics;
import java.util.function.Function;

/**
 * One replica's view of its shard.
 *
 * @param ownerSite the site index of the owner, or -1 if it is unknown
 * @param lag committed entries that the replica has not applied
 * @param healthy whether it serves, and its node is neither slow nor drained
 * @param servingSiteMask a bit for each site whose replica serves and is connected to this one
 * @param maxSupportedFeatureLevel that of the replica's node
 */
public record ShardStatus(
        int shard,
        int node,
        int ownerSite,
        long epoch,
        boolean lease,
        long lag,
        boolean recovering,
        boolean serving,
        boolean healthy,
        int servingSiteMask,
        int featureLevel,
        int maxSupportedFeatureLevel,
        MachineStatistics statistics) {

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(node);
        writer.writeSignedVarLong(ownerSite);
        writer.writeVarLong(epoch);
        writer.writeBoolean(lease);
        writer.writeVarLong(lag);
        writer.writeBoolean(recovering);
        writer.writeBoolean(serving);
        writer.writeBoolean(healthy);
        writer.writeVarLong(servingSiteMask);
        writer.writeVarLong(featureLevel);
        writer.writeVarLong(maxSupportedFeatureLevel);
        statistics.writeTo(writer);
    }

    public static ShardStatus readFrom(ByteReader reader, Function<ByteReader, MachineStatistics> statisticsDecoder) {
        return new ShardStatus(
                reader.readVarInt(),
                reader.readVarInt(),
                (int) reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                statisticsDecoder.apply(reader));
    }
}
