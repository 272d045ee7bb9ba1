package io.sagaledger.model.api;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes a request whose fields start with a row. The log stores such rows in columns, which suits frequent writes. */
public record RowDecoder<R>(
        RowLayout layout,
        BiFunction<Row, ByteReader, R> decoder,
        @Nullable Function<RowRecord, R> viewFactory) implements Function<ByteReader, R> {
    public RowDecoder(RowLayout layout, BiFunction<Row, ByteReader, R> decoder) {
        this(layout, decoder, null);
    }

    @Override
    public R apply(ByteReader reader) {
        Row row = layout.createRow();
        layout.readRow(reader, row);
        return decoder.apply(row, reader);
    }
}
