package io.sagaledger.cli;

import static io.sagaledger.cli.IsoTestBank.formatAgent;
import static io.sagaledger.cli.IsoTestBank.formatCreditTransfers;
import static io.sagaledger.cli.IsoTestBank.formatMessage;
import static io.sagaledger.cli.IsoTestBank.formatStatusReport;
import static io.sagaledger.cli.IsoTestBank.listTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.IsoOptions;
import io.sagaledger.client.Message;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.LocalCluster;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two banks exchange ISO 20022 payments through real nodes. */
@Timeout(180)
class IsoProcessTest {
    private static final String APPROVAL = "<TxSts>ACCP</TxSts>";

    private LocalCluster cluster;
    private SagaledgerClient operator;
    private List<URI> urls;
    private IsoTestBank north;
    private IsoTestBank south;

    @BeforeEach
    void createBanks() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        urls = cluster.readClusterFile().createClientConfig().nodes();
        operator = SharedCluster.createClient();
        north = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
        south = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
    }

    @AfterEach
    void closeClients() {
        north.close();
        south.close();
        operator.close();
    }

    @Test
    void forwardsThePartiesAndTellsBothBanksTheOutcome() throws Exception {
        String message = formatCreditTransfers(north.formatTransfer("TX 1/ä", "12.50", south));

        String accepted = north.sendMessage(message);
        Message request = south.takeMessage(Message.Type.APPROVE_CREDIT);
        south.sendVerdict(request, APPROVAL);

        assertThat(listTexts(accepted, "TxSts")).containsExactly("PDNG");
        assertThat(listTexts(accepted, "ClrSysRef")).containsExactly(request.transferId());
        assertThat(listTexts(request.document(), "Nm")).containsExactly("Åsa & \"Co\"", "Shop");
        assertThat(listTexts(request.document(), "IBAN")).containsExactly(north.iban, south.iban);
        assertThat(listTexts(request.document(), "Ustrd")).containsExactly("Invoice <12>");
        assertThat(listTexts(request.document(), "TxId")).containsExactly("TX 1/ä");
        assertThat(listTexts(south.takeMessage(Message.Type.CREDITED).document(), "TxSts"))
                .containsExactly("ACSC");
        String outcome = north.takeMessage(Message.Type.COMPLETED).document();
        assertThat(Stream.of("OrgnlMsgId", "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "TxSts")
                        .map(name -> listTexts(outcome, name).getFirst()))
                .containsExactly("M1", "I-TX 1/ä", "E2E", "TX 1/ä", "ACSC");
        assertThat(listTexts(north.sendMessage(message), "TxSts")).containsExactly("ACSC");
        assertThat(north.getBalanceChange()).isEqualTo(-1_250);
        assertThat(south.getBalanceChange()).isEqualTo(1_250);
    }

    @Test
    void refusesAVerdictWhoseTxIdContradictsItsClearingReference() throws Exception {
        north.sendMessage(formatCreditTransfers(north.formatTransfer("T1", "1", south)));
        Message request = south.takeMessage(Message.Type.APPROVE_CREDIT);

        String answer = south.sendMessage(
                formatStatusReport("<TxInfAndSts><OrgnlTxId>T2</OrgnlTxId>%s<ClrSysRef>%s</ClrSysRef></TxInfAndSts>"
                        .formatted(APPROVAL, request.transferId())));

        assertThat(listTexts(answer, "TxSts")).hasSize(1);
        assertThat(listTexts(answer, "Cd")).containsExactly("AG09");
        String decline = south.sendMessage(formatStatusReport(
                "<TxInfAndSts><OrgnlTxId>T1</OrgnlTxId><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf><ClrSysRef>%s</ClrSysRef></TxInfAndSts>"
                        .formatted(request.transferId())));
        assertThat(listTexts(decline, "Cd")).containsExactly("AC04");
        assertThat(north.getBalanceChange()).isZero();
    }

    @Test
    void reportsTheCodeOfTheBankThatDeclines() throws Exception {
        north.sendMessage(formatCreditTransfers(north.formatTransfer("T1", "1", south)));

        String answer = south.sendVerdict(
                south.takeMessage(Message.Type.APPROVE_CREDIT),
                "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>");

        assertThat(List.of(
                        answer,
                        north.takeMessage(Message.Type.CANCEL).document(),
                        south.takeMessage(Message.Type.CANCEL).document()))
                .allSatisfy(report -> assertThat(listTexts(report, "Cd")).containsExactly("AC04"));
        assertThat(north.getBalanceChange()).isZero();
    }

    @Test
    void rejectsEachFaultyTransactionWithItsCodeAndPaysTheOthers() throws Exception {
        String ownIban = "<IBAN>" + north.iban + "</IBAN>";
        String payeeIban = "<IBAN>" + south.iban + "</IBAN>";
        String unknownIban = IsoTestBank.formatIban(1);
        String report = north.sendMessage(formatCreditTransfers(
                north.formatTransfer("decimals", "1.005", south),
                north.formatTransfer("payee", "1", south).replace(south.iban, unknownIban),
                north.formatTransfer("payer", "1", south).replace(north.iban, unknownIban),
                north.formatTransfer("foreign-iban", "1", south)
                        .replace(north.iban, IsoTestBank.formatIban(south.account + 1)),
                north.formatTransfer("foreign-id", "1", south).replace(ownIban, formatId(south.account + 1)),
                north.formatTransfer("text-id", "1", south).replace(payeeIban, "<Othr><Id>abc</Id></Othr>"),
                north.formatTransfer("id-at-other-bank", "1", south).replace(payeeIban, formatId(north.account + 1)),
                north.formatTransfer("debtor-agent", "1", south).replace(north.bic, south.bic),
                north.formatTransfer("creditor-agent", "1", south).replace(south.bic, "NONESESS"),
                north.formatTransfer("currency", "1", south).replace("SEK", "NOK"),
                north.formatTransfer("funds", "5000", south),
                north.formatTransfer("valid", "1", south)
                        .replace(ownIban, formatId(north.account))
                        .replace(payeeIban, formatId(south.account))));
        south.sendVerdict(south.takeMessage(Message.Type.APPROVE_CREDIT), APPROVAL);
        south.takeMessage(Message.Type.CREDITED);

        assertThat(listTexts(report, "Cd"))
                .containsExactly(
                        "CH20", "AC03", "AC02", "AC02", "AG01", "AC03", "AC03", "RC01", "RC01", "AM03", "AM04");
        assertThat(listTexts(report, "TxSts").getLast()).isEqualTo("PDNG");
        assertThat(north.getBalanceChange()).isEqualTo(-100);
    }

    private static String formatId(long account) {
        return "<Othr><Id>" + account + "</Id></Othr>";
    }

    @Test
    void rejectsATransactionIdThatAnotherPaymentHas() throws Exception {
        north.completePayment("T1", "1", south);

        String report = north.sendMessage(
                        formatCreditTransfers(
                                north.formatTransfer("T1", "2", south),
                                north.formatTransfer("T1", "1", south)
                                        .replace(north.iban, IsoTestBank.formatIban(north.account + 1))),
                        IsoOptions.TERMINAL)
                .join();

        assertThat(listTexts(report, "Cd")).containsExactly("AM05", "AM05");
        assertThat(south.getBalanceChange()).isEqualTo(100);
    }

    @Test
    void reportsASettledPaymentAsSettledAfterItsCreditorAgentHasLostItsBic() throws Exception {
        north.completePayment("T1", "1", south);
        operator.updateEndpoints(south.name, EndpointChanges.NONE.withBic(null)).join();

        await().untilAsserted(() -> {
            String unknownAgent = north.formatTransfer("T1", "1", south);
            String report = north.sendMessage(formatCreditTransfers(
                    unknownAgent,
                    north.formatTransfer(UUID.randomUUID().toString().substring(4), "5000", south)));
            assertThat(listTexts(report, "TxSts")).containsExactly("ACSC", "RJCT");
            assertThat(listTexts(report, "Cd")).containsExactly("RC01");
        });
    }

    @Test
    void startsNoPaymentFromAMessageOfAnotherDay() throws Exception {
        north.completePayment("T1", "1", south);
        String message =
                formatCreditTransfers(north.formatTransfer("T1", "1", south), north.formatTransfer("T2", "1", south));

        for (int hours : List.of(-13, 13)) {
            String report = north.sendMessage(message.replaceFirst(
                    "<CreDtTm>[^<]+", "<CreDtTm>" + Instant.now().plus(Duration.ofHours(hours))));
            assertThat(listTexts(report, "TxSts")).containsExactly("ACSC", "RJCT");
            assertThat(listTexts(report, "Cd")).containsExactly("DT01");
        }
        String localTime =
                Instant.now().atOffset(ZoneOffset.ofHours(14)).format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
        String corrected = message.replaceFirst("<CreDtTm>[^<]+", "<CreDtTm>" + localTime);
        assertThat(listTexts(north.sendMessage(corrected), "TxSts")).containsExactly("ACSC", "RJCT");
        assertThat(listTexts(north.sendMessage(corrected.replace(">T2<", ">T3<")), "TxSts"))
                .containsExactly("ACSC", "PDNG");
    }

    @Test
    void givesEveryFormOfAMessageTheSamePayment() throws Exception {
        String id = north.completePayment("T1", "1", south);
        String clean = formatCreditTransfers(north.formatTransfer("T1", "1", south));
        String header = "<AppHdr xmlns=\"urn:iso:std:iso:20022:tech:xsd:head.001.001.02\"><Fr>"
                + formatAgent("FIId", north.bic) + "</Fr></AppHdr>";

        for (byte[] form : List.of(
                ("\uFEFF" + clean.replace("\n", "\r\n")).getBytes(UTF_8),
                clean.replaceAll("<(/?)", "<$1p:").replace("xmlns=", "xmlns:p=").getBytes(UTF_8),
                ("<Envelope>" + header + clean + "</Envelope>").getBytes(UTF_8),
                (clean + " ".repeat(100_000)).getBytes(UTF_8),
                clean.getBytes(StandardCharsets.UTF_16))) {
            assertThat(listTexts(north.postBytes("/v1/iso20022", form).body(), "ClrSysRef"))
                    .containsExactly(id);
        }
        assertThat(north.getBalanceChange()).isEqualTo(-100);
    }

    @Test
    void refusesAWholeMessageThatIsInvalidOrFromAnotherSender() throws Exception {
        String valid = formatCreditTransfers(north.formatTransfer("T1", "1", south));

        HttpResponse<String> truncated = north.postBytes(
                "/v1/iso20022", valid.substring(0, valid.length() - 5).getBytes(UTF_8));
        HttpResponse<String> forged = north.postBytes(
                "/v1/iso20022",
                valid.replace("</GrpHdr>", formatAgent("InstgAgt", south.bic) + "</GrpHdr>")
                        .getBytes(UTF_8));

        assertThat(truncated.statusCode()).isEqualTo(400);
        assertThat(listTexts(truncated.body(), "GrpSts")).containsExactly("RJCT");
        assertThat(truncated.body()).contains("FF01", "Invalid XML at line");
        assertThat(forged.statusCode()).isEqualTo(403);
        assertThat(forged.body()).contains(south.bic, north.bic);
        assertThatThrownBy(() -> operator.sendIsoMessage(valid.getBytes(UTF_8), IsoOptions.ACCEPTED)
                        .join())
                .hasMessageContaining("forbidden");
        assertThat(north.client.getAccount(north.account).join().sequence()).isEqualTo(1);
    }

    @Test
    void answersAStatusRequestOnlyToTheBanksOfThePayment() throws Exception {
        String id = north.completePayment("T1", "1", south);
        String byTxId = "<TxInf><OrgnlTxId>T1</OrgnlTxId><OrgnlTxRef>" + formatAgent("DbtrAgt", north.bic)
                + "</OrgnlTxRef></TxInf>";
        String request = formatMessage(
                "pacs.028.001.03",
                "FIToFIPmtStsReq",
                "<GrpHdr><MsgId>Q1</MsgId></GrpHdr>" + byTxId + "<TxInf><ClrSysRef>" + id + "</ClrSysRef></TxInf>"
                        + byTxId.replace("T1", "T2"));

        assertThat(listTexts(north.sendMessage(request), "TxSts")).containsExactly("ACSC", "ACSC", "RJCT");
        assertThat(listTexts(south.sendMessage(request), "TxSts")).containsExactly("ACSC", "ACSC", "RJCT");
        try (var west = new IsoTestBank(operator, urls, Participant.MessageFormat.JSON)) {
            assertThat(listTexts(west.sendMessage(request), "Cd")).containsExactly("AG09", "AG09", "AG09");
        }
    }

    @Test
    void appliesNoVerdictToAPaymentThatOnlyItsGroupNames() throws Exception {
        north.sendMessage(formatCreditTransfers(north.formatTransfer("T1", "1", south)));
        Message request = south.takeMessage(Message.Type.APPROVE_CREDIT);

        String answer = south.sendMessage(
                formatStatusReport(
                        "<OrgnlGrpInfAndSts><OrgnlMsgId>" + request.transferId()
                                + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInfAndSts>"
                                + "<TxInfAndSts><OrgnlTxId>T2</OrgnlTxId><TxSts>ACCP</TxSts></TxInfAndSts><TxInfAndSts><OrgnlTxId>T3</OrgnlTxId><TxSts>ACCP</TxSts></TxInfAndSts>"));
        String payersAnswer = north.sendVerdict(request, APPROVAL);

        assertThat(listTexts(answer, "Cd")).containsExactly("AG09", "AG09");
        assertThat(listTexts(payersAnswer, "Cd")).containsExactly("AG01");
        assertThat(south.getBalanceChange()).isZero();
    }

    @Test
    void acceptsAVerdictThatOneMessageHasTwice() throws Exception {
        north.sendMessage(formatCreditTransfers(north.formatTransfer("T1", "1", south)));
        String id = south.takeMessage(Message.Type.APPROVE_CREDIT).transferId();
        String verdict = "<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>" + id
                + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>T1</OrgnlTxId>"
                + APPROVAL + "</TxInfAndSts>";

        assertThat(listTexts(south.sendMessage(formatStatusReport(verdict + verdict)), "ClrSysRef"))
                .containsExactly(id, id);
        assertThat(south.takeMessage(Message.Type.CREDITED).transferId()).isEqualTo(id);
    }

    @Test
    void translatesBetweenBanksOfBothFormats() throws Exception {
        try (var west = new IsoTestBank(operator, urls, Participant.MessageFormat.JSON)) {
            north.sendMessage(formatCreditTransfers(north.formatTransfer("T1", "1", west)));
            west.client
                    .startTransfer(new NewTransfer("key", west.account, south.account, 250)
                            .withReference("Order <7> \u0001" + "x".repeat(200)))
                    .join();

            Message inJson = west.takeMessage(Message.Type.APPROVE_CREDIT);
            Message inIso = south.takeMessage(Message.Type.APPROVE_CREDIT);
            south.sendVerdict(inIso, APPROVAL);

            assertThat(inJson.document()).isNull();
            assertThat(inJson.details())
                    .isEqualTo(Map.of(
                            "debtor_name",
                            "Åsa & \"Co\"",
                            "debtor_iban",
                            north.iban,
                            "creditor_name",
                            "Shop",
                            "creditor_iban",
                            west.iban,
                            "remittance",
                            "Invoice <12>"));
            assertThat(String.join("", listTexts(inIso.document(), "Ustrd")))
                    .isEqualTo("Order <7> \uFFFD" + "x".repeat(200));
            assertThat(listTexts(inIso.document(), "CdtrAcct")).containsExactly(Long.toString(south.account));
            assertThat(listTexts(inIso.document(), "IntrBkSttlmAmt")).containsExactly("2.50");
            assertThat(south.takeMessage(Message.Type.CREDITED).amount()).isEqualTo(250);
        }
    }

    @Test
    void paysEachOfAThousandTransactionsOnceAlthoughASiteFails() throws Exception {
        operator.updateEndpoints(south.name, EndpointChanges.NONE.withApprovesCredits(false))
                .join();
        String message = formatCreditTransfers(IntStream.range(0, 1_000)
                .mapToObj(index -> north.formatTransfer("T" + index, "0.01", south))
                .toArray(String[]::new));

        List<CompletableFuture<String>> reports = List.of(
                north.sendMessage(message, IsoOptions.TERMINAL), north.sendMessage(message, IsoOptions.TERMINAL));
        cluster.getFaults().injectFault("kill", List.of("s1"));

        assertThat(listTexts(reports.getFirst().join(), "TxSts")).hasSize(1_000).containsOnly("ACSC");
        assertThat(listTexts(reports.getLast().join(), "ClrSysRef"))
                .isEqualTo(listTexts(reports.getFirst().join(), "ClrSysRef"))
                .doesNotHaveDuplicates();
        assertThat(south.getBalanceChange()).isEqualTo(1_000);
    }

    @Test
    void forwardsTheLargestDetails() throws Exception {
        String line = "<Ustrd>" + "&quot;&amp;".repeat(70) + "</Ustrd>";
        north.sendMessage(formatCreditTransfers(
                north.formatTransfer("T1", "1", south).replace("<RmtInf>", "<RmtInf>" + line.repeat(112))));

        Message request = south.takeMessage(Message.Type.APPROVE_CREDIT);
        south.sendVerdict(request, APPROVAL);

        assertThat(listTexts(request.document(), "Ustrd")).hasSize(113).startsWith("\"&".repeat(70));
        assertThat(north.takeMessage(Message.Type.COMPLETED).amount()).isEqualTo(100);
    }

    @Test
    void writesAStatementThatEqualsTheWindowsPositions(@TempDir Path directory) throws Exception {
        int window = operator.listWindows(1, null).join().windows().getFirst().id();
        Path file = directory.resolve("statement.xml");
        north.completePayment("T1", "10", south);
        south.completePayment("T2", "2.50", north);
        assertThatThrownBy(() ->
                        north.client.saveWindowStatement(window, null, file).join())
                .hasMessageContaining("is not closed");
        operator.closeWindow(window).join();
        operator.closeWindow(window + 1).join();

        String statement = Files.readString(
                north.client.saveWindowStatement(window, null, file).join());

        assertThat(listTexts(statement, "TxId")).containsExactlyInAnyOrder("T1", "T2");
        assertThat(listTexts(statement, "Sum")).containsExactly("2.50", "10.00");
        assertThat(listTexts(statement, "Amt")).startsWith("0.00", "7.50");
        // Keep-alive lines are white space between two elements.
        assertThat(Files.readString(
                        operator.saveWindowStatement(window, north.name, file).join()))
                .isEqualToIgnoringNewLines(statement);
        assertThat(listTexts(
                        Files.readString(north.client
                                .saveWindowStatement(window + 1, null, file)
                                .join()),
                        "Ccy"))
                .containsExactly("XXX");
        assertThatThrownBy(() -> south.client
                        .saveWindowStatement(window, north.name, file)
                        .join())
                .hasMessageContaining("forbidden");
    }

    @Test
    void keepsBicsUniqueAndAuditsTheirChanges() {
        assertThatThrownBy(() -> operator.updateEndpoints(south.name, EndpointChanges.NONE.withBic(north.bic))
                        .join())
                .hasMessageContaining("conflict")
                .hasMessageContaining(north.name);
        assertThatThrownBy(() -> operator.updateEndpoints(south.name, EndpointChanges.NONE.withBic("TOOSHORT1"))
                        .join())
                .hasMessageContaining("bic must be");
        assertThatThrownBy(() -> operator.updateEndpoints(
                                south.name,
                                EndpointChanges.NONE
                                        .withDelivery(Participant.Delivery.PUSH)
                                        .withApprovesCredits(false))
                        .join())
                .hasMessageContaining("needs message_format=json");
        assertThat(operator.listAuditLog(100, null).join().records())
                .anySatisfy(record -> assertThat(record.toString()).contains("put_participant", north.bic, "iso20022"));
    }
}
