package io.sagaledger.bench.client;

import java.util.Locale;

/** How operations travel to a node. */
public enum Protocol {
    /** Lines of one long-lived, full-duplex {@code /v1/batch} request over HTTP/1.1. */
    BATCH,
    /** One HTTP/2 request per operation. */
    HTTP2,
    /** One HTTP/1.1 request per operation, with as many connections as requests are open. */
    HTTP1,
    /** Payments and verdicts of {@code scheme} as ISO 20022 messages, over the HTTP version of each bank. */
    ISO20022;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
