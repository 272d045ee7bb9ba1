package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.runtime.ApprovalSender;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.replica.EndpointBatch.Failure;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one worker's batches to the relays, in one frame per relay for all participants. Its timers belong to frames, so its work does not
 * grow with the number of participants. It runs on the worker's thread, and counts ticks so that its own pause expires nothing.
 */
public final class RelayClient implements ApprovalSender {
    private static final long TICK_NANOS = 100_000_000;
    private static final int CONFIRMATION_TIMEOUT_TICKS = 10;

    /** Outlasts the delay with which the routes show a fault, and the owner's pacing of repeated lines. */
    private static final int AVOIDANCE_TICKS = 20;

    private static final int MAX_FRAME_BYTES = 256 << 10;

    private record AvoidedSite(int site, long endTick) {}

    private final int worker;
    private final Supplier<Routes> routes;
    private final BiConsumer<Integer, byte[]> sender;
    private final LineEncoder encoder;
    private final DeliveryStatistics statistics;

    private final Map<Integer, OutgoingFrame> unsentFramesByNode = new LinkedHashMap<>();
    private final Map<Integer, ByteWriter> writersByNode = new HashMap<>();
    private final ByteWriter header = new ByteWriter();
    private final Map<Long, OutgoingFrame> openFramesById = new LinkedHashMap<>();
    private final Map<Integer, Long> suspicionEndTicksByNode = new HashMap<>();
    private final Map<Integer, AvoidedSite> avoidedSitesByParticipant = new HashMap<>();

    /** Counts from a random origin, so a late result for an earlier process matches no frame. */
    private long lastFrameId;

    private long nextTickNanos = Long.MIN_VALUE;
    private long tickCount;

    /** {@code sender} passes a frame to {@link Relay#onFrame} of a node, possibly this one. */
    public RelayClient(
            int worker,
            long processId,
            Supplier<Routes> routes,
            BiConsumer<Integer, byte[]> sender,
            LineEncoder encoder,
            DeliveryStatistics statistics) {
        this.worker = worker;
        this.routes = routes;
        this.sender = sender;
        this.encoder = encoder;
        this.statistics = statistics;
        lastFrameId = new SplittableRandom(processId).nextLong();
    }

    @Override
    public boolean isOffline(int participantId, ApprovalRole role) {
        return routes.get().isOffline(new EndpointId(participantId, role));
    }

    @Override
    public @Nullable MachineRequest findOfflineAnswer(EndpointCall call, long epoch, int featureLevel) {
        MachineRequest answer = ApprovalSender.super.findOfflineAnswer(call, epoch, featureLevel);
        if (answer != null) {
            recordSkippedCall(call.participantId());
        }
        return answer;
    }

    @Override
    public void recordNewCall(EndpointCall call) {
        var task = (ApprovalTask) call;
        if (task.type() == ApprovalTask.Type.CANCEL_NOTICE) {
            statistics.recordFailedPayment(task.participantId(), LineKind.of(task));
        }
    }

    @Override
    public void recordSkippedCall(int participantId) {
        statistics.recordOfflineDecline(participantId);
    }

    @Override
    public void sendApprovals(ApprovalBatch batch, long nowNanos) {
        int node = selectRelay(batch);
        if (node == NodeIds.NONE) {
            batch.calls().onFailure(Failure.UNAVAILABLE);
            return;
        }
        ByteWriter writer = writersByNode.computeIfAbsent(node, _ -> new ByteWriter());
        OutgoingFrame frame = unsentFramesByNode.computeIfAbsent(node, _ -> new OutgoingFrame(node, nowNanos));
        frame.addBatch(batch, encoder, writer);
        if (writer.size() >= MAX_FRAME_BYTES) {
            unsentFramesByNode.remove(node);
            sendFrame(frame, writer);
        }
    }

    private int selectRelay(ApprovalBatch batch) {
        int participantId = batch.participant().id();
        if (!batch.participant().pullsMessages()) {
            return routes.get()
                    .selectPushRelay(new EndpointId(participantId, batch.role()), suspicionEndTicksByNode.keySet());
        }
        AvoidedSite avoided = avoidedSitesByParticipant.isEmpty() ? null : avoidedSitesByParticipant.get(participantId);
        return routes.get()
                .selectPullRelay(
                        participantId,
                        worker,
                        avoided == null ? NodeIds.NONE : avoided.site(),
                        suspicionEndTicksByNode.keySet());
    }

