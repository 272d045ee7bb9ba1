package io.sagaledger.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.relay.RelayCluster.Batch;
import io.sagaledger.relay.StreamListener.CloseReason;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PullDeliveryTest {
    private static final int BANK = 1;
    private static final int OTHER_BANK = 2;
    private static final int MAX_STREAMS = 3;

    private final RelayCluster cluster = new RelayCluster(1, new RelayLimits(1, 1, 1 << 10));

    private static final class Stream implements StreamListener {
        final List<String> lines = new ArrayList<>();
        long id;
        CloseReason reason;

        @Override
        public void onOpened(long streamId) {
            id = streamId;
        }

        @Override
        public void onLines(byte[] text) {
            new String(text, StandardCharsets.US_ASCII).lines().forEach(lines::add);
        }

        @Override
        public void onClosed(CloseReason closeReason) {
            reason = closeReason;
        }
    }

    @BeforeEach
    void addParticipants() {
        cluster.addPullParticipant(BANK, MAX_STREAMS);
        cluster.addPullParticipant(OTHER_BANK, MAX_STREAMS);
    }

    @Test
    void numbersTheLinesAndTakesACumulativeAcknowledgementAtAnyNode() {
        Stream stream = openAnnouncedStream(2, BANK);
        List<Batch> batches = IntStream.range(0, 11)
                .mapToObj(_ -> cluster.sendRequest(0, BANK))
                .toList();
        cluster.runFor(5);

        cluster.nodes.get(4).relay.acknowledgeLines(BANK, stream.id, 10);
        cluster.runFor(5);

        assertThat(stream.id).isBetween(1L, 1L << 53);
        assertThat(stream.lines).hasSize(11).endsWith("{\"sequence\":11,\"number\":11,\"epoch\":1}");
        assertThat(batches.subList(0, 10)).allMatch(batch -> batch.events.equals(List.of("pending")));
        assertThat(batches.getLast().events).isEmpty();
    }

    @Test
    void writesANoticeWithTheNextRequestOrAtTheNextTick() {
        Stream stream = openAnnouncedStream(0, BANK);
        cluster.addNotice(0, BANK);
        cluster.runFor(10);
        cluster.sendRequest(0, BANK);
        cluster.runFor(2);
        cluster.addNotice(0, BANK);
        cluster.runFor(10);
        assertThat(stream.lines).hasSize(2);

        cluster.runFor(100);

        assertThat(stream.lines).hasSize(3);
    }

    @Test
    void ignoresTheAcknowledgementOfAnotherParticipantAndEndsTheStreamAtOneOfAnUnsentLine() {
        Stream stream = openAnnouncedStream(0, BANK);
        Batch batch = cluster.sendRequest(0, BANK);
        cluster.runFor(5);

        cluster.nodes.getFirst().relay.acknowledgeLines(OTHER_BANK, stream.id, 1);
        cluster.nodes.getFirst().relay.acknowledgeLines(BANK, 12_345, 1);
        assertThat(stream.reason).isNull();
        cluster.nodes.getFirst().relay.acknowledgeLines(BANK, stream.id, 2);
        cluster.runFor(5);

        assertThat(stream.reason).isEqualTo(CloseReason.INVALID_ACKNOWLEDGEMENT);
        assertThat(batch.events).containsExactly("UNAVAILABLE");
    }

    @Test
    void avoidsAStreamThatDoesNotAcknowledgeAndEndsItAfterTenSeconds() {
        Stream remote = openAnnouncedStream(0, BANK);
        Stream local = openAnnouncedStream(3, BANK);
        Batch first = cluster.sendRequest(3, BANK);
        cluster.runFor(1_110);
        assertThat(first.events).containsExactly("overdue");

        for (int sequence = 1; sequence <= 8; sequence++) {
            cluster.sendRequest(3, BANK);
            cluster.runFor(5);
            cluster.nodes.getFirst().relay.acknowledgeLines(BANK, remote.id, sequence);
            cluster.runFor(1_000);
        }
        assertThat(local.reason).isNull();
        cluster.runFor(1_000);

        assertThat(local.lines).hasSize(1);
        assertThat(local.reason).isEqualTo(CloseReason.NOT_ACKNOWLEDGED);
        assertThat(remote.lines).hasSize(8);
        assertThat(first.events).containsExactly("overdue", "UNAVAILABLE");
    }

    @Test
    void countsASilentParticipantAsOfflineButNotOneThatIsBehind() {
        Stream silent = openAnnouncedStream(0, BANK);
        Stream behind = openAnnouncedStream(0, OTHER_BANK);
        cluster.sendRequest(0, BANK);
        for (int sequence = 1; sequence <= 14; sequence++) {
            cluster.sendRequest(0, OTHER_BANK);
            cluster.nodes.getFirst().relay.acknowledgeLines(OTHER_BANK, behind.id, Math.max(0, sequence - 4));
            cluster.runFor(500);
            if (sequence == 11) {
                assertThat(cluster.isOffline(1, BANK)).isFalse();
            }
        }
        assertThat(cluster.isOffline(1, BANK)).isTrue();
        assertThat(cluster.isOffline(1, OTHER_BANK)).isFalse();

        cluster.nodes.getFirst().relay.acknowledgeLines(BANK, silent.id, 1);
        cluster.runFor(300);

        assertThat(cluster.isOffline(1, BANK)).isFalse();
    }

    @Test
    void repeatsNoLineWhileItsStreamAcknowledgesButOneSecondAfterItStops() {
        Stream stream = openAnnouncedStream(0, BANK);
        List<Batch> batches = IntStream.range(0, 11)
                .mapToObj(_ -> cluster.sendRequest(0, BANK))
                .toList();
        for (int sequence = 1; sequence <= 10; sequence++) {
            cluster.runFor(500);
            cluster.nodes.getFirst().relay.acknowledgeLines(BANK, stream.id, sequence);
        }
        cluster.runFor(900);
        assertThat(batches).flatMap(batch -> batch.events).hasSize(10).containsOnly("pending");
        assertThat(cluster.nodes.get(1).relay.getRoutes().listStreams(BANK))
                .as("new lines prefer a stream that is not behind")
                .allMatch(Routes.StreamLocation::isStalled);

        cluster.runFor(210);

        assertThat(batches.getLast().events).containsExactly("overdue");
    }

    @Test
    void endsAStreamThatAcknowledgesButIsTenSecondsBehind() {
        Stream stream = openAnnouncedStream(0, BANK);
        List<Batch> batches = new ArrayList<>();
        for (int index = 0; index < 22; index++) {
            batches.add(cluster.sendRequest(0, BANK));
            cluster.runFor(1);
        }
        for (int sequence = 1; sequence <= 21; sequence++) {
            cluster.runFor(500);
            cluster.nodes.getFirst().relay.acknowledgeLines(BANK, stream.id, sequence);
        }

        assertThat(stream.reason).isEqualTo(CloseReason.NOT_ACKNOWLEDGED);
        assertThat(batches.getLast().events).containsExactly("UNAVAILABLE");
    }

    @Test
    void spreadsTheOwnersOfASiteEvenlyOverItsStreams() {
        var routes = IntStream.range(0, 6)
                .mapToObj(index -> new Routes(
                        index * NodeIds.SITE_COUNT,
                        List.of(),
                        Map.of(),
                        Map.of(
                                BANK,
                                IntStream.of(0, 5, 10, 1, 6, 11)
                                        .mapToObj(node -> new Routes.StreamLocation(node, 0, false))
                                        .toList()),
                        Map.of(),
                        Set.of()));

        assertThat(routes.map(owner -> owner.selectPullRelay(BANK, 0, NodeIds.NONE, Set.of())))
                .containsExactlyInAnyOrder(0, 0, 5, 5, 10, 10);
    }

    @Test
    void dropsTheLinesOfAnUnwritableStreamAfterOneSecondWithoutAGap() {
        Stream stream = openAnnouncedStream(0, BANK);
        cluster.nodes.getFirst().relay.setStreamWritable(stream.id, false);
        Batch dropped = cluster.sendRequest(0, BANK);
        cluster.runFor(1_110);
        cluster.sendRequest(0, BANK);
        cluster.runFor(500);
        assertThat(stream.lines).isEmpty();

        cluster.nodes.getFirst().relay.setStreamWritable(stream.id, true);
        cluster.runFor(1);

        assertThat(dropped.events).containsExactly("UNAVAILABLE");
        assertThat(stream.lines).containsExactly("{\"sequence\":1,\"number\":2,\"epoch\":1}");
    }

    @Test
    void leavesMemoryForOtherParticipantsBesideAnUnwritableStream() {
        cluster.nodes.getFirst().relay.setStreamWritable(openAnnouncedStream(0, BANK).id, false);
        Stream other = openAnnouncedStream(0, OTHER_BANK);
        List<Batch> batches = IntStream.range(0, 100)
                .mapToObj(_ -> cluster.sendRequest(0, BANK))
                .toList();
        cluster.sendRequest(0, OTHER_BANK);
        cluster.runFor(5);

        assertThat(batches.getLast().events).containsExactly("UNAVAILABLE");
        assertThat(other.lines).hasSize(1);
    }

    @Test
    void keepsTheOldestStreamsOfTheClusterWithinMaxStreams() {
        Stream oldest = openAnnouncedStream(4, BANK);
        List<Stream> concurrent =
                IntStream.range(0, 4).mapToObj(node -> openStream(node, BANK)).toList();
        cluster.runFor(500);

        assertThat(oldest.reason).isNull();
        assertThat(concurrent)
                .map(stream -> stream.reason)
                .containsExactly(null, null, CloseReason.TOO_MANY_STREAMS, CloseReason.TOO_MANY_STREAMS);
        assertThat(openStream(2, BANK))
                .matches(stream -> stream.id == 0 && stream.reason == CloseReason.TOO_MANY_STREAMS);
    }

    @Test
    void endsTheStreamsOfAMinorityAndOfAParticipantThatStopsPulling() {
        Stream minority = openAnnouncedStream(0, BANK);
        Stream majority = openAnnouncedStream(2, BANK);
        cluster.isolateNodes(Set.of(0, 1));
        cluster.runFor(1_300);

        assertThat(minority.reason).isEqualTo(CloseReason.NODE_UNAVAILABLE);
        assertThat(majority.reason).isNull();
        cluster.addPushParticipant(BANK);
        cluster.runFor(100);
        assertThat(majority.reason).isEqualTo(CloseReason.NOT_PULLING);
    }

    @Test
    void countsAParticipantAsOfflineAfterFiveSecondsWithoutAStreamInTheMajority() {
        openAnnouncedStream(0, BANK);
        openAnnouncedStream(4, OTHER_BANK);
        cluster.isolateNodes(Set.of(0));
        cluster.runFor(5_500);
        assertThat(cluster.isOffline(2, BANK)).isFalse();
        cluster.runFor(1_000);

        assertThat(cluster.isOffline(2, BANK)).isTrue();
        assertThat(cluster.isOffline(2, OTHER_BANK)).isFalse();
        assertThat(cluster.isOffline(0, OTHER_BANK))
                .as("the view of the minority")
                .isFalse();
        openAnnouncedStream(3, BANK);
        assertThat(cluster.isOffline(2, BANK)).isFalse();
    }

    private Stream openStream(int node, int participantId) {
        var stream = new Stream();
        cluster.nodes.get(node).relay.openStream(participantId, stream);
        return stream;
    }

    private Stream openAnnouncedStream(int node, int participantId) {
        Stream stream = openStream(node, participantId);
        cluster.runFor(250);
        return stream;
    }
}
