package io.sagaledger.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads the responses that are ISO 20022 messages. */
final class XmlResponses {
    static final String CONTENT_TYPE = "application/xml";

    @FunctionalInterface
    interface Reader<T> {
        T readResult(HttpResponse<?> head, InputStream body) throws IOException;
    }

    private XmlResponses() {}

    /** Returns a pacs.002, or throws a retryable failure if one of its transactions has met a temporary error. */
    static String readStatusReport(HttpResponse<?> head, InputStream body) throws IOException {
        if (!head.headers().firstValue("Content-Type").orElse("").startsWith(CONTENT_TYPE)) {
            throw NodeConnection.readProblem(head.statusCode(), body);
        }
        String report = new String(body.readAllBytes(), StandardCharsets.UTF_8);
        if (head.headers().firstValue("Retry-After").isPresent()) {
            // The other transactions may have had their effect. The code no_quorum selects another node.
            String code = report.contains("<AddtlInf>no_quorum") ? "no_quorum" : "outcome_unknown";
            throw SagaledgerException.fromProblem(
                    504,
                    ApiJson.MAPPER
                            .createObjectNode()
                            .put("code", code)
                            .put("detail", "a transaction has a temporary error: " + report));
        }
        return report;
    }

    /** Writes the body to {@code file}, and deletes an incomplete one. */
    static Path saveDocument(HttpResponse<?> head, InputStream body, Path file) throws IOException {
        if (head.statusCode() != 200) {
            throw NodeConnection.readProblem(head.statusCode(), body);
        }
        try {
            Files.copy(body, file, StandardCopyOption.REPLACE_EXISTING);
        } catch (FileSystemException failure) {
            throw SagaledgerException.fromProblem(
                    400,
                    ApiJson.MAPPER
                            .createObjectNode()
                            .put("code", "file_not_writable")
                            .put("detail", "cannot write file=%s: %s".formatted(file, failure)));
        } catch (IOException failure) {
            Files.deleteIfExists(file);
            throw failure;
        }
        return file;
    }
}
