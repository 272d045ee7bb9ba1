package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** A frozen account can be credited but not debited; a closed account allows neither. */
public enum AccountStatus implements Coded {
    OPEN(0),
    FROZEN(1),
    CLOSED(2);

    public static final CodeTable<AccountStatus> CODES = CodeTable.of(AccountStatus.class);

    private final int code;

    AccountStatus(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public static AccountStatus selectStricter(AccountStatus first, AccountStatus second) {
        return first.code >= second.code ? first : second;
    }
}
