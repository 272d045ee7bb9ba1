package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;

/**
 * A write on its way to the log.
 *
 * @param originNode the replica that answers the client
 * @param epoch the only epoch in which it may be appended, so that a later epoch proves to the origin that it never will be
 */
public record ForwardedWrite(int originNode, long requestId, long epoch, Principal principal, MachineRequest write) {
    public void writeTo(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeVarLong(epoch);
        principal.writeTo(writer);
        write.writeTo(writer);
    }

    public static ForwardedWrite readFrom(int originNode, ByteReader reader, MachineProtocol protocol) {
        long requestId = reader.readLong();
        long epoch = reader.readVarLong();
        Principal principal = Principal.readFrom(reader);
        MachineRequest write = protocol.readRequest(reader);
        if (write.getWorkClass().isWrite()) {
            return new ForwardedWrite(originNode, requestId, epoch, principal, write);
        }
        throw new MalformedDataException("forwarded requestId=%d is not a write".formatted(requestId));
    }
}
