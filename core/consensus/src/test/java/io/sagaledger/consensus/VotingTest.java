package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a replica withholds its vote. */
class VotingTest {
    private static final EntryId EMPTY_LOG = new EntryId(0, 0);

    private final ScriptedReplica replica = new ScriptedReplica();

    private boolean requestVote(int site, long term) {
        replica.sent.clear();
        replica.receiveMessage(site, term, new Message.VoteRequest(false, new EntryId(1, 1)));
        replica.syncWal();
        return !replica.getSent(Message.VoteGrant.class).isEmpty();
    }

    private void answerRecoveryRequest(long term, List<Integer> sites) {
        sites.forEach(site -> replica.receiveAck(site, term, 0));
        replica.advanceTime(150);
        long nonce = replica.getSent(Message.RecoveryRequest.class).getLast().nonce();
        sites.forEach(site -> replica.receiveMessage(
                site, term, new Message.RecoveryReply(nonce, DiskState.INTACT, EMPTY_LOG, false)));
        replica.syncWal();
        replica.advanceTime(20);
    }

    /** A recovery with a quorum of replies appends its last record at a later tick, and ends after that record's sync. */
    private void completePendingSyncs() {
        for (int round = 0; round < 3; round++) {
            replica.syncWal();
            replica.advanceTime(100);
        }
    }

    @Test
    void votesOncePerTermAcrossRestart() {
        assertThat(requestVote(1, 2)).isTrue();

        replica.restartProcess(DiskState.INTACT);
        replica.advanceTime(1_000);

        assertThat(requestVote(2, 2)).isFalse();
        assertThat(requestVote(2, 3)).isTrue();
    }

    @Test
    void sendsVoteOnlyAfterSync() {
        replica.receiveMessage(1, 1, new Message.VoteRequest(false, EMPTY_LOG));

        assertThat(replica.getSent(Message.VoteGrant.class)).isEmpty();

        replica.syncWal();
        assertThat(replica.getSent(Message.VoteGrant.class)).hasSize(1);
    }

    @Test
    void refusesCandidateWithShorterLog() {
        replica.receiveLog(1, 1, 1, 1);
        replica.advanceTime(1_000);

        assertThat(requestVote(2, 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsVoteUntilLeaseExpires(boolean restart) {
        replica.receiveLog(1, 1, 1);
        if (restart) {
            replica.restartProcess(DiskState.INTACT);
        }

        replica.advanceTime(490);
        assertThat(requestVote(2, 2)).isFalse();
        replica.advanceTime(10);
        assertThat(requestVote(2, 2)).isTrue();
    }

    @Test
    void abstainsInHighestTermLearnedDuringRecovery() {
        replica.restartProcess(DiskState.LOST);
        answerRecoveryRequest(5, List.of(1, 2, 3));
        answerRecoveryRequest(5, List.of(1, 2));
        replica.advanceTime(1_000);
        assertThat(requestVote(4, 5)).isFalse();
        assertThat(replica.status.recovering()).isTrue();

        answerRecoveryRequest(5, List.of(3));
        replica.advanceTime(1_000);

        assertThat(replica.status.recovering())
                .as("before the end of the recovery is durable")
                .isTrue();
        replica.syncWal();
        replica.advanceTime(10);

        assertThat(replica.status.recovering()).isFalse();
        assertThat(requestVote(4, 5)).isFalse();
        assertThat(requestVote(4, 6)).isTrue();
    }

    @Test
    void ignoresRecoveryRepliesToEarlierNonce() {
        replica.restartProcess(DiskState.LOST);
        answerRecoveryRequest(1, List.of(1, 2, 3));
        long earlierNonce =
                replica.getSent(Message.RecoveryRequest.class).getFirst().nonce();

        List.of(1, 2, 3)
                .forEach(site -> replica.receiveMessage(
                        site, 1, new Message.RecoveryReply(earlierNonce, DiskState.INTACT, EMPTY_LOG, false)));
        completePendingSyncs();
        assertThat(replica.status.recovering()).isTrue();

        answerRecoveryRequest(1, List.of(1, 2, 3));
        completePendingSyncs();
        assertThat(replica.status.recovering()).isFalse();
    }
}
