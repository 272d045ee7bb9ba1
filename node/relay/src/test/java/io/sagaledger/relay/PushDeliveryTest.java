package io.sagaledger.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.relay.RelayCluster.Batch;
import io.sagaledger.relay.RelayCluster.OpenPost;
import io.sagaledger.replica.EndpointBatch.MergeGroup;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PushDeliveryTest {
    private static final int BANK = 1;
    private static final int MAX_OPEN_POSTS = 256;
    private static final int POSTS_PER_SECOND = 200;

    /** Nodes 0, 5 and 10 are in the first site. */
    private final RelayCluster cluster =
            new RelayCluster(3, new RelayLimits(MAX_OPEN_POSTS, POSTS_PER_SECOND, 1 << 20));

    private final List<OpenPost> posts = cluster.posts;

    @BeforeEach
    void addParticipants() {
        IntStream.rangeClosed(1, 300).forEach(cluster::addPushParticipant);
    }

    @Test
    void mergesTheLinesOfASiteAndReturnsEachVerdictToItsOwner() {
        Batch first = cluster.sendRequest(0, BANK);
        Batch second = cluster.sendRequest(5, BANK);
        cluster.runFor(20);

        assertThat(posts).hasSize(1);
        assertThat(NodeIds.getSite(posts.getFirst().node())).isZero();
        assertThat(posts.getFirst().listLines())
                .containsExactly("{\"number\":1,\"epoch\":1}", "{\"number\":2,\"epoch\":1}");
        posts.getFirst().callback().accept(RelayCluster.createApproval(second));
        cluster.runFor(5);
        assertThat(first.events).containsExactly("unanswered");
        assertThat(second.events).containsExactly("verdict");
    }

    @Test
    void delaysANoticeUntilARequestFollowsOrFor100Milliseconds() {
        cluster.addNotice(0, BANK);
        cluster.addNotice(0, BANK + 1);
        cluster.runFor(50);
        assertThat(posts).isEmpty();

        cluster.sendRequest(0, BANK);
        cluster.runFor(10);
        assertThat(posts).map(post -> post.listLines().size()).containsExactly(2);
        cluster.runFor(50);
        assertThat(posts).map(post -> post.listLines().size()).containsExactly(2, 1);
    }

    @Test
    void spreadsTheParticipantsOverTheNodesOfTheSite() {
        IntStream.rangeClosed(1, 30).forEach(bank -> cluster.sendRequest(0, bank));
        cluster.runFor(500);

        assertThat(posts).hasSize(30).map(OpenPost::node).containsOnly(0, 5, 10);
    }

    @Test
    void neverMergesThePartsOfRefusedPostsOrInheritedNoticesWithNewLines() {
        List.of(
                        MergeGroup.NEW,
                        MergeGroup.NONE,
                        MergeGroup.NONE,
                        MergeGroup.INHERITED,
                        MergeGroup.INHERITED,
                        MergeGroup.NEW)
                .forEach(group -> cluster.sendRequest(0, BANK, group, 1));
        cluster.runFor(50);

        assertThat(posts).map(post -> post.listLines().size()).containsExactly(2, 1, 1, 2);
    }

    @Test
    void startsCohortsGraduallyAndBeyondTheLimitOfOtherPostsWithoutDelayingThose() {
        var largeCluster = new RelayCluster(1, new RelayLimits(8_192, POSTS_PER_SECOND, 1 << 20));
        largeCluster.addPushParticipant(BANK);
        IntStream.range(0, 1_100).forEach(_ -> largeCluster.sendRequest(0, BANK, MergeGroup.COHORT, 1));
        largeCluster.runFor(20);
        assertThat(largeCluster.posts).hasSizeBetween(16, 80);

        largeCluster.runFor(400);
        assertThat(largeCluster.posts)
                .hasSize(1_024)
                .allMatch(post -> post.listLines().size() == 1);

        largeCluster.sendRequest(0, BANK);
        largeCluster.runFor(10);
        assertThat(largeCluster.posts).hasSize(1_025);
    }

    @Test
    void leavesConnectionsForNewRequestsBesideCohorts() {
        IntStream.range(0, MAX_OPEN_POSTS).forEach(_ -> cluster.sendRequest(0, BANK, MergeGroup.COHORT, 1));
        cluster.runFor(200);
        int cohortCount = posts.size();

        cluster.sendRequest(0, BANK);
        cluster.runFor(10);

        assertThat(posts).hasSize(cohortCount + 1);
    }

    @Test
    void keepsTheRepeatDelayOfASlowEndpointThatAnswersCohortsAtOnce() {
        cluster.sendRequest(0, BANK);
        cluster.runFor(1_500);
        posts.removeFirst().end(Post.Status.ANSWERED);
        IntStream.range(0, 40).forEach(_ -> cluster.sendRequest(0, BANK, MergeGroup.COHORT, 1));
        cluster.runFor(50);
        posts.forEach(post -> post.end(Post.Status.ANSWERED));

        Batch request = cluster.sendRequest(0, BANK);
        cluster.runFor(2_000);

        assertThat(request.events).isEmpty();
    }

    @Test
    void postsRecallNoticesApartAndHasARefusedOneRepeated() {
        List<Batch> merged = List.of(
                cluster.addRecallNotice(0, BANK, MergeGroup.NEW), cluster.addRecallNotice(5, BANK, MergeGroup.NEW));
        Batch request = cluster.sendRequest(0, BANK);
        Batch single = cluster.addRecallNotice(0, BANK, MergeGroup.NONE);
        cluster.runFor(150);
        assertThat(posts).map(post -> post.listLines().size()).containsExactlyInAnyOrder(1, 1, 2);

        posts.forEach(post -> post.end(Post.Status.REFUSED));
        cluster.runFor(5);

        assertThat(merged).flatMap(batch -> batch.events).containsExactly("REFUSED_MERGED", "REFUSED_MERGED");
        assertThat(request.events).containsExactly("REFUSED");
        assertThat(single.events).containsExactly("REFUSED");
    }

    @Test
    void repeatsNoPostWhileTheEndpointAnswersEarlierOnesButOneSecondAfterItStops() {
        List<Batch> batches = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            batches.add(cluster.sendRequest(0, BANK));
            cluster.runFor(20);
        }
        for (int index = 0; index < 7; index++) {
            cluster.runFor(500);
            posts.get(index).end(Post.Status.ANSWERED);
        }
        cluster.runFor(900);
        assertThat(batches).flatMap(batch -> batch.events).hasSize(7).containsOnly("unanswered");

        cluster.runFor(210);

        assertThat(batches.getLast().events).containsExactly("overdue");
    }

    @Test
    void repeatsAPostWhileTheEndpointAnswersLaterOnes() {
        Batch unanswered = cluster.sendRequest(0, BANK);
        for (int index = 0; index < 11; index++) {
            cluster.runFor(50);
            cluster.sendRequest(0, BANK);
            cluster.runFor(55);
            posts.getLast().end(Post.Status.ANSWERED);
        }

        assertThat(unanswered.events).containsExactly("overdue");
    }

    @Test
    void declinesForAnOfflineEndpointWithAWriteOfTheActiveLevelAndCountsIt() {
        cluster.unreachableSites.addAll(List.of(0, 1, 2, 3, 4));
        var request = cluster.sendRequest(0, BANK).task;
        cluster.runFor(8_000);
        RelayCluster.Node node = cluster.nodes.getFirst();

        assertThat(node.client.findOfflineAnswer(request, 7, FeatureLevel.LEVEL_5))
                .isEqualTo(new SubmitVerdict(request.id(), request.role(), false, 7, "AB08"));
        assertThat(node.client.findOfflineAnswer(request, 7, FeatureLevel.LEVEL_6))
                .isEqualTo(new DeclineOfflinePayee(request.id(), 7));
        assertThat(node.relay.getStatistics().getCounters(BANK).getOfflineDeclineCount())
                .isEqualTo(2);
    }

    @Test
    void neverMergesTwoEpochsOfAShard() {
        cluster.sendRequest(0, BANK, MergeGroup.NEW, 1);
        cluster.sendRequest(5, BANK, MergeGroup.NEW, 2);
        cluster.runFor(50);

        assertThat(posts).map(post -> post.listLines().size()).containsExactly(1, 1);
    }

    @Test
    void tellsAnOwnerWhetherItsRefusedBatchWasAlone() {
        List<Batch> merged = List.of(cluster.sendRequest(0, BANK), cluster.sendRequest(5, BANK));
        Batch alone = cluster.sendRequest(0, BANK, MergeGroup.NONE, 1);
        cluster.runFor(20);
        posts.forEach(post -> post.end(Post.Status.REFUSED));
        cluster.runFor(5);

        assertThat(merged).flatMap(batch -> batch.events).containsExactly("REFUSED_MERGED", "REFUSED_MERGED");
        assertThat(alone.events).containsExactly("REFUSED");
    }

    @Test
    void reportsAPostAsOverdueAfterTwiceTheUsualTimeAndKeepsItOpen() {
        Batch first = cluster.sendRequest(0, BANK);
        cluster.runFor(1_200);
        posts.getLast().callback().accept(RelayCluster.createApproval(first));
        cluster.runFor(5);
        assertThat(first.events).containsExactly("overdue", "verdict");

        Batch second = cluster.sendRequest(0, BANK);
        cluster.runFor(2_300);
        assertThat(second.events).isEmpty();
        cluster.runFor(7_000);
        assertThat(second.events).containsExactly("overdue");
    }

    @Test
    void ignoresTheAnswerTimesOfNoticesWhenItJudgesARequest() {
        Batch first = cluster.sendRequest(0, BANK);
        cluster.runFor(900);
        posts.getLast().callback().accept(RelayCluster.createApproval(first));
        for (int count = 0; count < 40; count++) {
            cluster.addNotice(0, BANK);
            cluster.runFor(110);
            posts.getLast().end(Post.Status.ANSWERED);
        }

        Batch second = cluster.sendRequest(0, BANK);
        cluster.runFor(1_500);

        assertThat(second.events).isEmpty();
    }

    @Test
    void failsABatchWhoseResultIsLostAlthoughAnotherOfItsFrameStaysOpen() {
        List<Batch> batches = IntStream.rangeClosed(1, 30)
                .mapToObj(bank -> cluster.addRequest(0, bank, MergeGroup.NEW, 1))
                .toList();
        cluster.runFor(500);
        cluster.dropsResults = true;
        posts.getFirst().end(Post.Status.ANSWERED);
        cluster.runFor(5);
        cluster.dropsResults = false;
        cluster.runFor(1_200);

        assertThat(batches.get(posts.getFirst().post().participant().id() - 1).events)
                .containsExactly("UNAVAILABLE");
    }

    @Test
    void usesAnotherRelayAfterOneSecondWithoutTheFirst() {
        int relay = findRelay();
        int owner = relay == 0 ? 5 : 0;
        cluster.isolateNodes(Set.of(relay));

        Batch lost = cluster.sendRequest(owner, BANK);
        cluster.runFor(1_200);
        assertThat(lost.events).containsExactly("UNAVAILABLE");
        cluster.sendRequest(owner, BANK);
        cluster.runFor(20);

        assertThat(posts).hasSize(2);
        assertThat(posts.getLast().node()).isNotEqualTo(relay);
    }

    @Test
    void usesTheNearestOtherSiteWhileNoNodeOfItsOwnIsHealthy() {
        List.of(0, 5, 10).forEach(node -> cluster.nodes.get(node).isHealthy = false);
        cluster.runFor(300);

        assertThat(NodeIds.getSite(findRelay())).isEqualTo(1);
    }

    @Test
    void dropsLinesThatWaitedInTheSocketOfAPausedRelay() {
        int relay = findRelay();
        cluster.nodes.get(relay).isPaused = true;
        cluster.sendRequest(relay == 0 ? 5 : 0, BANK);
        cluster.runFor(1_000);
        cluster.nodes.get(relay).isPaused = false;
        cluster.runFor(1_000);

        assertThat(posts).hasSize(1);
    }

    @Test
    void dropsLinesForTheProcessBeforeAReboot() {
        RelayCluster.Node relay = cluster.nodes.get(findRelay());
        relay.isPaused = true;
        cluster.sendRequest(relay.id == 0 ? 5 : 0, BANK);
        cluster.runFor(4_000);
        relay.reboot();
        relay.isPaused = false;
        cluster.runFor(1_000);

        assertThat(posts).hasSize(1);
    }

    @Test
    void leavesAPostOneSecondToConnect() {
        RelayCluster.Node relay = cluster.nodes.get(findRelay());
        relay.isPaused = true;
        cluster.sendRequest(relay.id == 0 ? 5 : 0, BANK);
        cluster.runFor(950);
        relay.isPaused = false;
        cluster.runFor(1);

        assertThat(posts).hasSize(2);
        assertThat(posts.getLast().post().writeDeadlineNanos() - relay.getNanoTime())
                .isBetween(1_000_000_000L, 1_050_000_000L);
    }

    @Test
    void waitsForTheSettingsOfTheOwner() {
        RelayCluster.Node relay = cluster.nodes.get(findRelay());
        var oldSettings = relay.settings;
        cluster.addPushParticipant(BANK);
        var newSettings = relay.settings;
        relay.settings = oldSettings;

        cluster.sendRequest(relay.id == 0 ? 5 : 0, BANK);
        cluster.runFor(500);
        assertThat(posts).hasSize(1);
        relay.settings = newSettings;
        cluster.runFor(20);
        assertThat(posts).hasSize(2);
    }

    @Test
    void avoidsARelayWhoseSettingsStayBehind() {
        RelayCluster.Node relay = cluster.nodes.get(findRelay());
        var oldSettings = relay.settings;
        cluster.addPushParticipant(BANK);
        relay.settings = oldSettings;
        cluster.runFor(1_200);

        cluster.sendRequest(relay.id == 0 ? 5 : 0, BANK);
        cluster.runFor(20);

        assertThat(posts).hasSize(2);
        assertThat(posts.getLast().node()).isNotEqualTo(relay.id);
    }

    @Test
    void reachesAnEndpointThroughAnotherSiteAndDoesNotCountItAsOffline() {
        cluster.unreachableSites.addAll(List.of(0, 1, 2, 4));
        cluster.sendRequest(0, BANK);
        cluster.runFor(8_000);

        assertThat(cluster.isOffline(0, BANK)).isFalse();
        assertThat(NodeIds.getSite(findRelay())).isEqualTo(3);
    }

    @Test
    void countsAnEndpointAsOfflineFromFiveSecondsAfterItsFirstFailureUntilAProbeConnects() {
        cluster.unreachableSites.addAll(List.of(0, 1, 2, 3, 4));
        cluster.sendRequest(0, BANK);
        cluster.runFor(5_000);
        assertThat(cluster.isOffline(7, BANK)).isFalse();
        cluster.runFor(800);
        assertThat(cluster.nodes)
                .allMatch(node -> cluster.isOffline(node.id, BANK) && !cluster.isOffline(node.id, BANK + 1));

        cluster.unreachableSites.clear();
        cluster.runFor(1_300);
        assertThat(cluster.nodes).noneMatch(node -> cluster.isOffline(node.id, BANK));
    }

    @Test
    void boundsTheOpenPostsOfASilentEndpoint() {
        for (int round = 0; round < 1_000; round++) {
            cluster.sendRequest(0, BANK, MergeGroup.NONE, 1);
            cluster.runFor(1);
        }

        assertThat(posts).hasSize(128);
    }

    @Test
    void keepsConnectionsForAWorkingEndpointBesideManySilentOnes() {
        for (int round = 0; round < 50; round++) {
            IntStream.rangeClosed(2, 300).forEach(bank -> cluster.sendRequest(0, bank));
            cluster.runFor(100);
        }
        int relay = findRelay();

        assertThat(posts.getLast().post().participant().id()).isEqualTo(BANK);
        assertThat(posts).filteredOn(post -> post.node() == relay).hasSizeBetween(MAX_OPEN_POSTS / 2, MAX_OPEN_POSTS);
    }

    @Test
    void mergesLongerToStayAtItsRateOfPosts() {
        List<Batch> batches = new ArrayList<>();
        int postCount = 0;
        for (int round = 0; round < 500; round++) {
            IntStream.rangeClosed(1, 60).forEach(bank -> batches.add(cluster.sendRequest(0, bank)));
            cluster.runFor(10);
            posts.forEach(post -> post.end(Post.Status.ANSWERED));
            postCount += posts.size();
            posts.clear();
        }

        assertThat(postCount).as("posts of three relays in 5 s").isLessThan(3 * 5 * POSTS_PER_SECOND + 60);
        assertThat(batches.subList(0, 60 * 480)).allMatch(batch -> batch.events.equals(List.of("unanswered")));
    }

    /** Sends a request from the first node, and returns the node that posts it. */
    private int findRelay() {
        int postCount = posts.size();
        cluster.sendRequest(0, BANK);
        cluster.runFor(50);
        assertThat(posts).hasSizeGreaterThan(postCount);
        return posts.getLast().node();
    }
}
