package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Objects;

/** An executed saga step, with the site index and epoch of the owner that logged it. */
public record Step(Name name, int site, long epoch, long timeMillis) {
    /** Declared in the order in which a transfer lists its steps. */
    public enum Name implements Coded {
        RECALL(12),
        HOLD(0),
        CHECK(1),
        RESERVE_CAP(11),
        APPROVE(2),
        RESOLVE_PAYEE(7),
        PAYEE_APPROVE(9),
        ACCEPT(3),
        COMMIT(10),
        /** Is never recorded. */
        CLAIM(14),
        COLLECT_FEES(8),
        CREDIT(4),
        SETTLE(5),
        RELEASE(6);

        public static final CodeTable<Name> CODES = CodeTable.of(Name.class);

        private final int code;

        /** A transfer's row has room for the steps with codes below this. */
        private static final int CODE_COUNT = 16;

        Name(int code) {
            this.code = Objects.checkIndex(code, CODE_COUNT);
        }

        @Override
        public int getCode() {
            return code;
        }
    }
}
