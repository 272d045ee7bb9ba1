package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.RecallRound;
import io.sagaledger.checker.history.RecallRound.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecallCheckTest {
    private static final View HELD = new View("a", "recall", "held", 0, 10, 10);
    private static final View RETURNED = new View("a", "recall", "completed", 60, 10, 20);
    private static final View REFUND = new View("r", "refund", "completed", 40, 12, 15);

    @Test
    void acceptsAReturnAndARefundThatSumToThePayment() {
        assertThat(listViolations(100, HELD, RETURNED, REFUND, RETURNED)).isEmpty();
    }

    @Test
    void findsEachViolation() {
        assertThat(listViolations(101, RETURNED, new View("r", "refund", "completed", 41, 12, 15)))
                .singleElement()
                .asString()
                .startsWith("more than");
        assertThat(listViolations(60, RETURNED, new View("a", "recall", "compensated", 0, 10, 20)))
                .singleElement()
                .asString()
                .contains("two outcomes");
        assertThat(listViolations(60, RETURNED, new View("b", "recall", "compensated", 0, 19, 30)))
                .singleElement()
                .asString()
                .contains("open together");
        assertThat(listViolations(59, new View("a", "recall", "completed", 59, 10, 20)))
                .singleElement()
                .asString()
                .contains("nobody accepted");
        assertThat(listViolations(0, RETURNED)).singleElement().asString().contains("balance differ");
        assertThat(listViolations(0, HELD)).singleElement().asString().contains("outlived");
    }

    private static List<String> listViolations(long returnedAmount, View... views) {
        var violations = new Violations();
        RecallCheck.checkRound(
                new RecallRound("p", 100, List.of(views), List.of(60L), returnedAmount, returnedAmount, true),
                violations);
        return violations.toResult("P17").messages();
    }
}
