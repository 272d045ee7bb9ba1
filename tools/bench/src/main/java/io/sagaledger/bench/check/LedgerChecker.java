package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.ViolationLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares the cluster's final answers with the client's record: first all keys, then balances, then the audit. */
public final class LedgerChecker {
    /** A hold with a shorter timeout can expire between its lookup and the read of its account. */
    public static final long STABLE_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);

    private final ExpectedBalances balances;
    private final @Nullable FeeSchedule fees;
    private final ViolationLog violationLog;

    /** If {@code fees} is null the schedule is unknown, and each transfer's own {@code fee} is used. */
    public LedgerChecker(ExpectedBalances balances, @Nullable FeeSchedule fees, ViolationLog violationLog) {
        this.balances = balances;
        this.fees = fees;
        this.violationLog = violationLog;
    }

    /** Checks the lookup of one key, and applies the saga to the expected balances. */
    void checkSaga(ExpectedSaga expected, Result result) {
        String mismatch = findMismatch(expected, result);
        if (mismatch != null) {
            violationLog.addViolation(
                    "lookup of request=%s: expected %s, got %s".formatted(expected.request(), mismatch, result));
        }
        boolean completed = result.state == SagaState.COMPLETED;
        balances.addToTotal(expected.request().payer(), completed ? -result.capturedAmount - result.fee : 0);
        balances.addToTotal(
                completed ? result.payee : expected.request().payee(), completed ? result.capturedAmount : 0);
        if (result.state == SagaState.HELD) {
            balances.addOpenHold(
                    result.payer,
                    result.amount + result.fee,
                    expected.request().timeoutMillis() < STABLE_HOLD_TIMEOUT_MILLIS);
        }
    }

    /** Applies a saga to the expected balances without a lookup. Returns false if the client's record is not enough. */
    boolean applyRecordedSaga(ExpectedSaga expected) {
        Observation observation = expected.outcome().observation();
        if (fees == null || !observation.isTerminal()) {
            return false;
        }
        long captured = observation == Observation.COMPLETED ? expected.capturedAmount() : 0;
        balances.addToTotal(expected.request().payer(), captured == 0 ? 0 : -captured - fees.computeFee(captured));
        balances.addToTotal(expected.request().payee(), captured);
        return true;
    }

    /**
     * Returns true if the expiry of the key explains {@code result}. The key of an open hold never expires. If the
     * saga's outcome is unknown, so are the balances of its accounts.
     */
    boolean acceptExpiredKey(ExpectedSaga expected, Result result) {
        Observation observation = expected.outcome().observation();
        if (result.status != Result.NOT_FOUND
                || observation == Observation.HELD
                || observation == Observation.REFUSED) {
            return false;
        }
        balances.markUnknown(expected.request().payer());
        balances.markUnknown(expected.request().payee());
        return true;
    }

    void checkAccount(long accountId, Result result) {
        long total = balances.getTotal(accountId);
        ExpectedBalances.HeldRange held = balances.getHeld(accountId);
        if (result.status != Result.OK
                || result.balance < 0
                || result.balance + result.held != total
                || !held.contains(result.held)) {
            violationLog.addViolation("account=%d: expected balance+held=%d and held in %s, got %s"
                    .formatted(accountId, total, held, result));
        }
    }

    /** Unless the cluster is {@code exclusive}, other clients add to its totals, so the client's are lower bounds. */
    void checkAudit(OperatorApi.Audit audit, boolean exclusive) {
        long issued = balances.getInitialSum();
        ExpectedBalances.HeldRange held = balances.sumHeld();
        if (audit.issued() != audit.balances() + audit.openHolds()) {
            violationLog.addViolation("audit: expected issued=balances+openHolds, got " + audit);
        }
        // On a shared cluster an earlier run has already moved part of the issued total to the fee accounts.
        if (audit.issued() < issued || (exclusive && audit.issued() != issued)) {
            violationLog.addViolation("audit: expected issued=%d, got %s".formatted(issued, audit));
        }
        if (audit.openHolds() < held.min() || (exclusive && audit.openHolds() > held.max())) {
            violationLog.addViolation("audit: expected openHolds in %s, got %s".formatted(held, audit));
        }
        if (exclusive && audit.inFlight() > balances.getOpenHoldCount()) {
            violationLog.addViolation(
                    "audit: expected inFlight<=%d, got %s".formatted(balances.getOpenHoldCount(), audit));
        }
    }

    ExpectedBalances getBalances() {
        return balances;
    }

    private @Nullable String findMismatch(ExpectedSaga expected, Result result) {
        CreateSaga request = expected.request();
        if (!expected.outcome().permitsResult(result)) {
            return expected.outcome().toString();
        }
        if (result.status != Result.OK) {
            return null;
        }
        // A trace can send different bodies under one key, and without an answer any of them may have been first.
        if (expected.outcome().observation().provesExistence()
                && (result.payer != request.payer()
                        || result.payee != request.payee()
                        || result.amount != request.amount())) {
            return "the request's payer, payee and amount";
        }
        if (!result.state.isTerminal() && !(result.state == SagaState.HELD && request.mode() == SagaMode.HOLD)) {
            return "a terminal state";
        }
        return result.state == SagaState.COMPLETED ? findSettlementMismatch(expected, result) : null;
    }

    private @Nullable String findSettlementMismatch(ExpectedSaga expected, Result result) {
        if (expected.capturedAmount() != ExpectedSaga.UNKNOWN_AMOUNT
                && result.capturedAmount != expected.capturedAmount()) {
            return "captured_amount=" + expected.capturedAmount();
        }
        if (fees != null && result.fee != fees.computeFee(result.capturedAmount)) {
            return "fee=" + fees.computeFee(result.capturedAmount);
        }
        return null;
    }
}
