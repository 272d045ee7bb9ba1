package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shard 0, owned in site 0, sends to shards 2 and 7, which are owned in site 2. */
class ChannelExchangeTest {
    private final ChannelCluster cluster = new ChannelCluster(10);

    @Test
    void exchangesOnlyMessagesAndPositionsWithoutAFaultAndNothingWhenIdle() {
        for (int count = 0; count < 100; count++) {
            cluster.sendMessage(0, 2);
            cluster.runForMillis(10);
        }
        cluster.runForMillis(1_000);
        assertThat(cluster.takeReceivedTypes()).containsExactly(RowType.MESSAGE, RowType.POSITION);

        cluster.runForMillis(5_000);

        assertThat(cluster.takeReceivedTypes()).isEmpty();
    }

    @Test
    void tellsEverySourceReplicaOfACommitInTheNextCycle() {
        long sequence = cluster.sendMessage(0, 2);

        cluster.runForMillis(80);
        assertThat(streamCommittedSequences(2)).containsOnly(0L);
        cluster.runForMillis(3);
        assertThat(streamCommittedSequences(2)).containsOnly(sequence);
    }

    @Test
    void trimsAOneWayChannelAfterTheCutAtWhichItsMessageWasApplied() {
        IntStream.range(0, NodeIds.SITE_COUNT)
                .forEach(site -> cluster.getReplica(2, site).channels.setCutNumber(7));
        long sequence = cluster.sendMessage(0, 2);

        cluster.runForMillis(700);

        assertThat(cluster.getReplica(0, 4).channels.getOutboxes().getTrimmedSequence(2))
                .isEqualTo(sequence);
        assertThat(cluster.getReplica(0, 0).acknowledgedCutNumber).isEqualTo(7);
    }

    @Test
    void relaysAllChannelsOfAStoppedSourceOnceOneIsOverdueAndWhileItIsNeeded() {
        cluster.getReplica(0, 2).stopReplica();
        long first = cluster.sendMessage(0, 2);
        cluster.runForMillis(550);
        assertThat(cluster.getReplica(2, 2).channels.getAppliedSequence(0)).isEqualTo(first);

        for (int count = 0; count < 50; count++) {
            long sequence = cluster.sendMessage(0, 7);
            cluster.runForMillis(110);
            assertThat(cluster.getReplica(7, 2).channels.getAppliedSequence(0)).isEqualTo(sequence);
        }
    }

    @Test
    void getsPositionsFromAnotherSiteWhileTheLocalDestinationIsStopped() {
        cluster.getReplica(2, 4).stopReplica();
        ChannelSender sender = cluster.getReplica(0, 4).sender;
        long first = cluster.sendMessage(0, 2);
        cluster.runForMillis(450);
        assertThat(sender.getCommittedSequence(2)).isEqualTo(first);

        for (int count = 0; count < 50; count++) {
            long sequence = cluster.sendMessage(0, 2);
            cluster.runForMillis(110);
            assertThat(sender.getCommittedSequence(2)).isEqualTo(sequence);
        }
    }

    @Test
    void stopsRelayingAfterTheSourceIsNoLongerDegraded() {
        cluster.getReplica(0, 2).health = Health.DEGRADED;
        cluster.runForMillis(100);
        cluster.sendMessage(0, 2);
        cluster.runForMillis(100);
        assertThat(cluster.takeReceivedTypes()).contains(RowType.RELAYED_MESSAGE);

        cluster.getReplica(0, 2).health = Health.HEALTHY;
        cluster.runForMillis(3_100);
        cluster.takeReceivedTypes();
        cluster.sendMessage(0, 2);
        cluster.runForMillis(1_000);

        assertThat(cluster.takeReceivedTypes()).containsExactly(RowType.MESSAGE, RowType.POSITION);
    }

    @Test
    void relaysThroughTheNearestSourceThatIsNotDegradedToo() {
        ChannelCluster.Replica source = cluster.getReplica(0, 2);
        source.health = Health.DEGRADED;
        source.degradedSiteMask = 1 << 1;
        cluster.runForMillis(100);
        source.stopReplica();
        cluster.getReplica(0, 1).stopReplica();

        long sequence = cluster.sendMessage(0, 2);
        cluster.runForMillis(110);

        assertThat(cluster.getReplica(2, 2).channels.getAppliedSequence(0)).isEqualTo(sequence);
    }

    @Test
    void blocksAChannelAfterFourSecondsAndResendsWhatTheOwnerDropped() {
        ChannelSender sender = cluster.getReplica(0, 0).sender;
        cluster.getReplica(2, 2).acceptsMessages = false;
        cluster.sendMessage(0, 2);
        long last = cluster.sendMessage(0, 2);
        cluster.runForMillis(4_000);
        assertThat(sender.isBlocked(2)).isFalse();
        cluster.runForMillis(500);
        assertThat(sender.isBlocked(2)).isTrue();

        cluster.getReplica(2, 2).acceptsMessages = true;
        cluster.runForMillis(800);

        assertThat(sender.isBlocked(2)).isFalse();
        assertThat(streamCommittedSequences(2)).containsOnly(last);
    }

    @Test
    void ignoresThePositionOfADestinationThatHasResumedFirst() {
        ChannelSender sender = cluster.getReplica(0, 0).sender;
        long sequence = cluster.sendMessage(0, 2);

        sender.onPosition(2, sequence + ChannelPosition.SEQUENCE_JUMP, 0);

        assertThat(sender.getCommittedSequence(2)).isZero();
    }

    @Test
    void awaitsTheMessagesThatAResumptionRepeatsInPlaceOfThoseThatItDiscards() {
        ChannelCluster.Replica source = cluster.getReplica(0, 0);
        long discarded = cluster.sendMessage(0, 2);

        source.channels.getOutboxes().trimThrough(2, discarded + ChannelPosition.SEQUENCE_JUMP);
        source.sender.onChannelResumed(2);
        assertThat(source.sender.isCommitted(2, discarded)).isFalse();
        cluster.sendMessage(0, 2);
        source.sender.onEntryApplied();
        long repeated = source.channels.getOutboxes().getLastSequence(2);
        cluster.sendMessage(0, 2);

        assertThat(source.sender.isCommitted(2, discarded)).isFalse();
        source.sender.onPosition(2, repeated, 0);
        assertThat(source.sender.isCommitted(2, discarded)).isTrue();
    }

    private LongStream streamCommittedSequences(int destination) {
        return IntStream.range(0, NodeIds.SITE_COUNT)
                .mapToLong(site -> cluster.getReplica(0, site).sender.getCommittedSequence(destination));
    }
}
