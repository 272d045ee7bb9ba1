package io.sagaledger.gateway;

import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A route that the node serves besides the ledger API, such as an operator command or a console file.
 *
 * @param pathPattern a path in which a segment such as {@code {name}} matches any one segment
 * @param fenced whether a call is refused once it has waited so long that it could undo a later one
 */
public record ExtraRoute(
        String method,
        String pathPattern,
        Access access,
        @Nullable Auditing auditing,
        boolean fenced,
        Handler handler) {
    /**
     * How calls appear in the audit log.
     *
     * @param deferred true for a route that must work without a quorum, so that it is recorded once there is one. Any other runs only after its record has committed.
     */
    public record Auditing(String action, boolean deferred) {}

    public ExtraRoute(String method, String pathPattern, Access access, Handler handler) {
        this(method, pathPattern, access, null, false, handler);
    }

    public ExtraRoute withAuditing(String action) {
        return new ExtraRoute(method, pathPattern, access, new Auditing(action, false), fenced, handler);
    }

    public ExtraRoute withDeferredAuditing(String action) {
        return new ExtraRoute(method, pathPattern, access, new Auditing(action, true), fenced, handler);
    }

    public ExtraRoute withFencing() {
        return new ExtraRoute(method, pathPattern, access, auditing, true, handler);
    }

    /** Runs on an event loop and must not block. The result may complete on any thread; a failure other than an {@code ApiException} becomes a 500. */
    @FunctionalInterface
    public interface Handler {
        /**
         * Receives the percent-decoded path and query parameters by name, and the request body, which is empty for a public route.
         *
         * @param deadlineCheck throws an {@code ApiException}, on any thread, once the deadline of a fenced route has passed
         */
        CompletionStage<HttpReply> handleRequest(Map<String, String> parameters, byte[] body, Runnable deadlineCheck);
    }
}
