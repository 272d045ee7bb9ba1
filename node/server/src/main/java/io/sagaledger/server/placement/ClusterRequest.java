package io.sagaledger.server.placement;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The parameters and body fields of a cluster route. Invalid input throws {@link IllegalArgumentException}. */
record ClusterRequest(ObjectNode fields, Runnable deadlineCheck) {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    static ClusterRequest parse(
            Map<String, String> parameters, byte[] body, Set<String> fieldNames, Runnable deadlineCheck) {
        ObjectNode fields = body.length == 0 ? JSON.createObjectNode() : parseObject(body);
        parameters.forEach(fields::put);
        fields.fieldNames().forEachRemaining(name -> checkField(fieldNames.contains(name), name, "is unknown"));
        return new ClusterRequest(fields, deadlineCheck);
    }

    private static ObjectNode parseObject(byte[] body) {
        try {
            JsonNode root = JSON.readTree(body);
            checkField(root.isObject(), "body", "must be a JSON object");
            return (ObjectNode) root;
        } catch (IOException exception) {
            throw new IllegalArgumentException("body is not valid JSON", exception);
        }
    }

    void checkDeadline() {
        deadlineCheck.run();
    }

    String getText(String name) {
        checkField(fields.path(name).isTextual(), name, "must be a string");
        return fields.path(name).asText();
    }

    int getInt(String name) {
        checkField(fields.path(name).isInt(), name, "must be an integer");
        return fields.path(name).asInt();
    }

    void checkTrue(String name) {
        checkField(fields.path(name).booleanValue(), name, "must be true");
    }

    int getNode(String name) {
        return NodeIds.parse(getText(name));
    }

    /** Returns the nodes that the {@code target} parameter names, which is a site or a node. */
    List<Integer> getTargetNodes(ClusterMap map) {
        return resolveTarget(map, getText("target"));
    }

    Set<Integer> getExcludedNodes(ClusterMap map) {
        return fields.has("exclude")
                ? Arrays.stream(getText("exclude").split(",", -1))
                        .flatMap(target -> resolveTarget(map, target).stream())
                        .collect(Collectors.toSet())
                : Set.of();
    }

    private static List<Integer> resolveTarget(ClusterMap map, String target) {
        List<Integer> nodes = map.nodes().stream()
                .filter(node ->
                        target.equals(NodeIds.format(node)) || target.equals(NodeIds.formatSite(NodeIds.getSite(node))))
                .toList();
        checkField(!nodes.isEmpty(), target, "is neither a site nor a node of the cluster");
        return nodes;
    }

    private static void checkField(boolean valid, String name, String problem) {
        if (!valid) {
            throw new IllegalArgumentException("'%s' %s".formatted(name, problem));
        }
    }
}
