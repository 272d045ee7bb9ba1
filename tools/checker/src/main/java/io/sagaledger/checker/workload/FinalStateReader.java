package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Records every transfer, account and entry of a run as each site sees them. */
final class FinalStateReader {
    private static final int BATCH_SIZE = 250;
    private static final int PAGE_SIZE = 200;
    private static final int GROUP_READER_COUNT = 8;

    private final HttpApi api;
    private final HistoryFile history;
    private final RecordingClient client;

    private final Random random;

    FinalStateReader(HttpApi api, HistoryFile history, Random random) {
        this.api = api;
        this.history = history;
        this.client = new RecordingClient(api, history, true);
        this.random = random;
    }

    void readSite(String site, List<ScopedKey> keys) throws IOException, InterruptedException {
        for (List<ScopedKey> batch :
                keys.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
            readTransfers(site, batch);
        }
        try (TaskGroup tasks = new TaskGroup(history)) {
            List<String> allIds = client.listGroupIds();
            for (List<String> groupIds : allIds.stream()
                    .gather(Gatherers.windowFixed(1 + allIds.size() / GROUP_READER_COUNT))
                    .toList()) {
                tasks.startTask(() -> readGroups(site, groupIds));
            }
        }
        readRequired(site, Request.create(Operation.AUDIT).withQuery("deep", true));
    }

    private void readGroups(String site, List<String> groupIds) throws IOException, InterruptedException {
        for (String id : groupIds) {
            readRequired(site, Request.create(Operation.GET_TRANSFER_GROUP).withTransferId(id));
        }
    }

    void readAccruedFees(String site, String currency) throws IOException, InterruptedException {
        readRequired(site, Request.create(Operation.GET_ACCRUED_FEES).withCurrency(currency));
    }

    void readPositions(String site) throws IOException, InterruptedException {
        readRequired(site, Request.create(Operation.GET_POSITIONS));
    }

    void readAccount(String site, long account) throws IOException, InterruptedException {
        readRequired(site, Request.create(Operation.GET_ACCOUNT, account));
        Request firstPage = Request.create(Operation.LIST_ENTRIES, account).withQuery("limit", PAGE_SIZE);
        Result page = readRequired(site, firstPage);
        while (!page.cursor().isEmpty()) {
            page = readRequired(site, firstPage.withQuery("cursor", page.cursor()));
        }
    }

    private Result readRequired(String site, Request request) throws IOException, InterruptedException {
        Call call = client.sendWithRetries(request, () -> api.chooseNode(random, site));
        if (!call.hasSucceeded()) {
            throw new IOException("final read %s failed: %s"
                    .formatted(call.formatDescription(), call.result().error()));
        }
        return call.result();
    }

    private void readTransfers(String site, List<ScopedKey> keys) throws IOException, InterruptedException {
        long deadlineMicros = Micros.readClock() + RecordingClient.RETRY_TIMEOUT_MICROS;
        List<ScopedKey> remaining = sendLookups(api.chooseNode(random, site), keys);
        while (!remaining.isEmpty()) {
            if (Micros.readClock() > deadlineMicros) {
                throw new IOException("site=%s did not answer the lookup of %s".formatted(site, remaining.getFirst()));
            }
            Thread.sleep(RecordingClient.RETRY_DELAY);
            remaining = sendLookups(api.chooseNode(random, site), remaining);
        }
    }

    /** Sends one batch request, and returns the keys that got no definite answer. */
    private List<ScopedKey> sendLookups(ClusterFile.Node node, List<ScopedKey> keys) throws InterruptedException {
        String lines = keys.stream()
                .map(key -> Json.MAPPER
                                .createObjectNode()
                                .put("op", "get_transfer")
                                .put("payer", key.account())
                                .put("key", key.key())
                        + "\n")
                .collect(Collectors.joining());
        HttpRequest.Builder batch = api.createBatch(node, Caller.OPERATOR, lines);
        Set<ScopedKey> remaining = new HashSet<>(keys);
        long startMicros = Micros.readClock();
        try {
            HttpResponse<String> response = api.sendRequest(batch, HttpApi.REQUEST_TIMEOUT);
            if (response.statusCode() != 200) {
                return keys;
            }
            for (String line : response.body().lines().toList()) {
                JsonNode result = Json.MAPPER.readTree(line);
                ScopedKey key = keys.get(result.path("index").asInt());
                Request lookup = Request.createLookup(key).withCaller(Caller.OPERATOR);
                if (!client.recordResponse(
                                lookup,
                                node,
                                startMicros,
                                result.path("status").asInt(),
                                result.path("body").toString())
                        .needsRetry()) {
                    remaining.remove(key);
                }
            }
            return List.copyOf(remaining);
        } catch (IOException _) {
            return keys;
        }
    }
}
