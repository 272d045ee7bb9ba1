package io.sagaledger.simulator.history;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedGateway;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits requests to nodes and records every attempt for {@link HistoryChecker}. */
public final class RecordingClient {
    private static final long RETRY_DELAY_NANOS = 100 * MILLISECOND;
    /** Exceeds the longest timeout of the shard layer. */
    private static final long RESPONSE_TIMEOUT_NANOS = 70 * SECOND;

    /** The notice of a completed payment, with the logical time of its arrival. */
    record Notice(TransferId transferId, long time) {}

    private final SimulatedCluster cluster;
    private final @Nullable SimulatedGateway gateway;
    private final List<Notice> notices = new ArrayList<>();
    private final List<TransactionChecker.Lookup> lookups = new ArrayList<>();
    private final Scheduler scheduler;
    private final Trace trace;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<TransferId, Long> completionMillisById = new HashMap<>();
    private long logicalTime;
    private long lastUnknownOutcomeNanos;

    /** Submits each request unchanged. */
    public RecordingClient(SimulatedCluster cluster) {
        this(cluster, null);
    }

    public RecordingClient(SimulatedCluster cluster, @Nullable SimulatedGateway gateway) {
        this.gateway = gateway;
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        trace = cluster.getTrace();
        cluster.getApprovalEndpoint().addCreditListener(task -> notices.add(new Notice(task.id(), ++logicalTime)));
    }

    /** Starts one attempt. {@code onResponse} does not run if the node is down or crashes first. */
    public Operation submitRequest(
            SimulatedNode node, Principal principal, Request request, Consumer<Operation> onResponse) {
        Operation operation = new Operation(principal, request, node, ++logicalTime);
        operations.add(operation);
        NodeProcess process = node.findProcess();
        if (process != null) {
            trace.recordEvent(TraceEvent.REQUEST_SUBMITTED, operation);
            long startNanos = scheduler.getNowNanos();
            long initialFailureCount = cluster.getArchive().getFailedRequestCount();
            Consumer<Response> callback = response -> {
                operation.recordResponse(response, ++logicalTime);
                if (operation.hasError(ErrorCode.ARCHIVE_UNAVAILABLE)
                        && (cluster.getArchive().getFailedRequestCount() > initialFailureCount
                                || haveReadsStalledSince(startNanos))) {
                    operation.recordArchiveFault();
                }
                operation.listTransfers().stream()
                        .filter(transfer -> transfer.state() == TransferState.COMPLETED)
                        .forEach(
                                transfer -> completionMillisById.putIfAbsent(transfer.id(), scheduler.getWallMillis()));
                if (operation.hasError(ErrorCode.OUTCOME_UNKNOWN)) {
                    lastUnknownOutcomeNanos = scheduler.getNowNanos();
                }
                trace.recordEvent(classifyResponse(operation), operation);
                scheduler.scheduleTask(0, () -> onResponse.accept(operation));
            };
            if (gateway == null) {
                process.submitRequest(principal, request, callback);
            } else {
                gateway.submitRequest(process, principal, request, callback);
            }
        }
        return operation;
    }

    /** Starts a confirmed lookup of a transaction id of {@code participant}, as the gateway does, and records its result. */
    public void lookUpTransaction(SimulatedNode node, Principal principal, String participant, String transactionId) {
        long startTime = ++logicalTime;
        long minClockMillis = cluster.getNodes().stream()
                .mapToLong(other -> other.getClock().getWallMillis())
                .min()
                .orElseThrow();
        long startMillis = Math.min(minClockMillis, scheduler.getWallMillis());
        new TransactionLookup(
                        (read, callback) -> submitRequest(
                                node,
                                principal,
                                read,
                                answered -> callback.accept(Objects.requireNonNull(answered.getResponse()))),
                        principal.participantId(),
                        participant,
                        PackedKey.of(transactionId),
                        true)
                .findTransfer(response -> lookups.add(new TransactionChecker.Lookup(
                        principal, participant, transactionId, startTime, startMillis, response)));
    }

    List<TransactionChecker.Lookup> listLookups() {
        return List.copyOf(lookups);
    }

    private boolean haveReadsStalledSince(long startNanos) {
        return cluster.getNodes().stream()
                .map(SimulatedNode::findProcess)
                .anyMatch(process -> process != null && process.getReadThreads().wasSuspendedSince(startNanos));
    }

    List<Notice> listNotices() {
        return List.copyOf(notices);
    }

    /** Returns, by transfer, the true wall time at which a response first showed it completed. */
    Map<TransferId, Long> getCompletionMillisById() {
        return completionMillisById;
    }

    long getLastUnknownOutcomeNanos() {
        return lastUnknownOutcomeNanos;
    }

    /** Starts one attempt as the operator. */
    public Operation submitRequest(SimulatedNode node, Request request) {
        return submitRequest(node, Principal.OPERATOR, request, _ -> {});
    }

    public <R extends Response> R executeRequest(SimulatedNode node, Request request, Class<R> responseType) {
        return executeAll(node, List.of(request), responseType).getFirst();
    }

    /** Runs the cluster, repeating the concurrent {@code requests} until each has a result. Fails after 30 s. */
    public <R extends Response> List<R> executeAll(
            SimulatedNode node, List<? extends Request> requests, Class<R> responseType) {
        long deadlineNanos = scheduler.getNowNanos() + SimulatedCluster.LIVENESS_TIMEOUT_NANOS;
        List<Operation> attempts = new ArrayList<>();
        requests.forEach(request -> attempts.add(submitRequest(node, request)));
        while (!awaitResults(attempts, deadlineNanos)) {
            scheduler.runFor(RETRY_DELAY_NANOS);
            attempts.replaceAll(attempt -> attempt.hasResult() ? attempt : submitRequest(node, attempt.getRequest()));
        }
        for (Operation attempt : attempts) {
            Invariant.VALID_RESPONSE.checkCondition(
                    responseType.isInstance(attempt.getResponse()), "%s, expected a %s", attempt, responseType);
        }
        return attempts.stream()
                .map(attempt -> responseType.cast(attempt.getResponse()))
                .toList();
    }

    private static TraceEvent classifyResponse(Operation operation) {
        if (operation.hasResult()) {
            return operation.hasError(ErrorCode.STALE_EPOCH) ? TraceEvent.VERDICT_FENCED : TraceEvent.REQUEST_ANSWERED;
        }
        return operation.isRefused() ? TraceEvent.REQUEST_REFUSED : TraceEvent.OUTCOME_UNKNOWN;
    }

    private boolean awaitResults(List<Operation> attempts, long deadlineNanos) {
        for (Operation attempt : attempts) {
            scheduler.runUntil(attempt::isDone, deadlineNanos - scheduler.getNowNanos());
            Invariant.LIVENESS.checkCondition(
                    attempt.hasResult() || scheduler.getNowNanos() < deadlineNanos,
                    "no result within 30 s; the last attempt was %s",
                    attempt);
        }
        return attempts.stream().allMatch(Operation::hasResult);
    }

    /** Runs the cluster until every attempt at a live process is answered, and returns all attempts. */
    List<Operation> awaitAllResponses() {
        for (Operation operation : List.copyOf(operations)) {
            Invariant.ANSWERED_EXACTLY_ONCE.checkCondition(
                    scheduler.runUntil(operation::isDone, RESPONSE_TIMEOUT_NANOS), "%s got no response", operation);
        }
        return List.copyOf(operations);
    }
}
