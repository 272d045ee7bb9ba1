package io.sagaledger.server.health;

import io.sagaledger.consensus.ClockStatus;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.storage.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples and logs what needs an operator after a reboot, a loss of data or a wrong clock. */
public final class RecoveryMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryMonitor.class);
    /** Far above the error of NTP and of the samples. A report ends at half of this, so that it does not oscillate. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 2_000;

    /** The state of consensus on this node. {@code blockedShards} wait for absent sites or for the operator. */
    public record Sample(List<Integer> blockedShards, long generation, ClockStatus clock) {}

    private final NodeStorage storage;
    private final Poller<Sample> samples;
    private Sample previous = new Sample(List.of(), 0, ClockStatus.UNKNOWN);
    private boolean localClockWrong;
    private boolean logTimeAhead;

    public RecoveryMonitor(Mailbox<ConsensusNode> consensus, NodeStorage storage) {
        this.storage = storage;
        samples = new Poller<>(
                previous,
                () -> consensus.postQuery(
                        node -> new Sample(node.listBlockedRecoveries(), node.getGeneration(), node.getClockStatus())));
    }

    public Sample getSample() {
        return samples.getLatestResult();
    }

    public int countSetAsideReplicas() {
        try {
            return storage.listSetAsideDirectories().size();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public int countAbandonedTails() {
        try {
            return storage.listAbandonedTails().size();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public void pollState() {
        samples.refreshResult();
        Sample current = getSample();
        if (!previous.blockedShards().containsAll(current.blockedShards())) {
            LOG.warn(
                    "The recovery of shards={} is blocked: the reachable sites may lack an acknowledged write. Start the absent nodes, "
                            + "with empty disks if theirs are gone, or see 'A recovery is blocked' in the runbook",
                    current.blockedShards());
        }
        if (current.generation() > previous.generation()) {
            LOG.info(
                    "The newest generation is generation={}, started by a recovery without all sites",
                    current.generation());
        }
        logClockChanges(current.clock());
        previous = current;
    }

    private void logClockChanges(ClockStatus clock) {
        if (isExcessive(clock.localErrorMillis(), localClockWrong) != localClockWrong) {
            localClockWrong = !localClockWrong;
            if (localClockWrong) {
                LOG.warn(
                        "This host's clock differs from the majority of the sites by error_ms={}",
                        clock.localErrorMillis());
            } else {
                LOG.info("This host's clock agrees with the majority of the sites again");
            }
        }
        if (isExcessive(clock.logLeadMillis(), logTimeAhead) != logTimeAhead) {
            logTimeAhead = !logTimeAhead;
            if (logTimeAhead) {
                LOG.warn(
                        "Log time is ahead of the sites' clocks by lead_ms={}. It runs 5% slower until they reach it, and deadlines keep expiring",
                        clock.logLeadMillis());
            } else {
                LOG.info("Log time agrees with the sites' clocks again");
            }
        }
    }

    private static boolean isExcessive(long errorMillis, boolean reported) {
        return Math.abs(errorMillis) > (reported ? MAX_CLOCK_ERROR_MILLIS / 2 : MAX_CLOCK_ERROR_MILLIS);
    }
}
