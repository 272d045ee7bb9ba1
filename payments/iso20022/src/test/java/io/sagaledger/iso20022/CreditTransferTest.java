package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.CREDITOR_IBAN;
import static io.sagaledger.iso20022.TestMessages.CREDIT_TRANSFER;
import static io.sagaledger.iso20022.TestMessages.DEBTOR_IBAN;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static io.sagaledger.iso20022.TestMessages.TRANSACTION;
import static io.sagaledger.iso20022.TestMessages.UETR;
import static io.sagaledger.iso20022.TestMessages.catchMessageFault;
import static io.sagaledger.iso20022.TestMessages.createCreditTransfers;
import static io.sagaledger.iso20022.TestMessages.forwardCreditTransfer;
import static io.sagaledger.iso20022.TestMessages.readMessage;
import static io.sagaledger.iso20022.TestMessages.readTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditTransferTest {
    @Test
    void readsFields() {
        CreditTransfer transfer = (CreditTransfer) readTransaction(CREDIT_TRANSFER);
        assertThat(transfer.payment()).isEqualTo(PAYMENT);
        assertThat(transfer.payment().getTransactionId()).isEqualTo("TX-1");
        assertThat(transfer.amount()).isEqualTo(new Amount(1234, "EUR"));
        assertThat(transfer.debtorAccount()).isEqualTo(new AccountId(AccountId.Scheme.IBAN, DEBTOR_IBAN));
        assertThat(transfer.creditorAccount()).isEqualTo(new AccountId(AccountId.Scheme.IBAN, CREDITOR_IBAN));
        assertThat(transfer.creditorAgentBic()).isEqualTo("SOUTATWWXXX");
    }

    @Test
    void readsUetrAsTransactionIdAndOtherAccountId() {
        CreditTransfer transfer = (CreditTransfer) readTransaction(CREDIT_TRANSFER
                .replace("<TxId>TX-1</TxId>", "")
                .replace("<IBAN>" + DEBTOR_IBAN + "</IBAN>", "<Othr><Id>4711</Id></Othr>"));
        assertThat(transfer.payment().getTransactionId()).isEqualTo(UETR);
        assertThat(transfer.debtorAccount()).isEqualTo(new AccountId(AccountId.Scheme.OTHER, "4711"));
    }

    @ParameterizedTest
    @CsvSource({
        "EUR,0.29,29",
        "EUR,7,700",
        "EUR,.5,50",
        "EUR,+5.,500",
        "EUR,001.10000,110",
        "JPY,1500,1500",
        "KWD,1.005,1005",
        "EUR,90071992547409.91,9007199254740991"
    })
    void readsExactAmount(String currency, String text, long expectedMinorUnits) {
        CreditTransfer transfer = (CreditTransfer)
                readTransaction(CREDIT_TRANSFER.replace("\"EUR\">12.34", "'" + currency + "'>" + text));
        assertThat(transfer.amount()).isEqualTo(new Amount(expectedMinorUnits, currency));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            12.34 | 12.345 | CH20 | IntrBkSttlmAmt '12.345' has more than the 2 decimals of EUR
            EUR | JPY | CH20 | the 0 decimals of JPY
            12.34 | 0.00 | AM01 | is zero
            12.34 | -1 | AM12 | '-1'
            12.34 | 1E3 | AM12 | '1E3'
            12.34 | 12,34 | AM12 | '12,34'
            12.34 | 90071992547409.92 | AM02 | exceeds
            EUR | XAU | AM03 | 'XAU'
            Ccy= | Currency= | CH21 | no attribute Ccy
            DE0212 | DE0312 | AC02 | DbtrAcct/Id/IBAN
            AT0260 | AT02 60 | AC03 | no spaces
            CdtrAcct> | CdtrAgtAcct> | AC03 | neither CdtrAcct/Id/IBAN
            SOUTATWW | SOUTQQWW | RC01 | CdtrAgt/FinInstnId/BICFI
            NORTDEFF | nortdeff | RC01 | DbtrAgt/FinInstnId/BICFI
            -4b7a- | -1b7a- | FF01 | UUID
            3f6c | 3F6C | FF01 | UUID
            INSTR-1 | 123456789012345678901234567890123456 | FF01 | 1 to 35 characters
            <ChrgBr> | <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><ChrgBr> | FF01 | occurs more than once
            SHAR | FREE | FF01 | ChrgBr 'FREE'
            <Ctry>DE</Ctry> | <Ctry>Germany</Ctry> | FF01 | Dbtr/PstlAdr/Ctry
            <Ctry>DE</Ctry> | <StrtNm>Quay</StrtNm> | FF01 | not allowed after TwnNm
            <Ctry>DE</Ctry> | <TwnNm>Ulm</TwnNm> | FF01 | maximum count of 1
            <Ctry>DE</Ctry> | <UnitNb>4</UnitNb> | FF01 | not an element of PstlAdr
            <Nm>Bakery</Nm> | Bakery | FF01 | text instead of elements
            <Nm>Bakery</Nm> | <Id/> | CH21 | no OrgId or PrvtId
            <ChrgBr> | <AccptncDtTm>2027-02-29T10:00:00Z</AccptncDtTm><ChrgBr> | FF01 | not a date and time
            """)
    void rejectsOnlyFaultyTransaction(String original, String replacement, String expectedCode, String expectedText) {
        List<Transaction> transactions = readMessage(createCreditTransfers(
                        "", List.of(TRANSACTION, TRANSACTION.replace(original, replacement), TRANSACTION)))
                .transactions();
        InvalidTransaction invalid = (InvalidTransaction) transactions.get(1);
        assertThat(invalid.reason().code()).isEqualTo(expectedCode);
        assertThat(invalid.reason().text()).startsWith("CdtTrfTxInf[2]").contains(expectedText);
        assertThat(invalid.payment().txId()).isEqualTo("TX-1");
        assertThat(List.of(transactions.get(0), transactions.get(2))).containsOnly(readTransaction(CREDIT_TRANSFER));
    }

    @Test
    void rejectsTransactionWithoutId() {
        InvalidTransaction invalid =
                (InvalidTransaction) readTransaction(CREDIT_TRANSFER.replaceAll("<TxId>.*</UETR>", ""));
        assertThat(invalid.reason().text()).contains("neither PmtId/TxId nor PmtId/UETR");
        assertThat(invalid.payment().endToEndId()).isEqualTo("ORDER-55");
    }

    @Test
    void rejectsOversizedDetails() {
        String lines = ("<Ustrd>" + "x".repeat(140) + "</Ustrd>").repeat(120);
        InvalidTransaction invalid =
                (InvalidTransaction) readTransaction(CREDIT_TRANSFER.replace("<Ustrd>Flour</Ustrd>", lines));
        assertThat(invalid.reason().text()).contains("limit of 16384 bytes");
    }

    @Test
    void readsAtMostThousandTransactions() {
        String totals = "<CtrlSum>12340</CtrlSum><TtlIntrBkSttlmAmt Ccy='EUR'>12340.00</TtlIntrBkSttlmAmt>";
        assertThat(readMessage(createCreditTransfers(totals, Collections.nCopies(1_000, TRANSACTION)))
                        .transactions())
                .hasSize(1_000)
                .hasOnlyElementsOfType(CreditTransfer.class);
        assertThat(catchMessageFault(createCreditTransfers("", Collections.nCopies(1_001, TRANSACTION))))
                .hasMessageContaining("more than 1000 transactions");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <NbOfTxs>2</NbOfTxs> | AM18
            <NbOfTxs>one</NbOfTxs> | AM18
            <BtchBookg>true</BtchBookg> | CH21
            <NbOfTxs>1</NbOfTxs><CtrlSum>12.35</CtrlSum> | AM10
            <NbOfTxs>1</NbOfTxs><TtlIntrBkSttlmAmt Ccy='EUR'>12</TtlIntrBkSttlmAmt> | AM10
            <NbOfTxs>1</NbOfTxs><TtlIntrBkSttlmAmt Ccy='USD'>12.34</TtlIntrBkSttlmAmt> | AM10
            <NbOfTxs>1</NbOfTxs><InstgAgt><FinInstnId><BICFI>X</BICFI></FinInstnId></InstgAgt> | RC01
            """)
    void rejectsWholeMessageForFaultInHeader(String replacement, String expectedCode) {
        InvalidMessageException fault = catchMessageFault(CREDIT_TRANSFER.replace("<NbOfTxs>1</NbOfTxs>", replacement));
        assertThat(fault.getReason().code()).isEqualTo(expectedCode);
        assertThat(fault.getReference()).isEqualTo(PAYMENT.message());
    }

    @Test
    void forwardsPartiesAndRemittance() {
        String remittance =
                "<RmtInf><Ustrd> two  spaces </Ustrd><Strd><RfrdDocAmt><RmtdAmt Ccy=\"EUR\">12.34</RmtdAmt></RfrdDocAmt>"
                        + "<CdtrRefInf><Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry></Tp><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>";
        String paymentType = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>";
        assertThat(forwardCreditTransfer(CREDIT_TRANSFER
                        .replaceAll("<RmtInf>.*</RmtInf>", remittance)
                        .replace("</GrpHdr>", paymentType + "</GrpHdr>")))
                .contains(
                        remittance,
                        "</PmtId>" + paymentType,
                        "<ChrgBr>SHAR</ChrgBr>",
                        "<Dbtr><Nm>Müller &amp; Söhne</Nm><PstlAdr><TwnNm>Kiel</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>");
    }

    @Test
    void downgradesDetailsOfLaterVersion() {
        String xml = CREDIT_TRANSFER
                .replace("pacs.008.001.08", "pacs.008.001.13")
                .replace("<TwnNm>Kiel", "<UnitNb>4</UnitNb><TwnNm>" + "K".repeat(36))
                .replace("<ChrgBr>", "<AddtlDtTm><AccptncDtTm>2027-03-01T09:29:58Z</AccptncDtTm></AddtlDtTm><ChrgBr>")
                .replace(
                        "<Ustrd>Flour</Ustrd>",
                        "<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>NEWC</Cd></CdOrPrtry></Tp><Nb>9</Nb>"
                                + "<RltdDt><Tp><Cd>INDA</Cd></Tp><Dt>2027-02-01</Dt></RltdDt></RfrdDocInf><TaxRmt><Rcrd><Prd><Yr>2026</Yr></Prd></Rcrd></TaxRmt></Strd>");
        assertThat(forwardCreditTransfer(xml))
                .contains(
                        "pacs.008.001.08",
                        "<PstlAdr><TwnNm>" + "K".repeat(34) + "+</TwnNm>",
                        "<AccptncDtTm>2027-03-01T09:29:58Z</AccptncDtTm><ChrgBr>",
                        "<RfrdDocInf><Nb>9</Nb><RltdDt>2027-02-01</RltdDt></RfrdDocInf>",
                        "<Yr>2026-01-01</Yr>");
    }

    /** The encoding travels with payments, so a change needs a feature level. */
    @Test
    void keepsEncodingOfDetails() {
        byte[] bytes =
                ((CreditTransfer) readTransaction(CREDIT_TRANSFER)).details().toByteArray();
        assertThat(decodeLatin1(bytes))
                .isEqualTo("\4\4SHAR" + "\7\0\20MÃ¼ller & SÃ¶hne\1\12\4Kiel\16\2DE\377\377" + "\10\0\0\26" + DEBTOR_IBAN
                        + "\377\377" + "\11\0\6Bakery\377" + "\12\0\0\24" + CREDITOR_IBAN + "\377\377"
                        + "\15\0\5Flour\377");
    }

    private static String decodeLatin1(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
