package io.sagaledger.simulator;

import static io.sagaledger.simulator.IsoDocuments.formatElement;
import static io.sagaledger.simulator.IsoDocuments.formatGroup;
import static io.sagaledger.simulator.IsoDocuments.formatReturn;
import static io.sagaledger.simulator.IsoDocuments.formatTxId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A pacs.028 gets the outcome of the message that it names. */
class IsoStatusScenarioTest extends IsoTestBase {
    private static final String PAYMENT = formatTxId("T1");

    @BeforeEach
    void completePayment() {
        startCluster();
        iso.sendPayment("T1", null, payer, payee, 500);
    }

    @Test
    void distinguishesARejectedPaymentFromACopyOfItsTxIdsHolder() {
        sendAsNorth(createWriter("copy").writePayment("T1", null, payer, payee, 500));
        sendAsNorth(createWriter("same account").writePayment("T1", null, payer, payee, 900));
        sendAsNorth(createWriter("duplicate").writePayment("T1", null, otherPayer, payee, 500));
        sendAsNorth(createWriter("repeated").writePayment("T1", null, otherPayer, payee, 500));

        for (Duration delay : List.of(Duration.ZERO, REUSE_DELAY)) {
            iso.skipTime(delay);
            assertThat(List.of("copy", "same account", "duplicate", "repeated"))
                    .map(messageId -> sendAsNorth(writeRequest("pacs.008.001.08", messageId, null)))
                    .containsExactly("ACSC", "RJCT AM05", "RJCT AM05", "RJCT AM05");
        }
    }

    @Test
    void reportsEachReturnOfAPayment() {
        iso.sendPayment("T2", null, payer, payee, 500);
        iso.sendTransactions(
                iso.south,
                createWriter("A")
                        .writeReturns(formatReturn(null, formatTxId("T2"), 5), formatReturn(null, PAYMENT, 5)));
        sendAsSouth(createWriter("B").writeReturn("R1", PAYMENT, 100));
        sendAsSouth(createWriter("C").writeReturn("R1", PAYMENT, 101));

        assertThat(List.of(
                        writeRequest("pacs.004.001.10", "A", null),
                        writeRequest("pacs.004.001.10", "B", null),
                        writeRequest("pacs.004.001.10", "B", "R1"),
                        writeRequest("pacs.004.001.10", "C", "R1")))
                .map(this::sendAsSouth)
                .containsExactly("ACSC", "ACSC", "ACSC", "RJCT AM05");
    }

    @Test
    void reportsEachRecallOfAPayment() {
        sendAsNorth(createWriter("A").writeRecall("C1", PAYMENT));
        sendAsNorth(createWriter("B").writeRecall(null, PAYMENT));
        sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100));
        sendAsNorth(createWriter("C").writeRecall("C2", PAYMENT));

        assertThat(List.of(
                        writeRequest("camt.056.001.08", "A", "C1"),
                        writeRequest("camt.056.001.08", "A", null),
                        writeRequest("camt.056.001.08", "B", null),
                        writeRequest("camt.056.001.08", "C", null),
                        writeRequest("camt.056.001.08", "never sent", null)))
                .map(this::sendAsNorth)
                .containsExactly("ACSC", "ACSC", "RJCT MS03", "ACCP", "RJCT AG09");
    }

    @Test
    void reportsAReturnWhoseReferenceWasCorrected() {
        assertThat(sendAsSouth(createWriter("A").writeReturn("R1", formatTxId("mistyped"), 100)))
                .isEqualTo("RJCT AG09");
        assertThat(sendAsSouth(createWriter("A").writeReturn("R1", PAYMENT, 100)))
                .isEqualTo("ACSC");

        assertThat(sendAsSouth(writeRequest("pacs.004.001.10", "A", "R1"))).isEqualTo("ACSC");
    }

    @Test
    void reportsARecallWhoseReferenceWasCorrected() {
        assertThat(sendAsNorth(createWriter("A").writeRecall("C1", formatTxId("mistyped"))))
                .isEqualTo("RJCT AG09");
        assertThat(sendAsNorth(createWriter("A").writeRecall("C1", PAYMENT))).isEqualTo("ACCP");
        assertThat(sendAsNorth(writeRequest("camt.056.001.08", "A", "C1"))).isEqualTo("ACCP");

        sendAsSouth(iso.createMessage().writeReturn("R1", PAYMENT, 100));
        openRecall("C2", PAYMENT);

        assertThat(sendAsNorth(writeRequest("camt.056.001.08", "A", "C1"))).isEqualTo("ACSC");
    }

    @Test
    void reportsARejectionThatItsOwnMessageHasNotCorrected() {
        String mistyped = formatTxId("mistyped");
        iso.sendTransactions(
                iso.south,
                createWriter("A").writeReturns(formatReturn(null, PAYMENT, 5), formatReturn("R1", mistyped, 6)));
        sendAsSouth(createWriter("B").writeReturn("R2", mistyped, 7));
        assertThat(sendAsSouth(createWriter("C").writeReturn("R2", PAYMENT, 7))).isEqualTo("ACSC");
        sendAsNorth(createWriter("D").writeRecall("C1", mistyped));
        assertThat(sendAsNorth(createWriter("D").writeRecall("C2", PAYMENT))).isEqualTo("ACCP");

        assertThat(List.of(
                        sendAsSouth(writeRequest("pacs.004.001.10", "A", "R1")),
                        sendAsSouth(writeRequest("pacs.004.001.10", "B", "R2")),
                        sendAsNorth(writeRequest("camt.056.001.08", "D", "C1"))))
                .containsOnly("RJCT AG09");
    }

    @Test
    void reportsAReturnWhosePaymentsInstrIdIsTheRtrIdOfAnotherPayment() {
        String payment = iso.createMessage().writePayment("T2", null, payer, payee, 500);
        assertThat(sendAsNorth(payment.replace("<PmtId>", "<PmtId><InstrId>1</InstrId>")))
                .isEqualTo("ACSC");
        iso.sendTransactions(
                iso.south,
                createWriter("A").writeReturns(formatReturn("1", PAYMENT, 5), formatReturn("2", formatTxId("T2"), 6)));
        assertReceivedAmounts(989, 0);

        assertThat(sendAsSouth(writeRequest("pacs.004.001.10", "A", "1").replace(PAYMENT, formatTxId("T2"))))
                .isEqualTo("ACSC");
    }

    @Test
    @ExpectedToFail(value = "F1013", withExceptions = MultipleFailuresError.class)
    void reportsTheRejectionOfAPaymentWithAnInvalidAccount() {
        assertThat(sendAsNorth(createWriter("A").writePayment("T1", null, 0L, payee, 900)))
                .isEqualTo("RJCT AC02");

        String status = sendAsNorth(writeRequest("pacs.008.001.08", "A", null));

        assertAll(() -> assertThat(status).isEqualTo("RJCT AC02"));
    }

    private IsoDocuments createWriter(String messageId) {
        return new IsoDocuments(messageId, iso.getTime().toString());
    }

    private String writeRequest(String definition, String messageId, String ownId) {
        return iso.createMessage()
                .writeStatusRequest(formatElement("OrgnlGrpInf", formatGroup(messageId, definition))
                        + formatElement("OrgnlInstrId", ownId)
                        + PAYMENT);
    }
}
