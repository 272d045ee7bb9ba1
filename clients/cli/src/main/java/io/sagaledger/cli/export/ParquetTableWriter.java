package io.sagaledger.cli.export;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Writes Parquet with Apache's column writers. Each thread encodes and compresses its own row groups. */
final class ParquetTableWriter<R> implements TableWriter<R> {
    /** Bounds the memory of one thread. */
    private static final long ROW_GROUP_BYTES = 8 << 20;

    private static final int PAGE_BYTES = 256 << 10;
    private static final int DICTIONARY_BYTES = 64 << 10;

    private final List<Column<R>> columns;
    private final MessageType schema;
    private final ParquetFileWriter file;

    ParquetTableWriter(List<Column<R>> columns, Path path) throws IOException {
        this.columns = columns;
        schema = new MessageType(
                "sagaledger",
                columns.stream().map(ParquetTableWriter::createField).toList());
        file = new ParquetFileWriter(
                new LocalOutputFile(path),
                schema,
                ParquetFileWriter.Mode.OVERWRITE,
                ROW_GROUP_BYTES,
                0,
                null,
                createProperties());
        file.start();
    }

    private ParquetProperties createProperties() {
        ParquetProperties.Builder builder = ParquetProperties.builder()
                .withPageSize(PAGE_BYTES)
                .withDictionaryPageSize(DICTIONARY_BYTES)
                .withSizeStatisticsEnabled(false);
        for (Column<R> column : columns) {
            boolean numeric = column.type() == Column.ValueType.INTEGER || column.type() == Column.ValueType.TIME;
            // Numbers seldom repeat, so a dictionary would only cost a hash lookup per value.
            builder.withDictionaryEncoding(column.name(), !numeric);
            // Text is unordered, so its minimum and maximum would exclude no page from a query.
            builder.withStatisticsEnabled(column.name(), numeric);
        }
        return builder.build();
    }

    private static Type createField(Column<?> column) {
        var field = switch (column.type()) {
            case INTEGER -> Types.optional(PrimitiveTypeName.INT64);
            case TIME ->
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS));
            case IDENTIFIER, JSON, USER_TEXT ->
                Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
        };
        return field.named(column.name());
    }

    @Override
    public Sink<R> createSink() {
        return new Sink<>() {
            private @Nullable RowGroup group;

            @Override
            public void writeRows(List<R> rows) throws IOException {
                if (rows.isEmpty()) {
                    return;
                }
                if (group == null) {
                    group = new RowGroup();
                }
                group.addRows(rows);
                if (group.values.getBufferedSize() >= ROW_GROUP_BYTES) {
                    flushRows();
                }
            }

            @Override
            public void flushRows() throws IOException {
                if (group != null) {
                    group.appendToFile();
                    group = null;
                }
            }
        };
    }

    @Override
    public void finishFile() throws IOException {
        file.end(Map.of());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private final class RowGroup {
        final ColumnWriteStore values;
        private final ColumnChunkPageWriteStore pages;
        private final List<ColumnWriter> writers;
        private final TimeParser times = new TimeParser();
        private long rowCount;

        RowGroup() {
            ParquetProperties properties = createProperties();
            pages = new ColumnChunkPageWriteStore(
                    new ZstdCompressor(), schema, properties.getAllocator(), properties.getColumnIndexTruncateLength());
            values = properties.newColumnWriteStore(schema, pages);
            writers = schema.getColumns().stream().map(values::getColumnWriter).toList();
        }

        void addRows(List<R> rows) {
            // Reading one column at a time makes the calls of its getter predictable, and overlaps the rows' cache
            // misses.
            @Nullable Object[][] valuesByColumn = new Object[columns.size()][];
            Arrays.setAll(valuesByColumn, index -> columns.get(index).getValues(rows));
            for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                addRow(valuesByColumn, rowIndex);
            }
        }

        private void addRow(@Nullable Object[][] valuesByColumn, int rowIndex) {
            for (int index = 0; index < columns.size(); index++) {
                writeValue(writers.get(index), columns.get(index).type(), valuesByColumn[index][rowIndex]);
            }
            values.endRecord();
            rowCount++;
        }

        /** In a flat schema the repetition level is 0, and the definition level is 0 only for null. */
        private void writeValue(ColumnWriter writer, Column.ValueType type, @Nullable Object value) {
            if (value == null) {
                writer.writeNull(0, 0);
                return;
            }
            switch (type) {
                case INTEGER -> writer.write(((Number) value).longValue(), 0, 1);
                case TIME -> writer.write(times.parseMillis((String) value), 0, 1);
                case IDENTIFIER, JSON, USER_TEXT ->
                    writer.write(Binary.fromConstantByteArray(((String) value).getBytes(StandardCharsets.UTF_8)), 0, 1);
            }
        }

        void appendToFile() throws IOException {
            try (pages;
                    values) {
                values.flush();
                synchronized (file) {
                    file.startBlock(rowCount);
                    pages.flushToFileWriter(file);
                    file.endBlock();
                }
            }
        }
    }
}
