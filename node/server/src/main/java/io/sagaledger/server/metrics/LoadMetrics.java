package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Response;
import io.sagaledger.replica.AdmissionStatus;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.server.usage.ParticipantMetrics;
import java.util.Collection;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** The metrics of the node's capacity, and of each participant's use of it. */
public final class LoadMetrics {
    private LoadMetrics() {}

    public static void registerCapacity(MetricRegistry registry, NodeCapacity capacity) {
        registry.addGauge(
                "state_bytes",
                "Estimated heap of the accounts, sagas and refund counters on this node",
                capacity::getTableBytes);
        registry.addGauge(
                "state_limit_bytes",
                "The state_bytes at which the shards of this node refuse growth",
                capacity::getMaxTableBytes);
    }

    public static void registerCycleInterval(MetricRegistry registry, LongSupplier intervalNanos) {
        registry.addGauge(
                "cycle_interval_seconds",
                "Least time between two cycles, which grows when cores are scarce or workers are busy",
                () -> intervalNanos.getAsLong() / 1e9);
    }

    /** {@code statuses} is a live view with one element per worker. */
    public static void registerAdmission(MetricRegistry registry, Collection<AdmissionStatus> statuses) {
        registry.addGauge(
                "admission_delay_seconds",
                "How much queueing adds to a commit at this node's slowest worker",
                () -> statuses.stream()
                                .mapToLong(AdmissionStatus::delayNanos)
                                .max()
                                .orElse(0)
                        / 1e9);
        registry.addGauge(
                "admission_waiting_requests",
                "Requests that wait for admission at this node",
                () -> statuses.stream().mapToInt(AdmissionStatus::waitingCount).sum());
    }

    public static void registerParticipants(
            MetricRegistry registry, ParticipantMetrics participants, MemoryBudget budget) {
        registry.addLabelledGauge(
                "participant_memory_bytes",
                "Use of this node's memory budget",
                () -> labelByParticipant(participants.collectReservedBytes(budget)));
        registry.addLabelledCounter(
                "participant_requests",
                "Responses and batch results of this node",
                () -> labelByParticipant(participants.collectQueueCounters(ParticipantQueue::getResultCount)));
        registry.addLabelledCounter(
                "participant_refusals",
                "Responses and batch results of this node with status 429",
                () -> labelByParticipant(participants.collectQueueCounters(ParticipantQueue::getRefusalCount)));
        registry.addLabelledGauge(
                "participant_accounts",
                "Accounts in the cluster",
                () -> labelByParticipant(participants.collectCounts(Response.Usage.Counts::accounts)));
        registry.addLabelledGauge(
                "participant_open_sagas",
                "Open sagas in the cluster",
                () -> labelByParticipant(participants.collectCounts(Response.Usage.Counts::openSagas)));
        registry.addLabelledGauge(
                "participant_aliases",
                "Aliases in the cluster",
                () -> labelByParticipant(participants.collectCounts(Response.Usage.Counts::aliases)));
    }

    private static Map<Labels, Number> labelByParticipant(Map<String, Long> valuesByName) {
        return valuesByName.entrySet().stream()
                .collect(Collectors.toMap(entry -> Labels.of("participant", entry.getKey()), Map.Entry::getValue));
    }
}
