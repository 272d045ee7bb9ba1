package io.sagaledger.replica.routing;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import java.util.List;

/** A replica's answer to a {@link Call}. */
public sealed interface Reply {

    record Executed(MachineResponse response) implements Reply {}

    record Refused(Refusal refusal) implements Reply {}

    record Status(ShardStatus status) implements Reply {}

    /** This replica cannot answer, but another might. */
    record Failed(boolean mayHaveApplied) implements Reply {
        public static final Failed NOT_SERVING = new Failed(false);
        public static final Failed INTERRUPTED = new Failed(true);
    }

    record CutOpened(int node, long queryId, long cutNumber) implements Reply {}

    /**
     * A shard's part of a query at a cut.
     *
     * @param appliedSequences the last applied channel message by source shard
     * @param messages those in the shard's outboxes that affect the query
     */
    record CutCaptured(MachineResponse response, long[] appliedSequences, List<OutboxMessage> messages)
            implements Reply {}

    record MessagesApplied() implements Reply {}

    record ChannelInspected(ChannelPosition position, long cutNumber, byte[] description) implements Reply {}

    /** The payload of the channel message {@code sequence} to {@code destinationShard}. */
    record OutboxMessage(int destinationShard, long sequence, byte[] payload) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(destinationShard);
            writer.writeVarLong(sequence);
            writer.writeBytes(payload);
        }

        static OutboxMessage readFrom(ByteReader reader) {
            return new OutboxMessage(reader.readVarInt(), reader.readVarLong(), reader.readBytes());
        }
    }

    static Reply createRefusal(Refusal.Kind kind, String detail) {
        return new Refused(new Refusal(kind, detail));
    }

    static Reply createUndecodable(int shard, MalformedDataException cause) {
        return createRefusal(
                Refusal.Kind.CONFLICT,
                "A replica of shard=%d cannot decode the request, and may run an older release: %s."
                        .formatted(shard, cause.getMessage()));
    }

    /** Returns whether the runtime or the state machine refused this attempt. */
    default boolean isProblem() {
        return this instanceof Refused || (this instanceof Executed(MachineResponse response) && response.isProblem());
    }

    /** Returns what the client gets for {@link Executed} or {@link Refused}. */
    default MachineResponse toResponse(MachineProtocol protocol) {
        return switch (this) {
            case Executed(MachineResponse response) -> response;
            case Refused(Refusal refusal) -> protocol.createProblem(refusal);
            default -> throw new IllegalStateException("reply=%s has no response".formatted(this));
        };
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case Executed(MachineResponse response) -> {
                writer.writeByte(0);
                response.writeTo(writer);
            }
            case Failed(boolean mayHaveApplied) -> {
                writer.writeByte(1);
                writer.writeBoolean(mayHaveApplied);
            }
            case CutOpened(int node, long queryId, long cutNumber) -> {
                writer.writeByte(2);
                writer.writeVarLong(node);
                writer.writeLong(queryId);
                writer.writeVarLong(cutNumber);
            }
            case CutCaptured captured -> {
                writer.writeByte(3);
                captured.response().writeTo(writer);
                writer.writeVarLongs(captured.appliedSequences());
                writer.writeList(captured.messages(), OutboxMessage::writeTo);
            }
            case MessagesApplied _ -> writer.writeByte(4);
            case ChannelInspected(ChannelPosition position, long cutNumber, byte[] description) -> {
                writer.writeByte(10);
                position.writeTo(writer);
                writer.writeVarLong(cutNumber);
                writer.writeBytes(description);
            }
            case Refused(Refusal refusal) -> {
                writer.writeByte(5);
                refusal.writeTo(writer);
            }
            case Status(ShardStatus status) -> {
                writer.writeByte(6);
                status.writeTo(writer);
            }
        }
    }

    static Reply readFrom(ByteReader reader, MachineProtocol protocol) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new Executed(protocol.readResponse(reader));
            case 1 -> new Failed(reader.readBoolean());
            case 2 -> new CutOpened(reader.readVarInt(), reader.readLong(), reader.readVarLong());
            case 3 ->
                new CutCaptured(
                        protocol.readResponse(reader), reader.readVarLongs(), reader.readList(OutboxMessage::readFrom));
            case 4 -> new MessagesApplied();
            case 10 -> new ChannelInspected(ChannelPosition.readFrom(reader), reader.readVarLong(), reader.readBytes());
            case 5 -> new Refused(Refusal.readFrom(reader));
            case 6 -> new Status(ShardStatus.readFrom(reader, protocol::readStatistics));
            default -> throw new MalformedDataException("unknown reply tag=" + tag);
        };
    }
}
