package io.sagaledger.checker.check;

import static io.sagaledger.checker.check.ForgedHistory.FINAL_SECOND;
import static io.sagaledger.checker.check.ForgedHistory.PAYEE;
import static io.sagaledger.checker.check.ForgedHistory.PAYER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.KeyForm;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forges responses about a second transfer, {@code t2}, that break one payment rule each. */
class PaymentRuleChecksTest {
    private static final long AMOUNT = 70;
    private static final long FEE = 3;
    private static final long MISSING_PAYEE = 1;
    private static final long LIMITED_ACCOUNT = 9;
    private static final Result PROBLEM = Result.ofError("problem");
    private static final Request PAYER_READ =
            Request.create(Operation.GET_TRANSFER, PAYER).withTransferId("t2");
    private static final Request PAYEE_READ =
            Request.create(Operation.GET_TRANSFER, PAYEE).withTransferId("t2");
    private static final Request ACCEPT =
            Request.create(Operation.ACCEPT, PAYEE).withTransferId("t2");
    private static final Request LIST_HOLDS = Request.create(Operation.LIST_HOLDS, PAYEE);
    private static final Request FREEZE =
            Request.create(Operation.UPDATE_ACCOUNT, PAYER).withField("status", "frozen");
    private static final Transfer APPROVING = createTransfer("hold", PAYER, PAYEE, "approving", "hold", "check");
    private static final Transfer HELD = createTransfer("hold", PAYER, PAYEE, "held", "hold", "check", "resolve_payee");
    private static final Transfer CAPTURED = createTransfer(
            "hold", PAYER, PAYEE, "completed", "hold", "check", "resolve_payee", "accept", "credit", "settle");

    private final ForgedHistory history = new ForgedHistory(ForgedHistory.COMPLETED);

    @ParameterizedTest
    @EnumSource(names = {"GET_TRANSFER", "LIST_EVENTS", "LIST_HOLDS"})
    void detectsTransferThatIsShownBeforeItReachesThePayee(Operation operation) {
        addResponse(Request.create(operation, PAYER), 11, APPROVING);
        assertViolationAfter("a response reveals", () -> addResponse(Request.create(operation, PAYEE), 12, APPROVING));
    }

    @Test
    void detectsOutcomeWithoutAHoldNotice() {
        Request read = Request.create(Operation.LIST_EVENTS, PAYER).withQuery("include", "holds");
        addResponse(read, 11, HELD, CAPTURED);

        assertViolationAfter("a hold notice is repeated", () -> addResponse(read, 12, HELD));
        assertViolationAfter(
                "a hold notice is missing", () -> addResponse(read.withCaller(PAYEE_READ.caller()), 12, CAPTURED));
    }

    @Test
    void detectsRefundedAmountWithoutARefund() {
        assertViolationAfter(
                "refunded_amount differs", () -> addResponse(PAYER_READ, 12, CAPTURED.withRefundedAmount(1L)));
    }

    @Test
    void detectsAConfirmedReadWithoutTheRefundedAmount() {
        assertViolationAfter(
                "refunded_amount differs", () -> addResponse(PAYER_READ, 12, CAPTURED.withRefundedAmount(null)));
    }

    @Test
    void detectsLostMetadata() {
        assertViolationAfter(
                "differs from the request",
                () -> addResponse(
                        ForgedHistory.REQUEST.withField("metadata", Map.of("a", "b")), 12, ForgedHistory.COMPLETED));
    }

    @Test
    void detectsVoidOfAHoldThatIsNotVoidable() {
        Transfer voided = createTransfer("hold", PAYER, PAYEE, "voided", "hold", "check", "release");

        assertViolationAfter(
                "no request or deadline caused",
                () -> addResponse(Request.create(Operation.VOID, PAYER).withTransferId("t2"), FINAL_SECOND, voided));
    }

    @Test
    void detectsConfirmedHoldThatIsHiddenFromThePayee() {
        addResponse(PAYER_READ, 11, APPROVING);
        history.addCall(PAYEE_READ, "s1", 12, 404, PROBLEM);
        addResponse(PAYER_READ, 13, HELD);
        assertViolationAfter("is hidden", () -> history.addCall(PAYEE_READ, "s1", 14, 404, PROBLEM));
    }

