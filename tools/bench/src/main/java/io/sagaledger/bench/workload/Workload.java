package io.sagaledger.bench.workload;

import io.sagaledger.bench.cluster.Fault;
import java.util.List;
import java.util.Locale;

/** The generated workloads. docs/internals/bench.md describes their traffic. */
public enum Workload {
    TRANSFERS(60_000),
    PEAK(60_000),
    INSTANT(100_000),
    APPROVAL(72_000),
    STORM(72_000),
    STORM_EXPIRY(72_000),
    ZOMBIE(72_000),
    HOT_PAYEE(100_000),
    HOT_PAYER(100_000),
    NOISY_NEIGHBOR(60_000),
    SCHEME(100_000);

    static final int ZOMBIE_OUTAGE_SECONDS = 10;
    private static final int STORM_OUTAGE_SECONDS = 30;
    private static final int FIRST_FAULT_SECONDS = 5;

    private final double defaultRate;

    Workload(double defaultRate) {
        this.defaultRate = defaultRate;
    }

    public double getDefaultRate() {
        return defaultRate;
    }

    /** Returns whether the traffic has the holds, declines, reads and retries of {@code peak}. */
    boolean hasPeakMix() {
        return this == PEAK || this == INSTANT;
    }

    boolean usesApproval() {
        return this == APPROVAL || this == ZOMBIE || isStorm();
    }

    boolean isStorm() {
        return this == STORM || this == STORM_EXPIRY;
    }

    boolean hasHotAccount() {
        return this == HOT_PAYEE || this == HOT_PAYER;
    }

    List<Fault> getDefaultFaults(int durationSeconds) {
        double firstSeconds = Math.min(FIRST_FAULT_SECONDS, durationSeconds / 4.0);
        if (isStorm()) {
            return List.of(
                    new Fault(firstSeconds, "pause", List.of("s2")),
                    new Fault(firstSeconds + STORM_OUTAGE_SECONDS, "resume", List.of("s2")));
        }
        if (this != ZOMBIE) {
            return List.of();
        }
        double healSeconds = firstSeconds + ZOMBIE_OUTAGE_SECONDS;
        double pauseSeconds = Math.max(healSeconds + FIRST_FAULT_SECONDS, firstSeconds + durationSeconds / 2.0);
        return List.of(
                new Fault(firstSeconds, "partition", List.of("s2")),
                new Fault(healSeconds, "heal", List.of()),
                new Fault(pauseSeconds, "pause", List.of("s4")),
                new Fault(pauseSeconds + ZOMBIE_OUTAGE_SECONDS, "resume", List.of("s4")));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
