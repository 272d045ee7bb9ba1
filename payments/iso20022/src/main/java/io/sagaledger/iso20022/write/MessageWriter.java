package io.sagaledger.iso20022.write;

import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.MessageReference;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.OutgoingHeader;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.PaymentReturn;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.RecallRequest;
import io.sagaledger.iso20022.RecallResolution;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes messages as bare documents in UTF-8, in the versions of {@link MessageType}. Each takes 1 to 1,000 transactions, and throws
 * {@link IllegalArgumentException} for an identifier that its element cannot hold. Thread-safe.
 */
public final class MessageWriter {
    private static final int ESTIMATED_HEADER_BYTES = 640;
    private static final int ESTIMATED_TRANSFER_BYTES = 1_536;
    private static final int ESTIMATED_STATUS_BYTES = 512;

    private MessageWriter() {}

    /** Writes a pacs.008. The accounts in a transfer's details take precedence, because they are the sender's own form. */
    public static byte[] writeCreditTransfers(OutgoingHeader header, List<CreditTransfer> transfers) {
        return writeDocument(MessageType.CREDIT_TRANSFER, transfers.size(), output -> {
            writeGroupHeader(output, header, transfers.size());
            transfers.forEach(transfer -> writeCreditTransfer(output, transfer));
        });
    }

    /** Writes a pacs.002. */
    public static byte[] writeStatusReports(OutgoingHeader header, List<StatusReport> reports) {
        return writeDocument(MessageType.STATUS_REPORT, reports.size(), output -> {
            writeGroupHeader(output, header, 0);
            for (StatusReport report : reports) {
                output.startElement("TxInfAndSts");
                writeOriginalIds(output, report.payment());
                output.writeValue("OrgnlUETR", report.payment().uetr(), SimpleTypes.UETR);
                output.writeText("TxSts", report.status().getCode());
                output.writeReason(ReasonElement.STATUS, report.reason());
                output.writeId("ClrSysRef", report.payment().clearingReference());
                endTransaction(output, report.payment());
            }
        });
    }

    /** Writes a pacs.002 that rejects a whole message. */
    public static byte[] writeMessageRejection(
            OutgoingHeader header, @Nullable MessageReference message, StatusReason reason) {
        return writeDocument(MessageType.STATUS_REPORT, 1, output -> {
            writeGroupHeader(output, header, 0);
            output.startElement("OrgnlGrpInfAndSts");
            writeOriginalMessage(
                    output,
                    message != null ? message : new MessageReference(XmlOutput.NOT_PROVIDED, XmlOutput.NOT_PROVIDED));
            output.writeText("GrpSts", PaymentStatus.REJECTED.getCode());
            output.writeReason(ReasonElement.STATUS, reason);
        });
    }

    /** Writes a pacs.004. */
    public static byte[] writeReturns(OutgoingHeader header, List<PaymentReturn> returns) {
        return writeDocument(MessageType.PAYMENT_RETURN, returns.size(), output -> {
            writeGroupHeader(output, header, returns.size());
            for (PaymentReturn paymentReturn : returns) {
                output.startElement("TxInf");
                output.writeId("RtrId", paymentReturn.returnId());
                writeOriginalIds(output, paymentReturn.payment());
                output.writeValue("OrgnlUETR", paymentReturn.payment().uetr(), SimpleTypes.UETR);
                output.writeId("OrgnlClrSysRef", paymentReturn.payment().clearingReference());
                output.writeAmount("RtrdIntrBkSttlmAmt", paymentReturn.amount());
                output.writeReason(ReasonElement.RETURN, paymentReturn.reason());
                endTransaction(output, paymentReturn.payment());
            }
        });
    }

    /** Writes a camt.056. */
    public static byte[] writeRecallRequests(OutgoingHeader header, List<RecallRequest> requests) {
        return writeDocument(MessageType.RECALL_REQUEST, requests.size(), output -> {
            writeAssignment(output, header);
            output.writeNestedText("CtrlData", "NbOfTxs", Integer.toString(requests.size()));
            output.startElement("Undrlyg");
            for (RecallRequest request : requests) {
                output.startElement("TxInf");
                output.writeId("CxlId", request.recallId());
                writeOriginalIds(output, request.payment());
                output.writeValue("OrgnlUETR", request.payment().uetr(), SimpleTypes.UETR);
                output.writeId("OrgnlClrSysRef", request.payment().clearingReference());
                if (request.payment().amount() != null) {
                    output.writeAmount("OrgnlIntrBkSttlmAmt", request.payment().amount());
                }
                output.writeReason(ReasonElement.RECALL, request.reason());
                endTransaction(output, request.payment());
            }
        });
    }

    /** Writes a camt.029. */
    public static byte[] writeRecallResolutions(OutgoingHeader header, List<RecallResolution> resolutions) {
        return writeDocument(MessageType.RECALL_RESOLUTION, resolutions.size(), output -> {
            writeAssignment(output, header);
            RecallResolution.Status firstStatus = resolutions.getFirst().status();
            boolean isUniform = resolutions.stream().allMatch(resolution -> resolution.status() == firstStatus);
            output.writeNestedText("Sts", "Conf", isUniform ? firstStatus.getMessageCode() : "PECR");
            output.startElement("CxlDtls");
            for (RecallResolution resolution : resolutions) {
                output.startElement("TxInfAndSts");
                output.writeId("CxlStsId", resolution.resolutionId());
                writeOriginalIds(output, resolution.payment());
                // This schema alone has the clearing reference before the UETR.
                output.writeId("OrgnlClrSysRef", resolution.payment().clearingReference());
                output.writeValue("OrgnlUETR", resolution.payment().uetr(), SimpleTypes.UETR);
                output.writeText("TxCxlSts", resolution.status().getTransactionCode());
                output.writeReason(ReasonElement.RECALL_REJECTION, resolution.reason());
                endTransaction(output, resolution.payment());
            }
        });
    }

