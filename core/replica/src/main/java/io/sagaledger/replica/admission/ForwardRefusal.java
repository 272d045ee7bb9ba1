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
    DESTINATION_BLOCKED(3),
    /** The shard lacks capacity for the write. The origin answers it with a confirmed read. */
    NO_CAPACITY(4),
    /** The shard lacks capacity, and the write's key is in use. The origin answers the retry with a confirmed read. */
    KEY_USED(5),
    /** The receiver does not know the operation or its encoding. */
    UNDECODABLE(6);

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
