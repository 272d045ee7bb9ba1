package io.sagaledger.iso20022.write;

import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.CurrencyExponents;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.OutgoingHeader;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.iso20022.Statement;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Writes a camt.053 in parts: for each currency, {@link #startStatement} and its entries, and then {@link #endDocument}. If the
 * entries differ from a statement's totals, it throws and leaves the document incomplete, so no parser accepts it.
 */
public final class StatementWriter {
    private static final int INITIAL_CAPACITY_BYTES = 4 << 10;
    private static final int MAX_NOTE_LENGTH = 500;

    private final XmlOutput output;
    private final OutgoingHeader header;
    private @Nullable Statement statement;
    private Statement.Totals writtenCredits = Statement.Totals.ZERO;
    private Statement.Totals writtenDebits = Statement.Totals.ZERO;

    public StatementWriter(OutgoingHeader header) {
        this(header, null);
    }

    /** The receiver in {@code header} owns the accounts, and the sender services them. {@code note} is ASCII, and is truncated to fit. */
    public StatementWriter(OutgoingHeader header, @Nullable String note) {
        this.output = new XmlOutput(MessageType.STATEMENT, INITIAL_CAPACITY_BYTES);
        this.header = header;
        output.startElement("GrpHdr");
        output.writeId("MsgId", header.messageId());
        output.writeTime("CreDtTm", header.creationTime());
        if (note != null) {
            output.writeText("AddtlInf", note.substring(0, Math.min(note.length(), MAX_NOTE_LENGTH)));
        }
        output.endElement();
    }

    /** Ends the previous statement, if there is one. */
    public void startStatement(Statement next) {
        if (statement != null) {
            endStatement();
        }
        statement = next;
        writtenCredits = Statement.Totals.ZERO;
        writtenDebits = Statement.Totals.ZERO;
        output.startElement("Stmt");
        output.writeId("Id", next.id());
        output.writeText("ElctrncSeqNb", Long.toString(next.sequenceNumber()));
        output.startElement("FrToDt");
        output.writeTime("FrDtTm", next.startTime());
        output.writeTime("ToDtTm", next.endTime());
        output.endElement();
        writeAccount(next);
        writeBalance("OPBD", next.openingBalance(), next.currency(), next.startTime());
        writeBalance("CLBD", next.getClosingBalance(), next.currency(), next.endTime());
        output.startElement("TxsSummry");
        writeTotals("TtlCdtNtries", next.credits(), next.currency());
        writeTotals("TtlDbtNtries", next.debits(), next.currency());
        output.endElement();
    }

    public void writeEntry(Statement.Entry entry) {
        String currency = getStatement().currency();
        if (entry.isCredit()) {
            writtenCredits = writtenCredits.addEntry(entry.minorUnits());
        } else {
            writtenDebits = writtenDebits.addEntry(entry.minorUnits());
        }
        output.startElement("Ntry");
        writeSignedAmount(entry.minorUnits(), currency, entry.isCredit());
        output.writeNestedText("Sts", "Cd", "BOOK");
        output.startElement("BookgDt");
        output.writeTime("DtTm", entry.bookingTime());
        output.endElement();
        output.writeId("AcctSvcrRef", entry.payment().clearingReference());
        writeTransactionCode(entry);
        writeEntryDetails(entry);
        output.endElement();
    }

    /** Returns what was written since the previous call. It ends between two elements. */
    public byte[] takeBytes() {
        return output.takeBytes();
    }

    /** The schema requires at least one statement. */
    public void endDocument() {
        endStatement();
        output.endDocument();
    }

    private Statement getStatement() {
        if (statement == null) {
            throw new IllegalStateException("startStatement has not been called");
        }
        return statement;
    }

    private void endStatement() {
        Statement current = getStatement();
        if (!writtenCredits.equals(current.credits()) || !writtenDebits.equals(current.debits())) {
            throw new IllegalStateException(
                    "Statement id=%s declares credits=%s and debits=%s, but its entries have credits=%s and debits=%s"
                            .formatted(
                                    current.id(), current.credits(), current.debits(), writtenCredits, writtenDebits));
        }
        output.endElement();
    }

    private void writeAccount(Statement next) {
        output.startElement("Acct");
        output.writeAccountId(new AccountId(AccountId.Scheme.OTHER, next.accountId()));
        output.writeText("Ccy", next.currency());
        if (header.receiverBic() != null) {
            output.startElement("Ownr");
            output.startElement("Id");
            output.startElement("OrgId");
            output.writeValue("AnyBIC", header.receiverBic(), SimpleTypes.BIC);
            output.endElement();
            output.endElement();
            output.endElement();
        }
        output.writeOptionalAgent("Svcr", header.senderBic());
        output.endElement();
    }

    private void writeBalance(String typeCode, long balance, String currency, Instant time) {
        output.startElement("Bal");
        output.startElement("Tp");
        output.writeNestedText("CdOrPrtry", "Cd", typeCode);
        output.endElement();
        writeSignedAmount(Math.absExact(balance), currency, balance >= 0);
        output.startElement("Dt");
        output.writeTime("DtTm", time);
        output.endElement();
        output.endElement();
    }

    private void writeSignedAmount(long minorUnits, String currency, boolean isCredit) {
        output.writeText("Amt", currency, formatAmount(minorUnits, currency));
        output.writeText("CdtDbtInd", isCredit ? "CRDT" : "DBIT");
    }

    private void writeTotals(String name, Statement.Totals totals, String currency) {
        output.startElement(name);
        output.writeText("NbOfNtries", Long.toString(totals.count()));
        output.writeText("Sum", formatAmount(totals.sum(), currency));
        output.endElement();
    }

    /** The ledger counts a currency without a minor unit in whole units. */
    private static String formatAmount(long minorUnits, String currency) {
        return CurrencyExponents.getExponent(currency) == CurrencyExponents.UNDEFINED
                ? Long.toString(minorUnits)
                : new Amount(minorUnits, currency).toDecimalString();
    }

    private void writeTransactionCode(Statement.Entry entry) {
        // A return has the family of its original payment, whose direction is the opposite.
        boolean isReceivedTransfer = entry.isCredit() != entry.isReturn();
        output.startElement("BkTxCd");
        output.startElement("Domn");
        output.writeText("Cd", "PMNT");
        output.startElement("Fmly");
        output.writeText("Cd", isReceivedTransfer ? "RCDT" : "ICDT");
        output.writeText("SubFmlyCd", entry.isReturn() ? "RRTN" : "DMCT");
        output.endElement();
        output.endElement();
        output.endElement();
    }

    private void writeEntryDetails(Statement.Entry entry) {
        PaymentReference payment = entry.payment();
        output.startElement("NtryDtls");
        output.startElement("TxDtls");
        output.startElement("Refs");
        output.writeId(
                "MsgId", payment.message() == null ? null : payment.message().id());
        output.writeId("InstrId", payment.instructionId());
        output.writeId("EndToEndId", payment.endToEndId());
        output.writeValue("UETR", payment.uetr(), SimpleTypes.UETR);
        output.writeId("TxId", payment.txId());
        output.endElement();
        if (payment.debtorAgentBic() != null || entry.creditorAgentBic() != null) {
            output.startElement("RltdAgts");
            output.writeOptionalAgent("DbtrAgt", payment.debtorAgentBic());
            output.writeOptionalAgent("CdtrAgt", entry.creditorAgentBic());
            output.endElement();
        }
        output.endElement();
        output.endElement();
    }
}
