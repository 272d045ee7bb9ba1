package io.sagaledger.server.timing;

import java.util.Locale;

/** The phases of a transfer, in the order of their first occurrence. They are documented in docs/internals/bench.md. */
public enum Phase {
    /** A batch of requests waits for its worker. */
    GATEWAY_TO_WORKER,
    /** A frame travels to a worker in another site, as forwarded writes do. */
    FORWARD,
    /** From the start of the cycle that has received an entry's first command to the entry's proposal. */
    ENTRY_WAIT,
    /** From the proposal until the owner's node knows of the commit. */
    OWNER_COMMIT,
    /** From the entry's log time until a follower's node knows of the commit. */
    FOLLOWER_COMMIT,
    /** A committed entry waits for its worker. */
    COMMIT_TO_APPLY,
    APPLY,
    /** A frame travels to a worker in the same site, as channel messages and routed requests do. */
    CHANNEL_HOP,
    /** A batch of responses waits for its API thread. */
    RESPONSE;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
