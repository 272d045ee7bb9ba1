package io.sagaledger.relay;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects a relay's results into one frame per worker. It also confirms each frame that has open batches, so that a worker tells a slow
 * participant from a lost frame, a lost result or a lost relay, and needs no timer per batch.
 */
final class ResultFrames {
    /** How long the results that no payment waits for are collected. Otherwise each cycle would write to almost every node. */
    private static final long ROUTINE_INTERVAL_NANOS = 25_000_000;

    private record WorkerAddress(int node, int worker) {}

    private static final class Output {
        final WorkerAddress address;
        final ByteWriter writer = new ByteWriter();
        boolean isUrgent;

        Output(WorkerAddress address) {
            this.address = address;
        }
    }

    /** A worker's frame, until each of its batches has ended. */
    static final class OpenFrame {
        final long sentNanos;
        private final Output output;
        private final long id;
        private int openCount;

        private OpenFrame(Output output, long id, long sentNanos) {
            this.output = output;
            this.id = id;
            this.sentNanos = sentNanos;
        }
    }

    private final RelayEnvironment environment;
    private final Map<WorkerAddress, Output> outputs = new HashMap<>();
    private final List<Output> outputsToSend = new ArrayList<>();
    private final Set<OpenFrame> openFrames = new LinkedHashSet<>();
    private long nextRoutineNanos = Long.MIN_VALUE;

    ResultFrames(RelayEnvironment environment) {
        this.environment = environment;
    }

    OpenFrame addFrame(int node, int worker, long frameId, long sentNanos, int batchCount) {
        var frame = new OpenFrame(
                outputs.computeIfAbsent(new WorkerAddress(node, worker), Output::new), frameId, sentNanos);
        frame.openCount = batchCount;
        openFrames.add(frame);
        return frame;
    }

    void reportResult(RelayedBatch batch, ResultType type) {
        beginResult(batch.frame, type, batch.index);
        if (type.endsBatch() && --batch.frame.openCount == 0) {
            openFrames.remove(batch.frame);
        }
    }

    void reportAnswers(RelayedBatch batch, Map<TransferId, ApprovalBatch.Answer> answers) {
        reportResult(batch, ResultType.ANSWERED);
        batch.frame.output.writer.writeVarLong(batch.requests.size());
        for (RelayedBatch.Request request : batch.requests) {
            batch.frame.output.writer.writeNullable(answers.get(request.id()), ApprovalBatch.Answer::writeTo);
        }
    }

    void confirmOpenFrames() {
        openFrames.forEach(frame -> beginResult(frame, ResultType.FRAME_OPEN, frame.openCount));
    }

    private void beginResult(OpenFrame frame, ResultType type, int number) {
        ByteWriter writer = frame.output.writer;
        if (writer.isEmpty()) {
            outputsToSend.add(frame.output);
        }
        frame.output.isUrgent |= type != ResultType.FRAME_OPEN && type != ResultType.ACKNOWLEDGED;
        writer.writeCode(type);
        writer.writeLong(frame.id);
        writer.writeVarLong(number);
    }

    /** Returns when to call again. */
    long sendFrames(long nowNanos) {
        boolean sendsAll = !outputsToSend.isEmpty() && nowNanos >= nextRoutineNanos;
        if (sendsAll) {
            nextRoutineNanos = nowNanos + ROUTINE_INTERVAL_NANOS;
        }
        for (Output output : outputsToSend) {
            if (sendsAll || output.isUrgent) {
                environment.sendToWorker(output.address.node(), output.address.worker(), output.writer.toByteArray());
                output.writer.clear();
                output.isUrgent = false;
            }
        }
        outputsToSend.removeIf(output -> output.writer.isEmpty());
        return outputsToSend.isEmpty() ? Long.MAX_VALUE : nextRoutineNanos;
    }
}
