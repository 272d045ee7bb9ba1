package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.CREDIT_TRANSFER;
import static io.sagaledger.iso20022.TestMessages.HEADER;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static io.sagaledger.iso20022.TestMessages.catchMessageFault;
import static io.sagaledger.iso20022.TestMessages.readMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ctc.wstx.util.InternCache;
import io.sagaledger.iso20022.read.MessageReader;
import io.sagaledger.iso20022.write.MessageWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class XmlFormsTest {
    private static final IncomingMessage EXPECTED = readMessage(CREDIT_TRANSFER);
    private static final String APPLICATION_HEADER = """
            <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
            <Fr><FIId><FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId></FIId></Fr><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr>""";

    @ParameterizedTest
    @CsvSource({
        "UTF-8,UTF-8,true",
        "UTF-16,UTF-16LE,true",
        "UTF-16,UTF-16BE,true",
        "UTF-16LE,UTF-16LE,false",
        "ISO-8859-1,ISO-8859-1,false",
        ",UTF-8,true",
        ",UTF-16LE,true",
        "UTF-32,UTF-32LE,true",
        "ISO-8859-1,UTF-8,true",
        "UTF-16,UTF-8,true",
        "UTF-8,UTF-16BE,true"
    })
    void readsEachEncoding(String declaredEncoding, String charsetName, boolean hasByteOrderMark) {
        String declaration =
                declaredEncoding == null ? "" : "<?xml version='1.0' encoding='" + declaredEncoding + "'?>\n";
        String xml = (hasByteOrderMark ? "\uFEFF" : "") + declaration + CREDIT_TRANSFER;
        assertThat(readMessage(xml.getBytes(Charset.forName(charsetName)))).isEqualTo(EXPECTED);
    }

    /** In the last three cases, the charset is a client's default that contradicts the bytes. */
    @ParameterizedTest
    @CsvSource({
        "ISO-8859-1,UTF-8,UTF-8",
        "UTF-16,UTF-8,UTF-8",
        "UTF-8,ISO-8859-1,ISO-8859-1",
        "ISO-8859-1,IBM850,IBM850",
        "UTF-8,ISO-8859-1,UTF-8",
        "UTF-8,US-ASCII,UTF-8",
        "ISO-8859-1,UTF-8,ISO-8859-1"
    })
    void prefersTheTransportCharsetUnlessTheBytesContradictIt(
            String declaredEncoding, Charset transportCharset, Charset actualCharset) throws InvalidMessageException {
        byte[] bytes =
                ("<?xml version='1.0' encoding='" + declaredEncoding + "'?>" + CREDIT_TRANSFER).getBytes(actualCharset);
        assertThat(new MessageReader().readMessage(bytes, 0, bytes.length, transportCharset))
                .isEqualTo(EXPECTED);
    }

    @Test
    void refusesBytesThatContradictTheByteOrderMark() {
        assertThat(catchMessageFault(("\u00ef\u00bb\u00bf" + CREDIT_TRANSFER).getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageContaining("not valid in charset=UTF-8");
    }

    @Test
    void readsEquivalentMarkup() {
        List<String> forms = List.of(
                CREDIT_TRANSFER.replace("\n", "\r\n"),
                CREDIT_TRANSFER.replace("><", ">\n\t<"),
                CREDIT_TRANSFER.replaceAll("<(/?)(\\w)", "<$1p:$2").replace("xmlns=", "xmlns:p="),
                CREDIT_TRANSFER.replace("<Dbtr>", "<Dbtr xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'>"),
                "<!-- export -->"
                        + CREDIT_TRANSFER
                                .replace("12.34", "12<!-- 9 -->.3<?pi 9?>4")
                                .replace("<Cdtr>", "<Cdtr><!-- x -->")
                        + "\n",
                CREDIT_TRANSFER.replace("Müller &amp; S", "M&#252;ller <![CDATA[& ]]>S"),
                CREDIT_TRANSFER.replace("12.34", "\n 12.34 "),
                CREDIT_TRANSFER.replace(
                        "<ChrgBr>", "<x:IntrBkSttlmAmt xmlns:x='urn:other' Ccy='EUR'>9</x:IntrBkSttlmAmt><ChrgBr>"),
                "<Envelope xmlns='urn:network'><Body>" + CREDIT_TRANSFER + "</Body></Envelope>");
        assertThat(forms).allSatisfy(xml -> assertThat(readMessage(xml)).isEqualTo(EXPECTED));
    }

    @Test
    void readsSenderFromApplicationHeader() {
        IncomingMessage message = readMessage("<Envelope>" + APPLICATION_HEADER + CREDIT_TRANSFER + "</Envelope>");
        assertThat(message.senderBic()).isEqualTo("NORTDEFFXXX");
        assertThat(message.transactions()).isEqualTo(EXPECTED.transactions());
    }

    @Test
    void refusesAmbiguousEnvelopes() {
        assertThat(catchMessageFault(
                        "<E>" + APPLICATION_HEADER.replace("pacs.008", "pacs.004") + CREDIT_TRANSFER + "</E>"))
                .hasMessageContaining("MsgDefIdr 'pacs.004.001.08' differs");
        assertThat(catchMessageFault("<E>" + CREDIT_TRANSFER + CREDIT_TRANSFER + "</E>"))
                .hasMessageContaining("2 Document");
        assertThat(catchMessageFault("<Document/>")).hasMessageContaining("namespace");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pacs.008.001.02", "pacs.009.001.08", "camt.053.001.08"})
    void refusesUnsupportedDefinition(String definition) {
        assertThat(catchMessageFault(CREDIT_TRANSFER.replace("pacs.008.001.08", definition)))
                .hasMessageContainingAll(definition, "expected pacs.008.001.08");
    }

    @Test
    void refusesEveryTruncationAndStaysUsable() throws InvalidMessageException {
        byte[] bytes = CREDIT_TRANSFER.getBytes(StandardCharsets.UTF_8);
        MessageReader reader = new MessageReader();
        for (int length : IntStream.range(0, bytes.length).toArray()) {
            assertThatThrownBy(() -> reader.readMessage(bytes, 0, length, null))
                    .isInstanceOf(InvalidMessageException.class)
                    .hasMessageStartingWith("Invalid XML at line ");
        }
        assertThat(reader.readMessage(bytes)).isEqualTo(EXPECTED);
    }

    @Test
    void answersEveryCorruptedMessageWithWellFormedXml() {
        Random random = new Random(1);
        MessageReader reader = new MessageReader();
        for (int iteration = 0; iteration < 5_000; iteration++) {
            byte[] bytes =
                    ("<?xml version='1.0' encoding='UTF-8'?>" + CREDIT_TRANSFER).getBytes(StandardCharsets.UTF_8);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            byte[] response;
            try {
                Transaction transaction =
                        reader.readMessage(bytes).transactions().getFirst();
                response = transaction instanceof InvalidTransaction invalid
                        ? MessageWriter.writeStatusReports(HEADER, List.of(invalid.toStatusReport()))
                        : MessageWriter.writeCreditTransfers(HEADER, List.of((CreditTransfer) transaction));
            } catch (InvalidMessageException fault) {
                response = MessageWriter.writeStatusReports(
                        HEADER, List.of(new StatusReport(PAYMENT, PaymentStatus.REJECTED, fault.getReason())));
            }
            assertThat(readMessage(response).transactions()).hasSize(1);
        }
    }

    @Test
    void namesPositionOfSyntaxError() {
        assertThat(catchMessageFault("<a>\n\n  <b></c></a>")).hasMessageContainingAll("line 3, column 8", "</c>");
        assertThat(catchMessageFault(CREDIT_TRANSFER + "<more/>")).hasMessageContaining("multiple roots");
        assertThat(catchMessageFault(CREDIT_TRANSFER.getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageContaining("Invalid UTF-8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<!DOCTYPE Document>",
                "<!DOCTYPE Document [<!ENTITY a 'b'>]>",
                "<!DOCTYPE Document SYSTEM 'absent.dtd'>"
            })
    void refusesDtd(String declaration) {
        assertThat(catchMessageFault("\n" + declaration + CREDIT_TRANSFER))
                .hasMessage("Invalid XML at line 2, column 1: a DTD (DOCTYPE) is not allowed");
    }

    @Test
    void limitsDistinctNamesPerMessage() throws InvalidMessageException {
        MessageReader reader = new MessageReader();
        for (String prefix : List.of("a", "b", "c")) {
            assertThat(reader.readMessage(createEnvelopeWithNames(prefix, 900))).isEqualTo(EXPECTED);
        }
        assertThat(catchMessageFault(createEnvelopeWithNames("a", 1_100)))
                .hasMessageContaining("more than 1024 distinct names");
    }

    /** The parser keeps names across messages, and compares namespaces once per element. */
    @ParameterizedTest
    @ValueSource(
            strings = {"<%s/>", "<a %s='1'/>", "<a xmlns:%s='u'/>", "<?%s?>", "<a xmlns='%s'/>", "<a xmlns:b='%s'/>"})
    void limitsTheLengthOfNamesAndNamespaces(String markup) {
        String template = "<E>" + markup + "</E>";
        assertThat(readMessage(template.formatted("n".repeat(1_000)).replace("</E>", CREDIT_TRANSFER + "</E>")))
                .isEqualTo(EXPECTED);
        assertThat(catchMessageFault(template.formatted("n".repeat(1_001)).replace("</E>", CREDIT_TRANSFER + "</E>")))
                .hasMessageContaining("has 1001 characters; the limit is 1000");
    }

    /** Woodstox's cache is static, and would keep 1,024 namespaces of any length. */
    @Test
    void retainsNoNamespaceOfARefusedMessage() {
        String namespace = "retained".repeat(500);

        catchMessageFault("<E xmlns:a='" + namespace + "'/>");

        // The cache would return the parser's copy if it had one.
        assertThat(InternCache.getInstance().intern(namespace)).isSameAs(namespace);
    }

    /** Each prefixed name searches these declarations linearly. */
    @Test
    void limitsTheNamespaceDeclarationsInScope() {
        String startTag = IntStream.range(0, 60)
                .mapToObj(index -> " xmlns:p" + index + "='u'")
                .collect(Collectors.joining("", "<a", ">"));
        assertThat(readMessage("<E>" + (startTag + "</a>").repeat(10) + CREDIT_TRANSFER + "</E>"))
                .isEqualTo(EXPECTED);
        assertThat(catchMessageFault(startTag.repeat(5) + CREDIT_TRANSFER + "</a>".repeat(5)))
                .hasMessageContaining("more than 256 namespace declarations");
    }

    private static byte[] createEnvelopeWithNames(String prefix, int nameCount) {
        List<String> elements = IntStream.range(0, nameCount)
                .mapToObj(index -> "<" + prefix + index + "/>")
                .toList();
        return ("<E>" + String.join("", elements) + CREDIT_TRANSFER + "</E>").getBytes(StandardCharsets.UTF_8);
    }

    @Test
    void refusesInputBeyondLimits() {
        assertThat(catchMessageFault(new byte[MessageReader.MAX_MESSAGE_BYTES + 1]))
                .hasMessageContaining("the limit is 8388608");
        assertThat(catchMessageFault("<a>".repeat(100_000))).hasMessageContainingAll("column 97", "deeper than 32");
        assertThat(catchMessageFault("<a>" + "<b/>".repeat(500_000) + "</a>"))
                .hasMessageContaining("more than 500000 elements");
        assertThat(catchMessageFault(CREDIT_TRANSFER.replace(
                        "</GrpHdr>", "<PmtTpInf>" + "<b/>".repeat(9_000) + "</PmtTpInf></GrpHdr>")))
                .hasMessageContaining("GrpHdr/PmtTpInf applies to all transactions");
        List<String> declarations = IntStream.range(0, 2_000)
                .mapToObj(index -> " xmlns:p" + index + "='u'")
                .toList();
        assertThat(catchMessageFault("<a" + String.join("", declarations) + "/>"))
                .hasMessageContaining("Attribute limit");
    }
}
