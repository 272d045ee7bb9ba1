package io.sagaledger.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;

/** The gateway's OpenAPI file. It is read from the source tree, because the client depends on no server module. */
final class OpenApiDocument {
    record ApiOperation(String method, String pathTemplate, JsonNode definition) {}

    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final JsonNode ROOT = readDocument();

    private OpenApiDocument() {}

    static Map<String, ApiOperation> getOperationsById() {
        Map<String, ApiOperation> operations = new TreeMap<>();
        ROOT.get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, definition) -> operations.put(
                        definition.get("operationId").asText(), new ApiOperation(method, path, definition))));
        return operations;
    }

    static JsonNode getSchema(String name) {
        return ROOT.requiredAt("/components/schemas/" + name);
    }

    static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? ROOT.requiredAt(node.get("$ref").asText().substring(1)) : node;
    }

    /** Returns the schema of a request body or a response, or a missing node. */
    static JsonNode getContentSchema(JsonNode message) {
        return resolveReference(resolveReference(message).path("content").findPath("schema"));
    }

    /** Returns a value with every property of the schema, and with no default value of Java. */
    static JsonNode createExample(JsonNode schemaOrReference) {
        JsonNode schema = resolveReference(schemaOrReference);
        if (schema.has("enum")) {
            return schema.get("enum").get(0);
        }
        return switch (schema.required("type").asText()) {
            case "object" -> createExampleObject(schema);
            case "array" -> JSON.arrayNode().add(createExample(schema.get("items")));
            case "integer" ->
                schema.path("format").asText().equals("int64") ? JSON.numberNode(5_000_000_000L) : JSON.numberNode(7);
            case "number" -> schema.has("multipleOf") ? JSON.numberNode(BigInteger.TEN.pow(20)) : JSON.numberNode(1.5);
            case "boolean" -> JSON.booleanNode(true);
            case "string" -> JSON.textNode("text");
            default -> throw new IllegalArgumentException("no example for schema=" + schema);
        };
    }

    private static ObjectNode createExampleObject(JsonNode schema) {
        ObjectNode example = JSON.objectNode();
        schema.path("properties").forEachEntry((name, property) -> example.set(name, createExample(property)));
        if (schema.path("additionalProperties").isObject()) {
            example.set("name", createExample(schema.get("additionalProperties")));
        }
        return example;
    }

    private static JsonNode readDocument() {
        try {
            return new YAMLMapper().readTree(new File("../../node/gateway/src/main/resources/openapi.yaml"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
