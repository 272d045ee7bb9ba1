package io.sagaledger.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.cli.ApiCaller;
import io.sagaledger.client.ApiUrls;
import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.api.ApiRoute;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Sends a batch line as it is, or as the single request that it stands for. */
final class HttpAdapter {
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");
    private static final long RETRY_DELAY_MILLIS = 50;

    private HttpAdapter() {}

    static ApiCaller createCaller(ClusterFile cluster, String token) {
        return new ApiCaller(
                cluster.getNodes().stream().map(ClusterFile.Node::url).toList(), token);
    }

    static JsonNode sendBatchLine(ClusterFile cluster, String token, ObjectNode line) throws Exception {
        while (true) {
            JsonNode result = createCaller(cluster, token).getResult("POST /v1/batch", null, line.toString());
            if (!ApiCaller.RETRYABLE_STATUSES.contains(result.get("status").asInt())) {
                return result.get("body");
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    static JsonNode sendSingleRequest(ClusterFile cluster, String token, ObjectNode line) throws Exception {
        String op = line.remove("op").asText();
        ApiRoute route = Operation.getByBatchName(op).route();
        String pattern = op.equals("get_transfer") && line.has("key") ? "GET /v1/transfers" : route.methodAndPath();
        String methodAndPath = PATH_PARAMETER
                .matcher(pattern)
                .replaceAll(match -> line.remove(match.group(1)).asText());
        ApiCaller caller = createCaller(cluster, token);
        if (route.getMethod().equals("GET")) {
            StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
            line.forEachEntry((name, value) -> query.add(name + "=" + ApiUrls.encodeComponent(value.asText())));
            return caller.getBody(methodAndPath + query, null, "");
        }
        String key = line.has("key") ? line.remove("key").asText() : null;
        String query = line.has("wait") ? "?wait=" + line.remove("wait").asText() : "";
        return caller.getBody(methodAndPath + query, key, line.isEmpty() ? "" : line.toString());
    }
}
