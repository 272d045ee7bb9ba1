package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Micros;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A participant that sends ISO 20022 messages of one transaction. Each attempt goes to a random node. Thread-safe. */
record IsoBank(HttpApi api, Random random, String name, String bic, String token) {
    /** A unit of account without decimals. ISO 20022 needs a currency with a minor unit, which the code for tests lacks. */
    static final String CURRENCY = "UYI";

    /** Creates the participant {@code name} with {@code fields} and a random BIC. */
    static IsoBank createBank(HttpApi api, Random random, String name, Map<String, Object> fields)
            throws IOException, InterruptedException {
        // No bank has the country AQ, Antarctica. Runs with one seed against one cluster need different BICs.
        String letters =
                new Random().ints(6, 'A', 'Z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
        String bic = letters.substring(0, 4) + "AQ" + letters.substring(4) + "XXX";
        Map<String, Object> settings = new HashMap<>(fields);
        settings.put("bic", bic);
        var operator = new Provisioner(api);
        operator.sendRequest("PUT", "/v1/participants/" + name, settings);
        String token = operator.sendRequest("POST", "/v1/participants/" + name + "/tokens", Map.of())
                .path("token")
                .asText();
        return new IsoBank(api, random, name, bic, token);
    }

    LineSender createLineSender() {
        return new LineSender(api, random, token);
    }

    /** Returns a pacs.008 of the amount 1. An empty {@code payeeBic} names no agent. */
    String formatPayment(String messageId, String transactionId, long payer, long payee, String payeeBic) {
        return formatDocument("pacs.008.001.08", "FIToFICstmrCdtTrf", messageId, """
                <NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>verify</EndToEndId>%s</PmtId>
                <IntrBkSttlmAmt Ccy="%s">1</IntrBkSttlmAmt><Dbtr/><DbtrAcct><Id><Othr><Id>%d</Id></Othr></Id></DbtrAcct>%s%s
                <Cdtr/><CdtrAcct><Id><Othr><Id>%d</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                """.formatted(
                        formatTransactionId("", transactionId),
                        CURRENCY,
                        payer,
                        formatAgent("DbtrAgt", bic),
                        formatAgent("CdtrAgt", payeeBic),
                        payee));
    }

    /** Returns a pacs.028 for a payment of the bank with {@code payerBic}. */
    static String formatStatusRequest(String transactionId, String payerBic) {
        return formatDocument(
                "pacs.028.001.03",
                "FIToFIPmtStsReq",
                "status",
                "</GrpHdr><TxInf>%s<OrgnlTxRef>%s</OrgnlTxRef></TxInf>"
                        .formatted(formatTransactionId("Orgnl", transactionId), formatAgent("DbtrAgt", payerBic)));
    }

    /** Returns a pacs.004 for the transfer {@code paymentId}. */
    static String formatReturn(String returnId, String paymentId, long amount) {
        return formatDocument(
                "pacs.004.001.09", "PmtRtr", "return", """
                <NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>%s</RtrId><OrgnlClrSysRef>%s</OrgnlClrSysRef>
                <RtrdIntrBkSttlmAmt Ccy="%s">%d</RtrdIntrBkSttlmAmt></TxInf>
                """.formatted(returnId, paymentId, CURRENCY, amount));
    }

    /** A UUID is too long for {@code TxId}. */
    private static String formatTransactionId(String prefix, String transactionId) {
        return "<%1$s%2$s>%3$s</%1$s%2$s>"
                .formatted(prefix, transactionId.contains("-") ? "UETR" : "TxId", transactionId);
    }

    private static String formatAgent(String element, String agentBic) {
        return "<%1$s><FinInstnId>%2$s</FinInstnId></%1$s>"
                .formatted(element, agentBic.isEmpty() ? "" : "<BICFI>" + agentBic + "</BICFI>");
    }

    /** {@code content} continues the group header. */
    private static String formatDocument(String definition, String element, String messageId, String content) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:%1$s"><%2$s><GrpHdr><MsgId>%3$s</MsgId><CreDtTm>%4$s</CreDtTm>%5$s</%2$s></Document>
                """.formatted(definition, element, messageId, Instant.now(), content);
    }

    /**
     * Repeats {@code document} until its status is definite, and returns that or {@link IsoStatus#UNKNOWN}. A rejection counts even after an
     * attempt without an answer, because it promises that the transaction moved no money.
     */
    IsoStatus sendMessage(String document, String query) throws InterruptedException {
        return repeatMessage(document, query, status -> !status.equals(IsoStatus.UNKNOWN));
    }

    /** Like {@link #sendMessage}, but also repeats a pacs.004 whose return has not ended. */
    IsoStatus sendReturn(String document) throws InterruptedException {
        return repeatMessage(
                document,
                "",
                status -> !status.equals(IsoStatus.UNKNOWN) && !status.outcome().equals("pending"));
    }

    private IsoStatus repeatMessage(String document, String query, Predicate<IsoStatus> isFinal)
            throws InterruptedException {
        long deadlineMicros = Micros.readClock() + RecordingClient.RETRY_TIMEOUT_MICROS;
        while (Micros.readClock() < deadlineMicros) {
            IsoStatus status = sendAttempt(document, query);
            if (isFinal.test(status)) {
                return status;
            }
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
        return IsoStatus.UNKNOWN;
    }

    private IsoStatus sendAttempt(String document, String query) throws InterruptedException {
        try {
            HttpResponse<String> response = api.sendRequest(
                    api.createRequest(api.chooseNode(random), Caller.OPERATOR, "POST", "/v1/iso20022" + query, document)
                            .setHeader("Authorization", "Bearer " + token)
                            .setHeader("Content-Type", "application/xml"),
                    HttpApi.REQUEST_TIMEOUT);
            return IsoStatus.parseResponse(response.statusCode(), response.body());
        } catch (IOException _) {
            return IsoStatus.UNKNOWN;
        }
    }
}
