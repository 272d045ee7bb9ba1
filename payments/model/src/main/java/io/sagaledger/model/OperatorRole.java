package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Locale;

/** What an operator's token permits. */
public enum OperatorRole implements Coded {
    /** Everything. */
    ADMIN(0),
    /** Every read except a backup, which contains the signing secrets. */
    VIEWER(1),
    /** Only the metrics of a node. */
    METRICS(2);

    public static final CodeTable<OperatorRole> CODES = CodeTable.of(OperatorRole.class);

    private final int code;

    OperatorRole(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether this role has every right of {@code other}. */
    public boolean includes(OperatorRole other) {
        return compareTo(other) <= 0;
    }
}
