package io.sagaledger.gateway.http;

/** Receives the requests of the connections of one event loop. */
public interface RequestHandler {
    void onRequest(Exchange exchange);

    /** Answers a request whose head is not valid HTTP. The connection closes after the response. */
    void onMalformedRequest(Exchange exchange, String detail);
}
