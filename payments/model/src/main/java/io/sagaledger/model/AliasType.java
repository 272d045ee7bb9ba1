package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Locale;

/** The kinds of name by which a payment can address an account. */
public enum AliasType implements Coded {
    IBAN(0),
    PHONE(1),
    EMAIL(2);

    public static final CodeTable<AliasType> CODES = CodeTable.of(AliasType.class);

    private final int code;

    AliasType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
