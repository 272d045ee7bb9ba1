package io.sagaledger.gateway.api;

import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.replica.machine.Principal;
import java.util.Set;

/** What one stream selects. Thread-safe. */
final class EventSubscription {
    final Principal principal;

    /** Whether the shards must report the sagas that become held, of which {@code heldKinds} selects some. */
    final boolean includesHolds;

    private final Set<TransferKind> heldKinds;
    final EventPartition partition;

    /** The first version of the feed's subscribers that includes this subscription. The feed sets it. */
    private volatile long firstVersion = Long.MAX_VALUE;

    EventSubscription(Principal principal, Set<TransferKind> heldKinds, EventPartition partition) {
        this.principal = principal;
        this.heldKinds = heldKinds;
        includesHolds = !heldKinds.isEmpty();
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
        return (event.state().isTerminal() || heldKinds.contains(event.kind())) && event.isVisibleTo(principal);
    }
}
