package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.MachineMessage;

/** A channel message of the test application, encoded as a type code and a row with {@code value}. */
public record TestMessage(long value) implements MachineMessage {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int VALUE = LAYOUT.addColumn();

    static final RecordFormat<TestMessage> FORMAT = new RecordFormat<>() {
        @Override
        public RowLayout getLayout(int typeCode) {
            return typeCode == 0 ? RowLayout.EMPTY : LAYOUT;
        }

        @Override
        public TestMessage decodeRecord(int typeCode, Row row, ByteReader tail) {
            return new TestMessage(row.get(VALUE));
        }
    };
}
