package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.Set;

/** A request of the test application, encoded as the code 1, the length 1 and {@code value}. */
public record TestRequest(int value, boolean capturesSnapshot, int weight) implements SingleShardRequest, CutRequest {
    public static final RecordFormat<TestRequest> FORMAT = new RecordFormat<>() {
        @Override
        public RowLayout getLayout(int typeCode) {
            checkTypeCode(typeCode);
            return RowLayout.EMPTY;
        }

        @Override
        public TestRequest decodeRecord(int typeCode, Row row, ByteReader tail) {
            return new TestRequest(tail.readByte());
        }
    };

    public TestRequest(int value) {
        this(value, false);
    }

    public TestRequest(int value, boolean capturesSnapshot) {
        this(value, capturesSnapshot, 1);
    }

    @Override
    public int getWeight() {
        return weight;
    }

    static TestRequest readFrom(ByteReader reader) {
        checkTypeCode(reader.readByte());
        return new TestRequest(reader.readSlice().readByte());
    }

    private static void checkTypeCode(int typeCode) {
        if (typeCode != 1) {
            throw new MalformedDataException("unknown request code=" + typeCode);
        }
    }

    public RequestRow toRow(Principal principal) {
        return RequestRow.of(principal, this, 0, FORMAT);
    }

    @Override
    public WorkClass getWorkClass() {
        return WorkClass.NEW_WRITE;
    }

    @Override
    public Set<Integer> getShards(Sharding sharding) {
        return Set.of(0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(1);
        writer.writeBytes(new byte[] {(byte) value});
    }
}
