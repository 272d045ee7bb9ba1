package io.sagaledger.gateway;

import java.util.Map;
import java.util.concurrent.CompletionStage;

/**
 * A route that the node serves besides the ledger API, such as an operator command or a console file.
 *
 * @param pathPattern a path in which a segment such as {@code {name}} matches any one segment
 */
public record ExtraRoute(String method, String pathPattern, Access access, Handler handler) {
    /** Runs on an event loop and must not block. The result may complete on any thread; a failure other than an {@code ApiException} becomes a 500. */
    @FunctionalInterface
    public interface Handler {
        /** Receives the percent-decoded path and query parameters by name, and the request body, which is empty for a public route. */
        CompletionStage<HttpReply> handleRequest(Map<String, String> parameters, byte[] body);
    }
}
