package io.sagaledger.checker.check;

import static io.sagaledger.checker.history.CapMovement.APPLIED;
import static io.sagaledger.checker.history.CapMovement.DECLINED;
import static io.sagaledger.checker.history.CapMovement.MAX_CAP_AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.CapMovement;
import io.sagaledger.checker.history.CapReading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapCheckTest {
    private static final CapMovement WHOLE_CAP = new CapMovement("whole", MAX_CAP_AMOUNT, 0, 10, APPLIED);
    private static final CapMovement FURTHER_DEBIT = new CapMovement("further", 5, 20, 30, APPLIED);

    @Test
    void acceptsADebitOnlyIfAReceiptCanHavePrecededIt() {
        assertThat(countViolations(List.of(WHOLE_CAP, FURTHER_DEBIT, new CapMovement("receipt", -5, 30, 40, APPLIED))))
                .isZero();
        assertThat(countViolations(List.of(WHOLE_CAP, FURTHER_DEBIT, new CapMovement("receipt", -5, 31, 40, APPLIED))))
                .isOne();
        assertThat(countViolations(List.of(WHOLE_CAP, FURTHER_DEBIT, new CapMovement("receipt", -5, 0, 10, "expired"))))
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"99,1", "100,0", "107,0", "108,1"})
    void boundsAReadingByTheAcknowledgedAndTheStartedDebits(long exposure, int expectedViolationCount) {
        List<CapMovement> movements = List.of(
                new CapMovement("acknowledged", 100, 0, 10, APPLIED),
                new CapMovement("ended", 50, 0, 10, DECLINED),
                new CapMovement("open", 7, 0, 40, "expired"));
        assertThat(countViolations(movements, new CapReading(exposure, 20, 30))).isEqualTo(expectedViolationCount);
    }

    @Test
    void requiresExactlyTheHeadroomAtTheEnd() {
        assertThat(countViolations(List.of(new CapMovement(CapMovement.EXCESS_KEY, 6, 0, 10, APPLIED))))
                .isOne();
        assertThat(countViolations(List.of(new CapMovement(CapMovement.HEADROOM_KEY, 5, 0, 10, DECLINED))))
                .isOne();
    }

    private static int countViolations(List<CapMovement> movements, CapReading... readings) {
        var violations = new Violations();
        CapCheck.checkEvents(movements, List.of(readings), violations);
        return violations.toResult("caps").violationCount();
    }
}
