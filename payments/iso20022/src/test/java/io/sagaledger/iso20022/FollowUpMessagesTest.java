package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.HEADER;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static io.sagaledger.iso20022.TestMessages.catchMessageFault;
import static io.sagaledger.iso20022.TestMessages.createDocument;
import static io.sagaledger.iso20022.TestMessages.decodeUtf8;
import static io.sagaledger.iso20022.TestMessages.readMessage;
import static io.sagaledger.iso20022.TestMessages.readTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.iso20022.write.MessageWriter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowUpMessagesTest {
    private static final PaymentReference ORIGINAL = PAYMENT.withClearingReference("2a-1f4-09c3e1d27b6a5f80");
    private static final Amount AMOUNT = new Amount(5, "KWD");
    private static final StatusReason REASON = new StatusReason("FRAD", "Reported by the customer");
    private static final String GROUP = "<OrgnlMsgId>BATCH-7</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>";
    private static final PaymentReference GROUP_PAYMENT =
            new PaymentReference(PAYMENT.message(), null, null, "TX-1", null, null, null);

    @Test
    void readsWhatItWrites() {
        List<StatusReport> reports = Stream.of(PaymentStatus.values())
                .map(status -> new StatusReport(ORIGINAL, status, REASON))
                .toList();
        assertMessage(MessageWriter.writeStatusReports(HEADER, reports), MessageType.STATUS_REPORT, reports);
        List<PaymentReturn> returns = List.of(
                new PaymentReturn(ORIGINAL, "R-1", AMOUNT, REASON),
                new PaymentReturn(GROUP_PAYMENT, null, AMOUNT, null));
        assertMessage(MessageWriter.writeReturns(HEADER, returns), MessageType.PAYMENT_RETURN, returns);
        List<RecallRequest> requests = List.of(
                new RecallRequest(ORIGINAL.withAmount(AMOUNT), "C-1", new StatusReason("bank.code-7", null)),
                new RecallRequest(GROUP_PAYMENT, null, null));
        assertMessage(MessageWriter.writeRecallRequests(HEADER, requests), MessageType.RECALL_REQUEST, requests);
        List<RecallResolution> resolutions = Stream.of(RecallResolution.Status.values())
                .map(status -> new RecallResolution(ORIGINAL, "S-1", status, REASON))
                .toList();
        assertMessage(
                MessageWriter.writeRecallResolutions(HEADER, resolutions), MessageType.RECALL_RESOLUTION, resolutions);
    }

    @Test
    void readsStatusRequestOfLaterVersion() {
        assertThat(readTransaction(createDocument(
                        "pacs.028.001.06",
                        "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><OrgnlGrpInf>" + GROUP
                                + "</OrgnlGrpInf><TxInf><OrgnlTxId>TX-1</OrgnlTxId></TxInf></FIToFIPmtStsReq>")))
                .isEqualTo(new StatusRequest(GROUP_PAYMENT));
    }

    @Test
    void inheritsStatusAndReasonOfGroup() {
        assertThat(readTransaction(createRejectedGroup("<TxInfAndSts><OrgnlTxId>TX-1</OrgnlTxId></TxInfAndSts>")))
                .isEqualTo(new StatusReport(
                        GROUP_PAYMENT, PaymentStatus.REJECTED, new StatusReason("AC04", "Closed in May")));
    }

    @Test
    void inheritsConfirmationOfResolution() {
        String xml = decodeUtf8(MessageWriter.writeRecallResolutions(
                HEADER, List.of(new RecallResolution(ORIGINAL, null, RecallResolution.Status.ACCEPTED, null))));
        assertThat(readTransaction(xml.replace("<TxCxlSts>ACCR</TxCxlSts>", "")))
                .isEqualTo(readTransaction(xml));
        assertThat(readTransaction(xml.replace("<TxCxlSts>ACCR</TxCxlSts>", "").replace("CNCL", "IPYI")))
                .isEqualTo(readTransaction(xml));
    }

    @Test
    void refusesReportThatIdentifiesNoPaymentOrStatus() {
        assertThat(catchMessageFault(createRejectedGroup(""))).hasMessageContaining("has no TxInfAndSts");
        assertThat(readFault("<OrgnlEndToEndId>ORDER-55</OrgnlEndToEndId>"))
                .contains("none of OrgnlTxId, OrgnlUETR and ClrSysRef");
        assertThat(readFault("<OrgnlTxId>TX-1</OrgnlTxId><TxSts>OKAY</TxSts>")).contains("TxSts 'OKAY'");
    }

    @Test
    void checksTotalsOfReturnAndRecall() {
        String paymentReturn = decodeUtf8(
                MessageWriter.writeReturns(HEADER, List.of(new PaymentReturn(ORIGINAL, null, AMOUNT, null))));
        assertThat(catchMessageFault(paymentReturn.replace(
                        "</NbOfTxs>", "</NbOfTxs><TtlRtrdIntrBkSttlmAmt Ccy='KWD'>5</TtlRtrdIntrBkSttlmAmt>")))
                .hasMessageContaining("the sum 0.005");
        String recall =
                decodeUtf8(MessageWriter.writeRecallRequests(HEADER, List.of(new RecallRequest(ORIGINAL, null, null))));
        assertThat(catchMessageFault(recall.replace("<NbOfTxs>1", "<NbOfTxs>2")))
                .hasMessageContaining("CtrlData/NbOfTxs '2'");
    }

    @Test
    void keepsUserTextAsText() {
        String text = "</AddtlInf><TxSts>ACSC</TxSts> & ]]> \r\n" + "😀".repeat(200);
        StatusReport report =
                new StatusReport(ORIGINAL, PaymentStatus.REJECTED, new StatusReason("<b>", text + "\0\uD800"));
        assertThat(readMessage(MessageWriter.writeStatusReports(HEADER, List.of(report)))
                        .transactions())
                .containsExactly(new StatusReport(
                        ORIGINAL, PaymentStatus.REJECTED, new StatusReason("<b>", text + "\uFFFD\uFFFD")));
    }

    @Test
    void refusesToWriteOverlongId() {
        StatusReport report =
                new StatusReport(PAYMENT.withClearingReference("x".repeat(36)), PaymentStatus.SETTLED, null);
        assertThatThrownBy(() -> MessageWriter.writeStatusReports(HEADER, List.of(report)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("ClrSysRef");
    }

    private static String readFault(String content) {
        return ((InvalidTransaction) readTransaction(createRejectedGroup("<TxInfAndSts>" + content + "</TxInfAndSts>")))
                .reason()
                .text();
    }

    private static String createRejectedGroup(String transactions) {
        return createDocument(
                "pacs.002.001.12",
                "<FIToFIPmtStsRpt><GrpHdr><MsgId>V</MsgId></GrpHdr><OrgnlGrpInfAndSts>" + GROUP
                        + "<GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Closed</AddtlInf><AddtlInf>in May</AddtlInf></StsRsnInf>"
                        + "</OrgnlGrpInfAndSts>" + transactions + "</FIToFIPmtStsRpt>");
    }

    private static void assertMessage(byte[] bytes, MessageType type, List<? extends Transaction> expected) {
        assertThat(readMessage(bytes))
                .isEqualTo(new IncomingMessage(
                        type,
                        new MessageReference(HEADER.messageId(), type.getDefinition()),
                        HEADER.creationTime().truncatedTo(ChronoUnit.SECONDS),
                        true,
                        HEADER.senderBic(),
                        HEADER.receiverBic(),
                        List.copyOf(expected)));
    }
}
