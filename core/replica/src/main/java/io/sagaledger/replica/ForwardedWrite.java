package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;

/**
 * A write on its way to the log.
 *
 * @param originNode the replica that answers the client
 * @param epoch the only epoch in which it may be appended, so that a later epoch proves to the origin that it never will be
 */
record ForwardedWrite(int originNode, long requestId, long epoch, Principal principal, Request.Write write) {
    void writeTo(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeVarLong(epoch);
        principal.writeTo(writer);
        RequestCodec.writeRequest(write, writer);
    }

    static ForwardedWrite readFrom(int originNode, ByteReader reader) {
        long requestId = reader.readLong();
        long epoch = reader.readVarLong();
        Principal principal = Principal.readFrom(reader);
        if (RequestCodec.readRequest(reader) instanceof Request.Write write) {
            return new ForwardedWrite(originNode, requestId, epoch, principal, write);
        }
        throw new MalformedDataException("forwarded requestId=%d is not a write".formatted(requestId));
    }
}
