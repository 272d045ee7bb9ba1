package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;

/** What a router asks of one replica. */
sealed interface Call {
    record Execute(Principal principal, Request request) implements Call {}

    /** Registers a multi-account read or an audit, so that the replica captures it at every later cut. */
    record OpenCut(Principal principal, Request query) implements Call {}

    /** Asks for what a registered query captured when the shard first reached {@code cutNumber}. */
    record CaptureCut(long queryId, long cutNumber) implements Call {}

    /** Waits until the shard has applied the channel message {@code sequences[source]} of each source. */
    record AwaitMessages(long[] sequences) implements Call {}

    record GetStatus() implements Call {}

    default boolean isWrite() {
        return this instanceof Execute execute && execute.request() instanceof Request.Write;
    }

    default boolean isLocalRead() {
        return this instanceof Execute(Principal _, Request.Read read) && !read.confirmed();
    }

    /** Returns whether a second execution cannot undo another client's write. */
    default boolean isIdempotent() {
        return !(this instanceof Execute(Principal _, Request request)
                && (request instanceof Request.UpdateAccount || request instanceof Request.SettingsWrite));
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case Execute(Principal principal, Request request) -> {
                writer.writeByte(0);
                principal.writeTo(writer);
                RequestCodec.writeRequest(request, writer);
            }
            case OpenCut(Principal principal, Request query) -> {
                writer.writeByte(1);
                principal.writeTo(writer);
                RequestCodec.writeRequest(query, writer);
            }
            case CaptureCut(long queryId, long cutNumber) -> {
                writer.writeByte(2);
                writer.writeLong(queryId);
                writer.writeVarLong(cutNumber);
            }
            case AwaitMessages(long[] sequences) -> {
                writer.writeByte(3);
                writer.writeVarLongs(sequences);
            }
            case GetStatus _ -> writer.writeByte(4);
        }
    }

    static Call readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new Execute(Principal.readFrom(reader), RequestCodec.readRequest(reader));
            case 1 -> new OpenCut(Principal.readFrom(reader), RequestCodec.readRequest(reader));
            case 2 -> new CaptureCut(reader.readLong(), reader.readVarLong());
            case 3 -> new AwaitMessages(reader.readVarLongs());
            case 4 -> new GetStatus();
            default -> throw new MalformedDataException("unknown call tag=" + tag);
        };
    }
}
