package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** The position of a saga in its life cycle. */
public enum TransferState implements Coded {
    APPROVING(0),
    HELD(1),
    CREDITING(2),
    COMPLETED(3),
    COMPENSATED(4);

    public static final CodeTable<TransferState> CODES = CodeTable.of(TransferState.class);

    /** Masks have the bit of each state's code. */
    public static final int ALL_MASK = -1;

    public static final int TERMINAL_MASK = COMPLETED.getBit() | COMPENSATED.getBit();

    /** Stands for a state in the notification that a saga still lacks the claim of its transaction id. */
    public static final int CLAIM_OVERDUE_CODE = 31;

    public static final int CLAIM_OVERDUE_BIT = 1 << CLAIM_OVERDUE_CODE;

    private final int code;

    TransferState(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public int getBit() {
        return 1 << code;
    }

    public boolean isIn(int stateMask) {
        return (stateMask & getBit()) != 0;
    }

    public boolean isTerminal() {
        return this == COMPLETED || this == COMPENSATED;
    }
}
