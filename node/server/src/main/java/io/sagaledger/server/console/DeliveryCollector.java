package io.sagaledger.server.console;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.LineKind;
import io.sagaledger.relay.Routes;
import io.sagaledger.server.approval.NodeRelay;
import io.sagaledger.server.control.ControlSender;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.server.wire.DeliveryQuery;
import io.sagaledger.server.wire.DeliveryReply;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Sums each participant's deliveries and failed payments over all nodes. Like {@link LatencyCollector}, it asks only while a console polls. Thread-safe. */
public final class DeliveryCollector {
    /** Four polls of a console. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

    private static final Map<String, ToLongFunction<DeliveryReply.Totals>> GETTERS_BY_FIELD = Map.of(
            "requests",
            DeliveryReply.Totals::getRequestCount,
            "answer_ms",
            DeliveryReply.Totals::getAnswerMillis,
            "verdicts",
            DeliveryReply.Totals::getVerdictCount,
            "verdict_ms",
            DeliveryReply.Totals::getVerdictMillis,
            "offline",
            DeliveryReply.Totals::getOfflineCount,
            "credited",
            DeliveryReply.Totals::getCreditedCount,
            "declined",
            DeliveryReply.Totals::getDeclinedCount,
            "expired",
            DeliveryReply.Totals::getExpiredCount,
            "canceled",
            DeliveryReply.Totals::getCanceledCount);

    private record Sample(DeliveryReply reply, long arrivalNanos) {}

    private final int localNode;
    private final ControlSender sender;
    private final Supplier<ClusterView> clusterView;
    private final NodeRelay relay;
    private final Map<Integer, Sample> samplesByNode = new ConcurrentHashMap<>();

    public DeliveryCollector(int localNode, ControlSender sender, Supplier<ClusterView> clusterView, NodeRelay relay) {
        this.localNode = localNode;
        this.sender = sender;
        this.clusterView = clusterView;
        this.relay = relay;
    }

    /** The reply grows with the participants, so the thread that reads the peers' sockets does not build it. */
    public void onQuery(int sourceNode) {
        Thread.startVirtualThread(
                () -> sender.sendMessage(sourceNode, ControlMessage.newBuilder().setDeliveryReply(createLocalReply())));
    }

    public void onReply(int sourceNode, DeliveryReply reply) {
        samplesByNode.put(sourceNode, new Sample(reply, System.nanoTime()));
    }

    private DeliveryReply createLocalReply() {
        DeliveryReply.Builder reply = DeliveryReply.newBuilder();
        relay.getStatistics()
                .getCountersByParticipant()
                .forEach((participantId, counters) -> reply.addTotals(DeliveryReply.Totals.newBuilder()
                        .setParticipantId(participantId)
                        .setRequestCount(counters.getLineCount(LineKind.REQUEST))
                        .setAnswerMillis((long) (1_000 * counters.getAnswerSeconds()))
                        .setVerdictCount(counters.getVerdictCount())
                        .setVerdictMillis((long) (1_000 * counters.getVerdictSeconds()))
                        .setOfflineCount(counters.getOfflineDeclineCount())
                        .setCreditedCount(counters.getLineCount(LineKind.CREDITED))
                        .setDeclinedCount(counters.getFailedPaymentCount(LineKind.DECLINED))
                        .setExpiredCount(counters.getFailedPaymentCount(LineKind.EXPIRED))
                        .setCanceledCount(counters.getFailedPaymentCount(LineKind.CANCELED))));
        return reply.addAllPostAges(FailingEndpoints.listPostAges(relay.getStatistics(), System.nanoTime()))
                .build();
    }

    /** Returns the participants as JSON, with the totals of the listed nodes, and requests the peers' totals for the next call. */
    byte[] collectParticipants() {
        clusterView.get().nodes().stream()
                .filter(node -> node.reachable() && node.id() != localNode)
                .forEach(node -> sender.sendMessage(
                        node.id(), ControlMessage.newBuilder().setDeliveryQuery(DeliveryQuery.getDefaultInstance())));
        onReply(localNode, createLocalReply());
        samplesByNode.values().removeIf(sample -> System.nanoTime() - sample.arrivalNanos() > MAX_AGE_NANOS);

        ObjectNode root = JsonNodeFactory.instance.objectNode();
        root.put("has_quorum", clusterView.get().hasQuorum());
        ArrayNode nodes = root.putArray("nodes");
        Map<Integer, ObjectNode> totalsById = addParticipants(root.putArray("participants"));
        new TreeMap<>(samplesByNode).forEach((node, sample) -> {
            nodes.add(NodeIds.format(node));
            addTotals(sample.reply().getTotalsList(), totalsById);
        });
        return root.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the empty totals of each participant. */
    private Map<Integer, ObjectNode> addParticipants(ArrayNode participants) {
        Routes routes = relay.getRoutes();
        var failing = new FailingEndpoints(System.nanoTime());
        samplesByNode
                .values()
                .forEach(sample -> failing.addPostAges(sample.reply().getPostAgesList(), sample.arrivalNanos()));
        Map<Integer, ObjectNode> totalsById = new HashMap<>();
        for (Settings.Participant participant :
                relay.getSettings().participants().values()) {
            ObjectNode totals = participants
                    .addObject()
                    .put("name", participant.name())
                    .put("delivery", describeDelivery(participant))
                    .put("streams", routes.listStreams(participant.id()).size())
                    .put("state", describeState(participant, routes, failing))
                    .putObject("totals");
            totalsById.put(participant.id(), totals);
        }
        return totalsById;
    }

    private static void addTotals(List<DeliveryReply.Totals> nodeTotals, Map<Integer, ObjectNode> totalsById) {
        for (DeliveryReply.Totals totals : nodeTotals) {
            ObjectNode sums = totalsById.get(totals.getParticipantId());
            if (sums != null) {
                GETTERS_BY_FIELD.forEach(
                        (field, getter) -> sums.put(field, sums.path(field).asLong() + getter.applyAsLong(totals)));
            }
        }
    }

    private static String describeDelivery(Settings.Participant participant) {
        return Stream.of(ApprovalRole.values()).anyMatch(participant::approvesRole)
                ? Delivery.formatMode(participant.pullsMessages())
                : "none";
    }

    private static String describeState(Settings.Participant participant, Routes routes, FailingEndpoints failing) {
        if (participant.controls().status() == ParticipantStatus.SUSPENDED) {
            return "suspended";
        }
        if (!participant.delivery().available()) {
            return "signed off";
        }
        if (routes.hasOfflineEndpoint(participant)) {
            return "unreachable";
        }
        return failing.hasFailingEndpoint(participant) ? "failing" : "available";
    }
}
