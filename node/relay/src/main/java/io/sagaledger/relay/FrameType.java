package io.sagaledger.relay;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** The first byte of a frame to a relay. A frame to a worker is a {@link ResultFrames result frame}. */
enum FrameType implements Coded {
    /** From a worker; see {@link OutgoingFrame}. */
    LINES(1),
    HEARTBEAT(2),
    /** Participant ids, stream ids and sequences that another node's gateway has received. */
    ACKNOWLEDGEMENTS(3);

    static final CodeTable<FrameType> CODES = CodeTable.of(FrameType.class);

    private final int code;

    FrameType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
