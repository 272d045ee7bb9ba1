package io.sagaledger.replica.worker;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** What a worker tells the routers of its peers in each response to a ping. It is that of its best replica. */
public enum WorkerCondition implements Coded {
    HEALTHY(0),
    /** Requests go to another site. Lookups stay, because they wait only once, and for less than the round trip of that detour. */
    SLOW(1),
    /** Lookups go to another site too. */
    BYPASSED(2);

    private static final CodeTable<WorkerCondition> CODES = CodeTable.of(WorkerCondition.class);

    private final int code;

    WorkerCondition(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public static WorkerCondition readFrom(ByteReader reader) {
        return reader.readCode(CODES);
    }
}