    @Override
    public void flushBatches(long nowNanos) {
        if (!unsentFramesByNode.isEmpty()) {
            unsentFramesByNode.forEach(
                    (node, frame) -> sendFrame(frame, Objects.requireNonNull(writersByNode.get(node))));
            unsentFramesByNode.clear();
        }
        if (nowNanos >= nextTickNanos) {
            nextTickNanos = nowNanos + TICK_NANOS;
            onTick();
        }
    }

    private void sendFrame(OutgoingFrame frame, ByteWriter batches) {
        openFramesById.put(++lastFrameId, frame);
        Routes.RelayClock clock = routes.get().getClock(frame.relayNode);
        long sentNanos = frame.leaseCheckNanos + clock.offsetNanos();
        header.clear();
        header.writeCode(FrameType.LINES);
        new OutgoingFrame.Header(
                        worker, lastFrameId, clock.processId(), sentNanos, frame.settingsVersion, frame.openCount)
                .writeTo(header);
        byte[] bytes = Arrays.copyOf(header.toByteArray(), header.size() + batches.size());
        System.arraycopy(batches.getArray(), 0, bytes, header.size(), batches.size());
        batches.clear();
        sender.accept(frame.relayNode, bytes);
    }

    private void onTick() {
        tickCount++;
        suspicionEndTicksByNode.values().removeIf(endTick -> endTick <= tickCount);
        avoidedSitesByParticipant.values().removeIf(avoided -> avoided.endTick() <= tickCount);
        List<OutgoingFrame> lostFrames = new ArrayList<>();
        openFramesById
                .values()
                .removeIf(frame -> ++frame.unconfirmedTickCount > CONFIRMATION_TIMEOUT_TICKS && lostFrames.add(frame));
        for (OutgoingFrame frame : lostFrames) {
            suspicionEndTicksByNode.put(frame.relayNode, tickCount + AVOIDANCE_TICKS);
            for (ApprovalBatch batch : frame.batches) {
                if (batch != null) {
                    batch.calls().onFailure(Failure.UNAVAILABLE);
                }
            }
        }
    }

    /** Processes a frame that a relay passed to {@link RelayEnvironment#sendToWorker}. */
    public void onFrame(byte[] results) {
        var reader = new ByteReader(results);
        while (reader.hasRemaining()) {
            ResultType type = reader.readCode(ResultType.CODES);
            long frameId = reader.readLong();
            int number = reader.readVarInt();
            List<ApprovalBatch.@Nullable Answer> answers =
                    type == ResultType.ANSWERED ? readAnswers(reader) : List.of();
            OutgoingFrame frame = openFramesById.get(frameId);
            if (frame == null) {
                continue;
            }
            if (type == ResultType.FRAME_OPEN) {
                // If the relay has fewer open batches, a result was lost.
                frame.unconfirmedTickCount = number >= frame.openCount ? 0 : frame.unconfirmedTickCount;
                continue;
            }
            ApprovalBatch batch = frame.batches.get(number);
            if (batch != null && type.endsBatch()) {
                frame.batches.set(number, null);
                if (--frame.openCount == 0) {
                    openFramesById.remove(frameId);
                }
            }
            if (batch != null) {
                applyResult(batch, type, answers, frame.relayNode);
            }
        }
    }

    private static List<ApprovalBatch.@Nullable Answer> readAnswers(ByteReader reader) {
        var answers = new ApprovalBatch.@Nullable Answer[reader.readCount()];
        Arrays.setAll(answers, _ -> reader.readNullable(ApprovalBatch.Answer::readFrom));
        return Arrays.asList(answers);
    }

    private void applyResult(
            ApprovalBatch batch, ResultType type, List<ApprovalBatch.@Nullable Answer> answers, int relayNode) {
        if (type == ResultType.STREAM_OVERDUE || type == ResultType.STREAM_LOST) {
            avoidedSitesByParticipant.put(
                    batch.participant().id(), new AvoidedSite(NodeIds.getSite(relayNode), tickCount + AVOIDANCE_TICKS));
        }
        switch (type) {
            case ANSWERED -> batch.recordAnswers(answers::get);
            case ACKNOWLEDGED -> batch.recordAnswers(_ -> ApprovalBatch.Answer.PENDING);
            case POST_OVERDUE, STREAM_OVERDUE -> batch.calls().onOverdue();
            case STREAM_LOST, UNAVAILABLE -> batch.calls().onFailure(Failure.UNAVAILABLE);
            case REFUSED -> batch.calls().onFailure(Failure.REFUSED);
            case REFUSED_MERGED -> batch.calls().onFailure(Failure.REFUSED_MERGED);
            case FRAME_OPEN -> throw new IllegalArgumentException("type=FRAME_OPEN concerns no batch");
        }
    }
}
