package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.CREDIT_TRANSFER;
import static io.sagaledger.iso20022.TestMessages.HEADER;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static io.sagaledger.iso20022.TestMessages.UETR;
import static io.sagaledger.iso20022.TestMessages.decodeUtf8;
import static io.sagaledger.iso20022.TestMessages.forwardCreditTransfer;
import static io.sagaledger.iso20022.TestMessages.readMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.prowidesoftware.swift.model.mx.AbstractMX;
import com.prowidesoftware.swift.model.mx.MxCamt02900109;
import com.prowidesoftware.swift.model.mx.MxCamt05300108;
import com.prowidesoftware.swift.model.mx.MxCamt05600108;
import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.MxPacs00400110;
import com.prowidesoftware.swift.model.mx.MxPacs00800108;
import io.sagaledger.iso20022.write.MessageWriter;
import io.sagaledger.iso20022.write.StatementWriter;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares the codec with an independent implementation, whose classes are generated from the schemas. */
class ProwideTest {
    private static final PaymentReference ORIGINAL = PAYMENT.withClearingReference("2a-1f4-09c3e1d27b6a5f80");
    private static final Amount AMOUNT = new Amount(1234, "EUR");
    private static final StatusReason REASON = new StatusReason("AC04", "a < b");
    private static final Pattern START_TAG = Pattern.compile("<(?:\\w+:)?(\\w+)[ >]");

    @Test
    void readsCreditTransferThatProwideWrites() {
        assertThat(readMessage(MxPacs00800108.parse(CREDIT_TRANSFER).message()))
                .isEqualTo(readMessage(CREDIT_TRANSFER));
    }

    @Test
    void writesCreditTransfer() {
        var sent = MxPacs00800108.parse(CREDIT_TRANSFER.replace("NORTDEFF", "NORTDEFFXXX"))
                .getFIToFICstmrCdtTrf();
        var received = parseCompletely(forwardCreditTransfer(CREDIT_TRANSFER), MxPacs00800108::parse)
                .getFIToFICstmrCdtTrf();
        assertThat(received.getCdtTrfTxInf()).usingRecursiveComparison().isEqualTo(sent.getCdtTrfTxInf());
    }

    @Test
    void writesCreditTransferWithoutDetails() {
        AccountId account = new AccountId(AccountId.Scheme.OTHER, "4711");
        byte[] bytes = MessageWriter.writeCreditTransfers(
                HEADER, List.of(new CreditTransfer(ORIGINAL, AMOUNT, account, account, null, PaymentDetails.EMPTY)));
        var transaction = parseCompletely(decodeUtf8(bytes), MxPacs00800108::parse)
                .getFIToFICstmrCdtTrf()
                .getCdtTrfTxInf()
                .getFirst();
        assertThat(transaction.getCdtrAcct().getId().getOthr().getId()).isEqualTo("4711");
        assertThat(transaction.getDbtr().getNm()).isEqualTo("NOTPROVIDED");
    }

    @Test
    void writesStatusReports() {
        byte[] bytes = MessageWriter.writeStatusReports(
                HEADER, List.of(new StatusReport(ORIGINAL, PaymentStatus.REJECTED, REASON)));
        var transaction = parseCompletely(decodeUtf8(bytes), MxPacs00200110::parse)
                .getFIToFIPmtStsRpt()
                .getTxInfAndSts()
                .getFirst();
        assertThat(transaction.getTxSts()).isEqualTo("RJCT");
        assertThat(transaction.getStsRsnInf().getFirst().getAddtlInf()).containsExactly("a < b");
        var group = parseCompletely(
                        decodeUtf8(MessageWriter.writeMessageRejection(HEADER, null, REASON)), MxPacs00200110::parse)
                .getFIToFIPmtStsRpt()
                .getOrgnlGrpInfAndSts()
                .getFirst();
        assertThat(group.getGrpSts()).isEqualTo("RJCT");
        assertThat(group.getStsRsnInf().getFirst().getRsn().getCd()).isEqualTo("AC04");
    }

    @Test
    void writesReturn() {
        byte[] bytes = MessageWriter.writeReturns(HEADER, List.of(new PaymentReturn(ORIGINAL, "R-1", AMOUNT, REASON)));
        var transaction = parseCompletely(decodeUtf8(bytes), MxPacs00400110::parse)
                .getPmtRtr()
                .getTxInf()
                .getFirst();
        assertThat(transaction.getRtrdIntrBkSttlmAmt().getValue()).isEqualTo("12.34");
    }

    @Test
    void writesRecallAndResolution() {
        byte[] request = MessageWriter.writeRecallRequests(
                HEADER, List.of(new RecallRequest(ORIGINAL.withAmount(AMOUNT), "C-1", REASON)));
        assertThat(parseCompletely(decodeUtf8(request), MxCamt05600108::parse)
                        .getFIToFIPmtCxlReq()
                        .getUndrlyg()
                        .getFirst()
                        .getTxInf()
                        .getFirst()
                        .getOrgnlUETR())
                .isEqualTo(UETR);
        byte[] resolution = MessageWriter.writeRecallResolutions(
                HEADER, List.of(new RecallResolution(ORIGINAL, "S-1", RecallResolution.Status.REJECTED, REASON)));
        assertThat(parseCompletely(decodeUtf8(resolution), MxCamt02900109::parse)
                        .getRsltnOfInvstgtn()
                        .getSts()
                        .getConf())
                .isEqualTo("RJCR");
    }

    @Test
    void writesStatement() {
        StatementWriter writer = new StatementWriter(HEADER);
        Instant time = HEADER.creationTime();
        writer.startStatement(new Statement(
                "W7-EUR",
                7,
                Instant.EPOCH,
                time,
                "south",
                "EUR",
                100,
                new Statement.Totals(1, 250),
                new Statement.Totals(1, 1000)));
        writer.writeEntry(new Statement.Entry(ORIGINAL, 250, true, true, time, null));
        writer.writeEntry(new Statement.Entry(ORIGINAL, 1000, false, false, time, "SOUTATWWXXX"));
        writer.startStatement(new Statement(
                "W7-JPY", 7, Instant.EPOCH, time, "south", "JPY", 0, Statement.Totals.ZERO, Statement.Totals.ZERO));
        writer.endDocument();

        var statements = parseCompletely(decodeUtf8(writer.takeBytes()), MxCamt05300108::parse)
                .getBkToCstmrStmt()
                .getStmt();
        assertThat(statements).hasSize(2);
        assertThat(statements.getFirst().getBal())
                .extracting(balance ->
                        balance.getCdtDbtInd() + " " + balance.getAmt().getValue())
                .containsExactly("CRDT 1.00", "DBIT 6.50");
        assertThat(statements.getFirst().getNtry())
                .extracting(entry -> entry.getCdtDbtInd() + " " + entry.getAmt().getValue())
                .containsExactly("CRDT 2.50", "DBIT 10.00");
    }

    /** Prowide drops unknown elements and writes the others in the schema's order, so equal lists show that names and order are valid. */
    private static <T extends AbstractMX> T parseCompletely(String xml, Function<String, T> parser) {
        T message = parser.apply(xml);
        assertThat(listElementNames(message.document())).isEqualTo(listElementNames(xml));
        return message;
    }

    private static List<String> listElementNames(String xml) {
        return START_TAG.matcher(xml).results().map(match -> match.group(1)).toList();
    }
}