    @Test
    void detectsTransferThatIsHiddenAfterItsCreditWasListed() {
        history.addCall(PAYEE_READ, "s1", 14, 404, PROBLEM);
        Result page = Result.ofEntries(List.of(new Entry(3, "t2", "credit", 70, 200, 0, "")), "");
        assertViolationAfter(
                "is hidden", () -> history.addCall(Request.create(Operation.LIST_ENTRIES, PAYEE), "s1", 13, 200, page));
    }

    @Test
    void detectsOpenHoldThatAListOmits() {
        addResponse(PAYER_READ, 11, HELD);
        addResponse(LIST_HOLDS, 12, HELD);
        addResponse(ACCEPT, 14, CAPTURED);
        addResponse(LIST_HOLDS, 15);
        addResponse(PAYER_READ, FINAL_SECOND, CAPTURED);
        assertViolationAfter("a list omits", () -> addResponse(LIST_HOLDS, 13));
    }

    @Test
    void detectsEndedHoldInAList() {
        addResponse(LIST_HOLDS, 12, HELD);
        assertViolationAfter("a list has a hold", () -> addResponse(ACCEPT, 11, CAPTURED));
    }

    @Test
    void detectsRepeatedHoldInAList() {
        assertViolationAfter("a list has a hold", () -> addResponse(LIST_HOLDS, 12, HELD, HELD));
    }

    @Test
    void detectsHoldForMissingPayee() {
        addResponse(PAYER_READ, 11, HELD);
        Transfer hold = createTransfer("hold", PAYER, MISSING_PAYEE, "held", "hold", "check", "resolve_payee");
        assertViolationAfter("without a confirmed, valid payee", () -> addResponse(PAYER_READ, 12, hold));
    }

    @Test
    void detectsSuccessfulAcceptOfAnotherAmount() {
        addResponse(ACCEPT, 11, CAPTURED);
        assertViolationAfter(
                "an accept of another amount", () -> addResponse(ACCEPT.withField("amount", 1), 12, CAPTURED));
    }

    @Test
    void detectsRefusalOfTheAcceptThatWon() {
        addResponse(PAYER_READ, FINAL_SECOND, CAPTURED);
        history.addCall(ACCEPT.withField("amount", 1), "s1", 12, 409, PROBLEM);
        assertViolationAfter("unexpected status", () -> history.addCall(ACCEPT, "s1", 12, 409, PROBLEM));
    }

    @Test
    void detectsCaptureThatOnlyAStrangerRequested() {
        addResponse(PAYER_READ, FINAL_SECOND, CAPTURED);
        history.addCall(ACCEPT.withUnauthorizedCaller(Caller.PLAIN_BANK), "s1", 11, 504, PROBLEM);
        assertThat(history.formatViolations()).contains("no request or deadline caused");

        history.addCall(ACCEPT, "s1", 11, 504, PROBLEM);
        assertThat(history.formatViolations()).doesNotContain("no request or deadline caused");
    }

