package io.sagaledger.transport.session;

/** The bounds that both ends of a session share. */
public final class SessionLimits {
    public static final int MAX_FRAME_BYTES = 64 << 20;

    /** Lane codes are below this number. */
    public static final int LANE_COUNT = 9;

    /** The bytes of incomplete and early frames at which a receiver gives up the session. */
    static final long MAX_REASSEMBLY_BYTES = 2L * MAX_FRAME_BYTES;

    static final long MILLISECOND_NANOS = 1_000_000;

    private SessionLimits() {}
}
