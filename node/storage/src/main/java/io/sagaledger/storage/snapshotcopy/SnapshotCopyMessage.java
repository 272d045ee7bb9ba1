package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.Checksums;

/** A frame between the storage of two nodes. Requests are idempotent, so frames may be lost, repeated or reordered. */
sealed interface SnapshotCopyMessage {
    int FORMAT_VERSION = 1;

    /** The limit on the length of a request. */
    int MAX_CHUNK_BYTES = 4 << 20;

    /** The limit on the size of a frame without its data. */
    int MAX_OVERHEAD_BYTES = 64;

    enum Type implements Coded {
        REQUEST(0),
        DATA(1),
        UNAVAILABLE(2);

        static final CodeTable<Type> CODES = CodeTable.of(Type.class);

        private final int code;

        Type(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    record Request(long requestId, Resource resource, long position, int length) implements SnapshotCopyMessage {}

    record Data(long requestId, ByteReader content) implements SnapshotCopyMessage {}

    record Unavailable(long requestId) implements SnapshotCopyMessage {}

    long requestId();

    static SnapshotCopyMessage decodeFrame(byte[] frame) {
        if (!Checksums.hasValidTrailer(0, frame, 0, frame.length)) {
            throw new MalformedDataException("checksum mismatch in a frame of length=" + frame.length);
        }
        ByteReader reader = new ByteReader(frame, 0, frame.length - Checksums.BYTES);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("unsupported frame version=" + version);
        }
        long requestId = reader.readLong();
        return switch (reader.readCode(Type.CODES)) {
            case REQUEST -> decodeRequest(requestId, reader);
            case DATA -> new Data(requestId, reader.readSlice());
            case UNAVAILABLE -> new Unavailable(requestId);
        };
    }

    private static Request decodeRequest(long requestId, ByteReader reader) {
        Resource resource = new Resource(reader.readVarInt(), reader.readCode(Resource.Kind.CODES), reader.readLong());
        long position = reader.readVarLong();
        int length = reader.readVarInt();
        if (position < 0 || length > MAX_CHUNK_BYTES) {
            throw new MalformedDataException("invalid request with position=%d, length=%d".formatted(position, length));
        }
        return new Request(requestId, resource, position, length);
    }

    default byte[] encodeFrame() {
        int dataBytes = this instanceof Data data ? data.content().getRemaining() : 0;
        ByteWriter writer = new ByteWriter(MAX_OVERHEAD_BYTES + dataBytes);
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(requestId());
        switch (this) {
            case Request request -> {
                writer.writeCode(Type.REQUEST);
                writer.writeVarLong(request.resource().shard());
                writer.writeCode(request.resource().kind());
                writer.writeLong(request.resource().checkpointId());
                writer.writeVarLong(request.position());
                writer.writeVarLong(request.length());
            }
            case Data data -> {
                writer.writeCode(Type.DATA);
                writer.writeBytes(data.content().getArray(), data.content().getPosition(), dataBytes);
            }
            case Unavailable _ -> writer.writeCode(Type.UNAVAILABLE);
        }
        writer.writeInt(Checksums.computeChecksum(0, writer.getArray(), 0, writer.size()));
        return writer.toByteArray();
    }
}
