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
    private record WorkerAddress(int node, int worker) {}

    private static final class Output {
        final WorkerAddress address;
        final ByteWriter writer = new ByteWriter();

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
        writer.writeCode(type);
        writer.writeLong(frame.id);
        writer.writeVarLong(number);
    }

    void sendFrames() {
        for (Output output : outputsToSend) {
            environment.sendToWorker(output.address.node(), output.address.worker(), output.writer.toByteArray());
            output.writer.clear();
        }
        outputsToSend.clear();
    }
}
