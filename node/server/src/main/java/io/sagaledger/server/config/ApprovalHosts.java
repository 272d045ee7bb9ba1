package io.sagaledger.server.config;

/** The hosts whose approval endpoints a node may call. */
public enum ApprovalHosts {
    ANY,
    /** For a restore rehearsal: real endpoints would accept its signatures, and then ignore the live cluster's lower epochs. */
    LOOPBACK;

    public boolean includesHost(String host) {
        return this == ANY || NodeAddress.isLoopbackHost(host);
    }
}
