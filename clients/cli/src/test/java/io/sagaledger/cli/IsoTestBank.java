package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Alias;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.IsoOptions;
import io.sagaledger.client.Message;
import io.sagaledger.client.MessageHandler;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.iban4j.CountryCode;
import org.iban4j.Iban;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** A bank that exchanges ISO 20022 messages with real nodes. It has two accounts with IBANs, and answers no request by itself. */
final class IsoTestBank implements MessageHandler, AutoCloseable {
    static final String CURRENCY = "SEK";
    static final long OPENING_BALANCE = 100_000;

    private static final AtomicLong NEXT_ACCOUNT = new AtomicLong(61_000);
    private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:";

    final long account;
    final String name;
    final String bic;
    final String iban;
    final SagaledgerClient client;

    private final ClientConfig config;
    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    IsoTestBank(SagaledgerClient operator, List<URI> urls, Participant.MessageFormat format)
            throws InterruptedException {
        this(operator, urls, format, NEXT_ACCOUNT.addAndGet(2));
    }

    /** {@code account} has five digits, and the bank also takes the next id. */
    IsoTestBank(SagaledgerClient operator, List<URI> urls, Participant.MessageFormat format, long account)
            throws InterruptedException {
        this.account = account;
        name = "iso-" + account;
        bic = "TESTSE" + account;
        iban = formatIban(account);
        operator.putEndpoints(
                        name,
                        EndpointChanges.NONE
                                .withDelivery(Participant.Delivery.PULL)
                                .withApprovesCredits(true)
                                .withBic(bic)
                                .withMessageFormat(format))
                .join();
        config = new ClientConfig(urls, operator.createToken(name).join().token());
        client = new SagaledgerClient(config);
        for (long id = account; id <= account + 1; id++) {
            operator.createAccount(new NewAccount(id, CURRENCY, name, OPENING_BALANCE, null))
                    .join();
            client.createAlias(Alias.Name.ofIban(formatIban(id)), id).join();
        }
        client.openMessageConsumer(this).awaitConnection();
    }

    static String formatIban(long account) {
        return new Iban.Builder()
                .countryCode(CountryCode.DE)
                .bankCode("99999999")
                .accountNumber("%010d".formatted(account))
                .build()
                .toString();
    }

    /** Returns the text of each element {@code name} in {@code xml}, which must be well-formed. */
    static List<String> listTexts(String xml, String name) {
        try {
            NodeList elements = DocumentBuilderFactory.newInstance()
                    .newDocumentBuilder()
                    .parse(new InputSource(new StringReader(xml)))
                    .getElementsByTagName(name);
            return IntStream.range(0, elements.getLength())
                    .mapToObj(index -> elements.item(index).getTextContent())
                    .toList();
        } catch (IOException | SAXException | ParserConfigurationException exception) {
            throw new AssertionError("invalid XML: " + xml, exception);
        }
    }

    static String formatAgent(String element, String agentBic) {
        return "<%1$s><FinInstnId><BICFI>%2$s</BICFI></FinInstnId></%1$s>".formatted(element, agentBic);
    }

    String formatTransfer(String txId, String amount, IsoTestBank payee) {
        return """
                <CdtTrfTxInf>
                <PmtId><InstrId>I-%1$s</InstrId><EndToEndId>E2E</EndToEndId><TxId>%1$s</TxId></PmtId>
                <IntrBkSttlmAmt Ccy="SEK">%2$s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
                <Dbtr><Nm>Åsa &amp; "Co"</Nm></Dbtr><DbtrAcct><Id><IBAN>%3$s</IBAN></Id></DbtrAcct>%4$s%5$s
                <Cdtr><Nm>Shop</Nm></Cdtr><CdtrAcct><Id><IBAN>%6$s</IBAN></Id></CdtrAcct>
                <RmtInf><Ustrd>Invoice &lt;12&gt;</Ustrd></RmtInf>
                </CdtTrfTxInf>
                """.formatted(
                        txId, amount, iban, formatAgent("DbtrAgt", bic), formatAgent("CdtrAgt", payee.bic), payee.iban);
    }

    static String formatCreditTransfers(String... transactions) {
        return formatMessage(
                "pacs.008.001.08",
                "FIToFICstmrCdtTrf",
                "<GrpHdr><MsgId>M1</MsgId><CreDtTm>" + Instant.now() + "</CreDtTm><NbOfTxs>" + transactions.length
                        + "</NbOfTxs></GrpHdr>" + String.join("", transactions));
    }

    static String formatStatusReport(String content) {
        return formatMessage("pacs.002.001.10", "FIToFIPmtStsRpt", "<GrpHdr><MsgId>S1</MsgId></GrpHdr>" + content);
    }

    static String formatMessage(String definition, String bodyName, String content) {
        return "<Document xmlns=\"%s%s\"><%s>%s</%3$s></Document>".formatted(NAMESPACE, definition, bodyName, content);
    }

    String sendMessage(String xml) {
        return sendMessage(xml, IsoOptions.ACCEPTED).join();
    }

    CompletableFuture<String> sendMessage(String xml, IsoOptions options) {
        return client.sendIsoMessage(xml.getBytes(StandardCharsets.UTF_8), options);
    }

    HttpResponse<String> postBytes(String path, byte[] body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(config.nodes().getFirst().resolve(path))
                        .header("Authorization", "Bearer " + config.token())
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Answers the document of {@code request} as a bank does that knows only its {@code MsgId} and {@code TxId}. */
    String sendVerdict(Message request, String status) {
        String document = request.document();
        boolean isReturn = document.contains("pacs.004");
        return sendMessage(formatStatusReport(
                "<OrgnlGrpInfAndSts><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>%s</OrgnlMsgNmId></OrgnlGrpInfAndSts><TxInfAndSts><OrgnlTxId>%s</OrgnlTxId>%s</TxInfAndSts>"
                        .formatted(
                                listTexts(document, "MsgId").getFirst(),
                                isReturn ? "pacs.004.001.10" : "pacs.008.001.08",
                                listTexts(document, isReturn ? "RtrId" : "TxId").getFirst(),
                                status)));
    }

    /** Pays {@code amount} to {@code payee}, which approves, and returns the transfer's id. */
    String completePayment(String txId, String amount, IsoTestBank payee) throws InterruptedException {
        CompletableFuture<String> report =
                sendMessage(formatCreditTransfers(formatTransfer(txId, amount, payee)), IsoOptions.TERMINAL);
        payee.sendVerdict(payee.takeMessage(Message.Type.APPROVE_CREDIT), "<TxSts>ACCP</TxSts>");
        assertThat(listTexts(report.join(), "TxSts")).containsExactly("ACSC");
        return payee.takeMessage(Message.Type.CREDITED).transferId();
    }

    /** Discards the earlier messages of other types. */
    Message takeMessage(Message.Type type) throws InterruptedException {
        while (true) {
            Message message = messages.poll(1, TimeUnit.MINUTES);
            assertThat(message)
                    .as("a message of type=%s for participant=%s", type, name)
                    .isNotNull();
            if (message.type() == type) {
                return message;
            }
        }
    }

    long getBalanceChange() {
        return client.getAccount(account).join().balance() - OPENING_BALANCE;
    }

    @Override
    public Verdict decideRequest(Message request) {
        messages.add(request);
        return null;
    }

    @Override
    public void recordOutcome(Message notice) {
        messages.add(notice);
    }

    @Override
    public void recordRecall(Message notice) {
        messages.add(notice);
    }

    @Override
    public void close() {
        http.shutdownNow();
        client.close();
    }
}
