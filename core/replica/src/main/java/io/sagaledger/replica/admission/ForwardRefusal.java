package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** Why a forwarded write was not appended. */
public enum ForwardRefusal implements Coded {
    /** The receiver cannot append in the write's epoch now. The origin forwards the write again. */
    UNAVAILABLE(1),
    OVERLOADED(2),
    /** The shard to which the write would send a message commits nothing. */
    DESTINATION_BLOCKED(3);

    private static final CodeTable<ForwardRefusal> CODES = CodeTable.of(ForwardRefusal.class);

    private final int code;

    ForwardRefusal(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public static ForwardRefusal readFrom(ByteReader reader) {
        return reader.readCode(CODES);
    }
}
