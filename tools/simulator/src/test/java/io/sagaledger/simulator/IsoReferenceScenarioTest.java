package io.sagaledger.simulator;

import static io.sagaledger.simulator.IsoDocuments.formatAmount;
import static io.sagaledger.simulator.IsoDocuments.formatElement;
import static io.sagaledger.simulator.IsoDocuments.formatGroup;
import static io.sagaledger.simulator.IsoDocuments.formatTxId;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.iso20022.LedgerValues;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a later message finds its payment. The gateway decides that, so it holds before the finalization too. */
@ParameterizedClass(name = "level={0}")
@ValueSource(ints = {FeatureLevel.LEVEL_5, FeatureLevel.LEVEL_6})
class IsoReferenceScenarioTest extends IsoTestBase {
    @Parameter
    int featureLevel;

    @BeforeEach
    void createAccounts() {
        startCluster(featureLevel);
    }

    @Test
    void returnsOnceIfTheTxIdIsReusedBetweenTwoCopies() {
        iso.sendPayment("T1", null, payer, payee, 500);
        iso.skipTime(REUSE_DELAY);
        String document = iso.createMessage().writeReturn("R1", formatTxId("T1"), 500);
        StatusReport first = iso.sendMessage(iso.south, document);
        iso.sendPayment("T1", null, otherPayer, otherPayee, 500);

        assertThat(iso.sendMessage(iso.south, document)).isEqualTo(first);
        assertReceivedAmounts(0, 500);
    }

    @Test
    void refusesAReusedTxIdUnlessAnotherReferenceSelectsOnePayment() {
        iso.sendPayment("T1", FIRST_UETR, payer, payee, 500);
        iso.skipTime(REUSE_DELAY);
        iso.sendPayment("T1", SECOND_UETR, payer, otherPayee, 700);

        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", formatTxId("T1"), 1)))
                .isEqualTo("RJCT FF01");
        assertThat(sendAsNorth(iso.createMessage().writeRecall("C1", formatTxId("T1"))))
                .isEqualTo("RJCT FF01");
        sendAsSouth(
                iso.createMessage().writeReturn("R2", formatTxId("T1") + formatElement("OrgnlUETR", FIRST_UETR), 10));
        sendAsSouth(iso.createMessage()
                .writeReturn("R3", formatTxId("T1") + formatAmount("OrgnlIntrBkSttlmAmt", 700), 100));
        assertReceivedAmounts(490, 600);
    }

    /** The bank's time zone is {@code offsetHours} from UTC, and its times have no offset. */
    @ParameterizedTest
    @ValueSource(ints = {-10, 0, 14})
    void decidesANewPaymentOnlyByAVerdictOfItsOwnTime(int offsetHours) {
        iso.requireVerdicts();
        iso.sendPayment("T1", null, payer, payee, 5);
        String oldVerdict = writeApprovalInZone(offsetHours);
        sendAsSouth(oldVerdict);
        iso.skipTime(REUSE_DELAY);
        String newId = iso.sendPayment("T1", null, payer, payee, 9_000);

        sendAsSouth(oldVerdict);
        assertState(newId, TransferState.APPROVING);

        sendAsSouth(writeApprovalInZone(offsetHours));
        iso.scenario.runFor(SECOND);
        assertState(newId, TransferState.COMPLETED);
    }

    private String writeApprovalInZone(int offsetHours) {
        String time =
                iso.getTime().atOffset(ZoneOffset.ofHours(offsetHours)).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
        return new IsoDocuments("V", time).writeApproval(formatTxId("T1"));
    }

    @Test
    void refusesEveryMessageWithAReferenceThatContradictsItsPayment() {
        iso.requireVerdicts();
        String id = iso.sendPayment("T1", FIRST_UETR, payer, payee, 500);
        List<String> contradictions = List.of(
                formatElement("OrgnlUETR", SECOND_UETR),
                formatElement("OrgnlEndToEndId", "other"),
                formatElement("OrgnlTxRef", formatAmount("IntrBkSttlmAmt", 501)),
                formatTxId("T1").replace(IsoScenario.NORTH_BIC, IsoScenario.SOUTH_BIC));
        for (String contradiction : contradictions) {
            assertThat(sendAsSouth(iso.createMessage().writeApproval(formatElement("ClrSysRef", id) + contradiction)))
                    .as(contradiction)
                    .isEqualTo("RJCT AG09");
        }
        assertState(id, TransferState.APPROVING);
        sendAsSouth(iso.createMessage()
                .writeApproval(
                        formatElement("ClrSysRef", id) + formatElement("OrgnlUETR", FIRST_UETR) + formatTxId("T1")));
        iso.scenario.runFor(SECOND);

        for (String contradiction : contradictions) {
            assertThat(List.of(
                            sendAsSouth(iso.createMessage().writeReturn("R1", formatId(id) + contradiction, 1)),
                            sendAsNorth(iso.createMessage().writeRecall("C1", formatId(id) + contradiction))))
                    .as(contradiction)
                    .containsOnly("RJCT AG09");
        }
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", formatId(id), 1)))
                .isEqualTo("ACSC");
        assertReceivedAmounts(499, 0);
    }

    @Test
    void findsAJsonPaymentByTheTxIdThatItsPayeesBankReceived() {
        iso.requireVerdicts();
        String id = startJsonPayment();

        sendAsSouth(iso.createMessage().writeApproval(formatTxId(id)));
        iso.scenario.runFor(SECOND);

        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", formatTxId(id), 100)))
                .isEqualTo("ACSC");
        assertReceivedAmounts(400, 0);
    }

