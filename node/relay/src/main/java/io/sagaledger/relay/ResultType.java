package io.sagaledger.relay;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** What a relay reports to a worker. Each but {@link #FRAME_OPEN} concerns one batch, and ends it unless the batch is only overdue. */
enum ResultType implements Coded {
    /** The relay still has the given number of the frame's batches. */
    FRAME_OPEN(0),
    /** An answer, or none, follows for each request. */
    ANSWERED(1),
    /** Every request is pending, and every notice is delivered. */
    ACKNOWLEDGED(2),
    POST_OVERDUE(3),
    STREAM_OVERDUE(4),
    /** No stream of the relay can deliver the lines. */
    STREAM_LOST(5),
    UNAVAILABLE(6),
    REFUSED(7),
    /** The refused post also had other batches. */
    REFUSED_MERGED(8);

    static final CodeTable<ResultType> CODES = CodeTable.of(ResultType.class);

    private final int code;

    ResultType(int code) {
        this.code = code;
    }

    boolean endsBatch() {
        return this != FRAME_OPEN && this != POST_OVERDUE && this != STREAM_OVERDUE;
    }

    @Override
    public int getCode() {
        return code;
    }
}
