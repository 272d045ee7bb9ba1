package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.RecallRound;
import io.sagaledger.checker.history.RecallRound.ReturnStatus;
import io.sagaledger.checker.history.RecallRound.View;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void acceptsCopiesOfAReturnWithOneStatus() {
        var accept = new ReturnStatus("R1", 60, true, "a");
        assertThat(listViolations(
                        100,
                        List.of(
                                accept,
                                accept,
                                new ReturnStatus("R2", 40, true, "r"),
                                new ReturnStatus("R3", 1, false, "")),
                        RETURNED,
                        REFUND))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "R1, 40, true, r, one to one",
        "R1, 60, false, '', one to one",
        "R2, 60, true, a, one to one",
        "R2, 40, false, r, contradicts",
        "R2, 39, true, r, contradicts",
        "R2, 40, true, '', contradicts"
    })
    void findsAWrongStatusOfAReturn(
            String returnId, long amount, boolean completed, String transferId, String expected) {
        List<ReturnStatus> statuses = List.of(
                new ReturnStatus("R1", 60, true, "a"), new ReturnStatus(returnId, amount, completed, transferId));

        assertThat(listViolations(100, statuses, RETURNED, REFUND))
                .isNotEmpty()
                .allMatch(message -> message.contains(expected));
    }

    private static List<String> listViolations(long returnedAmount, View... views) {
        return listViolations(returnedAmount, List.of(), views);
    }

    private static List<String> listViolations(long returnedAmount, List<ReturnStatus> statuses, View... views) {
        var violations = new Violations();
        RecallCheck.checkRound(
                new RecallRound("p", 100, List.of(views), List.of(60L), statuses, returnedAmount, returnedAmount, true),
                violations);
        return violations.toResult("P17").messages();
    }
}
