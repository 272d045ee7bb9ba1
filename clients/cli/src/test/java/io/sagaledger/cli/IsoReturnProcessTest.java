package io.sagaledger.cli;

import static io.sagaledger.cli.IsoTestBank.formatAgent;
import static io.sagaledger.cli.IsoTestBank.formatMessage;
import static io.sagaledger.cli.IsoTestBank.listTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.IsoOptions;
import io.sagaledger.client.Message;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** North has paid South 10.00 as {@code T1}. They exchange recalls and returns of that payment through real nodes. */
@Timeout(120)
class IsoReturnProcessTest {
    private SagaledgerClient operator;
    private IsoTestBank north;
    private IsoTestBank south;
    private String paymentId;

    @BeforeEach
    void completePayment() throws Exception {
        List<URI> urls = SharedCluster.getReadyCluster()
                .readClusterFile()
                .createClientConfig()
                .nodes();
        operator = SharedCluster.createClient();
        north = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
        south = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
        paymentId = north.completePayment("T1", "10", south);
    }

    @AfterEach
    void closeClients() {
        north.close();
        south.close();
        operator.close();
    }

    @Test
    void returnsARecalledPaymentOnce() throws Exception {
        assertThat(listTexts(north.sendMessage(formatRecall("C1")), "TxSts")).containsExactly("ACCP");
        assertThat(listTexts(north.sendMessage(formatRecall("C1")), "TxSts")).containsExactly("ACCP");
        String request = south.takeMessage(Message.Type.RECALL_REQUESTED).document();

        assertThat(Stream.of("OrgnlMsgId", "OrgnlTxId", "OrgnlEndToEndId", "OrgnlIntrBkSttlmAmt", "Cd", "AddtlInf")
                        .map(name -> listTexts(request, name).getFirst()))
                .containsExactly(paymentId, "T1", "E2E", "10.00", "FRAD", "Case 7");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(listTexts(south.sendMessage(formatReturn("R1", "4")), "TxSts"))
                    .containsExactly("ACSC");
        }
        assertThat(listTexts(south.sendMessage(formatReturn("R1", "3")), "Cd")).containsExactly("AM05");
        String returned = north.takeMessage(Message.Type.RECALL_COMPLETED).document();
        assertThat(Stream.of("OrgnlMsgId", "OrgnlTxId", "RtrdIntrBkSttlmAmt", "Cd")
                        .map(name -> listTexts(returned, name).getFirst()))
                .containsExactly("M1", "T1", "4.00", "FOCR");
        assertThat(south.getBalanceChange()).isEqualTo(600);
    }

    @Test
    void leavesALaterRecallOpenWhenAnEarlierReturnIsRepeated() throws Exception {
        stopApprovingCredits();
        south.sendMessage(formatReturn("refund", "1"));
        north.sendMessage(formatRecall("C1"));
        south.sendMessage(formatReturn("accept", "2"));
        String recallId =
                listTexts(north.sendMessage(formatRecall("C2")), "ClrSysRef").getFirst();

        assertThat(listTexts(south.sendMessage(formatReturn("refund", "1")), "TxSts"))
                .containsExactly("ACSC");
        assertThat(listTexts(south.sendMessage(formatReturn("accept", "2")), "TxSts"))
                .containsExactly("ACSC");

        assertThat(north.client.getTransfer(recallId).join().state()).isEqualTo(Transfer.State.HELD);
        assertThat(south.getBalanceChange()).isEqualTo(700);
    }

    @Test
    void paysEachReturnOnceWhileItsRepetitionsRaceARecall() {
        stopApprovingCredits();
        for (int round = 0; round < 8; round++) {
            List<CompletableFuture<String>> reports = new ArrayList<>();
            for (int copy = 0; copy < 6; copy++) {
                reports.add(south.sendMessage(formatReturn("R" + round, "1"), IsoOptions.ACCEPTED));
                if (copy == round % 6) {
                    reports.add(north.sendMessage(formatRecall("C" + round), IsoOptions.ACCEPTED));
                }
            }
            reports.forEach(CompletableFuture::join);
            south.sendMessage(formatRejection("S" + round));
        }

        assertThat(south.getBalanceChange()).isEqualTo(200);
    }

    @Test
    void asksThePayersBankAboutAReturnWithoutARecall() throws Exception {
        CompletableFuture<String> report = south.sendMessage(formatReturn("R1", "10"), IsoOptions.ACCEPTED);
        Message request = north.takeMessage(Message.Type.APPROVE_CREDIT);
        north.sendVerdict(request, "<TxSts>ACCP</TxSts>");

        assertThat(Stream.of("OrgnlMsgId", "OrgnlTxId", "OrgnlClrSysRef", "Cd")
                        .map(name -> listTexts(request.document(), name).getFirst()))
                .containsExactly("M1", "T1", paymentId, "AC04");
        assertThat(listTexts(report.join(), "TxSts")).containsExactly("ACSC");
        assertThat(listTexts(north.takeMessage(Message.Type.CREDITED).document(), "OrgnlMsgId"))
                .containsExactly(request.transferId());
        assertThat(listTexts(south.sendMessage(formatReturn("R2", "0.01")), "Cd"))
                .containsExactly("AM09");
        assertThat(north.getBalanceChange()).isZero();
    }

    @Test
    void forwardsTheRejectionOfARecall() throws Exception {
        assertThat(south.sendMessage(formatRejection("early"))).contains("RJCT", "has no recall");
        north.sendMessage(formatRecall("C1"));

        assertThat(listTexts(north.sendMessage(formatRejection()), "Cd")).containsExactly("AG01");
        assertThat(listTexts(south.sendMessage(formatRejection()), "TxSts")).containsExactly("ACCP");

        String resolution = north.takeMessage(Message.Type.RECALL_COMPENSATED).document();
        assertThat(Stream.of("OrgnlTxId", "TxCxlSts", "Cd")
                        .map(name -> listTexts(resolution, name).getFirst()))
                .containsExactly("T1", "RJCR", "LEGL");
        assertThat(south.getBalanceChange()).isEqualTo(1_000);
    }

    @Test
    void leavesALaterRecallOpenWhenAnEarlierRejectionIsRepeated() {
        List<String> rejectedIds = listTexts(north.sendMessage(formatRecall("C1")), "ClrSysRef");
        south.sendMessage(formatRejection());
        String recallId =
                listTexts(north.sendMessage(formatRecall("C2")), "ClrSysRef").getFirst();
        assertThat(north.client.getTransfer(recallId).join().state()).isEqualTo(Transfer.State.HELD);

        String report = south.sendMessage(formatRejection());

        assertThat(listTexts(report, "ClrSysRef")).isEqualTo(rejectedIds);
        assertThat(north.client.getTransfer(recallId).join().state()).isEqualTo(Transfer.State.HELD);

        south.sendMessage(formatRejection("S2"));

        assertThat(north.client.getTransfer(recallId).join().state()).isEqualTo(Transfer.State.COMPENSATED);
    }

    @Test
    void refusesAReturnByTheWrongBankOrInAnotherCurrency() {
        assertThat(listTexts(north.sendMessage(formatReturn("R1", "1")), "Cd")).containsExactly("AG01");
        assertThat(listTexts(south.sendMessage(formatReturn("R1", "1").replace("SEK", "NOK")), "Cd"))
                .containsExactly("AM03");
        assertThat(listTexts(south.sendMessage(formatReturn("R1", "1").replace(">T1<", ">T2<")), "Cd"))
                .containsExactly("AG09");
        assertThat(south.getBalanceChange()).isEqualTo(1_000);
    }

    @Test
    void refusesAReturnThatIsOlderThanHalfOfTheKeyPeriod() {
        String old = formatReturn("R1", "1")
                .replaceFirst("<CreDtTm>[^<]+", "<CreDtTm>" + Instant.now().minus(Duration.ofHours(13)));

        assertThat(listTexts(south.sendMessage(old), "Cd")).containsExactly("DT01");
        assertThat(south.getBalanceChange()).isEqualTo(1_000);
    }

    private void stopApprovingCredits() {
        operator.updateEndpoints(north.name, EndpointChanges.NONE.withApprovesCredits(false))
                .join();
    }

    private String formatRecall(String recallId) {
        return formatMessage(
                "camt.056.001.08",
                "FIToFIPmtCxlReq",
                "<Assgnmt><Id>A1</Id></Assgnmt><Undrlyg><TxInf><CxlId>" + recallId
                        + "</CxlId><OrgnlTxId>T1</OrgnlTxId><CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn><AddtlInf>Case 7</AddtlInf></CxlRsnInf></TxInf></Undrlyg>");
    }

    private String formatReturn(String returnId, String amount) {
        return formatMessage("pacs.004.001.10", "PmtRtr", """
                <GrpHdr><MsgId>M2</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>%s</RtrId><OrgnlTxId>T1</OrgnlTxId><OrgnlClrSysRef>%s</OrgnlClrSysRef>
                <RtrdIntrBkSttlmAmt Ccy="SEK">%s</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>
                """.formatted(Instant.now(), returnId, paymentId, amount));
    }

    /** A rejection with another {@code statusId} is no repetition. */
    private String formatRejection(String statusId) {
        return formatRejection().replace("<OrgnlTxId>", "<CxlStsId>" + statusId + "</CxlStsId><OrgnlTxId>");
    }

    private String formatRejection() {
        return formatMessage(
                "camt.029.001.09",
                "RsltnOfInvstgtn",
                "<Assgnmt><Id>A2</Id></Assgnmt><CxlDtls><TxInfAndSts><OrgnlTxId>T1</OrgnlTxId><TxCxlSts>RJCR</TxCxlSts>"
                        + "<CxlStsRsnInf><Rsn><Cd>LEGL</Cd></Rsn></CxlStsRsnInf><OrgnlTxRef>"
                        + formatAgent("DbtrAgt", north.bic) + "</OrgnlTxRef></TxInfAndSts></CxlDtls>");
    }
}
