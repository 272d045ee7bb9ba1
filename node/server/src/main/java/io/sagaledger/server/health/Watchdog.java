package io.sagaledger.server.health;

import io.sagaledger.consensus.Health;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the faults of this process that consensus cannot observe. A component has stalled when its counter stops, so one that is busy
 * never has. Time is counted in polls, so a pause of the whole process adds none. One thread at a time calls it.
 */
public final class Watchdog {
    /** 2 s at {@link HealthMonitor#POLL_INTERVAL}. */
    static final int STALL_POLL_COUNT = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

    private record Check(String component, Health fault, BooleanSupplier isFaulty) {}

    private final List<Check> checks = new ArrayList<>();
    private final Set<Check> failedChecks = new HashSet<>();

    public void addCondition(String component, Health fault, BooleanSupplier isFaulty) {
        checks.add(new Check(component, fault, isFaulty));
    }

    /** {@code progress} must change at least once per second, also while the component is idle. */
    public void addCounter(String component, Health fault, LongSupplier progress) {
        addCondition(component, fault, new BooleanSupplier() {
            private long previousCount;
            private long unchangedPollCount;

            @Override
            public boolean getAsBoolean() {
                long count = progress.getAsLong();
                unchangedPollCount = count == previousCount ? unchangedPollCount + 1 : 0;
                previousCount = count;
                return unchangedPollCount >= STALL_POLL_COUNT;
            }
        });
    }

    /** Returns the action that the thread must run in each of its cycles. */
    public Runnable addThread(String name) {
        LongAdder cycleCount = new LongAdder();
        addCounter(name, Health.THREAD_STALLED, cycleCount::sum);
        return cycleCount::increment;
    }

    /** Returns the worst fault, or {@code HEALTHY}. */
    Health pollComponents() {
        for (Check check : checks) {
            if (!check.isFaulty().getAsBoolean()) {
                if (failedChecks.remove(check)) {
                    LOG.info(
                            "component={} no longer has fault={}",
                            check.component(),
                            check.fault().getLabel());
                }
            } else if (failedChecks.add(check)) {
                LOG.warn(
                        "component={} has fault={}",
                        check.component(),
                        check.fault().getLabel());
            }
        }
        return failedChecks.stream().map(Check::fault).reduce(Health.HEALTHY, Health::selectWorse);
    }
}
