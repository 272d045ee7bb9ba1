package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.CreditRace;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forges rounds with one payment of 30 to a payee that starts empty. */
class CreditRaceCheckTest {
    private final List<Call> calls = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "CLOSURE, completed, 30, 30, ''",
        "CLOSURE, payee_closed, 0, 0, ''",
        "SUSPENSION, payee_suspended, 0, 0, ''",
        "CREDIT_APPROVAL, approved, 0, 30, ''",
        "CLOSURE, completed, 0, 30, credited after the acknowledgement",
        "SUSPENSION, approved, 0, 30, credited after the acknowledgement",
        "CREDIT_APPROVAL, completed, 0, 30, credited after the acknowledgement",
        "CLOSURE, completed, 0, 0, balance differs",
        "CLOSURE, payee_closed, 30, 30, balance differs",
        "SUSPENSION, payee_closed, 0, 0, no restriction or deadline",
        "CLOSURE, expired, 0, 0, no restriction or deadline"
    })
    void comparesTheOutcomeWithTheBalances(
            CreditRace.Kind kind, String outcome, long restrictedBalance, long lastBalance, String expectedViolation) {
        addView(Operation.GET_ACCOUNT, 0);
        addView(
                kind == CreditRace.Kind.CLOSURE ? Operation.UPDATE_ACCOUNT : Operation.UPDATE_PARTICIPANT,
                restrictedBalance);
        addView(Operation.GET_ACCOUNT, restrictedBalance);
        addPayment(outcome);
        addView(Operation.GET_ACCOUNT, lastBalance);

        assertViolation(kind, expectedViolation);
    }

    @ParameterizedTest
    @CsvSource({"completed, ''", "insufficient_funds, could not be spent"})
    void requiresEveryPaymentOfTheRingToComplete(String outcome, String expectedViolation) {
        addPayment(outcome);

        assertViolation(CreditRace.Kind.SPENDING, expectedViolation);
    }

    @Test
    void requiresEveryRequestToSucceedInTheEnd() {
        addCall(Request.create(Operation.UPDATE_ACCOUNT), 503, Result.ofError("problem"));

        assertViolation(CreditRace.Kind.CLOSURE, "never succeeded");
    }

    private void addPayment(String outcome) {
        Transfer transfer = switch (outcome) {
            case "completed" -> ForgedHistory.COMPLETED;
            case "approved" -> ForgedHistory.createTransfer("t1", "completed", 10, "hold", "payee_approve", "settle");
            default -> ForgedHistory.createDecline(outcome, 30);
        };
        addCall(ForgedHistory.REQUEST, 200, ForgedHistory.wrapTransfer(transfer));
    }

    private void addView(Operation operation, long balance) {
        addCall(
                Request.create(operation),
                200,
                Result.ofAccounts(
                        List.of(new Result.Account(ForgedHistory.PAYEE, "open", balance, 0, 0, null, null, null))));
    }

    private void addCall(Request request, int status, Result result) {
        calls.add(new Call(request, "s1", "s1n1", 2L * calls.size(), 2L * calls.size() + 1, status, result, false));
    }

    /** An empty {@code expectedViolation} stands for none. */
    private void assertViolation(CreditRace.Kind kind, String expectedViolation) {
        var history = new ForgedHistory(ForgedHistory.COMPLETED);
        history.events.add(new CreditRace(kind, calls));
        List<String> violations = history.formatViolations()
                .lines()
                .filter(line -> line.startsWith("Credits:"))
                .toList();
        if (expectedViolation.isEmpty()) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).anyMatch(line -> line.contains(expectedViolation));
        }
    }
}
