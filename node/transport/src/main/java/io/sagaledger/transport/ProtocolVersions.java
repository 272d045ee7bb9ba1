package io.sagaledger.transport;

import java.util.OptionalInt;

/**
 * An inclusive range of versions of the peer protocol. A release that changes a frame incompatibly raises {@code max}, and keeps the previous
 * version for the peers that are not upgraded yet. An added field or message type in a Protocol Buffers schema needs no new version.
 */
record ProtocolVersions(int min, int max) {
    /** Releases up to 0.4.0 have one lower version each, and a handshake without a range. */
    static final int FIRST_NEGOTIATED = 4;

    static final ProtocolVersions SUPPORTED = new ProtocolVersions(FIRST_NEGOTIATED, FIRST_NEGOTIATED);

    boolean containsVersion(int version) {
        return min <= version && version <= max;
    }

    /** Returns the highest version in both ranges. */
    OptionalInt findCommonVersion(ProtocolVersions other) {
        int version = Math.min(max, other.max);
        return version >= Math.max(min, other.min) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return min + " to " + max;
    }
}
