package io.sagaledger.storage.snapshotcopy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.wire.DataReply;
import io.sagaledger.storage.wire.ReadRequest;
import io.sagaledger.storage.wire.SnapshotCopyHeader;
import io.sagaledger.storage.wire.UnavailableReply;
import org.jspecify.annotations.Nullable;

/** A frame between the storage of two nodes. Requests are idempotent, so frames may be lost, repeated or reordered. */
sealed interface SnapshotCopyMessage {
    /** The limit on the length of a request. */
    int MAX_CHUNK_BYTES = 4 << 20;

    /** The limit on the size of a frame without its data. */
    int MAX_OVERHEAD_BYTES = 64;

    record Request(long requestId, Resource resource, long position, int length) implements SnapshotCopyMessage {}

    record Data(long requestId, ByteReader content) implements SnapshotCopyMessage {}

    record Unavailable(long requestId) implements SnapshotCopyMessage {}

    long requestId();

    /** Returns null for a message type of a later release. */
    static @Nullable SnapshotCopyMessage decodeFrame(byte[] frame) {
        if (!Checksums.hasValidTrailer(0, frame, 0, frame.length)) {
            throw new MalformedDataException("checksum mismatch in a frame of length=" + frame.length);
        }
        ByteReader reader = new ByteReader(frame, 0, frame.length - Checksums.BYTES);
        SnapshotCopyHeader header;
        try {
            header = SnapshotCopyHeader.parseFrom(reader.readBytes());
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException(exception.toString());
        }
        return switch (header.getTypeCase()) {
            case REQUEST -> toRequest(header.getRequestId(), header.getRequest());
            case DATA -> new Data(header.getRequestId(), reader.readSlice());
            case UNAVAILABLE -> new Unavailable(header.getRequestId());
            case TYPE_NOT_SET -> null;
        };
    }

    private static Request toRequest(long requestId, ReadRequest request) {
        if (request.getShard() < 0
                || request.getPosition() < 0
                || request.getLength() < 0
                || request.getLength() > MAX_CHUNK_BYTES) {
            throw new MalformedDataException("invalid request with shard=%d, position=%d, length=%d"
                    .formatted(request.getShard(), request.getPosition(), request.getLength()));
        }
        var resource = new Resource(request.getShard(), request.getKind(), request.getCheckpointId());
        return new Request(requestId, resource, request.getPosition(), request.getLength());
    }

    private SnapshotCopyHeader createHeader() {
        SnapshotCopyHeader.Builder header = SnapshotCopyHeader.newBuilder().setRequestId(requestId());
        switch (this) {
            case Request request ->
                header.setRequest(ReadRequest.newBuilder()
                        .setShard(request.resource().shard())
                        .setKind(request.resource().kind())
                        .setCheckpointId(request.resource().checkpointId())
                        .setPosition(request.position())
                        .setLength(request.length()));
            case Data _ -> header.setData(DataReply.getDefaultInstance());
            case Unavailable _ -> header.setUnavailable(UnavailableReply.getDefaultInstance());
        }
        return header.build();
    }

    default byte[] encodeFrame() {
        int dataBytes = this instanceof Data data ? data.content().getRemaining() : 0;
        ByteWriter writer = new ByteWriter(MAX_OVERHEAD_BYTES + dataBytes);
        writer.writeBytes(createHeader().toByteArray());
        if (this instanceof Data data) {
            writer.writeBytes(data.content().getArray(), data.content().getPosition(), dataBytes);
        }
        writer.writeInt(Checksums.computeChecksum(0, writer.getArray(), 0, writer.size()));
        return writer.toByteArray();
    }
}
