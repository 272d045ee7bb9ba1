package io.sagaledger.placement;

import com.google.protobuf.ByteString;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Sharding;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The encoding of a {@link ClusterMap} in frames, files and the settings. */
public final class ClusterMapCodec {
    private static final int FORMAT_VERSION = 1;

    private ClusterMapCodec() {}

    public static ByteString encodeBytes(ClusterMap map) {
        ByteWriter writer = new ByteWriter();
        writeMap(map, writer);
        return ByteString.copyFrom(writer.toByteArray());
    }

    public static ClusterMap decodeBytes(ByteString bytes) {
        return readMap(new ByteReader(bytes.toByteArray()));
    }

    static String encodeText(ClusterMap map) {
        return Base64.getEncoder().encodeToString(encodeBytes(map).toByteArray());
    }

    static ClusterMap decodeText(String text) {
        return readMap(new ByteReader(Base64.getDecoder().decode(text)));
    }

    static void writeMap(ClusterMap map, ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarLong(map.version());
        writeTopology(map.topology(), writer);
        writeNodes(map.nodes(), writer);
        writer.writeList(List.copyOf(map.addresses().entrySet()), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeString(entry.getValue().host());
            target.writeVarLong(entry.getValue().apiPort());
            target.writeVarLong(entry.getValue().peerPort());
        });
        writeNodes(map.drainedNodes(), writer);
        writer.writeList(List.copyOf(map.moves().values()), (move, target) -> {
            target.writeVarLong(move.shard());
            target.writeVarLong(move.source());
            target.writeVarLong(move.destination());
        });
    }

    static ClusterMap readMap(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "cluster map has format version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        return new ClusterMap(
                reader.readVarLong(),
                readTopology(reader),
                readNodes(reader),
                readAddresses(reader),
                readNodes(reader),
                readMoves(reader));
    }

    private static void writeTopology(Topology topology, ByteWriter writer) {
        writer.writeVarLong(topology.sharding().shardCount());
        writer.writeVarLong(topology.initialNodesPerSite());
        writer.writeVarLong(topology.workerCount());
        Arrays.stream(topology.members()).flatMapToInt(Arrays::stream).forEach(writer::writeVarLong);
    }

    private static Topology readTopology(ByteReader reader) {
        Sharding sharding = new Sharding(reader.readVarInt());
        int initialNodesPerSite = reader.readVarInt();
        int workerCount = reader.readVarInt();
        int[][] members = new int[sharding.getGroupCount()][NodeIds.SITE_COUNT];
        for (int[] nodesBySite : members) {
            Arrays.setAll(nodesBySite, _ -> reader.readVarInt());
        }
        return new Topology(sharding, initialNodesPerSite, workerCount, members);
    }

    private static void writeNodes(Set<Integer> nodes, ByteWriter writer) {
        writer.writeList(List.copyOf(nodes), (node, target) -> target.writeVarLong(node));
    }

    private static Set<Integer> readNodes(ByteReader reader) {
        return Set.copyOf(reader.readList(ByteReader::readVarInt));
    }

    private static Map<Integer, ClusterMap.Address> readAddresses(ByteReader reader) {
        return reader
                .readList(source -> Map.entry(
                        source.readVarInt(),
                        new ClusterMap.Address(source.readString(), source.readVarInt(), source.readVarInt())))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static Map<Integer, ClusterMap.Move> readMoves(ByteReader reader) {
        return reader
                .readList(source -> new ClusterMap.Move(source.readVarInt(), source.readVarInt(), source.readVarInt()))
                .stream()
                .collect(Collectors.toMap(ClusterMap.Move::shard, move -> move));
    }
}
