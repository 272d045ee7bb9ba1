package io.sagaledger.iso20022.schema;

import static io.sagaledger.iso20022.schema.ComplexTypes.CODE_OR_PROPRIETARY;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_140;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_16;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_2048;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_35;
import static io.sagaledger.iso20022.schema.ComplexTypes.TEXT_70;
import static io.sagaledger.iso20022.schema.ComplexTypes.choice;
import static io.sagaledger.iso20022.schema.ComplexTypes.optional;
import static io.sagaledger.iso20022.schema.ComplexTypes.repeated;
import static io.sagaledger.iso20022.schema.ComplexTypes.required;
import static io.sagaledger.iso20022.schema.ComplexTypes.sequence;
import static io.sagaledger.iso20022.schema.SimpleTypes.COUNTRY;
import static io.sagaledger.iso20022.schema.SimpleTypes.createEnumeration;
import static io.sagaledger.iso20022.schema.SimpleTypes.createPattern;
import static io.sagaledger.iso20022.schema.SimpleTypes.createText;
import static io.sagaledger.iso20022.schema.SimpleTypes.createWidenedText;

/** Parties and accounts in pacs.008.001.08. */
final class PartyTypes {
    private static final ElementType LOCATION_NAME = createWidenedText(35, 140);
    private static final ElementType PARTY_ID = createGenericId(createWidenedText(35, 256));

    private static final ElementType ADDRESS_TYPE = choice(
            optional("Cd", createEnumeration("ADDR PBOX HOME BIZZ MLTO DLVY")),
            optional(
                    "Prtry",
                    sequence(
                            required("Id", createPattern("4 letters or digits", "[A-Za-z0-9]{4}")),
                            required("Issr", TEXT_35),
                            optional("SchmeNm", TEXT_35))));

    private static final ElementType ADDRESS = sequence(
            optional("AdrTp", ADDRESS_TYPE),
            optional("Dept", TEXT_70),
            optional("SubDept", TEXT_70),
            optional("StrtNm", createWidenedText(70, 140)),
            optional("BldgNb", TEXT_16),
            optional("BldgNm", LOCATION_NAME),
            optional("Flr", TEXT_70),
            optional("PstBx", TEXT_16),
            optional("Room", TEXT_70),
            optional("PstCd", TEXT_16),
            optional("TwnNm", LOCATION_NAME),
            optional("TwnLctnNm", LOCATION_NAME),
            optional("DstrctNm", LOCATION_NAME),
            optional("CtrySubDvsn", TEXT_35),
            optional("Ctry", COUNTRY),
            repeated("AdrLine", TEXT_70, 7));

    private static final ElementType ORGANIZATION_ID = sequence(
            optional("AnyBIC", SimpleTypes.BIC),
            optional("LEI", createPattern("an LEI", "[A-Z0-9]{18}\\d\\d")),
            repeated("Othr", PARTY_ID));

    private static final ElementType BIRTH = sequence(
            required("BirthDt", SimpleTypes.DATE),
            optional("PrvcOfBirth", TEXT_35),
            required("CityOfBirth", TEXT_35),
            required("CtryOfBirth", COUNTRY));

    private static final ElementType PERSON_ID =
            sequence(optional("DtAndPlcOfBirth", BIRTH), repeated("Othr", PARTY_ID));

    private static final ElementType PHONE =
            createPattern("a phone number such as +49-301234", "\\+\\d{1,3}-[-+()\\d]{1,30}");

    private static final ElementType CONTACT = sequence(
            optional("NmPrfx", createEnumeration("DOCT MADM MISS MIST MIKS")),
            optional("Nm", TEXT_140),
            optional("PhneNb", PHONE),
            optional("MobNb", PHONE),
            optional("FaxNb", PHONE),
            optional("EmailAdr", TEXT_2048),
            optional("EmailPurp", TEXT_35),
            optional("JobTitl", TEXT_35),
            optional("Rspnsblty", TEXT_35),
            optional("Dept", TEXT_70),
            repeated("Othr", sequence(required("ChanlTp", createText(4)), optional("Id", createText(128)))),
            optional("PrefrdMtd", createEnumeration("LETT MAIL PHON FAXX CELL")));

    static final ElementType PARTY = sequence(
            optional("Nm", TEXT_140),
            optional("PstlAdr", ADDRESS),
            optional("Id", choice(optional("OrgId", ORGANIZATION_ID), optional("PrvtId", PERSON_ID))),
            optional("CtryOfRes", COUNTRY),
            optional("CtctDtls", CONTACT));

    static final ElementType ACCOUNT = sequence(
            required(
                    "Id",
                    choice(
                            optional("IBAN", SimpleTypes.IBAN),
                            optional("Othr", createGenericId(SimpleTypes.OTHER_ACCOUNT_ID)))),
            optional("Tp", CODE_OR_PROPRIETARY),
            optional("Ccy", SimpleTypes.CURRENCY),
            optional("Nm", TEXT_70),
            optional("Prxy", sequence(optional("Tp", CODE_OR_PROPRIETARY), required("Id", TEXT_2048))));

    private PartyTypes() {}

    private static ElementType createGenericId(ElementType idType) {
        return sequence(required("Id", idType), optional("SchmeNm", CODE_OR_PROPRIETARY), optional("Issr", TEXT_35));
    }
}
