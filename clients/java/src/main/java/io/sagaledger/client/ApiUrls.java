package io.sagaledger.client;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** Validates the base URLs of nodes and builds request URLs from them. */
public final class ApiUrls {
    private static final int MAX_PORT = 65_535;

    private ApiUrls() {}

    /** Appends {@code path}, which starts with a slash and is already encoded. {@link URI#resolve} would drop the base path. */
    public static URI appendPath(URI baseUrl, String path) {
        return URI.create(baseUrl.toASCIIString().replaceFirst("/+$", "") + path);
    }

    /** Encodes a path segment or a query value. Dots are encoded where a proxy would take them for a relative path. */
    public static String encodeComponent(String text) {
        return text.equals(".") || text.equals("..")
                ? text.replace(".", "%2E")
                : URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    public static boolean usesTls(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }

    static void checkBaseUrl(URI url) {
        if (url.getRawUserInfo() != null) {
            // The message omits the URL, which may contain a password.
            throw new IllegalArgumentException(
                    "the URL of host=%s has user information; pass the token instead".formatted(url.getHost()));
        }
        if (url.getHost() == null || !(usesTls(url) || "http".equalsIgnoreCase(url.getScheme()))) {
            throw new IllegalArgumentException("node=%s is not an http or https URL with a valid host".formatted(url));
        }
        if (url.getPort() > MAX_PORT) {
            throw new IllegalArgumentException("node=%s has a port above %s".formatted(url, MAX_PORT));
        }
        if (url.getRawQuery() != null || url.getRawFragment() != null) {
            throw new IllegalArgumentException("node=%s must have no query and no fragment".formatted(url));
        }
    }
}
