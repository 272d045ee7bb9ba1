package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.DeliveryStatistics.Counters;
import io.sagaledger.relay.LineKind;
import io.sagaledger.server.approval.NodeRelay;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The participants' availability, answer times and outcomes. A participant has eleven series at each node that relays its lines,
 * and three more in the whole cluster, so no label depends on a URL, a reason code or a bucket.
 */
public final class ApprovalMetrics {
    private static final String PARTICIPANT = "participant";

    private final MetricRegistry registry;
    private final NodeRelay relay;
    private final BooleanSupplier ownsControlShard;

    public ApprovalMetrics(MetricRegistry registry, NodeRelay relay, BooleanSupplier ownsControlShard) {
        this.registry = registry;
        this.relay = relay;
        this.ownsControlShard = ownsControlShard;
    }

    public void registerMetrics(IntSupplier connectionCount) {
        registry.addGauge("approval_connections", "Connections to approval endpoints", connectionCount::getAsInt);
        registry.addCounter(
                "approval_format_failures",
                "Lines that were sent without their ISO 20022 document or details, because those could not be written",
                relay::getFormatFailureCount);
        registry.addLabelledCounter(
                "approval_posts",
                "Posts to approval endpoints that have ended",
                () -> collectCounter(Counters::getPostCount));
        registry.addLabelledCounter(
                "approval_post_failures",
                "Approval posts without a valid response",
                () -> collectCounter(Counters::getFailedPostCount));
        registry.addLabelledCounter(
                "approval_answer_seconds",
                "Sum over the delivered requests of the time until the response or the acknowledgement",
                () -> collectCounter(Counters::getAnswerSeconds));
        registry.addLabelledCounter(
                "approval_verdicts",
                "Verdicts on credits whose notices are delivered",
                () -> collectCounter(Counters::getVerdictCount));
        registry.addLabelledCounter(
                "approval_verdict_seconds",
                "Sum over those verdicts of the time from the previous step",
                () -> collectCounter(Counters::getVerdictSeconds));
        registry.addLabelledCounter(
                "approval_lines", "Delivered requests, and delivered notices by outcome", this::collectLineCounts);
        registry.addLabelledGauge(
                "approval_available",
                "0 while a participant is signed off, or no site has reached it for 5 s",
                () -> collectClusterGauge(
                        ApprovalMetrics::approvesAnyRole, participant -> isAvailable(participant) ? 1 : 0));
        registry.addLabelledGauge(
                "approval_offline",
                "1 if no site has reached a participant for 5 s, and it is neither signed off nor suspended",
                () -> collectClusterGauge(
                        ApprovalMetrics::approvesAnyRole, participant -> isUnexpectedlyOffline(participant) ? 1 : 0));
        registry.addLabelledGauge(
                "approval_streams",
                "Open message streams in the cluster",
                () -> collectClusterGauge(
                        Settings.Participant::pullsMessages,
                        participant ->
                                relay.getRoutes().listStreams(participant.id()).size()));
    }

    private static boolean approvesAnyRole(Settings.Participant participant) {
        return Stream.of(ApprovalRole.values()).anyMatch(participant::approvesRole);
    }

    private boolean isAvailable(Settings.Participant participant) {
        return participant.delivery().available() && !relay.getRoutes().hasOfflineEndpoint(participant);
    }

    private boolean isUnexpectedlyOffline(Settings.Participant participant) {
        return participant.delivery().available()
                && participant.controls().status() != ParticipantStatus.SUSPENDED
                && relay.getRoutes().hasOfflineEndpoint(participant);
    }

    /** Only the owner of the control shard reports the cluster's values, so that each has one series. */
    private Map<Labels, Number> collectClusterGauge(
            Predicate<Settings.Participant> filter, Function<Settings.Participant, Number> value) {
        return (ownsControlShard.getAsBoolean()
                        ? relay.getSettings().participants().values()
                        : List.<Settings.Participant>of())
                .stream()
                        .filter(filter)
                        .collect(Collectors.toMap(participant -> Labels.of(PARTICIPANT, participant.name()), value));
    }

    private Map<Labels, Number> collectCounter(Function<Counters, Number> value) {
        Map<Labels, Number> values = new HashMap<>();
        forEachParticipant((name, counters) -> values.put(Labels.of(PARTICIPANT, name), value.apply(counters)));
        return values;
    }

    private Map<Labels, Number> collectLineCounts() {
        Map<Labels, Number> values = new HashMap<>();
        forEachParticipant((name, counters) -> {
            for (LineKind kind : LineKind.values()) {
                values.put(
                        Labels.of(PARTICIPANT, name, "type", kind.name().toLowerCase(Locale.ROOT)),
                        counters.getLineCount(kind));
            }
        });
        return values;
    }

    private void forEachParticipant(BiConsumer<String, Counters> action) {
        Settings settings = relay.getSettings();
        relay.getStatistics().getCountersByParticipant().forEach((participantId, counters) -> {
            Settings.Participant participant = settings.participantsById().get(participantId);
            if (participant != null) {
                action.accept(participant.name(), counters);
            }
        });
    }
}
