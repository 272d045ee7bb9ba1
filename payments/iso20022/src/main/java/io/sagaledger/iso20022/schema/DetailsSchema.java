package io.sagaledger.iso20022.schema;

import static io.sagaledger.iso20022.schema.ComplexTypes.CODE_OR_PROPRIETARY;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_35;
import static io.sagaledger.iso20022.schema.ComplexTypes.createCodeChoice;
import static io.sagaledger.iso20022.schema.ComplexTypes.optional;
import static io.sagaledger.iso20022.schema.ComplexTypes.repeated;
import static io.sagaledger.iso20022.schema.ComplexTypes.required;
import static io.sagaledger.iso20022.schema.ComplexTypes.sequence;
import static io.sagaledger.iso20022.schema.PartyTypes.ACCOUNT;
import static io.sagaledger.iso20022.schema.PartyTypes.PARTY;
import static io.sagaledger.iso20022.schema.SimpleTypes.createEnumeration;

import io.sagaledger.iso20022.schema.ElementType.Complex;

/**
 * The children of {@code CdtTrfTxInf} that pass from the sender to the receiver, with their types in pacs.008.001.08. They are validated on
 * input, so that one sender cannot invalidate a message that also carries other payments.
 *
 * <p>An element is encoded as its index among the children of its parent's type, in one byte, and then its content: a string, a currency and a
 * string, or its children and {@link #END_OF_CHILDREN}. The order of all children in this package is therefore a stored format.
 */
public final class DetailsSchema {
    public static final int END_OF_CHILDREN = 0xFF;

    private static final ElementType PAYMENT_TYPE = sequence(
            optional("InstrPrty", createEnumeration("HIGH NORM")),
            optional("ClrChanl", createEnumeration("RTGS RTNS MPNS BOOK")),
            repeated("SvcLvl", CODE_OR_PROPRIETARY),
            optional("LclInstrm", createCodeChoice(TEXT_35)),
            optional("CtgyPurp", CODE_OR_PROPRIETARY));

    public static final Complex TRANSACTION = sequence(
            optional("PmtTpInf", PAYMENT_TYPE),
            optional("AccptncDtTm", SimpleTypes.DATE_TIME),
            optional("InstdAmt", SimpleTypes.AMOUNT),
            optional("XchgRate", SimpleTypes.RATE),
            optional("ChrgBr", createEnumeration("DEBT CRED SHAR SLEV")),
            optional("UltmtDbtr", PARTY),
            optional("InitgPty", PARTY),
            required("Dbtr", PARTY),
            optional("DbtrAcct", ACCOUNT),
            required("Cdtr", PARTY),
            optional("CdtrAcct", ACCOUNT),
            optional("UltmtCdtr", PARTY),
            optional("Purp", CODE_OR_PROPRIETARY),
            optional("RmtInf", RemittanceTypes.REMITTANCE));

    private DetailsSchema() {}
}
