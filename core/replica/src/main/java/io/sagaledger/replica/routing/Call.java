package io.sagaledger.replica.routing;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;

/** What a router asks of a replica, other than a request. A call has the same effect if it is repeated. */
public sealed interface Call {

    /** Registers a query, so that the replica captures it at every later cut. */
    record OpenCut(int coordinatorSite, Principal principal, CutRequest query) implements Call {}

    /** Asks for what a registered query captured when the shard first reached {@code cutNumber}. */
    record CaptureCut(long queryId, long cutNumber) implements Call {}

    /** Asks for the supplement of a captured part that needs one, given the {@code summary} of all parts. */
    record SupplementCut(long queryId, MachineResponse summary) implements Call {}

    /** Waits until the shard has applied the channel message {@code sequences[source]} of each source. */
    record AwaitMessages(long[] sequences) implements Call {}

    /** Asks where the shard suspended its channels with the caller, and for its effects from {@code startMillis}. */
    record InspectChannel(int callerShard, ChannelPosition position, long startMillis) implements Call {
        public static final long NO_DESCRIPTION = Long.MIN_VALUE;

        private void writeFields(ByteWriter writer) {
            writer.writeVarLong(callerShard);
            position.writeTo(writer);
            writer.writeLong(startMillis);
        }

        private static InspectChannel readFields(ByteReader reader) {
            return new InspectChannel(reader.readVarInt(), ChannelPosition.readFrom(reader), reader.readLong());
        }
    }

    /** Asks a follower of the caller's shard to send {@code inspection} to {@code peerShard} and return the reply. */
    record RelayInspection(int peerShard, InspectChannel inspection) implements Call {}

    record GetStatus() implements Call {}

    /** Makes the shard reach {@code cutNumber} soon, and asks for its present cut number. */
    record AdvanceCut(long cutNumber) implements Call {}

    default int getMinFeatureLevel() {
        return this instanceof OpenCut open ? open.query().getMinFeatureLevel() : FeatureLevel.LEVEL_1;
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case OpenCut(int coordinatorSite, Principal principal, CutRequest query) -> {
                writer.writeByte(1);
                writer.writeVarLong(coordinatorSite);
                principal.writeTo(writer);
                query.writeTo(writer);
            }
            case CaptureCut(long queryId, long cutNumber) -> {
                writer.writeByte(2);
                writer.writeLong(queryId);
                writer.writeVarLong(cutNumber);
            }
            case SupplementCut(long queryId, MachineResponse summary) -> {
                writer.writeByte(13);
                writer.writeLong(queryId);
                summary.writeTo(writer);
            }
            case AwaitMessages(long[] sequences) -> {
                writer.writeByte(3);
                writer.writeVarLongs(sequences);
            }
            case GetStatus _ -> writer.writeByte(4);
            case AdvanceCut(long cutNumber) -> {
                writer.writeByte(11);
                writer.writeVarLong(cutNumber);
            }
            case InspectChannel inspection -> {
                writer.writeByte(10);
                inspection.writeFields(writer);
            }
            case RelayInspection(int peerShard, InspectChannel inspection) -> {
                writer.writeByte(12);
                writer.writeVarLong(peerShard);
                inspection.writeFields(writer);
            }
        }
    }

    static Call readFrom(ByteReader reader, MachineProtocol protocol) {
        int tag = reader.readByte();
        return switch (tag) {
            case 1 -> new OpenCut(reader.readVarInt(), Principal.readFrom(reader), readCutRequest(reader, protocol));
            case 2 -> new CaptureCut(reader.readLong(), reader.readVarLong());
            case 3 -> new AwaitMessages(reader.readVarLongs());
            case 4 -> new GetStatus();
            case 10 -> InspectChannel.readFields(reader);
            case 11 -> new AdvanceCut(reader.readVarLong());
            case 12 -> new RelayInspection(reader.readVarInt(), InspectChannel.readFields(reader));
            case 13 -> new SupplementCut(reader.readLong(), protocol.readResponse(reader));
            default -> throw new MalformedDataException("unknown call tag=" + tag);
        };
    }

    private static CutRequest readCutRequest(ByteReader reader, MachineProtocol protocol) {
        MachineRequest request = protocol.readRequest(reader);
        if (request instanceof CutRequest query) {
            return query;
        }
        throw new MalformedDataException("request=%s does not execute at a cut".formatted(request));
    }
}
