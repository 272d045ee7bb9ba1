package io.sagaledger.bench.report;

import io.sagaledger.bench.cluster.OperatorApi;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Writes a report as JSON, and as an HTML page that needs no other file. */
public final class ReportWriter {
    private static final String DATA_PLACEHOLDER = "{{report}}";

    private ReportWriter() {}

    /** Returns the path of the HTML file, which is beside {@code jsonFile}. */
    public static Path writeReport(Report report, Path jsonFile) throws IOException {
        Files.writeString(jsonFile, formatJson(report) + "\n");
        Path htmlFile = Path.of(jsonFile.toString().replaceFirst("\\.json$", "") + ".html");
        Files.writeString(htmlFile, renderHtml(OperatorApi.JSON.writeValueAsString(report)));
        return htmlFile;
    }

    public static String formatJson(Object value) throws IOException {
        return OperatorApi.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    }

    static String renderHtml(String reportJson) throws IOException {
        try (InputStream template = Objects.requireNonNull(ReportWriter.class.getResourceAsStream("report.html"))) {
            // Violations quote users' keys. With "<" escaped, no key can end the script element that holds the JSON.
            return new String(template.readAllBytes(), StandardCharsets.UTF_8)
                    .replace(DATA_PLACEHOLDER, reportJson.replace("<", "\\u003c"));
        }
    }
}
