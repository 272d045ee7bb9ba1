package io.sagaledger.bench.client;

import io.sagaledger.bench.client.ApiRequest.IsoPayment;
import io.sagaledger.bench.client.ApiRequest.IsoVerdict;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Writes a bank's ISO 20022 messages, and reads the responses. It shares no code with the nodes, so it also checks their codec. */
public final class IsoMessages {
    /** Keeps a pacs.002 within one frame of HTTP/2. */
    public static final int MAX_VERDICT_COUNT = 40;

    private static final String DOCUMENT_START =
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:";
    private static final String STATUS_START = "<TxInfAndSts>";
    private static final Map<String, Integer> STATUSES_BY_TEMPORARY_CODE = Map.of(
            "no_quorum",
            Result.NO_QUORUM,
            "outcome_unknown",
            Result.OUTCOME_UNKNOWN,
            "archive_unavailable",
            Result.ARCHIVE_UNAVAILABLE);

    /** No value needs an escape. */
    public record Party(String name, String iban, String bic) {}

    private final StringBuilder xml = new StringBuilder();

    /** Returns the message with the requests of {@code operations}, which are all payments of one bank or all verdicts. */
    String writeMessage(List<? extends Operation> operations) {
        xml.setLength(0);
        String time = Instant.ofEpochMilli(System.currentTimeMillis()).toString();
        String messageId =
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        if (operations.getFirst().getRequest() instanceof IsoPayment first) {
            xml.append(DOCUMENT_START)
                    .append("pacs.008.001.08\"><FIToFICstmrCdtTrf><GrpHdr><MsgId>")
                    .append(messageId)
                    .append("</MsgId><CreDtTm>")
                    .append(time)
                    .append("</CreDtTm><NbOfTxs>")
                    .append(operations.size())
                    .append("</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>")
                    .append("<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>");
            appendAgent("InstgAgt", first.debtor().bic());
            xml.append("</GrpHdr>");
            operations.forEach(operation -> appendPayment((IsoPayment) operation.getRequest(), time));
            return xml.append("</FIToFICstmrCdtTrf></Document>").toString();
        }
        xml.append(DOCUMENT_START)
                .append("pacs.002.001.10\"><FIToFIPmtStsRpt><GrpHdr><MsgId>")
                .append(messageId)
                .append("</MsgId><CreDtTm>")
                .append(time)
                .append("</CreDtTm></GrpHdr>");
        operations.forEach(operation -> appendVerdict((IsoVerdict) operation.getRequest()));
        return xml.append("</FIToFIPmtStsRpt></Document>").toString();
    }

    private void appendPayment(IsoPayment payment, String time) {
        String key = payment.saga().key();
        xml.append("<CdtTrfTxInf><PmtId><EndToEndId>")
                .append(payment.endToEndId())
                .append("</EndToEndId><TxId>")
                .append(key)
                .append("</TxId><UETR>")
                .append(toUetr(key))
                .append("</UETR></PmtId><IntrBkSttlmAmt Ccy=\"")
                .append(payment.currency())
                .append("\">")
                .append(formatAmount(payment.saga().amount()))
                .append("</IntrBkSttlmAmt><AccptncDtTm>")
                .append(time)
                .append("</AccptncDtTm><ChrgBr>SLEV</ChrgBr>");
        appendParty("Dbtr", payment.debtor());
        appendAgent("DbtrAgt", payment.debtor().bic());
        appendAgent("CdtrAgt", payment.creditor().bic());
        appendParty("Cdtr", payment.creditor());
        xml.append("<RmtInf><Ustrd>").append(payment.remittance()).append("</Ustrd></RmtInf></CdtTrfTxInf>");
    }

    private void appendParty(String name, Party party) {
        xml.append('<')
                .append(name)
                .append("><Nm>")
                .append(party.name())
                .append("</Nm></")
                .append(name)
                .append("><")
                .append(name)
                .append("Acct><Id><IBAN>")
                .append(party.iban())
                .append("</IBAN></Id></")
                .append(name)
                .append("Acct>");
    }

    private void appendAgent(String name, String bic) {
        xml.append('<')
                .append(name)
                .append("><FinInstnId><BICFI>")
                .append(bic)
                .append("</BICFI></FinInstnId></")
                .append(name)
                .append('>');
    }

    private void appendVerdict(IsoVerdict verdict) {
        xml.append("<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>")
                .append(verdict.transferId())
                .append("</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlEndToEndId>")
                .append(verdict.endToEndId())
                .append("</OrgnlEndToEndId><OrgnlTxId>")
                .append(verdict.txId())
                .append("</OrgnlTxId>");
        if (verdict.declineCode() == null) {
            xml.append("<TxSts>ACCP</TxSts>");
        } else {
            xml.append("<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>")
                    .append(verdict.declineCode())
                    .append("</Cd></Rsn></StsRsnInf>");
        }
        xml.append("</TxInfAndSts>");
    }

    public static String toUetr(String txId) {
        return String.join(
                "-",
                txId.substring(0, 8),
                txId.substring(8, 12),
                txId.substring(12, 16),
                txId.substring(16, 20),
                txId.substring(20));
    }

    /** For a currency with two decimals. */
    public static String formatAmount(long minorUnits) {
        return BigDecimal.valueOf(minorUnits, 2).toPlainString();
    }

    /** Returns a result for each transaction of a pacs.002, in their order. One without a clearing reference is an error. */
    public static List<Result> readStatusReport(String report) {
        List<Result> results = new ArrayList<>();
        for (int start = report.indexOf(STATUS_START); start >= 0; ) {
            int next = report.indexOf(STATUS_START, start + 1);
            results.add(readStatus(new XmlCursor(report, start, next < 0 ? report.length() : next)));
            start = next;
        }
        return results;
    }

    private static Result readStatus(XmlCursor cursor) {
        var result = new Result();
        result.reference = cursor.readText("<OrgnlEndToEndId>");
        result.txId = cursor.readText("<OrgnlTxId>");
        String status = cursor.readText("<TxSts>");
        result.reasonCode = cursor.readText("<Cd>");
        result.reason = cursor.readText("<AddtlInf>");
        result.transferId = cursor.readText("<ClrSysRef>");
        if (result.transferId.isEmpty()) {
            result.detail = result.reason;
            result.code = result.reason.substring(0, Math.max(0, result.reason.indexOf(':')));
            result.status = status.equals("PDNG")
                    ? STATUSES_BY_TEMPORARY_CODE.getOrDefault(result.code, Result.OVERLOADED)
                    : Result.CONFLICT;
        } else {
            result.status = Result.OK;
            result.state = switch (status) {
                case "ACSC" -> SagaState.COMPLETED;
                case "RJCT" -> SagaState.COMPENSATED;
                default -> SagaState.NONE;
            };
        }
        return result;
    }
}
