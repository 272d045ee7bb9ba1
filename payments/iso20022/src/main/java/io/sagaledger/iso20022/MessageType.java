package io.sagaledger.iso20022;

import java.util.Locale;

/** The message definitions that this module reads or writes. */
public enum MessageType {
    CREDIT_TRANSFER("pacs.008", 8, "FIToFICstmrCdtTrf"),
    STATUS_REPORT("pacs.002", 10, "FIToFIPmtStsRpt"),
    STATUS_REQUEST("pacs.028", 3, "FIToFIPmtStsReq"),
    PAYMENT_RETURN("pacs.004", 10, "PmtRtr"),
    RECALL_REQUEST("camt.056", 8, "FIToFIPmtCxlReq"),
    RECALL_RESOLUTION("camt.029", 9, "RsltnOfInvstgtn"),
    STATEMENT("camt.053", 8, "BkToCstmrStmt");

    public static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";

    private final int version;
    private final String name;
    private final String definition;
    private final String namespace;
    private final String bodyName;

    MessageType(String name, int version, String bodyName) {
        this.version = version;
        this.name = name;
        this.definition = String.format(Locale.ROOT, "%s.001.%02d", name, version);
        this.namespace = NAMESPACE_PREFIX + definition;
        this.bodyName = bodyName;
    }

    /** Returns the name without a version, such as {@code pacs.008}. */
    public String getName() {
        return name;
    }

    public boolean movesMoney() {
        return this == CREDIT_TRANSFER || this == PAYMENT_RETURN;
    }

    /** Returns the version that is written. */
    public int getVersion() {
        return version;
    }

    /** Returns the identifier of the written version, such as {@code pacs.008.001.08}. */
    public String getDefinition() {
        return definition;
    }

    public String getNamespace() {
        return namespace;
    }

    /** Returns the name of the child of {@code Document}. */
    public String getBodyName() {
        return bodyName;
    }
}
