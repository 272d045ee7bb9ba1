package io.sagaledger.cli.export;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** Writes RFC 4180 CSV in UTF-8, with a header. */
final class CsvTableWriter<R> implements TableWriter<R> {
    /** Text that a spreadsheet can take for a formula, a number, a date, a time or a truth value. */
    private static final Pattern CONVERTIBLE_TEXT = Pattern.compile(
            "[^\\p{L}\\p{N}].*|true|false|(?=\\P{N}*+\\p{N})"
                    + "(?:[\\p{N}\\p{Sc}\\s.,:/%+et-]|[ap]m|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+)++",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private final List<Column<R>> columns;
    private final OutputStream output;

    CsvTableWriter(List<Column<R>> columns, Path path) throws IOException {
        this.columns = columns;
        output = Files.newOutputStream(path);
        var header = new StringBuilder();
        CSVFormat.RFC4180.printRecord(header, columns.stream().map(Column::name).toArray());
        writeLines(header);
    }

    @Override
    public Sink<R> createSink() {
        // A format locks itself while it prints.
        CSVFormat format = CSVFormat.RFC4180.builder().get();
        var lines = new StringBuilder();
        return rows -> {
            lines.setLength(0);
            for (R row : rows) {
                for (int index = 0; index < columns.size(); index++) {
                    Column<R> column = columns.get(index);
                    Object value = column.getter().apply(row);
                    if (index > 0) {
                        lines.append(',');
                    }
                    if (value instanceof Number number) {
                        lines.append(number.longValue());
                    } else if (value instanceof String text) {
                        switch (column.type()) {
                            case USER_TEXT -> format.print(protectText(text), lines, true);
                            case JSON -> format.print(text, lines, true);
                            default -> lines.append(text);
                        }
                    }
                }
                format.println(lines);
            }
            writeLines(lines);
        };
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** Text that starts with an apostrophe gets another, so removing one leading apostrophe always restores {@code text}. */
    static String protectText(String text) {
        return CONVERTIBLE_TEXT.matcher(text).matches() ? "'" + text : text;
    }

    private void writeLines(StringBuilder lines) throws IOException {
        byte[] bytes = lines.toString().getBytes(StandardCharsets.UTF_8);
        synchronized (this) {
            output.write(bytes);
        }
    }
}
