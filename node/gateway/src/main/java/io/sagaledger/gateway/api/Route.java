package io.sagaledger.gateway.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.json.ApiException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Maps a method and a path pattern to an endpoint, which may throw an {@link ApiException} before it responds.
 *
 * @param conditional whether the endpoint evaluates {@code If-Match}
 */
record Route(
        String method,
        String[] patternSegments,
        Access access,
        boolean write,
        boolean conditional,
        Consumer<ApiRequest> endpoint) {
    static Route of(String method, String pathPattern, Access access, Consumer<ApiRequest> endpoint) {
        return new Route(method, splitPath(pathPattern), access, !method.equals("GET"), false, endpoint);
    }

    /** Splits {@code rawPath} before decoding it, because an encoded slash is data and not a separator (RFC 3986, section 2.4). */
    static String[] splitPath(String rawPath) {
        String[] segments = rawPath.split("/", -1);
        for (int index = 0; index < segments.length; index++) {
            if (segments[index].indexOf('%') >= 0) {
                // decodeComponent would also turn a plus sign into a space.
                segments[index] = new QueryStringDecoder(segments[index]).path();
            }
        }
        return segments;
    }

    /** Load balancers probe with HEAD, so public GET routes also accept it. */
    boolean matchesMethod(String requestMethod) {
        return method.equals(requestMethod)
                || (access == Access.PUBLIC && method.equals("GET") && requestMethod.equals("HEAD"));
    }

    boolean matchesPath(String[] segments) {
        if (segments.length != patternSegments.length) {
            return false;
        }
        for (int index = segments.length - 1; index >= 0; index--) {
            if (isParameter(index) ? segments[index].isEmpty() : !patternSegments[index].equals(segments[index])) {
                return false;
            }
        }
        return true;
    }

    Map<String, String> extractParameters(String[] segments) {
        Map<String, String> parameters = Map.of();
        for (int index = 0; index < segments.length; index++) {
            if (isParameter(index)) {
                String placeholder = patternSegments[index];
                parameters = parameters.isEmpty() ? HashMap.newHashMap(2) : parameters;
                parameters.put(placeholder.substring(1, placeholder.length() - 1), segments[index]);
            }
        }
        return parameters;
    }

    private boolean isParameter(int index) {
        return patternSegments[index].startsWith("{");
    }
}
