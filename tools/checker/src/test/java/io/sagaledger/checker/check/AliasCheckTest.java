package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.AliasUse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AliasCheckTest {
    private static final AliasUse CREATION = createChange(1, 0, 10, AliasUse.SUCCEEDED);

    @ParameterizedTest
    @CsvSource({"1,25,35,0", "2,25,35,0", "1,31,35,1", "2,11,19,1", "0,5,15,0", "0,11,15,1", "3,25,35,1"})
    void acceptsOnlyAnAccountThatTheAliasNamedDuringThePayment(
            long account, long startMicros, long endMicros, int expectedViolationCount) {
        assertThat(countViolations(
                        CREATION,
                        createChange(2, 20, 30, AliasUse.SUCCEEDED),
                        createPayment(account, startMicros, endMicros, "id")))
                .isEqualTo(expectedViolationCount);
    }

    @Test
    void acceptsBothAccountsAfterAChangeWithoutAnAnswer() {
        assertThat(countViolations(CREATION, createChange(2, 20, 30, AliasUse.UNKNOWN), createPayment(1, 40, 50, "id")))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1,id,0", "2,id,1", "2,other,1"})
    void requiresTheOriginalTransferForARetryAfterAMove(long account, String transferId, int expectedViolationCount) {
        assertThat(countViolations(
                        CREATION,
                        createPayment(1, 11, 15, "id"),
                        createChange(2, 20, 30, AliasUse.SUCCEEDED),
                        createPayment(account, 40, 50, transferId)))
                .isEqualTo(expectedViolationCount);
    }

    @Test
    void requiresTheOriginalTransferForARetryAfterADeletion() {
        assertThat(countViolations(
                        CREATION,
                        createPayment(1, 11, 15, "id"),
                        createChange(0, 20, 30, AliasUse.SUCCEEDED),
                        createPayment(0, 40, 50, AliasUse.NOT_FOUND)))
                .isOne();
    }

    @Test
    void reportsARefusal() {
        assertThat(countViolations(
                        new AliasUse(AliasUse.Kind.REFUSAL, "alias", "key", 0, 0, 1, "idempotency_key_reused")))
                .isOne();
    }

    private static AliasUse createChange(long account, long startMicros, long endMicros, String outcome) {
        return new AliasUse(AliasUse.Kind.CHANGE, "alias", "", account, startMicros, endMicros, outcome);
    }

    private static AliasUse createPayment(long account, long startMicros, long endMicros, String transferId) {
        return new AliasUse(AliasUse.Kind.PAYMENT, "alias", "key", account, startMicros, endMicros, transferId);
    }

    private static int countViolations(AliasUse... uses) {
        var violations = new Violations();
        AliasCheck.checkUses(List.of(uses), violations);
        return violations.toResult("aliases").violationCount();
    }
}
