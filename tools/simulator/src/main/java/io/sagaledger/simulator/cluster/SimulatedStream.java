package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.relay.StreamListener;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** The participant's end of one pull stream. It acknowledges and submits its verdicts at any node, and sometimes stalls or disconnects. */
final class SimulatedStream implements StreamListener {
    private static final long ANSWER_DELAY_NANOS = 20 * MILLISECOND;
    private static final long STALL_NANOS = 3_000 * MILLISECOND;
    private static final long VERDICT_RETRY_NANOS = 500 * MILLISECOND;
    private static final int MAX_VERDICT_ATTEMPTS = 10;

    private final ClusterContext context;
    private final ApprovalEndpoint endpoint;
    private final SimulatedNode node;
    private final SimulatedRelay relay;
    private final int participantId;
    private final Runnable onEnded;
    private long id;
    private long sequence;
    private boolean isStalled;
    private boolean hasEnded;

    SimulatedStream(
            ClusterContext context, SimulatedNode node, SimulatedRelay relay, int participantId, Runnable onEnded) {
        this.context = context;
        this.node = node;
        this.relay = relay;
        this.participantId = participantId;
        this.onEnded = onEnded;
        endpoint = context.approvalEndpoint();
    }

    @Override
    public void onOpened(long streamId) {
        id = streamId;
    }

    @Override
    public void onLines(byte[] lines) {
        if (!isStalled && !endpoint.isReachableFrom(node)) {
            stallAndClose(0);
        } else if (!isStalled && endpoint.drawFailure()) {
            stallAndClose(endpoint.chooseElement(List.of(0L, STALL_NANOS)));
        }
        if (isStalled) {
            return;
        }
        for (String text : new String(lines, StandardCharsets.US_ASCII).lines().toList()) {
            Invariant.OUTCOME_NOTICE.checkCondition(
                    text.startsWith("{\"sequence\":" + ++sequence + ","), "line=%s lacks sequence=%s", text, sequence);
            ApprovalBatch.Line line = endpoint.readLine(text);
            context.trace().recordEvent(TraceEvent.LINE_PULLED, node, line);
            SubmitVerdict verdict = endpoint.decideLine(line);
            if (verdict != null) {
                submitVerdict(verdict, MAX_VERDICT_ATTEMPTS);
            }
        }
        long lastSequence = sequence;
        callNode(process ->
                process.getRelay().postTask(target -> target.acknowledgeLines(participantId, id, lastSequence)));
    }

    private void stallAndClose(long stallNanos) {
        isStalled = true;
        context.scheduler().scheduleTask(stallNanos, () -> {
            relay.postTask(target -> target.closeStream(id));
            endStream();
        });
    }

    private void submitVerdict(SubmitVerdict verdict, int remainingAttemptCount) {
        boolean[] isAnswered = {false};
        callNode(process -> process.submitRequest(
                Principal.OPERATOR, verdict, response -> isAnswered[0] = response instanceof Response.Transfer));
        context.scheduler().scheduleTask(VERDICT_RETRY_NANOS, () -> {
            if (!isAnswered[0] && remainingAttemptCount > 1) {
                submitVerdict(verdict, remainingAttemptCount - 1);
            }
        });
    }

    /** Calls the stream's node, or one that a load balancer has chosen. */
    private void callNode(Consumer<NodeProcess> call) {
        SimulatedNode target = endpoint.chooseElement(List.of(node, node, endpoint.chooseElement(context.nodes())));
        context.scheduler().scheduleTask(ANSWER_DELAY_NANOS, () -> {
            NodeProcess process = target.findProcess();
            if (process != null) {
                call.accept(process);
            }
        });
    }

    @Override
    public void onClosed(CloseReason reason) {
        Invariant.OUTCOME_NOTICE.checkCondition(
                reason != CloseReason.INVALID_ACKNOWLEDGEMENT, "node=%s refused a valid acknowledgement", node);
        endStream();
    }

    private void endStream() {
        if (!hasEnded) {
            hasEnded = true;
            onEnded.run();
        }
    }
}
