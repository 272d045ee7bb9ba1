package io.sagaledger.gateway.http;

import java.util.Map;

/** The status and headers of a response. Header names are lowercase. */
public record ResponseHead(int status, CharSequence contentType, Map<String, String> extraHeaders) {}
