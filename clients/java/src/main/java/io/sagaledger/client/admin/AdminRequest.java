package io.sagaledger.client.admin;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A request of an {@link AdminClient}.
 *
 * @param path the encoded path and query, relative to a node's base URL
 * @param body a value to send as JSON, or null
 * @param timeout the limit on one attempt, including the response body
 */
public record AdminRequest(
        String method, String path, @Nullable Object body, Duration timeout) {
    public AdminRequest(String method, String path, Duration timeout) {
        this(method, path, null, timeout);
    }
}
