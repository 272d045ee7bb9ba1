package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;

/** A response of the test application, encoded as the code 2, the length 1 and {@code value}. */
public record TestResponse(int value) implements MachineResponse {
    static TestResponse readFrom(ByteReader reader) {
        reader.skipBytes(1);
        return new TestResponse(reader.readSlice().readByte());
    }

    static TestResponse decodeRow(ResponseRow row) {
        return new TestResponse(row.getInt(0));
    }

    public ResponseRow toRow() {
        var row = new ResponseRow();
        row.startRecord(2, 1);
        row.set(0, value);
        return row;
    }

    @Override
    public boolean isProblem() {
        return false;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(2);
        writer.writeBytes(new byte[] {(byte) value});
    }
}
