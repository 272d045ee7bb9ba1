package io.sagaledger.simulator.runtime;

/** Units of virtual time, in nanoseconds. */
public final class Nanos {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    private Nanos() {}
}
