package io.sagaledger.simulator;

import static io.sagaledger.simulator.IsoDocuments.formatElement;
import static io.sagaledger.simulator.IsoDocuments.formatReturn;
import static io.sagaledger.simulator.IsoDocuments.formatTxId;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** All copies of a pacs.004, a camt.056 or a camt.029 have one outcome. */
class IsoCopyScenarioTest extends IsoTestBase {
    private static final String PAYMENT = formatTxId("T1");

    private void completePayment(int featureLevel) {
        startCluster(featureLevel);
        iso.sendPayment("T1", null, payer, payee, 500);
    }

    private void openRecallWithoutFunds() {
        completePayment(FeatureLevel.LATEST);
        iso.executeRequest(new Withdraw(payee, "cash", Scenario.OPENING_BALANCE + 500));
        openRecall("C1", PAYMENT);
    }

    @Test
    void keepsRejectingAReturnAfterItsAccountHasFunds() {
        openRecallWithoutFunds();
        String document = iso.createMessage().writeReturn("R1", PAYMENT, 500);
        assertThat(sendAsSouth(document)).isEqualTo("RJCT AM04");
        iso.executeRequest(new Deposit(payee, "funds", 500));

        assertThat(List.of(
                        sendAsSouth(document), sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 500))))
                .containsOnly("RJCT AM04");
        assertThat(iso.getBalanceChange(payer)).isEqualTo(-500);
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R2", PAYMENT, 500)))
                .isEqualTo("ACSC");
    }

    /** The gateway of the first copy pauses before its write number {@code writeIndex}, which is 4 for the accept and 5 for its rejection. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void givesTwoCopiesOneOutcomeIfFundsArriveWhileOneIsPaused(int writeIndex) {
        for (boolean fundsPrecedeSecondCopy : List.of(false, true)) {
            openRecallWithoutFunds();
            String document = iso.createMessage().writeReturn("R1", PAYMENT, 500);
            PausedCopy paused = startPausedCopy(document, writeIndex);
            if (fundsPrecedeSecondCopy) {
                iso.executeRequest(new Deposit(payee, "funds", 500));
            }
            String second = sendAsSouth(document);
            iso.executeRequest(new Deposit(payee, "more funds", 500));

            paused.resumption().run();

            assertThat(formatStatus(iso.awaitReports(paused.reports()).getFirst()))
                    .isEqualTo(second)
                    .isEqualTo(fundsPrecedeSecondCopy ? "ACSC" : "RJCT AM04");
            assertThat(iso.getBalanceChange(payer)).isEqualTo(fundsPrecedeSecondCopy ? 0 : -500);
        }
    }

    @Test
    void returnsOnceIfARewordedRepetitionAcceptsARecallWhileTheRefundIsPaused() {
        startCluster();
        String id = iso.sendPayment("T1", null, payer, payee, 500);
        PausedCopy paused = startPausedCopy(iso.createMessage().writeReturn("R1", PAYMENT, 100), 4);
        openRecall("C1", PAYMENT);
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", formatId(id), 100)))
                .isEqualTo("ACSC");

        paused.resumption().run();

        assertThat(formatStatus(iso.awaitReports(paused.reports()).getFirst())).isEqualTo("ACSC");
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100)))
                .isEqualTo("ACSC");
        assertReceivedAmounts(400, 0);
    }

    @Test
    void paysAllPartialReturnsOfOneMessageInTheFirstAttempt() {
        completePayment(FeatureLevel.LATEST);
        String document = iso.createMessage()
                .writeReturns(IntStream.range(0, 100)
                        .mapToObj(index -> formatReturn("R" + index, PAYMENT, 5))
                        .toArray(String[]::new));

        assertThat(iso.awaitReports(iso.startMessage("s3n1", iso.south, document)))
                .map(IsoTestBase::formatStatus)
                .containsOnly("ACSC");
        assertReceivedAmounts(0, 0);
    }

    private record PausedCopy(StatusReport[] reports, Runnable resumption) {}

    private PausedCopy startPausedCopy(String document, int writeIndex) {
        List<Runnable> writes = new ArrayList<>();
        iso.submitter = (request, submission) -> {
            boolean isWrite = request.getWorkClass().isWrite();
            if (isWrite) {
                writes.add(submission);
            }
            if (!isWrite || writes.size() != writeIndex + 1) {
                submission.run();
            }
        };
        StatusReport[] reports = iso.startMessage("s2n1", iso.south, document);
        iso.scenario.runUntil(() -> writes.size() > writeIndex, 10 * SECOND);
        iso.submitter = (_, submission) -> submission.run();
        return new PausedCopy(reports, writes.get(writeIndex));
    }

    @Test
    void keepsRejectingAReturnThatOvertookItsPayment() {
        startCluster();
        iso.requireVerdicts();
        String beforePayment = iso.createMessage().writeReturn("R1", PAYMENT, 100);
        String beforeVerdict = iso.createMessage().writeReturn("R2", PAYMENT, 100);
        assertThat(sendAsSouth(beforePayment)).isEqualTo("RJCT AG09");
        iso.sendPayment("T1", null, payer, payee, 500);
        assertThat(sendAsSouth(beforeVerdict)).isEqualTo("RJCT MS03");
        sendAsSouth(iso.createMessage().writeApproval(PAYMENT));
        iso.scenario.runFor(SECOND);

        assertThat(List.of(sendAsSouth(beforePayment), sendAsSouth(beforeVerdict)))
                .containsExactly("RJCT AG09", "RJCT MS03");
        assertReceivedAmounts(500, 0);
    }

    @Test
    void keepsRejectingAReturnThatArrivedDaysBeforeItsCreationTime() {
        completePayment(FeatureLevel.LATEST);
        Duration lead = Duration.ofDays(3);
        String document = new IsoDocuments("M", iso.getTime().plus(lead).toString()).writeReturn("R1", PAYMENT, 100);
        assertThat(sendAsSouth(document)).isEqualTo("RJCT DT01");

        iso.skipTime(lead);

        assertThat(sendAsSouth(document)).isEqualTo("RJCT DT01");
        assertReceivedAmounts(500, 0);
    }

    @Test
    void answersAnExpiredCopyOfAPaidReturnWithItsResult() {
        completePayment(FeatureLevel.LATEST);
        String document = iso.createMessage().writeReturn("R1", PAYMENT, 100);
        StatusReport first = iso.sendMessage(iso.south, document);

        iso.skipTime(REUSE_DELAY);

        assertThat(iso.sendMessage(iso.south, document)).isEqualTo(first);
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100)))
                .isEqualTo("ACSC");
        assertReceivedAmounts(300, 0);
    }

    @Test
    void reservesAReturnIdInTheWholeBankForOnePaymentAndAmount() {
        completePayment(FeatureLevel.LATEST);
        String otherId = iso.sendPayment("T2", null, otherPayer, otherPayee, 500);
        sendAsSouth(iso.createMessage().writeReturn("R1", formatTxId("T2"), 100));

        assertThat(List.of(
                        sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100)),
                        sendAsSouth(iso.createMessage().writeReturn("R1", formatTxId("T2"), 101)),
                        sendAsSouth(iso.createMessage().writeReturn("R1", formatId(otherId), 100))))
                .containsExactly("RJCT AM05", "RJCT AM05", "ACSC");
        assertReceivedAmounts(500, 400);
    }

    @Test
    void paysEachOfTwoEqualReturnsWithoutAnIdOnce() {
        completePayment(FeatureLevel.LATEST);
        String document = writeTwoEqualReturns();

        List<StatusReport> reports = iso.sendTransactions(iso.south, document);

        assertThat(reports).map(IsoTestBase::formatStatus).containsExactly("ACSC", "ACSC");
        assertThat(iso.sendTransactions(iso.south, document)).isEqualTo(reports);
        assertReceivedAmounts(300, 0);
    }

    private String writeTwoEqualReturns() {
        return iso.createMessage().writeReturns(formatReturn(null, PAYMENT, 100), formatReturn(null, PAYMENT, 100));
    }

    @Test
    void leavesALaterRecallOpenWhenARejectionWithoutEffectIsRepeated() {
        completePayment(FeatureLevel.LATEST);
        String beforeRecall = iso.createMessage().writeRecallRejection("S1", PAYMENT);
        assertThat(sendAsSouth(beforeRecall)).isEqualTo("RJCT MS03");
        iso.executeRequest(new RejectHold(TransferId.parse(openRecall("C1", PAYMENT))));
        String afterRecall = iso.createMessage().writeRecallRejection("S2", PAYMENT);
        assertThat(sendAsSouth(afterRecall)).isEqualTo("ACCP");
        String recallId = openRecall("C2", PAYMENT);

        for (Duration delay : List.of(Duration.ZERO, REUSE_DELAY)) {
            iso.skipTime(delay);
            assertThat(List.of(sendAsSouth(beforeRecall), sendAsSouth(afterRecall)))
                    .containsExactly("RJCT MS03", "ACCP");
            assertState(recallId, TransferState.HELD);
        }
    }

    @Test
    void opensNoRecallForACopyOfARejectedOrEndedOne() {
        completePayment(FeatureLevel.LATEST);
        String ended = iso.createMessage().writeRecall("C1", PAYMENT);
        String rejected = iso.createMessage().writeRecall("C2", PAYMENT);
        assertThat(List.of(sendAsNorth(ended), sendAsNorth(rejected))).containsExactly("ACCP", "RJCT MS03");
        sendAsSouth(iso.createMessage().writeRecallRejection("S1", PAYMENT));

        for (Duration delay : List.of(Duration.ZERO, REUSE_DELAY)) {
            iso.skipTime(delay);
            assertThat(List.of(sendAsNorth(ended), sendAsNorth(rejected))).containsOnly("RJCT MS03");
        }
        openRecall("C3", PAYMENT);
    }

    @Test
    void recognizesTheCopiesOfLevel5AfterTheFinalization() {
        completePayment(FeatureLevel.LEVEL_5);
        iso.skipTime(REUSE_DELAY);
        List<String> documents = new ArrayList<>();
        List<List<StatusReport>> reports = new ArrayList<>();
        for (String document : List.of(
                iso.createMessage().writeReturn("R1", PAYMENT, 1),
                iso.createMessage().writeReturn(null, PAYMENT, 2),
                writeTwoEqualReturns())) {
            documents.add(document);
            reports.add(iso.sendTransactions(iso.south, document));
        }
        for (String document : List.of(
                iso.createMessage().writeReturn("R2", PAYMENT, 4),
                iso.createMessage().writeReturn(null, PAYMENT, 8),
                iso.createMessage().writeRecallRejection("S1", PAYMENT))) {
            openRecall("C" + documents.size(), PAYMENT);
            documents.add(document);
            reports.add(iso.sendTransactions(iso.south, document));
        }
        String recall = iso.createMessage().writeRecall("open", PAYMENT);
        StatusReport opened = iso.sendMessage(iso.north, recall);
        assertThat(reports.get(2)).map(IsoTestBase::formatStatus).containsExactly("ACSC", "RJCT AM05");

        iso.finalizeUpgrade();

        assertThat(iso.sendMessage(iso.north, recall)).isEqualTo(opened);
        assertThat(iso.sendTransactions(iso.south, documents.removeLast())).isEqualTo(reports.removeLast());
        iso.sendPayment("T1", null, otherPayer, otherPayee, 500);
        assertThat(documents)
                .map(document -> iso.sendTransactions(iso.south, document))
                .isEqualTo(reports);
        assertState(opened.payment().clearingReference(), TransferState.HELD);
        assertReceivedAmounts(500 - 115, 500);
    }

    @Test
    void keepsRejectingAReturnThatNamesItsPaymentDifferently() {
        openRecallWithoutFunds();
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 500)))
                .isEqualTo("RJCT AM04");
        iso.executeRequest(new Deposit(payee, "funds", 500));
        iso.skipTime(Duration.ofHours(23));
        String reworded = iso.createMessage().writeReturn("R1", PAYMENT + formatElement("OrgnlEndToEndId", "E2E"), 500);

        assertThat(sendAsSouth(reworded)).isEqualTo("RJCT AM04");
        iso.skipTime(Duration.ofHours(2));
        assertThat(sendAsSouth(reworded))
                .as("after the first outcome has expired")
                .isEqualTo("RJCT AM04");
        assertThat(iso.getBalanceChange(payer)).isEqualTo(-500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"R1", ""})
    void recognizesTheReturnsOfLevel5ThatShareAnId(String returnId) {
        completePayment(FeatureLevel.LEVEL_5);
        iso.sendPayment("T2", null, otherPayer, otherPayee, 500);
        iso.sendPayment("T3", null, otherPayer, payee, 500);
        IsoDocuments writer = iso.createMessage();
        List<String> documents = Stream.of("T1", "T2", "T3")
                .map(txId -> writer.writeReturn(returnId.isEmpty() ? null : returnId, formatTxId(txId), 100))
                .toList();
        assertThat(documents.subList(0, 2)).map(this::sendAsSouth).containsOnly("ACSC");

        iso.finalizeUpgrade();

        assertThat(documents).map(this::sendAsSouth).containsExactly("ACSC", "ACSC", "RJCT AM05");
        assertReceivedAmounts(900, 400);
    }

    @Test
    void recognizesTheRecallsAndRejectionsOfLevel5ThatShareAnId() {
        completePayment(FeatureLevel.LEVEL_5);
        iso.sendPayment("T2", null, otherPayer, otherPayee, 500);
        iso.sendPayment("T3", null, payer, payee, 500);
        List<String> references = List.of(PAYMENT, formatTxId("T2"));
        for (String reference : references) {
            openRecall("C1", reference);
            sendAsSouth(iso.createMessage().writeRecallRejection("S1", reference));
        }
        String openId = openRecall("C2", formatTxId("T2"));
        openRecall("C2", PAYMENT);
        sendAsSouth(iso.createMessage().writeRecallRejection("S2", PAYMENT));
        openRecall("C3", formatTxId("T3"));
        sendAsSouth(iso.createMessage().writeRecallRejection("S3", formatTxId("T3")));

        iso.finalizeUpgrade();

        assertThat(references)
                .map(reference -> sendAsNorth(iso.createMessage().writeRecall("C1", reference)))
                .containsOnly("RJCT MS03");
        assertThat(references)
                .map(reference -> sendAsSouth(iso.createMessage().writeRecallRejection("S1", reference)))
                .containsOnly("ACCP");
        sendAsNorth(iso.createMessage().writeRecall("C2", PAYMENT));
        assertThat(openRecall("C2", formatTxId("T2"))).isEqualTo(openId);
        assertThat(sendAsNorth(iso.createMessage().writeRecall("C1", formatTxId("T3"))))
                .isEqualTo("RJCT AM05");
    }

    @ParameterizedTest
    @ValueSource(ints = {-13, 13})
    void keepsRejectingAMessageWhoseCreationTimeIsCorrected(int offsetHours) {
        completePayment(FeatureLevel.LATEST);
        var outOfRange = new IsoDocuments(
                "M", iso.getTime().plus(Duration.ofHours(offsetHours)).toString());

        for (IsoDocuments writer : List.of(outOfRange, iso.createMessage(), outOfRange)) {
            assertThat(List.of(
                            sendAsNorth(writer.writePayment("T2", null, payer, payee, 7)),
                            sendAsSouth(writer.writeReturn("R1", PAYMENT, 100))))
                    .containsOnly("RJCT DT01");
        }
        assertReceivedAmounts(500, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-720, -13, 13, 72})
    void keepsRejectingAReturnWhoseCreationTimeAndReferencesAreCorrected(int offsetHours) {
        completePayment(FeatureLevel.LATEST);
        String outOfRange = new IsoDocuments(
                        "M", iso.getTime().plus(Duration.ofHours(offsetHours)).toString())
                .writeReturn("R1", PAYMENT, 100);
        assertThat(sendAsSouth(outOfRange)).isEqualTo("RJCT DT01");
        iso.skipTime(Duration.ofHours(1));

        String status = sendAsSouth(
                iso.createMessage().writeReturn("R1", PAYMENT + formatElement("OrgnlEndToEndId", "E2E"), 100));

        assertAll(() -> assertThat(status).isEqualTo("RJCT DT01"));
        assertThat(sendAsSouth(outOfRange)).isEqualTo("RJCT DT01");
        assertReceivedAmounts(500, 0);
    }

    @Test
    @ExpectedToFail(value = "F1014", withExceptions = MultipleFailuresError.class)
    void opensARecallWhoseIdEqualsTheAssignmentIdOfAnEarlierOne() {
        completePayment(FeatureLevel.LATEST);
        assertThat(sendAsNorth(new IsoDocuments("1", iso.getTime().toString()).writeRecall(null, PAYMENT)))
                .isEqualTo("ACCP");
        sendAsSouth(iso.createMessage().writeRecallRejection("S1", PAYMENT));

        String status = sendAsNorth(iso.createMessage().writeRecall("1", PAYMENT));

        assertAll(() -> assertThat(status).isEqualTo("ACCP"));
    }

    @Test
    @ExpectedToFail(value = "F1014", withExceptions = MultipleFailuresError.class)
    void opensARecallWhoseAssignmentIdEqualsTheIdOfAnEarlierOne() {
        completePayment(FeatureLevel.LATEST);
        openRecall("1", PAYMENT);
        sendAsSouth(iso.createMessage().writeRecallRejection("S1", PAYMENT));

        String status = sendAsNorth(new IsoDocuments("1", iso.getTime().toString()).writeRecall(null, PAYMENT));

        assertAll(() -> assertThat(status).isEqualTo("ACCP"));
    }

    @Test
    void opensNoRecallForACopyOfALevel5RecallWithoutAnId() {
        completePayment(FeatureLevel.LEVEL_5);
        String document = iso.createMessage().writeRecall(null, PAYMENT);
        assertThat(sendAsNorth(document)).isEqualTo("ACCP");
        sendAsSouth(iso.createMessage().writeRecallRejection("S1", PAYMENT));

        iso.finalizeUpgrade();

        assertThat(sendAsNorth(document)).isEqualTo("RJCT MS03");
        openRecall("C1", PAYMENT);
    }

    @Test
    void storesNoRejectionOfAnExpiredReturnThatLevel5HasPaid() {
        completePayment(FeatureLevel.LEVEL_5);
        String document = iso.createMessage().writeReturn("R1", PAYMENT, 100);
        StatusReport first = iso.sendMessage(iso.south, document);
        iso.finalizeUpgrade();
        iso.skipTime(Duration.ofHours(13));

        assertThat(iso.sendMessage(iso.south, document)).isEqualTo(first);
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100)))
                .isEqualTo("ACSC");
        assertReceivedAmounts(400, 0);
    }

    @Test
    @ExpectedToFail(value = "F988", withExceptions = MultipleFailuresError.class)
    void answersACopyWithAnInvalidElementWithItsPayment() {
        completePayment(FeatureLevel.LATEST);
        String copy = iso.createMessage().writePayment("T1", null, payer, payee, 500);
        assertThat(sendAsNorth(copy)).isEqualTo("ACSC");

        String status = sendAsNorth(copy.replace("<Dbtr/>", "<ChrgBr>XXXX</ChrgBr><Dbtr/>"));

        assertAll(() -> assertThat(status).isEqualTo("ACSC"));
    }

    @Test
    void returnsOnceIfACopyIsPausedAcrossTheFinalization() {
        startCluster(FeatureLevel.LEVEL_5);
        String reference = formatElement("OrgnlClrSysRef", iso.sendPayment("T1", null, payer, payee, 500));
        String document = iso.createMessage().writeReturn(null, reference, 100);
        PausedCopy paused = startPausedCopy(document, 0);
        iso.finalizeUpgrade();

        paused.resumption().run();

        assertThat(formatStatus(iso.awaitReports(paused.reports()).getFirst())).isEqualTo("PDNG ED06");
        assertThat(sendAsSouth(document)).isEqualTo("ACSC");
        assertReceivedAmounts(400, 0);
    }
}
