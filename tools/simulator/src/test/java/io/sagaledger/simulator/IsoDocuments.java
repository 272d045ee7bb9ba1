package io.sagaledger.simulator;

import java.util.Locale;

/** Writes the documents of {@link IsoScenario}, with amounts in minor units of EUR. Each has a header with {@code messageId} and {@code time}. */
record IsoDocuments(String messageId, String time) {
    static String formatElement(String name, Object value) {
        return value == null ? "" : "<%1$s>%2$s</%1$s>".formatted(name, value);
    }

    static String formatAmount(String name, long amount) {
        return String.format(Locale.ROOT, "<%1$s Ccy='EUR'>%2$d.%3$02d</%1$s>", name, amount / 100, amount % 100);
    }

    private static String formatAgent(String name, String bic) {
        return formatElement(name, formatElement("FinInstnId", formatElement("BICFI", bic)));
    }

    /** Names a payment of north. */
    static String formatTxId(String txId) {
        return formatElement("OrgnlTxId", txId)
                + formatElement("OrgnlTxRef", formatAgent("DbtrAgt", IsoScenario.NORTH_BIC));
    }

    static String formatGroup(String originalMessageId, String definition) {
        return formatElement("OrgnlMsgId", originalMessageId) + formatElement("OrgnlMsgNmId", definition);
    }

    /** Returns a transaction of a pacs.004. {@code returnId} may be null. */
    static String formatReturn(String returnId, String reference, long amount) {
        return formatElement(
                "TxInf", formatElement("RtrId", returnId) + reference + formatAmount("RtrdIntrBkSttlmAmt", amount));
    }

    /** A {@code Long} account is an id, and a {@code String} an IBAN. {@code uetr} may be null. */
    String writePayment(String txId, String uetr, Object payer, Object payee, long amount) {
        String ids = formatElement("EndToEndId", "E2E") + formatElement("TxId", txId) + formatElement("UETR", uetr);
        return writeDocument(
                "pacs.008.001.08",
                "FIToFICstmrCdtTrf",
                formatHeader(1)
                        + formatElement(
                                "CdtTrfTxInf",
                                formatElement("PmtId", ids)
                                        + formatAmount("IntrBkSttlmAmt", amount)
                                        + "<Dbtr/>"
                                        + formatAccount("DbtrAcct", payer)
                                        + formatAgent("DbtrAgt", IsoScenario.NORTH_BIC)
                                        + formatAgent("CdtrAgt", IsoScenario.SOUTH_BIC)
                                        + "<Cdtr/>"
                                        + formatAccount("CdtrAcct", payee)));
    }

    private static String formatAccount(String name, Object account) {
        String id = account instanceof String iban
                ? formatElement("IBAN", iban)
                : formatElement("Othr", formatElement("Id", account));
        return formatElement(name, formatElement("Id", id));
    }

    String writeApproval(String reference) {
        return writeStatusReport(formatElement("TxInfAndSts", reference + formatElement("TxSts", "ACCP")));
    }

    String writeStatusReport(String content) {
        return writeDocument("pacs.002.001.10", "FIToFIPmtStsRpt", formatHeader(1) + content);
    }

    String writeStatusRequest(String reference) {
        return writeDocument("pacs.028.001.03", "FIToFIPmtStsReq", formatHeader(1) + formatElement("TxInf", reference));
    }

    String writeReturn(String returnId, String reference, long amount) {
        return writeReturns(formatReturn(returnId, reference, amount));
    }

    String writeReturns(String... transactions) {
        return writeDocument(
                "pacs.004.001.10", "PmtRtr", formatHeader(transactions.length) + String.join("", transactions));
    }

    String writeRecall(String recallId, String reference) {
        return writeDocument(
                "camt.056.001.08",
                "FIToFIPmtCxlReq",
                formatAssignment()
                        + formatElement(
                                "Undrlyg", formatElement("TxInf", formatElement("CxlId", recallId) + reference)));
    }

    String writeRecallRejection(String statusId, String reference) {
        String transaction = formatElement("CxlStsId", statusId) + reference + formatElement("TxCxlSts", "RJCR");
        return writeDocument(
                "camt.029.001.09",
                "RsltnOfInvstgtn",
                formatAssignment() + formatElement("CxlDtls", formatElement("TxInfAndSts", transaction)));
    }

    private String formatHeader(int transactionCount) {
        return formatElement(
                "GrpHdr",
                formatElement("MsgId", messageId)
                        + formatElement("CreDtTm", time)
                        + formatElement("NbOfTxs", transactionCount));
    }

    private String formatAssignment() {
        return formatElement("Assgnmt", formatElement("Id", messageId) + formatElement("CreDtTm", time));
    }

    private static String writeDocument(String definition, String bodyName, String content) {
        return "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:%s'>%s</Document>"
                .formatted(definition, formatElement(bodyName, content));
    }
}
