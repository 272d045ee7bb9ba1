package io.sagaledger.gateway.api;

import io.sagaledger.gateway.http.Exchange;
import java.util.List;
import java.util.Map;

/** A routed and authenticated request. */
record ApiRequest(
        Exchange exchange,
        Credential credential,
        Map<String, String> pathParameters,
        Map<String, List<String>> query) {}
