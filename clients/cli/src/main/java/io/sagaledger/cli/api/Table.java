package io.sagaledger.cli.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats rows as aligned columns. */
public final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    public Table(String... headings) {
        rows.add(List.of(headings));
    }

    /** Adds a row. Control characters in users' text are replaced, so that they cannot drive the terminal. */
    public void addRow(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells).map(Table::formatCell).toList());
    }

    private static String formatCell(@Nullable Object cell) {
        return cell instanceof Enum<?> constant
                ? constant.name().toLowerCase(Locale.ROOT)
                : Objects.toString(cell, "-").replaceAll("\\p{Cc}", "?");
    }

    public String formatRows() {
        String pattern = IntStream.range(0, rows.getFirst().size())
                .mapToObj(column -> "%-" + computeWidth(column) + "s")
                .collect(Collectors.joining("  "));
        return rows.stream()
                .map(row -> pattern.formatted(row.toArray()).stripTrailing())
                .collect(Collectors.joining("\n"));
    }

    private int computeWidth(int column) {
        return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
    }
}
