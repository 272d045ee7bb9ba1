package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Which acknowledgements a replica sends and counts. */
class CommitRuleTest {
    private final ScriptedReplica replica = new ScriptedReplica();

    @Test
    void commitsOnFollowerAfterThreeDurableAcks() {
        replica.receiveLog(1, 1, 1);
        replica.receiveAck(2, 1, 1);
        replica.receiveAck(3, 1, 1);
        replica.receiveAck(4, 1, 0);
        assertThat(replica.committed).isEmpty();
        assertThat(replica.getSent(Message.Ack.class)).isEmpty();

        replica.syncWal();

        assertThat(replica.committed).containsExactly(new EntryId(1, 1));
        assertThat(replica.getSent(Message.Ack.class)).hasSize(4);
    }

    /** Figure 8 of the Raft paper. */
    @Test
    void doesNotCommitEarlierTermByCountingOnFollower() {
        replica.receiveLog(1, 4, 1, 2);
        replica.syncWal();
        replica.receiveAck(1, 4, 3);
        replica.receiveAck(2, 4, 2);
        assertThat(replica.committed).isEmpty();

        replica.receiveLog(4, 5, 1, 3, 5);
        List.of(2, 3, 4).forEach(site -> replica.receiveAck(site, 5, 3));

        assertThat(replica.committed).extracting(EntryId::term).containsExactly(1L, 3L, 5L);
    }

    @Test
    void doesNotCommitEarlierTermByCountingOnLeader() {
        replica.receiveLog(1, 3, 1, 2);
        replica.receiveMessage(1, 3, new Message.TimeoutNow());
        replica.syncWal();
        List.of(1, 2).forEach(site -> replica.receiveMessage(site, 4, new Message.VoteGrant(false)));
        assertThat(replica.getSent(Message.Append.class))
                .as("appends before the leader's sync")
                .isNotEmpty();
        replica.syncWal();

        List.of(1, 2).forEach(site -> replica.receiveAck(site, 4, 2));
        assertThat(replica.committed).isEmpty();

        List.of(1, 2).forEach(site -> replica.receiveAck(site, 4, 3));
        assertThat(replica.committed).hasSize(3);
    }

    @Test
    void doesNotCommitLocalEntryThatDiffersFromAcknowledgedOne() {
        replica.receiveLog(1, 1, 1, 1);

        List.of(2, 3, 4).forEach(site -> replica.receiveAck(site, 2, 2));

        assertThat(replica.committed).isEmpty();
    }

    @Test
    void doesNotCombineAcksOfDifferentTerms() {
        replica.receiveAck(3, 1, 1);
        replica.receiveLog(2, 2, 2);
        replica.syncWal();

        replica.receiveAck(2, 2, 1);
        replica.receiveAck(4, 1, 1);

        assertThat(replica.committed).isEmpty();
    }

    @Test
    void ignoresLateSyncOfOverwrittenEntry() {
        replica.receiveLog(1, 1, 1, 1);
        long firstPosition = replica.disk.appendedPosition;
        replica.receiveLog(2, 2, 1, 2);
        replica.receiveLog(1, 3, 1, 1, 3);

        replica.syncWal(firstPosition);

        assertThat(replica.getSent(Message.Ack.class)).isEmpty();
        replica.syncWal();
        assertThat(replica.getSent(Message.Ack.class)).containsOnly(new Message.Ack(3, 0));
    }

    @Test
    void discardsAckOfSupersededIncarnation() {
        replica.receiveLog(1, 1, 1);
        replica.syncWal();
        replica.receiveAck(2, 1, 1);

        replica.peerIncarnations = Incarnations.INITIAL.withNextIncarnation(2);
        replica.receiveAck(3, 1, 1);
        replica.peerIncarnations = Incarnations.INITIAL;
        replica.receiveAck(2, 1, 1);

        assertThat(replica.committed).isEmpty();
    }

    @Test
    void keepsLogSuffixWhenOldSnapshotIsInstalledTwice() {
        replica.receiveLog(1, 1, 1, 1, 1, 1);
        replica.syncWal();

        replica.consensus.onSnapshotInstalled(0, 2, 1, 0);
        replica.consensus.onSnapshotInstalled(0, 2, 1, 0);
        List.of(1, 2).forEach(site -> replica.receiveAck(site, 1, 4));

        assertThat(replica.committed).extracting(EntryId::index).containsExactly(3L, 4L);
    }

    @Test
    void recoversGroupThatWasRemovedBeforeRestart() {
        replica.receiveLog(1, 1, 1);
        replica.consensus.removeGroup(0);
        replica.consensus.onApplied(0, 1);
        replica.syncWal();

        replica.restartProcess(DiskState.INTACT);

        assertThat(replica.status.recovering()).isTrue();
        assertThat(replica.consensus.getMetrics().getFirst().lastIndex()).isZero();
    }
}
