package io.sagaledger.codec;

import org.jspecify.annotations.Nullable;

/** A family of record types. The body of a record is the row of its type's {@link RowLayout}, followed by a tail of other bytes. */
public interface RecordFormat<T> {
    /** Returns {@link RowLayout#EMPTY} for a type without a row. An unknown type may throw {@link MalformedDataException}. */
    RowLayout getLayout(int typeCode);

    /** The result may be a view of {@code row}. */
    T decodeRecord(int typeCode, Row row, ByteReader tail);

    /** Returns an object that shows whichever record of {@code typeCode} is in {@code record}, or null if the type has no such view. */
    default @Nullable T createView(int typeCode, RowRecord record) {
        return null;
    }

    default T readBody(int typeCode, ByteReader body) {
        RowLayout layout = getLayout(typeCode);
        Row row = layout.createRow();
        layout.readRow(body, row);
        return decodeRecord(typeCode, row, body);
    }
}
