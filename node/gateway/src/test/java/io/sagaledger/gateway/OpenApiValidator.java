package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Asserts that requests and responses match {@code openapi.yaml}. */
final class OpenApiValidator {
    static final JsonNode DOCUMENT = readDocument();

    private static final SchemaRegistry REGISTRY = SchemaRegistry.withDialect(Dialects.getOpenApi30());

    private OpenApiValidator() {}

    static void checkRequest(String method, String path, JsonNode body) {
        checkContent(findOperation(method, path).at("/requestBody/content/application~1json"), body);
    }

    static void checkResponse(String method, String path, int status, String contentType, JsonNode body) {
        JsonNode response = status == 200
                ? findOperation(method, path).at("/responses/200")
                : DOCUMENT.at("/components/responses/Problem");
        checkContent(resolveReference(response).path("content").path(contentType), body);
    }

    static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
    }

    static JsonNode findOperation(String method, String path) {
        return DOCUMENT.get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow()
                .getValue()
                .required(method.toLowerCase(Locale.ROOT));
    }

    private static void checkContent(JsonNode content, JsonNode value) {
        String reference = content.requiredAt("/schema/$ref").asText();
        checkValue(reference, value);
        if (reference.endsWith("/BatchResult")) {
            checkValue("#/components/schemas/BatchBodies", value.get("body"));
        }
    }

    private static void checkValue(String reference, JsonNode value) {
        Schema schema = REGISTRY.getSchema(SchemaLocation.of("classpath:openapi.yaml" + reference));
        assertThat(schema.validate(value)).as("schema violations of %s", value).isEmpty();
    }

    private static JsonNode readDocument() {
        try (InputStream input = Gateway.class.getResourceAsStream("/openapi.yaml")) {
            return new YAMLMapper().readTree(input);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
