package io.sagaledger.iso20022.schema;

import static io.sagaledger.iso20022.schema.ComplexTypes.CODE_OR_PROPRIETARY;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_140;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_2048;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_35;
import static io.sagaledger.iso20022.schema.ComplexTypes.createIssuedCode;
import static io.sagaledger.iso20022.schema.ComplexTypes.optional;
import static io.sagaledger.iso20022.schema.ComplexTypes.repeated;
import static io.sagaledger.iso20022.schema.ComplexTypes.required;
import static io.sagaledger.iso20022.schema.ComplexTypes.sequence;
import static io.sagaledger.iso20022.schema.PartyTypes.PARTY;
import static io.sagaledger.iso20022.schema.SimpleTypes.AMOUNT;
import static io.sagaledger.iso20022.schema.SimpleTypes.BOOLEAN;
import static io.sagaledger.iso20022.schema.SimpleTypes.DATE;
import static io.sagaledger.iso20022.schema.SimpleTypes.EXTERNAL_CODE;
import static io.sagaledger.iso20022.schema.SimpleTypes.createEnumeration;
import static io.sagaledger.iso20022.schema.SimpleTypes.createText;

import io.sagaledger.iso20022.schema.ElementType.Child;

/** Remittance information in pacs.008.001.08. */
final class RemittanceTypes {
    private static final ElementType TYPED_AMOUNT =
            sequence(optional("Tp", CODE_OR_PROPRIETARY), required("Amt", AMOUNT));

    private static final ElementType ADJUSTMENT = sequence(
            required("Amt", AMOUNT),
            optional("CdtDbtInd", createEnumeration("CRDT DBIT")),
            optional("Rsn", createText(4)),
            optional("AddtlInf", TEXT_140));

    private static final ElementType DOCUMENT_AMOUNTS = sequence(
            optional("DuePyblAmt", AMOUNT),
            repeated("DscntApldAmt", TYPED_AMOUNT),
            optional("CdtNoteAmt", AMOUNT),
            repeated("TaxAmt", TYPED_AMOUNT),
            repeated("AdjstmntAmtAndRsn", ADJUSTMENT),
            optional("RmtdAmt", AMOUNT));

    private static final ElementType LINE_ID = sequence(
            optional("Tp", createIssuedCode(EXTERNAL_CODE)), optional("Nb", TEXT_35), optional("RltdDt", DATE));

    private static final ElementType DOCUMENT_LINE = sequence(
            new Child("Id", LINE_ID, true, ElementType.UNBOUNDED),
            optional("Desc", TEXT_2048),
            optional("Amt", DOCUMENT_AMOUNTS));

    private static final ElementType DOCUMENT_TYPE = createIssuedCode(
            createEnumeration("MSIN CNFA DNFA CINV CREN DEBN HIRI SBIN CMCN SOAC DISP BOLD VCHR AROI TSUT PUOR"));

    private static final ElementType DOCUMENT = sequence(
            optional("Tp", DOCUMENT_TYPE),
            optional("Nb", TEXT_35),
            optional("RltdDt", DATE),
            repeated("LineDtls", DOCUMENT_LINE));

    private static final ElementType CREDITOR_REFERENCE = sequence(
            optional("Tp", createIssuedCode(createEnumeration("RADM RPIN FXDR DISP PUOR SCOR"))),
            optional("Ref", TEXT_35));

    private static final ElementType TAX_CREDITOR =
            sequence(optional("TaxId", TEXT_35), optional("RegnId", TEXT_35), optional("TaxTp", TEXT_35));

    private static final ElementType TAX_DEBTOR = sequence(
            optional("TaxId", TEXT_35),
            optional("RegnId", TEXT_35),
            optional("TaxTp", TEXT_35),
            optional("Authstn", sequence(optional("Titl", TEXT_35), optional("Nm", TEXT_140))));

    private static final ElementType TAX_PERIOD = sequence(
            optional("Yr", SimpleTypes.YEAR),
            optional(
                    "Tp",
                    createEnumeration(
                            "MM01 MM02 MM03 MM04 MM05 MM06 MM07 MM08 MM09 MM10 MM11 MM12 QTR1 QTR2 QTR3 QTR4 HLF1 HLF2")),
            optional("FrToDt", sequence(required("FrDt", DATE), required("ToDt", DATE))));

    private static final ElementType TAX_AMOUNT = sequence(
            optional("Rate", SimpleTypes.RATE),
            optional("TaxblBaseAmt", AMOUNT),
            optional("TtlAmt", AMOUNT),
            repeated("Dtls", sequence(optional("Prd", TAX_PERIOD), required("Amt", AMOUNT))));

    private static final ElementType TAX_RECORD = sequence(
            optional("Tp", TEXT_35),
            optional("Ctgy", TEXT_35),
            optional("CtgyDtls", TEXT_35),
            optional("DbtrSts", TEXT_35),
            optional("CertId", TEXT_35),
            optional("FrmsCd", TEXT_35),
            optional("Prd", TAX_PERIOD),
            optional("TaxAmt", TAX_AMOUNT),
            optional("AddtlInf", TEXT_140));

    private static final ElementType TAX = sequence(
            optional("Cdtr", TAX_CREDITOR),
            optional("Dbtr", TAX_DEBTOR),
            optional("UltmtDbtr", TAX_DEBTOR),
            optional("AdmstnZone", TEXT_35),
            optional("RefNb", TEXT_140),
            optional("Mtd", TEXT_35),
            optional("TtlTaxblBaseAmt", AMOUNT),
            optional("TtlTaxAmt", AMOUNT),
            optional("Dt", DATE),
            optional("SeqNb", SimpleTypes.INTEGER),
            repeated("Rcrd", TAX_RECORD));

    private static final ElementType GARNISHMENT = sequence(
            required("Tp", createIssuedCode(EXTERNAL_CODE)),
            optional("Grnshee", PARTY),
            optional("GrnshmtAdmstr", PARTY),
            optional("RefNb", TEXT_140),
            optional("Dt", DATE),
            optional("RmtdAmt", AMOUNT),
            optional("FmlyMdclInsrncInd", BOOLEAN),
            optional("MplyeeTermntnInd", BOOLEAN));

    private static final ElementType STRUCTURED = sequence(
            repeated("RfrdDocInf", DOCUMENT),
            optional("RfrdDocAmt", DOCUMENT_AMOUNTS),
            optional("CdtrRefInf", CREDITOR_REFERENCE),
            optional("Invcr", PARTY),
            optional("Invcee", PARTY),
            optional("TaxRmt", TAX),
            optional("GrnshmtRmt", GARNISHMENT),
            repeated("AddtlRmtInf", TEXT_140, 3));

    static final ElementType REMITTANCE = sequence(repeated("Ustrd", TEXT_140), repeated("Strd", STRUCTURED));

    private RemittanceTypes() {}
}
