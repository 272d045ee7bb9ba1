package io.sagaledger.bench.cluster;

import io.sagaledger.bench.metrics.RunClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives takeover figures from the status that the sites report, whoever injected the fault. Thread-safe. */
public final class TakeoverTracker {
    /** The longest time between a fault and its detection by another site. */
    private static final long DETECTION_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Sample(long nanos, ClusterStatus status) {}

    /** A site's count of completed sagas grew to {@code completedCount} at some time after {@code afterNanos}. */
    private record Progress(long completedCount, long afterNanos, long lastRequestNanos) {}

    private final RunClock clock;
    private final Deque<Sample> recentSamples = new ArrayDeque<>();
    private final Map<String, Progress> progressBySite = new HashMap<>();
    private final Map<String, Long> injectionNanosBySite = new HashMap<>();
    /** For each site, the other sites that report it unreachable. */
    private final Map<String, Set<String>> reportersBySite = new HashMap<>();

    private final Set<String> lostSites = ConcurrentHashMap.newKeySet();
    private final List<Outage> outages = new CopyOnWriteArrayList<>();

    public TakeoverTracker(RunClock clock) {
        this.clock = clock;
    }

    public synchronized void onFault(Fault fault, long nowNanos) {
        if (fault.startsOutage()) {
            fault.targets().forEach(target -> injectionNanosBySite.put(target, nowNanos));
        }
    }

    /** Returns true once a site was lost and every lost site is reachable again. */
    public boolean haveLostSitesReturned() {
        return !outages.isEmpty() && lostSites.isEmpty();
    }

    public synchronized List<Takeover> getTakeovers() {
        return outages.stream().map(Outage::toTakeover).toList();
    }

    synchronized void onStatus(ClusterStatus status, long requestNanos, long responseNanos) {
        recordProgress(status, requestNanos);
        if (!status.isAuthoritative()) {
            reportersBySite.values().forEach(reporters -> reporters.remove(status.site()));
            return;
        }
        var sample = new Sample(responseNanos, status);
        recentSamples.add(sample);
        while (responseNanos - recentSamples.element().nanos() > DETECTION_WINDOW_NANOS) {
            recentSamples.remove();
        }
        outages.forEach(outage -> outage.applySample(sample));
        status.sites().forEach(site -> updateReachability(status.site(), site, responseNanos));
    }

    private void recordProgress(ClusterStatus status, long requestNanos) {
        long completedCount = status.sumShards(ClusterStatus.Shard::completed);
        Progress previous =
                progressBySite.getOrDefault(status.site(), new Progress(completedCount, requestNanos, requestNanos));
        long afterNanos =
                completedCount > previous.completedCount() ? previous.lastRequestNanos() : previous.afterNanos();
        progressBySite.put(status.site(), new Progress(completedCount, afterNanos, requestNanos));
    }

    private void updateReachability(String reporter, ClusterStatus.Site site, long nowNanos) {
        Set<String> reporters = reportersBySite.computeIfAbsent(site.id(), _ -> new HashSet<>());
        if (site.reachable()) {
            reporters.remove(reporter);
        } else {
            reporters.add(reporter);
        }
        // One reporter is not enough: a site that is losing its own links reports healthy sites as unreachable.
        if (reporters.size() <= 1) {
            lostSites.remove(site.id());
        } else if (lostSites.add(site.id())) {
            startOutage(site.id(), nowNanos);
        }
    }

    private void startOutage(String site, long nowNanos) {
        Long injectionNanos = injectionNanosBySite.remove(site);
        Progress progress = progressBySite.get(site);
        Outage outage;
        if (injectionNanos != null && nowNanos - injectionNanos < DETECTION_WINDOW_NANOS) {
            outage = new Outage(site, injectionNanos, false);
        } else if (progress != null) {
            outage = new Outage(site, progress.afterNanos(), true);
        } else {
            return;
        }
        recentSamples.forEach(outage::applySample);
        if (!outage.lostShards.isEmpty()) {
            outages.add(outage);
        }
    }

    private final class Outage {
        private final String site;
        private final long faultNanos;
        private final boolean faultInferred;
        private List<ClusterStatus.Shard> lostShards = List.of();
        private @Nullable Long ownedMillis;
        private @Nullable Long finishedMillis;

        Outage(String site, long faultNanos, boolean faultInferred) {
            this.site = site;
            this.faultNanos = faultNanos;
            this.faultInferred = faultInferred;
        }

        void applySample(Sample sample) {
            List<ClusterStatus.Shard> shards = sample.status().shards();
            if (sample.nanos() <= faultNanos || lostShards.isEmpty()) {
                lostShards = shards.stream()
                        .filter(shard -> site.equals(shard.owner()))
                        .toList();
                return;
            }
            if (finishedMillis != null) {
                return;
            }
            List<ClusterStatus.Shard> takenOver =
                    shards.stream().filter(this::isTakenOver).toList();
            if (takenOver.size() == lostShards.size()) {
                Long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(sample.nanos() - faultNanos);
                ownedMillis = ownedMillis == null ? elapsedMillis : ownedMillis;
                finishedMillis = takenOver.stream().allMatch(shard -> shard.inherited() == 0) ? elapsedMillis : null;
            }
        }

        Takeover toTakeover() {
            long sagaCount =
                    lostShards.stream().mapToLong(ClusterStatus.Shard::inFlight).sum();
            long approvingCount = lostShards.stream()
                    .mapToLong(ClusterStatus.Shard::approving)
                    .sum();
            return new Takeover(
                    site,
                    clock.toReportSeconds(faultNanos),
                    faultInferred,
                    lostShards.size(),
                    sagaCount,
                    approvingCount,
                    ownedMillis,
                    finishedMillis);
        }

        private boolean isTakenOver(ClusterStatus.Shard shard) {
            return shard.owner() != null
                    && !site.equals(shard.owner())
                    && lostShards.stream().anyMatch(lost -> lost.id() == shard.id() && lost.epoch() < shard.epoch());
        }
    }
}
