package io.sagaledger.server.console;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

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
            "account",
            "api",
            "audit",
            "caps",
            "chart",
            "dom",
            "format",
            "history",
            "incidents",
            "keys",
            "main",
            "participants",
            "plots",
            "search",
            "sites",
            "transfer",
            "windows");

    private ConsoleRoutes() {}

    /** Reads the files now, because a route's handler must not block. */
    public static List<ExtraRoute> createRoutes(
            LatencyCollector latencies, DeliveryCollector deliveries, IncidentTimeline incidents) {
        List<ExtraRoute> routes = new ArrayList<>();
        byte[] fractionDigits = formatFractionDigits();
        routes.add(createJsonRoute("/console/currencies", () -> fractionDigits));
        routes.add(createJsonRoute("/console/latency", latencies::collectHistograms));
        routes.add(createJsonRoute("/console/incidents", () -> incidents.formatJson(System.currentTimeMillis())));
        // Formatting thousands of participants would delay the payments on the event loop.
        routes.add(new ExtraRoute(
                "GET",
                "/console/participants",
                Access.OPERATOR,
                (_, _, _) -> CompletableFuture.supplyAsync(() -> HttpReply.ofJson(deliveries.collectParticipants()))));
        routes.add(createFileRoute("/console", "index.html", "text/html"));
        routes.add(createFileRoute("/console/", "index.html", "text/html"));
        routes.add(createFileRoute("/console/console.css", "console.css", "text/css"));
        routes.add(createFileRoute("/console/icon.svg", "icon.svg", "image/svg+xml"));
        for (String name : MODULE_NAMES) {
            routes.add(createFileRoute("/console/" + name + ".js", name + ".js", "text/javascript"));
        }
        return routes;
    }

    /** Returns the number of digits of each ISO 4217 currency's minor unit. */
    private static byte[] formatFractionDigits() {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        Currency.getAvailableCurrencies().stream()
                .filter(currency -> currency.getDefaultFractionDigits() >= 0)
                .forEach(currency -> root.put(currency.getCurrencyCode(), currency.getDefaultFractionDigits()));
        return root.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static ExtraRoute createJsonRoute(String path, Supplier<byte[]> body) {
        return new ExtraRoute("GET", path, Access.OPERATOR, (_, _, _) -> completedFuture(HttpReply.ofJson(body.get())));
    }

    private static ExtraRoute createFileRoute(String path, String fileName, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleRoutes.class.getResourceAsStream(fileName), fileName)) {
            HttpReply reply = new HttpReply.Content(mediaType + "; charset=utf-8", input.readAllBytes(), HEADERS);
            return new ExtraRoute("GET", path, Access.PUBLIC, (_, _, _) -> completedFuture(reply));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
