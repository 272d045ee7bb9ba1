package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** A terminal transfer, with the log times of its start and end. */
public record ExportedTransfer(long startMillis, long endMillis, Response.Transfer transfer) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(startMillis);
        writer.writeVarLong(endMillis);
        ResponseCodec.writeTransfer(transfer, writer);
    }

    static ExportedTransfer readFrom(ByteReader reader) {
        return new ExportedTransfer(reader.readVarLong(), reader.readVarLong(), ResponseCodec.readTransfer(reader));
    }
}
