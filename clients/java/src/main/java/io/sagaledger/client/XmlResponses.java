package io.sagaledger.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the responses that are ISO 20022 messages. */
final class XmlResponses {
    static final String CONTENT_TYPE = "application/xml";

    private static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";

    /** Includes the XML declaration and the root element's namespace. */
    private static final int PREFIX_BYTES = 256;

    @FunctionalInterface
    interface Reader<T> {
        T readResult(HttpResponse<?> head, InputStream body) throws IOException;
    }

    private XmlResponses() {}

    /** Returns a pacs.002, or throws a retryable failure if one of its transactions has met a temporary error. */
    static String readStatusReport(HttpResponse<?> head, InputStream body) throws IOException {
        String report = new String(checkDocument(head, body, "pacs.002").readAllBytes(), StandardCharsets.UTF_8);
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

    /** Returns {@code body} if it starts a message of {@code messageType}. A proxy's own response can be XML too, and have any status. */
    private static InputStream checkDocument(HttpResponse<?> head, InputStream body, String messageType)
            throws IOException {
        byte[] prefix = body.readNBytes(PREFIX_BYTES);
        var document = new SequenceInputStream(new ByteArrayInputStream(prefix), body);
        if (new String(prefix, StandardCharsets.UTF_8).contains(NAMESPACE_PREFIX + messageType)) {
            return document;
        }
        if (head.statusCode() != 200) {
            throw NodeConnection.readProblem(head.statusCode(), document);
        }
        throw new IOException("the response is no " + messageType);
    }

    /** Replaces {@code file} with the camt.053 in {@code body} once that is complete. */
    static Path saveDocument(HttpResponse<?> head, InputStream body, Path file) throws IOException {
        InputStream document = checkDocument(head, body, "camt.053");
        try (var partial = new PartialFile(file)) {
            try (OutputStream output = Files.newOutputStream(partial.getPath())) {
                document.transferTo(output);
            }
            partial.publishFile();
        } catch (FileSystemException | IllegalArgumentException failure) {
            throw SagaledgerException.fromProblem(
                    400,
                    ApiJson.MAPPER
                            .createObjectNode()
                            .put("code", "file_not_writable")
                            .put("detail", "cannot write file=%s: %s".formatted(file, failure)));
        }
        return file;
    }
}
