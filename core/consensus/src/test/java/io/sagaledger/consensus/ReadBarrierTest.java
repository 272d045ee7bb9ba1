package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBarrierTest {
    private static final EntryId EMPTY_LOG = new EntryId(0, 0);

    private final ScriptedReplica replica = new ScriptedReplica();

    private long startRound(long token) {
        replica.receiveAck(1, 1, 0);
        replica.consensus.requestReadBarrier(0, token);
        replica.advanceTime(10);
        return replica.getSent(Message.ReadRequest.class).getLast().roundId();
    }

    private void receiveReplies(long roundId, EntryId greatestLast) {
        replica.receiveMessage(1, 1, new Message.ReadReply(roundId, greatestLast));
        replica.receiveMessage(2, 1, new Message.ReadReply(roundId, EMPTY_LOG));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForGreatestLastEntryOrLaterTerm(boolean overwritten) {
        receiveReplies(startRound(7), new EntryId(1, 2));
        assertThat(replica.readTokens).isEmpty();

        long[] entryTerms = overwritten ? new long[] {2} : new long[] {1, 1};
        replica.receiveLog(3, entryTerms[0], entryTerms);
        List.of(2, 3, 4).forEach(site -> replica.receiveAck(site, entryTerms[0], entryTerms.length));

        assertThat(replica.readTokens).containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotUseRepliesThatPredateRequest(boolean restart) {
        long earlierRoundId = startRound(1);
        if (restart) {
            replica.restartProcess(DiskState.INTACT);
        }
        long roundId = startRound(2);

        receiveReplies(earlierRoundId, EMPTY_LOG);

        assertThat(replica.readTokens).doesNotContain(2L);
        receiveReplies(roundId, EMPTY_LOG);
        assertThat(replica.readTokens).contains(2L);
    }

    @Test
    void holdsReadOnResumedLeaderUntilItHasSuccessorsEntries() {
        var cluster = TestCluster.startBalanced(1, 1);
        TestNode oldLeader = cluster.getNode(0);
        oldLeader.requestRead(0);
        cluster.runFor(10);
        oldLeader.pausedUntilMillis = cluster.nowMillis + 10_000;
        cluster.runFor(2_000);
        cluster.commitEntries(0, 3);
        cluster.isolateNodes(0);

        oldLeader.requestRead(0);
        cluster.runFor(80_000);
        assertThat(oldLeader.pendingReads.get(0)).hasSize(1);

        cluster.healNetwork();
        cluster.runUntil(cluster::isConverged);
    }
}
