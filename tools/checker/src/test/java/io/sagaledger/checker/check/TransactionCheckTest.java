package io.sagaledger.checker.check;

import static io.sagaledger.checker.history.TransactionUse.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.TransactionUse;
import io.sagaledger.checker.history.TransactionUse.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionCheckTest {
    private static final long SECOND = 1_000_000;
    private static final TransactionUse ORIGINAL = createUse(Kind.PAYMENT, 1, "first", "completed");

    @ParameterizedTest
    @CsvSource({"duplicate_transaction,0", "expired,0", "completed,1", "insufficient_funds,1"})
    void acceptsOneCompletedTransferPerId(String secondOutcome, int expectedViolationCount) {
        assertThat(countViolations(ORIGINAL, createUse(Kind.PAYMENT, 1, "second", secondOutcome)))
                .isEqualTo(expectedViolationCount);
    }

    @Test
    void reportsAnApprovalRequestForADuplicate() {
        assertThat(countViolations(
                        createUse(Kind.PAYMENT, 1, "second", "duplicate_transaction"),
                        createUse(Kind.APPROVAL_REQUEST, 1, "second", "")))
                .isOne();
    }

    @Test
    void reportsADuplicateWithoutAnOriginal() {
        assertThat(countViolations(
                        createUse(Kind.PAYMENT, 1, "second", "duplicate_transaction"),
                        createUse(Kind.FINAL_LOOKUP, 5, "", "transfer_not_found")))
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"PAYER_LOOKUP,1,0", "PAYER_LOOKUP,3,1", "PAYEE_LOOKUP,3,1"})
    void requiresALookupToFindAnAnsweredPayment(Kind kind, long startSeconds, int expectedViolationCount) {
        assertThat(countViolations(ORIGINAL, createUse(kind, startSeconds, "", "transfer_not_found")))
                .isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"expired,3,0", "completed,1,0", "completed,3,1"})
    void takesAnAbsenceAfterTheDeadlineAsFinal(String outcome, long lookupSeconds, int expectedViolationCount) {
        var payment = new TransactionUse(Kind.PAYMENT, "id", 0, 9 * SECOND, 2 * SECOND, "first", outcome);

        assertThat(countViolations(payment, createUse(Kind.PAYER_LOOKUP, lookupSeconds, "", "transfer_not_found")))
                .isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"0,1", "1,0", "2,1"})
    void comparesThePayeesBalanceWithTheCompletedIds(String balance, int expectedViolationCount) {
        assertThat(countViolations(
                        createUse(Kind.FINAL_LOOKUP, 5, "first", "completed"), createUse(Kind.BALANCE, 9, "", balance)))
                .isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({
        "first,completed,false",
        "'',unknown,false",
        "first,expired,true",
        "second,duplicate_transaction,true",
        "'',deadline_passed,true"
    })
    void requiresOneStatusForAllCopiesOfAMessage(String transferId, String outcome, boolean expectsViolation) {
        var original = new TransactionUse(Kind.PAYMENT, "id", 0, SECOND, NO_DEADLINE, "first", "completed", "M1");
        var copy = new TransactionUse(Kind.PAYMENT, "id", 0, SECOND, NO_DEADLINE, transferId, outcome, "M1");

        assertThat(countViolations(original, copy) > 0).isEqualTo(expectsViolation);
    }

    @ParameterizedTest
    @CsvSource({"first,completed,false", "first,pending,false", "first,expired,true", "'',invalid_request,true"})
    void requiresALookupToReportTheOutcomeOfItsPayment(String transferId, String outcome, boolean expectsViolation) {
        assertThat(countViolations(ORIGINAL, createUse(Kind.PAYER_LOOKUP, 1, transferId, outcome)) > 0)
                .isEqualTo(expectsViolation);
    }

    private static TransactionUse createUse(Kind kind, long startSeconds, String transferId, String outcome) {
        return new TransactionUse(
                kind, "id", startSeconds * SECOND, (startSeconds + 1) * SECOND, NO_DEADLINE, transferId, outcome);
    }

    private static int countViolations(TransactionUse... uses) {
        var violations = new Violations();
        TransactionCheck.checkUses(List.of(uses), violations);
        return violations.toResult("transactions").violationCount();
    }
}