    @Test
    void approvesNoJsonPaymentWhoseIdIsTheTxIdOfAnotherPayment() {
        iso.requireVerdicts();
        String id = startJsonPayment();
        iso.sendPayment(id, null, payer, payee, 1);

        assertThat(sendAsSouth(iso.createMessage().writeApproval(formatTxId(id))))
                .isEqualTo("RJCT FF01");
        assertState(id, TransferState.APPROVING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsAJsonPaymentWhoseTransactionIdCannotIdentifyIt(boolean hasBic) {
        iso.requireVerdicts();
        iso.executeRequest(new PutParticipant("east", Patch.ofAbsent(), "secret"));
        long account = hasBic ? payer : iso.scenario.createAccount(4, "east");
        String transactionId = hasBic ? "T" + Character.toString(0xFFFE) : "T1";
        TransferAttributes attributes = TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT);
        var payment = (Response.Transfer)
                iso.executeRequest(new CreateTransfer(account, transactionId, payee, 500, 25_000, null, false, false)
                        .withOptions(null, attributes));
        iso.scenario.runFor(SECOND);
        var details = new SagaDetails(PackedKey.of(transactionId), null, null).withAttributes(attributes);
        String txId = LedgerValues.toReference(
                        payment.id(), details, ApprovalRole.PAYEE, hasBic ? IsoScenario.NORTH_BIC : null)
                .txId();
        assertThat(txId).isEqualTo(payment.id().toApiString());

        sendAsSouth(iso.createMessage().writeApproval(hasBic ? formatTxId(txId) : formatElement("OrgnlTxId", txId)));

        iso.scenario.runFor(SECOND);
        assertReceivedAmounts(500, 0);
    }

    private String startJsonPayment() {
        Response payment = iso.executeRequest(new CreateTransfer(payer, "key", payee, 500, 25_000, null, false, false));
        iso.scenario.runFor(SECOND);
        return ((Response.Transfer) payment).id().toApiString();
    }

    @Test
    void approvesAPaymentByItsMessageIdAlone() {
        iso.requireVerdicts();
        String firstGroup = formatGroup(iso.sendPayment("T1", null, payer, payee, 5), "pacs.008.001.08");
        String secondGroup = formatGroup(iso.sendPayment("T2", null, payer, otherPayee, 7), "pacs.008.001.08");

        sendAsSouth(iso.createMessage().writeApproval(formatElement("OrgnlGrpInf", firstGroup)));
        sendAsSouth(iso.createMessage()
                .writeStatusReport(formatElement("OrgnlGrpInfAndSts", secondGroup + formatElement("GrpSts", "ACCP"))));

        iso.scenario.runFor(SECOND);
        assertReceivedAmounts(5, 7);
    }

    @Test
    void findsAPaymentWhoseSendersMessageIdHasTheFormOfATransferId() {
        String messageId = "1-20270110-0000000000000042";
        sendAsNorth(new IsoDocuments(messageId, iso.getTime().toString()).writePayment("T1", null, payer, payee, 5));
        iso.scenario.runFor(SECOND);
        String reference = formatElement("OrgnlGrpInf", formatGroup(messageId, "pacs.008.001.08")) + formatTxId("T1");

        assertThat(sendAsNorth(iso.createMessage().writeStatusRequest(reference)))
                .isEqualTo("ACSC");
        openRecall("C1", reference);
        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", reference, 1)))
                .isEqualTo("RJCT AG09");
    }

    @Test
    void reportsTheStatusOfTheRecallOrReturnThatARequestNames() {
        iso.sendPayment("T1", null, payer, payee, 500);
        assertThat(sendAsNorth(writeStatusRequest("camt.056.001.08", "C1"))).isEqualTo("RJCT AG09");
        String recallId = openRecall("C1", formatTxId("T1"));
        assertThat(sendAsNorth(writeStatusRequest("camt.056.001.08", "C1"))).isEqualTo("ACCP");
        iso.executeRequest(new RejectHold(TransferId.parse(recallId)));
        assertThat(sendAsNorth(writeStatusRequest("camt.056.001.08", "C1"))).isEqualTo("RJCT MS03");

        sendAsSouth(iso.createMessage().writeReturn("R1", formatTxId("T1"), 100));
        openRecall("C2", formatTxId("T1"));
        sendAsSouth(iso.createMessage().writeReturn("R2", formatTxId("T1"), 100));

        assertThat(List.of("C1", "C2"))
                .map(id -> sendAsNorth(writeStatusRequest("camt.056.001.08", id)))
                .containsExactly("RJCT AG09", "ACSC");
        assertThat(List.of("R1", "R2", "R3"))
                .map(id -> sendAsSouth(writeStatusRequest("pacs.004.001.10", id)))
                .containsExactly("ACSC", "ACSC", "RJCT AG09");
        assertThat(sendAsSouth(iso.createMessage().writeRecallRejection("S1", formatTxId("T1"))))
                .isEqualTo("RJCT MS03");
    }

    private String writeStatusRequest(String definition, String id) {
        return iso.createMessage()
                .writeStatusRequest(formatElement("OrgnlGrpInf", formatGroup("M", definition))
                        + formatElement("OrgnlInstrId", id)
                        + formatTxId("T1"));
    }
}
