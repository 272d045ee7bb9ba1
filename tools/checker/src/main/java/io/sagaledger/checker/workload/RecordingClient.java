package io.sagaledger.checker.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends requests and appends each attempt to the history. */
final class RecordingClient {
    static final Duration RETRY_DELAY = Duration.ofMillis(300);
    static final long RETRY_TIMEOUT_MICROS = 90 * Micros.PER_SECOND;

    private final RequestSender sender;
    private final HistoryFile history;
    private final Consumer<Call> recorder;
    private final boolean finalReads;
    private final Set<ScopedKey> usedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> groupIds = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> payeesByTransferId = new ConcurrentHashMap<>();

    RecordingClient(HttpApi api, HistoryFile history, boolean finalReads) {
        this(api, history, finalReads, history::appendEvent);
    }

    /** Passes each attempt to {@code recorder} instead. */
    RecordingClient(HttpApi api, HistoryFile history, Consumer<Call> recorder) {
        this(api, history, false, recorder);
    }

    private RecordingClient(HttpApi api, HistoryFile history, boolean finalReads, Consumer<Call> recorder) {
        this.recorder = recorder;
        this.sender = new RequestSender(api);
        this.history = history;
        this.finalReads = finalReads;
    }

    List<String> listGroupIds() {
        return List.copyOf(groupIds);
    }

    List<ScopedKey> listUsedKeys() {
        return List.copyOf(usedKeys);
    }

    /** Returns the ids of the transfers to {@code payee} that a response has shown. */
    List<String> listTransferIds(long payee) {
        return payeesByTransferId.entrySet().stream()
                .filter(entry -> entry.getValue() == payee)
                .map(Map.Entry::getKey)
                .toList();
    }

    Call sendOnce(Request request, ClusterFile.Node node) throws InterruptedException {
        if (request.operation().isCreation()) {
            usedKeys.add(request.toScopedKey());
        }
        long startMicros = Micros.readClock();
        try {
            RequestSender.Answer answer = sender.sendRequest(request, node);
            return recordResponse(request, node, startMicros, answer.status(), answer.body());
        } catch (IOException exception) {
            int status = exception instanceof ConnectException ? Call.NOT_CONNECTED : Call.NO_RESPONSE;
            return recordCall(request, node, startMicros, status, Result.ofError(exception.toString()));
        }
    }

    /** Repeats {@code request} until it has a definite answer or the retry timeout passes. */
    Call sendWithRetries(Request request, Supplier<ClusterFile.Node> nodes) throws InterruptedException {
        long deadlineMicros = Micros.readClock() + RETRY_TIMEOUT_MICROS;
        Call call = sendOnce(request, nodes.get());
        for (int attempt = 1; call.needsRetry() && Micros.readClock() < deadlineMicros; attempt++) {
            Thread.sleep(RETRY_DELAY.multipliedBy(attempt));
            call = sendOnce(request, nodes.get());
        }
        return call;
    }

    Call recordResponse(Request request, ClusterFile.Node node, long startMicros, int status, String body) {
        try {
            return recordCall(
                    request, node, startMicros, status, ResultParser.parseResponse(request.operation(), status, body));
        } catch (JsonProcessingException exception) {
            history.appendEvent(new RunFailure("node=%s answered %s with a malformed body: %s"
                    .formatted(node.id(), request, exception.getMessage())));
            return recordCall(request, node, startMicros, Call.NO_RESPONSE, Result.ofError(body));
        }
    }

    private Call recordCall(Request request, ClusterFile.Node node, long startMicros, int status, Result result) {
        Call call =
                new Call(request, node.site(), node.id(), startMicros, Micros.readClock(), status, result, finalReads);
        recorder.accept(call);
        result.transfers().stream()
                .map(Transfer::groupId)
                .filter(Objects::nonNull)
                .forEach(groupIds::add);
        result.transfers().forEach(transfer -> payeesByTransferId.put(transfer.id(), transfer.payee()));
        return call;
    }
}
