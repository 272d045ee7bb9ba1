package io.sagaledger.gateway.api;

import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;

/** What one stream selects. Thread-safe. */
final class EventSubscription {
    final Principal principal;
    final boolean includesHolds;
    final EventPartition partition;

    /** The first version of the feed's subscribers that includes this subscription. The feed sets it. */
    private volatile long firstVersion = Long.MAX_VALUE;

    EventSubscription(Principal principal, boolean includesHolds, EventPartition partition) {
        this.principal = principal;
        this.includesHolds = includesHolds;
        this.partition = partition;
    }

    void setFirstVersion(long version) {
        firstVersion = version;
    }

    /** Returns whether a read for the subscribers of {@code version}, and every later read of its shard, omits none of these events. */
    boolean isIncludedIn(long version) {
        return version >= firstVersion;
    }

    boolean selectsEvent(Response.Transfer event) {
        return (includesHolds || event.state().isTerminal()) && event.isVisibleTo(principal);
    }
}
