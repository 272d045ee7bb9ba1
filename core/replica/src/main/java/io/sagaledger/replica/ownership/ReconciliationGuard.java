package io.sagaledger.replica.ownership;

import io.sagaledger.replica.channel.ChannelSuspensions;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.MachineRequest;
import java.util.BitSet;

/**
 * Tells an owner which work must wait until peers have reported what the shard's lost entries did. A generation starts only with an epoch, so
 * the set of those peers only shrinks while an owner exists.
 */
final class ReconciliationGuard {
    /** Exceeds the time by which a timer's entry can be logged after the owner has added it. */
    private static final long TIMER_MARGIN_MILLIS = 5_000;

    private final OwnerPorts ports;
    private final BitSet unreconciledPeers = new BitSet();

    /** The peers that are awaited without a timeout. An unforced generation loses entries only if two disks were rolled back undetectably. */
    private final BitSet requiredPeers = new BitSet();

    private final long generation;
    private final long[] firstDeadlineMillisByPeer;

    ReconciliationGuard(OwnerPorts ports, long epoch) {
        this.ports = ports;
        ChannelSuspensions suspensions = getSuspensions();
        int firstPeer = suspensions.findSuspendedPeer(0);
        generation = firstPeer < 0 ? 0 : suspensions.getPosition(firstPeer).generation();
        for (int peer = firstPeer; generation > 0 && peer >= 0; peer = suspensions.findSuspendedPeer(peer + 1)) {
            requiredPeers.set(
                    peer,
                    getReconciler().defersAborts()
                            ? getReconciler().isAwaited(peer)
                            : suspensions.getPosition(peer).mayFollowForcedRecovery(getReconciler()));
            // Below level 4, 0.3.0 can have forced a generation that looks unforced.
            unreconciledPeers.set(
                    peer,
                    requiredPeers.get(peer)
                            || generation == epoch
                            || !getReconciler().defersAborts());
        }
        firstDeadlineMillisByPeer =
                unreconciledPeers.isEmpty() ? new long[0] : getReconciler().findFirstDependentDeadlines(generation);
    }

    /** Returns whether the wait for a peer has ended since the previous call. After the timeout, only the required peers are awaited. */
    boolean removeReconciledPeers(boolean timedOut) {
        boolean removed = false;
        for (int peer = unreconciledPeers.nextSetBit(0); peer >= 0; peer = unreconciledPeers.nextSetBit(peer + 1)) {
            if (!getSuspensions().isSuspended(peer) || (timedOut && !requiredPeers.get(peer))) {
                unreconciledPeers.clear(peer);
                removed = true;
            }
        }
        return removed;
    }

    boolean blocksWrite(MachineRequest write) {
        return !unreconciledPeers.isEmpty() && getReconciler().needsFindings(write, generation, unreconciledPeers::get);
    }

    /** Timers fire in deadline order, so one that must wait delays all others, unless the machine skips it. */
    boolean blocksTimers(long nowMillis) {
        return !unreconciledPeers.isEmpty()
                && unreconciledPeers.stream()
                        .filter(peer -> !getReconciler().isAwaited(peer))
                        .anyMatch(peer -> firstDeadlineMillisByPeer[peer] <= nowMillis + TIMER_MARGIN_MILLIS);
    }

    private ChannelSuspensions getSuspensions() {
        return ports.state().get().getChannels().getSuspensions();
    }

    private ChannelReconciler getReconciler() {
        return ports.getMachine().getChannelReconciler();
    }
}
