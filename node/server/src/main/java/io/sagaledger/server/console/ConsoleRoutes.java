package io.sagaledger.server.console;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The routes of the web console. Its files are public and hold no data; the page sends the operator token with each request. */
public final class ConsoleRoutes {
    /** Trusted Types make the browser reject every assignment of a string as markup. */
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
                    + "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
            "referrer-policy",
            "no-referrer");

    private static final List<String> MODULE_NAMES = List.of(
            "api", "audit", "chart", "dom", "format", "history", "main", "plots", "sites", "takeover", "transfer");

    private ConsoleRoutes() {}

    /** Reads the files now, because a route's handler must not block. */
    public static List<ExtraRoute> createRoutes(LatencyCollector latencies) {
        List<ExtraRoute> routes = new ArrayList<>();
        routes.add(new ExtraRoute(
                "GET",
                "/console/latency",
                Access.OPERATOR,
                (_, _) -> completedFuture(HttpReply.ofJson(latencies.collectHistograms()))));
        routes.add(createFileRoute("/console", "index.html", "text/html"));
        routes.add(createFileRoute("/console/", "index.html", "text/html"));
        routes.add(createFileRoute("/console/console.css", "console.css", "text/css"));
        routes.add(createFileRoute("/console/icon.svg", "icon.svg", "image/svg+xml"));
        for (String name : MODULE_NAMES) {
            routes.add(createFileRoute("/console/" + name + ".js", name + ".js", "text/javascript"));
        }
        return routes;
    }

    private static ExtraRoute createFileRoute(String path, String fileName, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleRoutes.class.getResourceAsStream(fileName), fileName)) {
            HttpReply reply = new HttpReply.Content(mediaType + "; charset=utf-8", input.readAllBytes(), HEADERS);
            return new ExtraRoute("GET", path, Access.PUBLIC, (_, _) -> completedFuture(reply));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
