package io.sagaledger.iso20022;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sagaledger.iso20022.read.MessageReader;
import io.sagaledger.iso20022.write.MessageWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;

/** Messages and values that the tests share. */
final class TestMessages {
    static final String UETR = "3f6c1a52-8e0d-4b7a-9c41-5d2e7f90ab13";
    static final String DEBTOR_IBAN = "DE02120300000000202051";
    static final String CREDITOR_IBAN = "AT026000000001349870";
    static final OutgoingHeader HEADER =
            new OutgoingHeader("OUT-1", Instant.parse("2027-03-01T09:30:00.250Z"), "SCHMDEFFXXX", "SOUTATWWXXX");
    static final PaymentReference PAYMENT = new PaymentReference(
            new MessageReference("BATCH-7", "pacs.008.001.08"),
            "INSTR-1",
            "ORDER-55",
            "TX-1",
            UETR,
            null,
            "NORTDEFFXXX");

    static final String TRANSACTION = """
            <CdtTrfTxInf>
              <PmtId><InstrId>INSTR-1</InstrId><EndToEndId>ORDER-55</EndToEndId><TxId>TX-1</TxId><UETR>%s</UETR></PmtId>
              <IntrBkSttlmAmt Ccy="EUR">12.34</IntrBkSttlmAmt>
              <ChrgBr>SHAR</ChrgBr>
              <Dbtr><Nm>Müller &amp; Söhne</Nm><PstlAdr><TwnNm>Kiel</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
              <DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct>
              <DbtrAgt><FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId></DbtrAgt>
              <CdtrAgt><FinInstnId><BICFI>SOUTATWWXXX</BICFI></FinInstnId></CdtrAgt>
              <Cdtr><Nm>Bakery</Nm></Cdtr>
              <CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>
              <RmtInf><Ustrd>Flour</Ustrd></RmtInf>
            </CdtTrfTxInf>
            """.formatted(UETR, DEBTOR_IBAN, CREDITOR_IBAN);

    static final String CREDIT_TRANSFER = createCreditTransfers("", List.of(TRANSACTION));

    private TestMessages() {}

    static String createCreditTransfers(String totals, List<String> transactions) {
        return createDocument(
                "pacs.008.001.08", """
                <FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>BATCH-7</MsgId><CreDtTm>2027-03-01T09:29:59Z</CreDtTm><NbOfTxs>%d</NbOfTxs>%s
                <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
                %s</FIToFICstmrCdtTrf>""".formatted(transactions.size(), totals, String.join("", transactions)));
    }

    static String createDocument(String definition, String body) {
        return "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:%s\">%s</Document>".formatted(definition, body);
    }

    static IncomingMessage readMessage(String xml) {
        return readMessage(xml.getBytes(StandardCharsets.UTF_8));
    }

    static IncomingMessage readMessage(byte[] bytes) {
        try {
            return new MessageReader().readMessage(bytes);
        } catch (InvalidMessageException exception) {
            throw new AssertionError(exception);
        }
    }

    static Transaction readTransaction(String xml) {
        List<Transaction> transactions = readMessage(xml).transactions();
        assertThat(transactions).hasSize(1);
        return transactions.getFirst();
    }

    static InvalidMessageException catchMessageFault(String xml) {
        return catchMessageFault(xml.getBytes(StandardCharsets.UTF_8));
    }

    static InvalidMessageException catchMessageFault(byte[] bytes) {
        InvalidMessageException fault =
                catchThrowableOfType(InvalidMessageException.class, () -> new MessageReader().readMessage(bytes));
        assertThat(fault).isNotNull();
        return fault;
    }

    static String decodeUtf8(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Returns the pacs.008 that the receiver gets for the one in {@code xml}. */
    static String forwardCreditTransfer(String xml) {
        return decodeUtf8(MessageWriter.writeCreditTransfers(HEADER, List.of((CreditTransfer) readTransaction(xml))));
    }
}
