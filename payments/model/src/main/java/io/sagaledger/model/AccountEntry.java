package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import org.jspecify.annotations.Nullable;

/** One change of an account, with the balances after it. Only an opening entry has no transfer. */
public record AccountEntry(
        long sequence,
        @Nullable TransferId transferId,
        Type type,
        long amount,
        long balance,
        long held,
        long timeMillis) {
    public enum Type implements Coded {
        OPENING(0),
        DEPOSIT(1),
        WITHDRAWAL(2),
        HOLD(3),
        RELEASE(4),
        CREDIT(5),
        SETTLE(6);

        public static final CodeTable<Type> CODES = CodeTable.of(Type.class);

        private final int code;

        Type(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }
}