    @Test
    void detectsSagaThatSurvivesTheOperatorsFreeze() {
        addResponse(PAYER_READ, 11, APPROVING);
        addResponse(FREEZE, 12);
        addResponse(PAYER_READ, 14, APPROVING);
        assertViolationAfter("still approving", () -> addResponse(FREEZE.withCaller(Caller.OPERATOR), 13));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "crediting freeze reopen approving",
                "approving crediting freeze reopen approving",
                "approving freeze crediting_during_freeze reopen approving"
            })
    void permitsCreditApprovalThatStartsAfterTheReopening(String events) {
        addFreezeEvents(PAYEE, events);

        assertThat(history.formatViolations()).doesNotContain("still approving");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "approving freeze reopen approving",
                "approving freeze crediting reopen approving",
                "crediting approving freeze reopen approving",
                "crediting_after_verdict freeze reopen approving",
                "crediting freeze approving",
                "approving freeze crediting_during_freeze approving",
                "crediting freeze approving reopen",
                "crediting reopen freeze approving",
                "crediting freeze participant_reopen approving",
                "crediting freeze refused_reopen approving",
                "crediting freeze reopen freeze approving"
            })
    void detectsApprovalThatNoReopeningExplains(String events) {
        assertViolationAfter("still approving", () -> addFreezeEvents(PAYEE, events));
    }

    @Test
    void detectsApprovalAfterAReopeningIfThePayeeApprovesNoCredit() {
        assertViolationAfter("still approving", () -> addFreezeEvents(PAYEE + 1, "crediting freeze reopen approving"));
    }

    private void addFreezeEvents(long payee, String events) {
        Request reopening = FREEZE.withField("status", "open");
        long second = 10;
        for (String event : events.split(" ", -1)) {
            second++;
            switch (event) {
                case "crediting", "approving" ->
                    addResponse(PAYER_READ, second, createTransfer("transfer", PAYER, payee, event, "hold", "check"));
                case "crediting_during_freeze" ->
                    addResponse(
                            PAYER_READ,
                            second - 1,
                            createTransfer("transfer", PAYER, payee, "crediting", "hold", "check"));
                case "crediting_after_verdict" ->
                    addResponse(
                            PAYER_READ,
                            second,
                            createTransfer("transfer", PAYER, payee, "crediting", "hold", "check", "payee_approve"));
                case "freeze" -> addResponse(FREEZE.withCaller(Caller.OPERATOR), second);
                case "reopen" -> addResponse(reopening.withCaller(Caller.OPERATOR), second);
                case "participant_reopen" -> addResponse(reopening, second);
                case "refused_reopen" ->
                    history.addCall(reopening.withCaller(Caller.OPERATOR), "s1", second, 503, PROBLEM);
                default -> throw new IllegalArgumentException("unknown event=" + event);
            }
        }
    }

    @Test
    void ignoresRefusedAttemptOfKeyedFreeze() {
        Request freeze = FREEZE.withCaller(Caller.OPERATOR).withKey("refused");
        history.addCall(freeze, "s1", 1, 503, PROBLEM);
        addResponse(PAYER_READ, 11, APPROVING);
        addResponse(PAYER_READ, 14, APPROVING);
        assertViolationAfter("still approving", () -> addResponse(freeze, 12));
    }

    @Test
    void countsKeyedFreezeFromItsFirstAttempt() {
        Request freeze = FREEZE.withCaller(Caller.OPERATOR);
        history.addCall(freeze.withKey("earlier"), "s1", 1, 504, PROBLEM);
        addResponse(PAYER_READ, 11, APPROVING);
        addResponse(freeze.withKey("earlier"), 12);
        addResponse(PAYER_READ, 14, APPROVING);
        assertViolationAfter("still approving", () -> addResponse(freeze.withKey("new"), 13));
    }

    @Test
    void detectsSagaThatAParticipantsFreezeEnds() {
        addResponse(FREEZE, 11);
        addResponse(
                PAYER_READ,
                FINAL_SECOND,
                createTransfer("hold", PAYER, PAYEE, "payer_frozen", "hold", "check", "release"));
        assertThat(history.formatViolations()).contains("no request or deadline caused");

        addResponse(FREEZE.withCaller(Caller.OPERATOR), 11);
        assertThat(history.formatViolations()).doesNotContain("no request or deadline caused");
    }

    @Test
    void detectsDebitAboveTheOperatorsLimit() {
        Transfer transfer = createTransfer("transfer", LIMITED_ACCOUNT, PAYEE, "expired", "hold", "check", "release");
        assertViolationAfter("exceeds the operator's limit", () -> addResponse(PAYER_READ, FINAL_SECOND, transfer));
    }

    @Test
    void detectsRefundThatALimitDeclines() {
        Transfer refund = createTransfer("refund", LIMITED_ACCOUNT, PAYEE, "limit_exceeded", "check");
        assertViolationAfter("no request or deadline caused", () -> addResponse(PAYER_READ, FINAL_SECOND, refund));
    }

    @Test
    void detectsAcceptedKeyThatAHeaderWouldChange() {
        Request request = ForgedHistory.REQUEST.withKey("key ").withKeyForm(KeyForm.BATCH_LINE);
        history.addCall(request, "s1", 11, 400, PROBLEM);
        assertViolationAfter("unexpected status", () -> addResponse(request, 12, ForgedHistory.COMPLETED));
    }

    @ParameterizedTest
    @ValueSource(longs = {FEE - 1, FEE + 1})
    void detectsWrongAccruedFees(long amount) {
        addChargedFee();
        Request read = Request.create(Operation.GET_ACCRUED_FEES);
        history.addCall(read, "s1", 12, 200, Result.ofAccruedFees(FEE));
        assertViolationAfter(
                "the accrued fees are outside",
                () -> history.addCall(read, "s1", 12, 200, Result.ofAccruedFees(amount)));
    }

    @Test
    void detectsSweepThatLeavesFees() {
        var sweep = new Transfer(
                "t3", "fee_sweep", "sweep", 0, PAYEE, 0, 0, "completed", 0, null, HELD.deadline(), null, HELD.steps());
        addResponse(Request.create(Operation.FEE_SWEEP, PAYEE).withKey("sweep"), 12, sweep);
        addResponse(PAYEE_READ, FINAL_SECOND, sweep);
        assertViolationAfter("a sweep left fees", this::addChargedFee);
    }

    @ParameterizedTest
    @EnumSource(names = {"GET_TRANSFER", "LIST_EVENTS", "LIST_HOLDS"})
    void detectsKeyThatIsShownToThePayeeOrHiddenFromThePayer(Operation operation) {
        addResponse(Request.create(operation, PAYER), 11, HELD);
        addResponse(Request.create(operation, PAYEE), 11, HELD.withKey(null));

        assertViolationAfter("another party's key", () -> addResponse(Request.create(operation, PAYEE), 12, HELD));
        assertViolationAfter(
                "hides a key", () -> addResponse(Request.create(operation, PAYER), 12, HELD.withKey(null)));
    }

    @Test
    void detectsRefundOfARefund() {
        var refund = new Transfer(
                "t2",
                "refund",
                "second",
                PAYEE,
                PAYER,
                1,
                0,
                "completed",
                1,
                null,
                HELD.deadline(),
                "t1",
                CAPTURED.steps());
        addResponse(PAYEE_READ, FINAL_SECOND, refund);
        Request request =
                Request.create(Operation.REFUND, PAYER).withKey("third").withTransferId("t2");
        history.addCall(request, "s1", 11, 409, PROBLEM);

        assertViolationAfter("unexpected status", () -> addResponse(request, 12));
    }

    @Test
    void detectsParticipantsFreezeThatTheOperatorErases() {
        addResponse(FREEZE, 11);
        addResponse(FREEZE.withCaller(Caller.OPERATOR).withField("status", "open"), 12);
        addResponse(FREEZE.withField("status", "open"), 50);
        addAccountRead(13, "frozen", "frozen");

        assertViolationAfter("stricter controls", () -> addAccountRead(14, "open", "frozen"));
        assertViolationAfter("was undone", () -> addAccountRead(14, "open", "open"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "update"})
    void detectsDelayedUpdateThatUndoesAFreeze(String key) {
        Request reopening = FREEZE.withKey(key).withField("status", "open");
        history.addCall(reopening, "s1", key.isEmpty() ? 11 : 31, Call.NO_RESPONSE, PROBLEM);
        addResponse(reopening, 12);
        addResponse(FREEZE, 30);
        addResponse(FREEZE.withField("status", "open"), 50);
        addAccountRead(32, "frozen", "frozen");

        assertViolationAfter("was undone", () -> addAccountRead(33, "open", "open"));
    }

    private void addAccountRead(long second, String status, String participantStatus) {
        var account =
                new Result.Account(PAYER, status, 70, 0, 3, null, null, new Result.Controls(participantStatus, null));
        history.addCall(
                Request.create(Operation.GET_ACCOUNT, PAYER), "s1", second, 200, Result.ofAccounts(List.of(account)));
    }

    private void addChargedFee() {
        addResponse(PAYER_READ, 11, CAPTURED);
        addResponse(PAYER_READ, FINAL_SECOND, CAPTURED);
    }

    /** {@code outcome} is a state, or the reason of a compensation. */
    private static Transfer createTransfer(String kind, long payer, long payee, String outcome, String... stepNames) {
        boolean compensated =
                !List.of("approving", "held", "crediting", "completed").contains(outcome);
        boolean completed = outcome.equals("completed");
        Transfer timing = ForgedHistory.createTransfer("t2", outcome, 10, stepNames);
        return new Transfer(
                "t2",
                kind,
                "second",
                payer,
                payee,
                AMOUNT,
                completed ? FEE : 0,
                compensated ? "compensated" : outcome,
                completed ? AMOUNT : 0,
                compensated ? outcome : null,
                timing.deadline(),
                null,
                timing.steps());
    }

    private void addResponse(Request request, long second, Transfer... transfers) {
        history.addCall(request, "s1", second, 200, Result.ofTransfers(List.of(transfers), ""));
    }

    private void assertViolationAfter(String expected, Runnable forgery) {
        assertThat(history.formatViolations()).doesNotContain(expected);
        forgery.run();
        assertThat(history.formatViolations()).contains(expected);
    }
}
