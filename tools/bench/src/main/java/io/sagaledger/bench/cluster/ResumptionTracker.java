package io.sagaledger.bench.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sagaledger.bench.metrics.RunClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures how long the sagas that a loss of the majority interrupted take to finish. Thread-safe. */
public final class ResumptionTracker {
    private final RunClock clock;
    private final List<Resumption> resumptions = new ArrayList<>();
    private final Map<Integer, Long> epochsByShard = new HashMap<>();

    /** The epochs before the latest outage. */
    private Map<Integer, Long> lostEpochsByShard = Map.of();

    private @Nullable Long restartNanos;
    private @Nullable Long lastMajorityNanos;

    /** The start of the latest resumption, while it is unfinished. */
    private @Nullable Long resumptionNanos;

    public ResumptionTracker(RunClock clock) {
        this.clock = clock;
    }

    public synchronized void onFault(Fault fault, long nowNanos) {
        if (fault.endsOutage()) {
            restartNanos = nowNanos;
        }
    }

    public synchronized List<Resumption> getResumptions() {
        return List.copyOf(resumptions);
    }

    synchronized void onStatus(ClusterStatus status, long nowNanos) {
        if (!status.reachesMajority()) {
            return;
        }
        if (restartNanos != null
                && lastMajorityNanos != null
                && restartNanos - lastMajorityNanos > 0
                && NANOSECONDS.toMillis(nowNanos - lastMajorityNanos) > MajorityOutages.MAX_REPORT_GAP_MILLIS) {
            resumptionNanos = restartNanos;
            lostEpochsByShard = Map.copyOf(epochsByShard);
            resumptions.add(new Resumption(
                    clock.toReportSeconds(restartNanos), NANOSECONDS.toMillis(nowNanos - restartNanos), null, null));
        }
        lastMajorityNanos = nowNanos;
        status.shards().forEach(shard -> epochsByShard.merge(shard.id(), shard.epoch(), Math::max));
        if (resumptionNanos != null && hasFinishedInheritedSagas(status)) {
            Resumption started = resumptions.removeLast();
            long finishedMillis = NANOSECONDS.toMillis(nowNanos - resumptionNanos);
            resumptions.add(new Resumption(
                    started.atS(), started.majorityMs(), finishedMillis, finishedMillis - started.majorityMs()));
            resumptionNanos = null;
        }
    }

    private boolean hasFinishedInheritedSagas(ClusterStatus status) {
        return status.isAuthoritative()
                && status.shards().size() == epochsByShard.size()
                && status.shards().stream()
                        .allMatch(shard -> shard.owner() != null
                                && shard.epoch() > lostEpochsByShard.getOrDefault(shard.id(), 0L)
                                && shard.inherited() == 0);
    }
}
