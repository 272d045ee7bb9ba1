package io.sagaledger.bench.trace;

import io.sagaledger.bench.check.AccountRange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;

/** Reads {@code trace.csv}. Columns are found by name, blank rows are skipped, and an error names its line and value. */
final class TraceCsvReader {
    private static final List<String> COLUMNS =
            List.of("offset_us", "site", "op", "key", "payer", "payee", "amount", "timeout_ms", "ref");
    private static final String DELIMITERS = ",;\t";
    private static final int MAX_DELIMITER_OFFSET = 1024;
    private static final long MAX_OFFSET_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final long MAX_TRANSFER_TIMEOUT_MILLIS = 25_000;
    private static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    private static final int MAX_KEY_LENGTH = 255;

    private final List<String> header;

    private TraceCsvReader(CSVRecord headerRecord) {
        header = headerRecord.stream()
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .toList();
        for (String column : COLUMNS) {
            if (Collections.frequency(header, column) != 1) {
                throw new IllegalArgumentException(
                        "the header must have column=%s exactly once; expected the header %s, got %s"
                                .formatted(column, String.join(",", COLUMNS), String.join(",", headerRecord)));
            }
        }
    }

    /** Returns the rows in order of their offsets. Rows with equal offsets keep their order in the file. */
    static List<TraceRow> readRows(Path file) throws IOException {
        try (InputStream input = BOMInputStream.builder().setPath(file).get();
                CSVParser parser = createParser(
                        new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8.newDecoder())))) {
            try {
                return parseRows(parser);
            } catch (IllegalArgumentException exception) {
                throw new IOException(
                        "line %d: %s".formatted(parser.getCurrentLineNumber(), exception.getMessage()), exception);
            } catch (UncheckedIOException exception) {
                throw Objects.requireNonNull(exception.getCause());
            }
        } catch (CharacterCodingException exception) {
            throw new IOException(file + " must be saved as UTF-8", exception);
        } catch (IOException exception) {
            throw new IOException(file + ": " + exception.getMessage(), exception);
        }
    }

    /** Spreadsheets in many locales save CSV with semicolons. The file's first comma, semicolon or tab is its delimiter. */
    private static CSVParser createParser(BufferedReader reader) throws IOException {
        reader.mark(MAX_DELIMITER_OFFSET);
        int character = 0;
        for (int offset = 0; offset < MAX_DELIMITER_OFFSET && DELIMITERS.indexOf(character) < 0; offset++) {
            character = reader.read();
        }
        reader.reset();
        char delimiter = DELIMITERS.indexOf(character) < 0 ? ',' : (char) character;
        return CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get()
                .parse(reader);
    }

    /** Parses an integer in {@code [min, max]}. Spreadsheets also write integers as 500.00. */
    private static long parseInteger(String name, String text, long min, long max) {
        try {
            var number = new BigDecimal(text);
            // Three decimals, as in 1.000, can also be a group of thousands. A negative scale, as in 1.2E+7, has lost
            // digits.
            if (number.scale() >= 0
                    && number.scale() != 3
                    && number.longValueExact() >= min
                    && number.longValueExact() <= max) {
                return number.longValueExact();
            }
        } catch (NumberFormatException | ArithmeticException _) {
            // Reported below, in the same way as a value out of range.
        }
        throw new IllegalArgumentException(
                "%s=\"%s\" must be an integer from %d to %d, without separators".formatted(name, text, min, max));
    }

    private static List<TraceRow> parseRows(CSVParser parser) {
        TraceCsvReader reader = null;
        var rows = new ArrayList<TraceRow>();
        for (CSVRecord csvRecord : parser) {
            if (csvRecord.stream().allMatch(String::isBlank)) {
                continue;
            }
            if (reader == null) {
                reader = new TraceCsvReader(csvRecord);
            } else {
                rows.add(reader.parseRow(csvRecord));
            }
        }
        if (rows.isEmpty()) {
            throw new IllegalArgumentException("the file has no request rows");
        }
        rows.sort(Comparator.comparingLong(TraceRow::offsetMicros));
        return rows;
    }

    private TraceRow parseRow(CSVRecord row) {
        if (row.size() > header.size() && !row.stream().skip(header.size()).allMatch(String::isBlank)) {
            throw new IllegalArgumentException(
                    "the row has %d fields, but the header has %d".formatted(row.size(), header.size()));
        }
        long offsetMicros = parseInteger("offset_us", getField(row, "offset_us"), 0, MAX_OFFSET_MICROS);
        String site = parseSite(getField(row, "site"));
        TraceRow.Type type = parseType(getField(row, "op"));
        return switch (type) {
            case TRANSFER, AUTHORIZE ->
                new TraceRow(
                        offsetMicros,
                        site,
                        type,
                        getKey(row, "key"),
                        getPositive(row, "payer"),
                        getPositive(row, "payee"),
                        getPositive(row, "amount"),
                        getTimeout(row, type));
            case ACCEPT, REJECT, GET_TRANSFER ->
                new TraceRow(
                        offsetMicros,
                        site,
                        type,
                        getKey(row, "ref"),
                        getPositive(row, "payer"),
                        0,
                        getOptional(row, "amount", AccountRange.MAX_ID),
                        0);
            case GET_ACCOUNT, LIST_ENTRIES -> {
                boolean namesPayee = getOptional(row, "payer", AccountRange.MAX_ID) == 0
                        && !getField(row, "payee").isEmpty();
                yield new TraceRow(
                        offsetMicros, site, type, "", getPositive(row, namesPayee ? "payee" : "payer"), 0, 0, 0);
            }
        };
    }

    private long getTimeout(CSVRecord row, TraceRow.Type type) {
        return type == TraceRow.Type.AUTHORIZE
                ? parseInteger("timeout_ms", getField(row, "timeout_ms"), 1, MAX_HOLD_TIMEOUT_MILLIS)
                : getOptional(row, "timeout_ms", MAX_TRANSFER_TIMEOUT_MILLIS);
    }

    private String getKey(CSVRecord row, String column) {
        String key = getField(row, column);
        if (key.isEmpty() || key.codePointCount(0, key.length()) > MAX_KEY_LENGTH) {
            throw new IllegalArgumentException(
                    "%s=\"%s\" must have 1 to %d characters".formatted(column, key, MAX_KEY_LENGTH));
        }
        return key;
    }

    private long getPositive(CSVRecord row, String column) {
        return parseInteger(column, getField(row, column), 1, AccountRange.MAX_ID);
    }

    private long getOptional(CSVRecord row, String column, long max) {
        String text = getField(row, column);
        return text.isEmpty() ? 0 : parseInteger(column, text, 0, max);
    }

    /** A row may omit its trailing empty fields. */
    private String getField(CSVRecord row, String column) {
        int columnIndex = header.indexOf(column);
        return columnIndex < row.size() ? row.get(columnIndex) : "";
    }

    private static String parseSite(String text) {
        String number = text.startsWith("s") || text.startsWith("S") ? text.substring(1) : text;
        if (number.isEmpty() || !number.chars().allMatch(Character::isDigit)) {
            throw new IllegalArgumentException("site=\"%s\" must be a site id such as s1".formatted(text));
        }
        return ("s" + number).intern();
    }

    private static TraceRow.Type parseType(String text) {
        try {
            return TraceRow.Type.valueOf(text.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException exception) {
            String types = Arrays.toString(TraceRow.Type.values()).toLowerCase(Locale.ROOT);
            throw new IllegalArgumentException("op=\"%s\" is not one of %s".formatted(text, types), exception);
        }
    }
}
