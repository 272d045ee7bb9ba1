package io.sagaledger.cli.compatibility;

import org.jspecify.annotations.Nullable;

/**
 * An HTTP request of the fixture.
 *
 * @param caller the name of a token
 * @param key the exact value of the {@code Idempotency-Key} header
 */
record ApiRequest(
        String caller, String method, String path, @Nullable String key, String body) {
    static final String OPERATOR = "operator";

    static ApiRequest createGet(String caller, String path) {
        return new ApiRequest(caller, "GET", path, null, "");
    }

    /** Formats {@code template}, in which single quotes stand for double quotes. */
    static ApiRequest createWrite(
            String caller, String method, String path, @Nullable String key, String template, Object... arguments) {
        return new ApiRequest(
                caller, method, path, key, template.replace('\'', '"').formatted(arguments));
    }
}
