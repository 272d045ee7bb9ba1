package io.sagaledger.checker.check;

import static io.sagaledger.checker.check.ForgedHistory.PAYEE;
import static io.sagaledger.checker.check.ForgedHistory.PAYER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.WindowStatement;
import io.sagaledger.checker.history.WindowStatement.ExportedEntry;
import io.sagaledger.checker.history.WindowStatement.ExportedTransfer;
import io.sagaledger.checker.history.WindowStatement.Position;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowCheckTest {
    /** The only transfer, of 30, runs at second 10. Window 1 is closed at {@code closeSecond}, and window 2 at second 99. */
    @ParameterizedTest
    @CsvSource({
        "20, 1, 1, 30, 30, 1, ''",
        "5, 2, 2, 30, 30, 1, ''",
        "20, 1, 1, 20, 30, 1, has changed",
        "20, 1, 1, 20, 20, 1, differ from its export",
        "20, 1, 2, 30, 30, 1, entries are not in its window",
        "20, 3, 1, 30, 30, 1, wrong number of windows",
        "5, 1, 1, 30, 30, 1, started after its window was closed",
        "20, 2, 2, 30, 30, 1, ended before its window was opened",
        "20, 1, 1, 30, 30, 2, earlier window than its funds"
    })
    void reportsOnlyAWrongWindow(
            long closeSecond,
            int transferWindow,
            int settleWindow,
            long sentAtClose,
            long sent,
            int openingWindow,
            String expectedViolation) {
        ForgedHistory history = new ForgedHistory(ForgedHistory.COMPLETED);
        List<ExportedEntry> entries = List.of(
                new ExportedEntry(PAYER, openingWindow, null, "opening", 100),
                new ExportedEntry(PAYER, settleWindow, "t1", "settle", 30));
        for (int window : List.of(1, 2)) {
            boolean hasTransfer = window == transferWindow;
            long closeMicros = (window == 1 ? closeSecond : 99) * Micros.PER_SECOND;
            history.events.add(new WindowStatement(
                    window,
                    Caller.PLAIN_BANK,
                    "plain",
                    closeMicros,
                    closeMicros + 1,
                    false,
                    hasTransfer ? List.of(new Position("plain", "QMA", sentAtClose, 0, 0, 1, 0)) : List.of(),
                    hasTransfer ? List.of(new Position("plain", "QMA", sent, 0, 0, 1, 0)) : List.of(),
                    hasTransfer
                            ? List.of(new ExportedTransfer(
                                    "t1", window, PAYER, PAYEE, "plain", "approving", "QMA", 30, 0))
                            : List.of(),
                    entries.stream().filter(entry -> entry.window() == window).toList()));
        }

        List<String> violations = history.formatViolations()
                .lines()
                .filter(line -> line.startsWith("P13"))
                .toList();

        assertThat(violations.isEmpty()).isEqualTo(expectedViolation.isEmpty());
        assertThat(violations).allMatch(line -> line.contains(expectedViolation));
    }
}
