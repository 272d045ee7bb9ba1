package io.sagaledger.replica.admission;

/** What the sender of a write contributes to the load. The heavier it is, the earlier its writes shrink a {@link WriteWindow}. */
enum SenderLoad {
    NORMAL(85, 0.5),
    /** Its flow has overflowed the {@link FairQueue}. */
    OVERLOADED(60, 0.25),
    /** It shares the window with a flood, which gets only the capacity that it can use without slowing the others. */
    FLOOD(25, 0.125);

    /** What queues may add to a commit. */
    final long targetDelayNanos;

    /**
     * A window also grows by this part of its minimum per round trip. That gives similar rates to the replicas that share a bottleneck,
     * although their measurements differ, and leaves each of them a rate under a delay that load has not caused.
     */
    final double growthFraction;

    SenderLoad(long targetDelayMillis, double growthFraction) {
        targetDelayNanos = targetDelayMillis * 1_000_000;
        this.growthFraction = growthFraction;
    }
}
