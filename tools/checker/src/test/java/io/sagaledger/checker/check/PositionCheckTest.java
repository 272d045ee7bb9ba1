package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionCheckTest {
    /** The only transfer, of 30, runs at second 10. */
    @ParameterizedTest
    @CsvSource({
        "OPERATOR, 11, 30, 30, ''",
        "PLAIN_BANK, 11, 30, 0, ''",
        "OPERATOR, 10, 0, 30, do not sum to zero",
        "OPERATOR, 11, 0, 0, outside its bounds",
        "OPERATOR, 11, 60, 60, outside its bounds",
        "PLAIN_BANK, 11, 30, 30, sees another"
    })
    void reportsOnlyAWrongPosition(Caller caller, long second, long sent, long received, String expectedViolation) {
        ForgedHistory history = new ForgedHistory(ForgedHistory.COMPLETED);
        history.addCall(
                Request.create(Operation.GET_POSITIONS).withCaller(caller),
                "s1",
                second,
                200,
                Result.ofPositions(List.of(
                        new Result.Position(Caller.PLAIN_BANK, "QMA", sent, 0, 0),
                        new Result.Position(Caller.APPROVING_BANK, "QMA", 0, received, 0))));

        List<String> violations = history.formatViolations()
                .lines()
                .filter(line -> line.startsWith("Positions"))
                .toList();

        assertThat(violations.isEmpty()).isEqualTo(expectedViolation.isEmpty());
        assertThat(violations).allMatch(line -> line.contains(expectedViolation));
    }
}
