package io.sagaledger.server.usage;

import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Supplies the metrics that have a value per participant name. The operator has no name, and is omitted. Thread-safe. */
public final class ParticipantMetrics {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(15);

    private final ParticipantQueues queues;
    private final RequestDispatcher requests;
    private volatile Response.@Nullable Usage usage;

    public ParticipantMetrics(ParticipantQueues queues, RequestDispatcher requests) {
        this.queues = queues;
        this.requests = requests;
    }

    /** Only the owner of the control shard has the cluster's counts, so that each has one series. */
    public void pollCounts(boolean ownsControlShard) {
        if (ownsControlShard && !requests.getSettings().participants().isEmpty()) {
            var _ = requests.executeRequest(new GetUsage())
                    .thenAccept(response -> usage = response instanceof Response.Usage counts ? counts : null);
        } else {
            usage = null;
        }
    }

    public Map<String, Long> collectCounts(ToLongFunction<Response.Usage.Counts> value) {
        Response.Usage current = usage;
        return current == null
                ? Map.of()
                : current.listCounts().stream()
                        .filter(counts -> counts.name() != null)
                        .collect(Collectors.toMap(Response.Usage.Counts::name, value::applyAsLong));
    }

    public Map<String, Long> collectQueueCounters(ToLongFunction<ParticipantQueue> value) {
        return collectLocalValues((_, queue) -> value.applyAsLong(queue));
    }

    public Map<String, Long> collectReservedBytes(MemoryBudget budget) {
        return collectLocalValues((participantId, _) -> budget.getReservedBytes(participantId));
    }

    private Map<String, Long> collectLocalValues(ToLongBiFunction<Integer, ParticipantQueue> value) {
        Settings settings = requests.getSettings();
        Map<String, Long> valuesByName = new HashMap<>();
        queues.forEachQueue((participantId, queue) -> {
            Settings.Participant participant = settings.participantsById().get(participantId);
            if (participant != null) {
                valuesByName.put(participant.name(), value.applyAsLong(participantId, queue));
            }
        });
        return valuesByName;
    }
}
