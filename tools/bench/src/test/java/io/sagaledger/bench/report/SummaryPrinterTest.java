package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.timing.TimeTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SummaryPrinterTest {
    @Test
    void givesEachRepetitionOfARateItsOwnTable() {
        TimeTable first = createTable(1);
        TimeTable second = createTable(2);
        var tables = new ArrayDeque<>(List.of(first, second));

        assertThat(Stream.of(100, 200, 100)
                        .map(rate -> SummaryPrinter.takeTable(tables, rate))
                        .toList())
                .containsExactly(first, null, second);
    }

    private static TimeTable createTable(long sagaCount) {
        return new TimeTable(100, sagaCount, List.of(), List.of(), List.of(), null, null, null, List.of());
    }
}
