package io.sagaledger.transport.session;

/** The largest TCP segment of a stream. A path that drops large packets without ICMP stalls a stream, and its TLS handshake too. */
public enum SegmentLimit {
    /** The kernel chooses. */
    NONE(Integer.MAX_VALUE),
    /** Fits the least MTU of IPv6, 1,280 bytes. */
    REDUCED(1_200),
    /** Fits the 576 bytes that every IPv4 host accepts. */
    MINIMUM(536);

    private final int maxBytes;

    SegmentLimit(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    public int getMaxBytes() {
        return maxBytes;
    }

    /** Returns the limit for the stream that replaces one with this limit, which timed out after or during its handshake. */
    public SegmentLimit selectAfterTimeout(boolean handshakeCompleted) {
        if (handshakeCompleted || this == NONE) {
            return REDUCED;
        }
        return this == REDUCED ? MINIMUM : NONE;
    }
}
