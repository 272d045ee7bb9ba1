package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.BankPresence;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.history.SiteFault;
import io.sagaledger.checker.history.StreamDelivery;
import io.sagaledger.checker.history.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckerTest {
    private static final Request REQUEST = ForgedHistory.REQUEST;
    private static final Request LOOKUP = Request.createLookup(REQUEST.toScopedKey());
    private static final Request READ_PAYEE = Request.create(Operation.GET_ACCOUNT, ForgedHistory.PAYEE);
    private static final Result PROBLEM = Result.ofError("problem");

    private ForgedHistory history = new ForgedHistory(ForgedHistory.COMPLETED);

    @Test
    void reportsOnlyMissingCoverageForOneValidTransfer() {
        assertThat(history.formatViolations().lines()).isNotEmpty().allMatch(line -> line.startsWith("Workload"));
    }

    @Test
    void givesSameResultsForSavedHistory(@TempDir Path directory) throws IOException {
        history.addFault(1, 20, true, "s1");
        history.events.add(new ApprovalCall(1, "cancel", "t1", 1, "s1", true, ""));
        Path path = directory.resolve("history.ndjson");
        try (HistoryFile file = new HistoryFile(path)) {
            history.events.forEach(file::appendEvent);
        }
        assertThat(HistoryChecker.checkEvents(HistoryFile.readEvents(path)))
                .isEqualTo(HistoryChecker.checkEvents(history.events));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"event\":\"Setup\"}", "{\"event\":\"Call\",\"si"})
    void namesFileAndLineOfIncompleteEvent(String line, @TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("history.ndjson"), "\n" + line);
        assertThatIOException()
                .isThrownBy(() -> HistoryFile.readEvents(path))
                .withMessageStartingWith(path + " line 2");
    }

    @Test
    void detectsTransferMissingAtOneSite() {
        history.removeCalls(Operation.FIND_TRANSFER, "s2");
        assertViolation("P1: a site lost");
    }

    @Test
    void detectsSecondOutcome() {
        addResponse(LOOKUP, ForgedHistory.createTransfer("t1", "compensated", 10, "check"));
        assertViolation("P2: a terminal transfer changed");
    }

    @Test
    void detectsSagaThatNeverEnds() {
        history = new ForgedHistory(ForgedHistory.CREDITING);
        assertViolation("P2: a saga never ended");
        assertViolation("P4: a hold was open after");
    }

    @Test
    void detectsLateOutcomeUnlessMajorityWasDown() {
        history = new ForgedHistory(ForgedHistory.createTransfer("t1", "completed", 51, "hold", "check", "settle"));
        assertViolation("P2: a saga ended after");
        assertViolation("P4: a hold ended after");
        history.addFault(15, 25, false);
        assertThat(history.formatViolations()).doesNotContain("P2:", "P4:");
    }

    @Test
    void detectsLogTimeThatIsAhead() {
        history = new ForgedHistory(ForgedHistory.createTransfer("t1", "completed", 3_600, "hold", "check", "settle"));
        assertViolation("a step's time is ahead");
    }

    @Test
    void detectsDuplicateCredit() {
        history.addFinalAccount("s1", ForgedHistory.PAYEE, new Entry(3, "t1", "credit", 30, 160, 0, ""));
        assertViolation("P3: an account's entries differ");
    }

    @Test
    void detectsUnbalancedAudit() {
        addResponse(Request.create(Operation.AUDIT), Result.ofAudit(Map.of("QMA", new Result.Totals(200, 200, 30))));
        assertViolation("P5: issued differs");
    }

    @Test
    void detectsMoneyIssuedWithoutDeposit() {
        addResponse(Request.create(Operation.AUDIT), Result.ofAudit(Map.of("QMA", new Result.Totals(230, 230, 0))));
        assertViolation("P5: issued is outside");
    }

    @Test
    void detectsInconsistentCut() {
        addCut(100, 130);
        assertViolation("P5: the sum at a cut");
    }

    @Test
    void detectsNegativeBalance() {
        addCut(-1, 201);
        assertViolation("P5: balance or held is negative");
    }

    @Test
    void detectsStaleCut() {
        addCut(100, 100);
        assertViolation("P6: a cut matches no current entry");
    }

    @Test
    void detectsStaleAccountOnlyInConfirmedRead() {
        Result stale = Result.ofAccounts(
                List.of(new Result.Account(ForgedHistory.PAYEE, "open", 100, 0, 1, null, null, null)));
        addResponse(READ_PAYEE.withQuery("consistency", "local"), stale);
        assertThat(history.formatViolations()).doesNotContain("P6:");
        addResponse(READ_PAYEE, stale);
        assertViolation("P6: an account's sequence is below");
    }

    @ParameterizedTest
    @EnumSource(names = {"GET_ACCOUNT", "UPDATE_ACCOUNT"})
    void detectsMissingCreditAfterThePayerHasShownItsSettlement(Operation view) {
        readPayeeBeforeCreditWithoutAcknowledgement();
        addResponse(
                Request.create(view, ForgedHistory.PAYER),
                Result.ofAccounts(
                        List.of(new Result.Account(ForgedHistory.PAYER, "open", 70, 0, 3, null, null, null))));

        assertViolation("P6: an account's sequence is below");
    }

    @Test
    void detectsMissingCreditAfterItsNotice() {
        readPayeeBeforeCreditWithoutAcknowledgement();
        history.events.add(new ApprovalCall(20 * Micros.PER_SECOND, "credited", "t1", 2, "s3", true, ""));

        assertViolation("P6: an account's sequence is below");
    }

    @Test
    void detectsCutThatCountsACreditWithoutWaitingForIt() {
        readPayeeBeforeCreditWithoutAcknowledgement();
        addCut(70, 130);

        assertViolation("P6: a cut matches no current entry");
    }

    @ParameterizedTest
    @CsvSource({"0, 130, true", "30, 100, false", "61, 100, true"})
    void permitsACreditInTransitOnlyAsHeldByItsPayer(long payerHeld, long payeeBalance, boolean violates) {
        history.removeCalls(Operation.TRANSFER, "s1");
        history.addCall(REQUEST, "s1", 10, 504, PROBLEM);
        history.events.removeIf(event ->
                event instanceof Call call && call.finalRead() && call.request().account() == ForgedHistory.PAYEE);
        String time = "1970-01-01T00:00:10Z";
        for (String site : List.of("s1", "s2")) {
            history.addFinalAccount(
                    site,
                    ForgedHistory.PAYEE,
                    new Entry(3, "t1", "credit", 30, 120, 10, time),
                    new Entry(2, "t2", "hold", 10, 90, 10, time),
                    new Entry(1, null, "opening", 100, 100, 0, time));
        }
        // The payee never had 130, which is the balance of its first entry plus the credit.
        var payee = new Result.Account(ForgedHistory.PAYEE, "open", payeeBalance, 0, 0, null, null, null);
        var payer = new Result.Account(ForgedHistory.PAYER, "open", 70, payerHeld, 0, null, null, null);
        addResponse(Request.create(Operation.GET_ACCOUNTS), Result.ofAccounts(List.of(payer, payee)));

        assertThat(history.formatViolations().contains("P6: a cut matches no current entry"))
                .isEqualTo(violates);
    }

    /** The read is at second 21, and is valid so far. */
    private void readPayeeBeforeCreditWithoutAcknowledgement() {
        history.removeCalls(Operation.TRANSFER, "s1");
        history.addCall(REQUEST, "s1", 10, 504, PROBLEM);
        history.addCall(
                READ_PAYEE,
                "s1",
                21,
                200,
                Result.ofAccounts(
                        List.of(new Result.Account(ForgedHistory.PAYEE, "open", 100, 0, 1, null, null, null))));
        assertThat(history.formatViolations()).doesNotContain("P6:");
    }

    @ParameterizedTest
    @CsvSource({"9, false", "11, true"})
    void detectsDeclineOfMoneyWhoseArrivalWasAcknowledged(long startSecond, boolean violates) {
        var decline = new Transfer(
                "t2",
                "transfer",
                "spend",
                ForgedHistory.PAYEE,
                ForgedHistory.PAYER,
                130,
                0,
                "compensated",
                0,
                "insufficient_funds",
                ForgedHistory.COMPLETED.deadline(),
                null,
                List.of(ForgedHistory.COMPLETED.findStep("check").orElseThrow()));
        Request spending =
                Request.create(Operation.TRANSFER, ForgedHistory.PAYEE).withKey("spend");
        history.addCall(spending, "s2", startSecond, 504, PROBLEM);
        history.addCall(
                Request.createLookup(spending.toScopedKey()),
                "s1",
                ForgedHistory.FINAL_SECOND,
                200,
                ForgedHistory.wrapTransfer(decline));

        assertThat(history.formatViolations().contains("P6: a decline misses")).isEqualTo(violates);
    }

    @Test
    void detectsStaleTransfer() {
        addResponse(LOOKUP, ForgedHistory.CREDITING);
        assertViolation("P6: a read misses");
    }

    @Test
    void detectsWorkOfMinority() {
        history.addFault(1, 20, true, "s1", "s3");
        history.events.add(new ApprovalCall(10 * Micros.PER_SECOND, "approve", "t1", 2, "s3", true, "pending"));
        assertViolation("P7: a minority site acknowledged");
        assertViolation("P7: a minority site executed");
        assertViolation("P7: a minority site called");
    }

    @Test
    void detectsAMessageFromTheStreamOfAMinoritySite() {
        history.addFault(1, 20, true, "s4");
        history.events.add(new StreamDelivery(10 * Micros.PER_SECOND, "s4", "t1"));

        assertViolation("P7: a minority site delivered");
    }

    @Test
    void detectsVerdictOfOldEpoch() {
        history = new ForgedHistory(ForgedHistory.createTransfer("t1", "completed", 10, "hold", "approve", "settle"));
        history.events.add(new ApprovalCall(1, "approve", "t1", 1, "s1", true, "approved"));
        history.events.add(new ApprovalCall(2, "approve", "t1", 2, "s3", true, "declined"));
        assertViolation("P7: the approve step matches no verdict");
    }

    @Test
    void detectsPayeeVerdictOfOldEpochOrOfThePayer() {
        history = new ForgedHistory(
                ForgedHistory.createTransfer("t1", "completed", 10, "hold", "payee_approve", "settle"));
        history.events.add(new ApprovalCall(1, "approve_credit", "t1", 1, "s1", true, "approved"));
        history.events.add(new ApprovalCall(2, "approve", "t1", 2, "s3", true, "approved"));
        assertViolation("P7: the payee_approve step matches no verdict");
        assertViolation("API: the payee's participant was asked but not told");
    }

    @ParameterizedTest
    @CsvSource({
        "AB08, true, 12, 0, false",
        "AB08, true, 12, 12, false",
        "AB08, true, 13, 11, true",
        "AB08, true, 16, 13, false",
        "AB08, false, 12, 0, true",
        "AC04, true, 12, 0, true"
    })
    void acceptsAnOfflineDeclineOnlyAfterAFaultAndNoNewRequest(
            String reasonCode, boolean hasFault, long declineSecond, long callSecond, boolean expectsViolation) {
        forgePayeeDecline(reasonCode, declineSecond);
        if (hasFault) {
            history.addFault(1, 5, true);
        }
        history.events.add(
                new ApprovalCall(callSecond * Micros.PER_SECOND, "approve", "t1", 2, "s3", true, "approved"));

        assertThat(history.formatViolations().contains("P7: the payee_approve step matches no verdict"))
                .isEqualTo(expectsViolation);
    }

    @ParameterizedTest
    @CsvSource({"3, 13, true", "2, 13, false", "5, 11, false", "5, 15, false"})
    void detectsAnOfflineDeclineOfABankThatWasPresentAtAMajorityOfSites(
            int siteCount, long presenceSecond, boolean expectsViolation) {
        forgePayeeDecline("AB08", 16);
        history.addFault(1, 20, true);
        for (int site = 1; site <= siteCount; site++) {
            long timeMicros = presenceSecond * Micros.PER_SECOND;
            history.events.add(new BankPresence("s" + site, timeMicros, timeMicros + 1));
        }

        assertThat(history.formatViolations().contains("P7: the payee_approve step matches no verdict"))
                .isEqualTo(expectsViolation);
    }

    private void forgePayeeDecline(String reasonCode, long declineSecond) {
        // The transfer starts at second 10, which is the earliest time at which its request can be sent.
        Transfer base = ForgedHistory.createTransfer("t1", "compensated", declineSecond, "hold", "payee_approve");
        history = new ForgedHistory(new Transfer(
                base.id(),
                base.kind(),
                base.key(),
                base.payer(),
                base.payee(),
                base.amount(),
                0,
                base.state(),
                0,
                "payee_declined",
                base.deadline(),
                null,
                base.steps(),
                null,
                0,
                null,
                false,
                reasonCode,
                null));
    }

    @Test
    void detectsSecondTransferForKey() {
        addResponse(REQUEST, ForgedHistory.createTransfer("t2", "completed", 10, "hold"));
        assertViolation("P8: one key has two transfers");
    }

    @Test
    void detectsRefusalOfIdenticalRetry() {
        history.addCall(REQUEST, "s2", 20, 422, PROBLEM);
        assertViolation("P8: status is 422");
    }

    @Test
    void detectsEntryGapAndDifferenceBetweenSites() {
        history.addFinalAccount("s2", ForgedHistory.PAYEE, new Entry(4, "t2", "credit", 1, 131, 0, ""));
        assertViolation("P9: an entry does not follow");
        assertViolation("P9: a site has different entries");
    }

    @Test
    void detectsEffectOfRefusedRequest() {
        history.removeCalls(Operation.TRANSFER, "s1");
        history.addCall(REQUEST, "s1", 10, 503, PROBLEM);
        assertViolation("API: a transfer exists although");
        history.addCall(REQUEST, "s2", 9, 504, PROBLEM);
        assertThat(history.formatViolations()).doesNotContain("API:");
    }

    @Test
    void detectsFailedRequestOnlyOutsideTheFaultySite() {
        history.events.add(new SiteFault("disk_hang", "s1", 0, 15 * Micros.PER_SECOND, 30 * Micros.PER_SECOND));
        history.addCall(REQUEST, "s1", 20, 503, PROBLEM);
        history.addCall(REQUEST, "s2", 40, 503, PROBLEM);
        assertThat(history.formatViolations()).doesNotContain("P12:");
        history.addCall(REQUEST, "s2", 20, 429, PROBLEM);
        assertViolation("P12: a request failed at another site");
    }

    @ParameterizedTest
    @CsvSource({"12, false", "14, true"})
    void chargesAFailureToASiteFaultOnlyIfItsRequestStartedAfterThePreviousFault(long startSecond, boolean violates) {
        long second = Micros.PER_SECOND;
        history.events.add(new SiteFault("site_power_loss", "s1", 13 * second, 15 * second, 30 * second));
        history.events.add(new Call(REQUEST, "s2", "s2n1", startSecond * second, 17 * second, 504, PROBLEM, false));

        assertThat(history.formatViolations().contains("P12:")).isEqualTo(violates);
    }

    @Test
    void detectsUnauthorizedSuccess() {
        addResponse(LOOKUP.withUnauthorizedCaller(Caller.REVOKED), ForgedHistory.COMPLETED);
        assertViolation("API: unexpected status");
    }

    @Test
    void detectsInvalidSignature() {
        history.events.add(new ApprovalCall(1, "approve", "t1", 1, "s1", false, "pending"));
        assertViolation("API: invalid signature");
    }

    @Test
    void detectsMissingEvent() {
        history.removeCalls(Operation.LIST_EVENTS, "s1");
        assertViolation("Event: an event is missing");
    }

    @Test
    void reportsNodeExit() {
        history.events.add(new RunFailure("node=s1n1 exited by itself"));
        assertViolation("Nodes: the run had failures");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"declined", "limit_exceeded", "payer_frozen", "payee_closed", "refund_exceeds_captured"})
    void detectsCompensationWithoutCause(String reason) {
        history = new ForgedHistory(ForgedHistory.createDecline(reason, 30));
        assertViolation("P2: no request or deadline caused");
    }

    @Test
    void permitsInsufficientFundsOnlyAboveTheBalanceAtThatTime() {
        history = new ForgedHistory(ForgedHistory.createDecline("insufficient_funds", 101));
        assertThat(history.formatViolations()).doesNotContain("P2:");
        history = new ForgedHistory(ForgedHistory.createDecline("insufficient_funds", 100));
        assertViolation("P2: no request or deadline caused");
    }

    @Test
    void detectsReorderedSteps() {
        history.addCall(
                LOOKUP,
                "s1",
                9,
                200,
                ForgedHistory.wrapTransfer(ForgedHistory.createTransfer("t1", "crediting", 10, "check", "hold")));
        assertViolation("P1: a site lost or changed");
    }

    @Test
    void detectsOpenHoldsInFinalAudit() {
        history.addCall(
                Request.create(Operation.AUDIT),
                "s1",
                ForgedHistory.FINAL_SECOND,
                200,
                Result.ofAudit(Map.of("QMA", new Result.Totals(200, 170, 30))));
        assertViolation("P5: open_holds is");
    }

    @Test
    void detectsNegativeOpenHolds() {
        addResponse(Request.create(Operation.AUDIT), Result.ofAudit(Map.of("QMA", new Result.Totals(200, 230, -30))));
        assertViolation("P5: open_holds is");
    }

    @Test
    void detectsStaleAnswerToRetry() {
        addResponse(REQUEST.withQuery("wait", "accepted"), ForgedHistory.CREDITING);
        assertViolation("P6: a read misses");
        assertThat(history.formatViolations()).doesNotContain("API:");
    }

    @ParameterizedTest
    @EnumSource(names = {"TRANSFER", "REFUND", "ACCEPT", "REJECT"})
    void detectsAnswerBeforeTerminalState(Operation operation) {
        addResponse(Request.create(operation).withTransferId("t1"), ForgedHistory.CREDITING);
        assertViolation("API: a response precedes the state");
    }

    @ParameterizedTest
    @EnumSource(names = {"GET_TRANSFER", "FIND_TRANSFER", "ACCEPT", "REJECT", "VERDICT"})
    void detectsAnswerWithAnotherTransfer(Operation operation) {
        addResponse(Request.create(operation).withTransferId("t2").withKey("other"), ForgedHistory.COMPLETED);
        assertViolation("API: a response has another transfer");
    }

    private void addCut(long payerBalance, long payeeBalance) {
        addResponse(
                Request.create(Operation.GET_ACCOUNTS),
                Result.ofAccounts(List.of(
                        new Result.Account(ForgedHistory.PAYER, "open", payerBalance, 0, 0, null, null, null),
                        new Result.Account(ForgedHistory.PAYEE, "open", payeeBalance, 0, 0, null, null, null))));
    }

    private void addResponse(Request request, Transfer transfer) {
        addResponse(request, ForgedHistory.wrapTransfer(transfer));
    }

    private void addResponse(Request request, Result result) {
        history.addCall(request, "s2", 20, 200, result);
    }

    private void assertViolation(String expected) {
        assertThat(history.formatViolations()).contains(expected);
    }
}
