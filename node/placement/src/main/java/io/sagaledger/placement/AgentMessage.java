package io.sagaledger.placement;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.LogPosition;
import java.util.List;

/** A frame between two placement agents. Any may be lost. */
sealed interface AgentMessage {
    int GOSSIP_CODE = 1;
    int MAP_CODE = 2;
    int FOOTPRINT_QUERY_CODE = 3;
    int FOOTPRINT_REPLY_CODE = 4;

    /**
     * The revision of the sender's map, and the nodes of the receiver's site from which the sender has recently had a frame.
     *
     * @param retainedLogs of the switched moves from the sender to the receiver; empty below feature level 4, and encoded only if there is one
     */
    record Gossip(MapRevision revision, List<Integer> heardNodes, List<RetainedLog> retainedLogs)
            implements AgentMessage {}

    /** The {@code last} entry of a replica that the source of a move retains. */
    record RetainedLog(int shard, LogPosition last) {
        private static RetainedLog readFrom(ByteReader reader) {
            return new RetainedLog(
                    reader.readVarInt(),
                    new LogPosition(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
        }

        private void writeTo(ByteWriter writer) {
            writer.writeVarLong(shard);
            writer.writeVarLong(last.index());
            writer.writeVarLong(last.term());
            writer.writeVarLong(last.timeMillis());
        }
    }

    record NewerMap(ClusterMap map) implements AgentMessage {}

    record FootprintQuery(int shard) implements AgentMessage {}

    record FootprintReply(int shard, Footprint footprint) implements AgentMessage {}

    default byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        switch (this) {
            case Gossip(MapRevision revision, List<Integer> heardNodes, List<RetainedLog> retainedLogs) -> {
                writer.writeByte(GOSSIP_CODE);
                writer.writeVarLong(revision.version());
                writer.writeVarLong(revision.checksum());
                writer.writeList(heardNodes, (node, target) -> target.writeVarLong(node));
                if (!retainedLogs.isEmpty()) {
                    writer.writeList(retainedLogs, RetainedLog::writeTo);
                }
            }
            case NewerMap(ClusterMap map) -> {
                writer.writeByte(MAP_CODE);
                ClusterMapCodec.writeMap(map, writer);
            }
            case FootprintQuery(int shard) -> {
                writer.writeByte(FOOTPRINT_QUERY_CODE);
                writer.writeVarLong(shard);
            }
            case FootprintReply(int shard, Footprint footprint) -> {
                writer.writeByte(FOOTPRINT_REPLY_CODE);
                writer.writeVarLong(shard);
                writer.writeVarLong(footprint.heapBytes());
                writer.writeVarLong(footprint.diskBytes());
            }
        }
        return writer.toByteArray();
    }

    static AgentMessage decodeFrame(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        int code = reader.readByte();
        return switch (code) {
            case GOSSIP_CODE ->
                new Gossip(
                        new MapRevision(reader.readVarLong(), reader.readVarLong()),
                        reader.readList(ByteReader::readVarInt),
                        reader.hasRemaining() ? reader.readList(RetainedLog::readFrom) : List.of());
            case MAP_CODE -> new NewerMap(ClusterMapCodec.readMap(reader));
            case FOOTPRINT_QUERY_CODE -> new FootprintQuery(reader.readVarInt());
            case FOOTPRINT_REPLY_CODE ->
                new FootprintReply(reader.readVarInt(), new Footprint(reader.readVarLong(), reader.readVarLong()));
            default -> throw new MalformedDataException("placement frame has unknown code=" + code);
        };
    }
}