    private static byte[] writeDocument(MessageType type, int transactionCount, Consumer<XmlOutput> bodyWriter) {
        if (transactionCount < 1 || transactionCount > IncomingMessage.MAX_TRANSACTION_COUNT) {
            throw new IllegalArgumentException("transactionCount=%d is not from 1 to %d"
                    .formatted(transactionCount, IncomingMessage.MAX_TRANSACTION_COUNT));
        }
        XmlOutput output = new XmlOutput(
                type,
                ESTIMATED_HEADER_BYTES
                        + transactionCount
                                * (type == MessageType.CREDIT_TRANSFER
                                        ? ESTIMATED_TRANSFER_BYTES
                                        : ESTIMATED_STATUS_BYTES));
        bodyWriter.accept(output);
        output.endDocument();
        return output.takeBytes();
    }

    /** {@code settledCount} is 0 for a message that moves no money, whose header has no settlement information. */
    private static void writeGroupHeader(XmlOutput output, OutgoingHeader header, int settledCount) {
        output.startElement("GrpHdr");
        output.writeId("MsgId", header.messageId());
        output.writeTime("CreDtTm", header.creationTime());
        if (settledCount > 0) {
            output.writeText("NbOfTxs", Integer.toString(settledCount));
            output.writeText(
                    "IntrBkSttlmDt",
                    LocalDate.ofInstant(header.creationTime(), ZoneOffset.UTC).toString());
            output.writeNestedText("SttlmInf", "SttlmMtd", "CLRG");
        }
        output.writeOptionalAgent("InstgAgt", header.senderBic());
        output.writeOptionalAgent("InstdAgt", header.receiverBic());
        output.endElement();
    }

    private static void writeAssignment(XmlOutput output, OutgoingHeader header) {
        output.startElement("Assgnmt");
        output.writeId("Id", header.messageId());
        output.startElement("Assgnr");
        output.writeAgent("Agt", header.senderBic());
        output.endElement();
        output.startElement("Assgne");
        output.writeAgent("Agt", header.receiverBic());
        output.endElement();
        output.writeTime("CreDtTm", header.creationTime());
        output.endElement();
    }

    private static void writeCreditTransfer(XmlOutput output, CreditTransfer transfer) {
        PaymentReference payment = transfer.payment();
        DetailsWriter details = new DetailsWriter(output, transfer.details());
        output.startElement("CdtTrfTxInf");
        output.startElement("PmtId");
        output.writeId("InstrId", payment.instructionId());
        output.writeId("EndToEndId", Objects.requireNonNullElse(payment.endToEndId(), XmlOutput.NOT_PROVIDED));
        output.writeId("TxId", payment.txId());
        output.writeValue("UETR", payment.uetr(), SimpleTypes.UETR);
        output.writeId("ClrSysRef", payment.clearingReference());
        output.endElement();
        details.writeIfPresent("PmtTpInf");
        output.writeAmount("IntrBkSttlmAmt", transfer.amount());
        details.writeIfPresent("AccptncDtTm");
        details.writeIfPresent("InstdAmt");
        details.writeIfPresent("XchgRate");
        if (!details.writeIfPresent("ChrgBr")) {
            output.writeText("ChrgBr", "SLEV");
        }
        details.writeIfPresent("UltmtDbtr");
        details.writeIfPresent("InitgPty");
        writeParty(output, details, "Dbtr", "DbtrAcct", transfer.debtorAccount());
        output.writeAgent("DbtrAgt", payment.debtorAgentBic());
        output.writeAgent("CdtrAgt", transfer.creditorAgentBic());
        writeParty(output, details, "Cdtr", "CdtrAcct", transfer.creditorAccount());
        details.writeIfPresent("UltmtCdtr");
        details.writeIfPresent("Purp");
        details.writeIfPresent("RmtInf");
        details.checkAllWritten();
        output.endElement();
    }

    private static void writeParty(
            XmlOutput output, DetailsWriter details, String partyName, String accountName, AccountId account) {
        if (!details.writeIfPresent(partyName)) {
            output.writeNestedText(partyName, "Nm", XmlOutput.NOT_PROVIDED);
        }
        if (!details.writeIfPresent(accountName)) {
            output.startElement(accountName);
            output.writeAccountId(account);
            output.endElement();
        }
    }

    private static void writeOriginalIds(XmlOutput output, PaymentReference payment) {
        if (payment.message() != null) {
            output.startElement("OrgnlGrpInf");
            writeOriginalMessage(output, payment.message());
            output.endElement();
        }
        output.writeId("OrgnlInstrId", payment.instructionId());
        output.writeId("OrgnlEndToEndId", payment.endToEndId());
        output.writeId("OrgnlTxId", payment.txId());
    }

    private static void writeOriginalMessage(XmlOutput output, MessageReference message) {
        output.writeId("OrgnlMsgId", message.id());
        output.writeId("OrgnlMsgNmId", message.definition());
    }

    private static void endTransaction(XmlOutput output, PaymentReference payment) {
        if (payment.debtorAgentBic() != null) {
            output.startElement("OrgnlTxRef");
            output.writeAgent("DbtrAgt", payment.debtorAgentBic());
            output.endElement();
        }
        output.endElement();
    }
}
