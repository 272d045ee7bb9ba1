package io.sagaledger.cli.compatibility;

import java.time.Instant;

/** The ISO 20022 messages between the participants {@code north} and {@code south}. The fixture's generator uses them too. */
record IsoDocuments(Instant creationTime) {
    static final String NORTH_IBAN = "DE89370400440532013000";
    static final String SOUTH_IBAN = "DE02120300000000202051";

    private static final String NORTH_AGENT = "<FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId>";
    private static final String SOUTH_AGENT = "<FinInstnId><BICFI>SOUTDEFF</BICFI></FinInstnId>";
    private static final String ORIGINAL_AGENT = "<OrgnlTxRef><DbtrAgt>" + NORTH_AGENT + "</DbtrAgt></OrgnlTxRef>";

    ApiRequest createPayment(String transactionId, int euros) {
        return createRequest("north", "pacs.008.001.08", """
                <FIToFICstmrCdtTrf>%s<CdtTrfTxInf><PmtId><EndToEndId>ORDER-7</EndToEndId><TxId>%s</TxId></PmtId>
                <IntrBkSttlmAmt Ccy="EUR">%d.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
                <Dbtr><Nm>A. Customer</Nm></Dbtr><DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><DbtrAgt>%s</DbtrAgt>
                <CdtrAgt>%s</CdtrAgt><Cdtr><Nm>The Shop</Nm></Cdtr><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>
                <RmtInf><Ustrd>Two chairs</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf>""".formatted(
                        formatHeader("M-" + transactionId),
                        transactionId,
                        euros,
                        NORTH_IBAN,
                        NORTH_AGENT,
                        SOUTH_AGENT,
                        SOUTH_IBAN));
    }

    /** Only its {@code MsgId} identifies the return unless {@code hasReturnId}. */
    ApiRequest createReturn(String transactionId, int euros, boolean hasReturnId) {
        String returnId = hasReturnId ? "<RtrId>RTR-" + transactionId + "</RtrId>" : "";
        return createRequest("south", "pacs.004.001.10", """
                <PmtRtr>%s<TxInf>%s<OrgnlTxId>%s</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">%d.00</RtrdIntrBkSttlmAmt>
                <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>%s</TxInf></PmtRtr>""".formatted(
                        formatHeader("R-" + transactionId), returnId, transactionId, euros, ORIGINAL_AGENT));
    }

    ApiRequest createRecall(String transactionId, String recallId) {
        return createRequest("north", "camt.056.001.08", """
                <FIToFIPmtCxlReq>%s<Undrlyg><TxInf><CxlId>%s</CxlId><OrgnlTxId>%s</OrgnlTxId>
                <CxlRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq>""".formatted(
                        formatAssignment("C-" + recallId, NORTH_AGENT, SOUTH_AGENT), recallId, transactionId));
    }

    ApiRequest createRecallRejection(String transactionId) {
        return createRequest("south", "camt.029.001.09", """
                <RsltnOfInvstgtn>%s<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>STS-%s</CxlStsId>
                <OrgnlTxId>%<s</OrgnlTxId><TxCxlSts>RJCR</TxCxlSts><CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf>
                %s</TxInfAndSts></CxlDtls></RsltnOfInvstgtn>""".formatted(
                formatAssignment("N-" + transactionId, SOUTH_AGENT, NORTH_AGENT), transactionId, ORIGINAL_AGENT));
    }

    private String formatHeader(String messageId) {
        return "<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
                .formatted(messageId, creationTime);
    }

    private String formatAssignment(String id, String assigner, String assignee) {
        return "<Assgnmt><Id>%s</Id><Assgnr><Agt>%s</Agt></Assgnr><Assgne><Agt>%s</Agt></Assgne><CreDtTm>%s</CreDtTm></Assgnmt>"
                .formatted(id, assigner, assignee, creationTime);
    }

    private static ApiRequest createRequest(String caller, String messageName, String content) {
        return new ApiRequest(
                caller,
                "POST",
                "/v1/iso20022?wait=terminal",
                null,
                "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:%s\">%s</Document>".formatted(messageName, content));
    }
}
