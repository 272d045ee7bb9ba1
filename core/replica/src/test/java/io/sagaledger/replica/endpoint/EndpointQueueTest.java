package io.sagaledger.replica.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.EndpointSender;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.worker.HostContext;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class EndpointQueueTest {
    private static final int UNANSWERED_NUMBER = Integer.MAX_VALUE;

    private record Call(int participantId, int number, int getEndpointIndex, int estimateBytes)
            implements EndpointCall {
        Call(int participantId, int number) {
            this(participantId, number, 0, 100);
        }

        @Override
        public long deadlineMillis() {
            return number;
        }

        @Override
        public long getNoticeId() {
            return number;
        }

        @Override
        public boolean isNotice() {
            return number < 0;
        }
    }

    /** Each batch is a post of its own, and overdue after 1 s. */
    private final class Post {
        final EndpointBatch batch;
        final EndpointBatch.MergeGroup group;
        final long overdueNanos = nowNanos + 1_000_000_000;

        Post(EndpointBatch batch) {
            this.batch = batch;
            group = batch.getMergeGroup();
        }

        List<EndpointCall> listCalls() {
            return IntStream.range(0, batch.getCallCount())
                    .mapToObj(batch::getCall)
                    .toList();
        }

        void answer(Function<EndpointCall, EndpointBatch.Outcome> outcomes) {
            recentPosts.remove(this);
            batch.onResponse(index -> outcomes.apply(batch.getCall(index)));
        }

        void fail(EndpointBatch.Failure failure) {
            recentPosts.remove(this);
            batch.onFailure(failure);
        }
    }

    private final SequencedSet<Post> recentPosts = new LinkedHashSet<>();
    private final List<Post> posts = new ArrayList<>();
    /** Exceptions to {@link #serveRefusingNegativeNumbers}. */
    private final List<EndpointCall> acceptedCalls = new ArrayList<>();

    private long nowNanos;
    private int writeCount;
    private boolean isPending = true;

    private MachineRequest offlineAnswer;

    private final EndpointSender sender = Stubs.createStub(EndpointSender.class, (method, arguments) -> {
        if (method.equals("sendBatch")) {
            posts.add(new Post((EndpointBatch) arguments[0]));
            recentPosts.add(posts.getLast());
        }
        return method.equals("findOfflineAnswer") ? offlineAnswer : null;
    });

    private final HostEnvironment environment = Stubs.createStub(HostEnvironment.class, (method, _) -> switch (method) {
        case "getNanoTime" -> nowNanos;
        case "getEndpointSender" -> sender;
        default -> null;
    });

    private final CallOwner owner = Stubs.createStub(CallOwner.class, (method, arguments) -> switch (method) {
        case "isActive", "hasLease" -> true;
        case "isPending" -> isPending;
        case "loadNotice" -> new Call(1, (int) (long) arguments[0]);
        case "getFeatureLevel" -> FeatureLevel.LATEST;
        case "getEpoch" -> Long.MAX_VALUE;
        case "addInternalWrite" -> writeCount++;
        case "hashCode" -> 0;
        case "equals" -> true;
        default -> null;
    });
    private final HostContext context =
            new HostContext(Stubs.CONFIG, Topology.createUniform(5, 1, 1), Stubs.PROTOCOL, environment);
    private final EndpointScheduler scheduler = new EndpointScheduler(context);

    @Test
    void repeatsAnOverdueCallOnceAndStillLogsItsLateAnswer() {
        scheduler.addNewCall(owner, new Call(1, 0));
        advanceTime(900);
        assertThat(posts).hasSize(1);

        advanceTime(8_000);
        assertThat(posts).hasSize(2);
        MachineRequest write = Stubs.createStub(MachineRequest.class, (_, _) -> null);
        posts.getFirst().answer(_ -> new EndpointBatch.Outcome(true, write));

        assertThat(writeCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"100, 1, NEW", "900,3,COHORT", "0,3,COHORT"})
    void keepsInheritedRequestsToASlowEndpointApartFromYoungerOnes(
            int responseMillis, int postCount, EndpointBatch.MergeGroup group) {
        if (responseMillis > 0) {
            scheduler.addNewCall(owner, new Call(1, 0));
            advanceTime(responseMillis);
            posts.removeFirst().answer(_ -> new EndpointBatch.Outcome(true, null));
        }

        List<EndpointCall> inherited = List.of(new Call(1, 10), new Call(1, 20), new Call(1, 1_000));
        scheduler.resumeCalls(owner, inherited);
        advanceTime(100);

        assertThat(posts).hasSize(postCount).allMatch(post -> post.group == group);
        assertThat(posts).flatMap(Post::listCalls).isEqualTo(inherited);
    }

    @Test
    void postsInheritedRequestsTogetherOnlyIfTheirDeadlinesAreEqual() {
        scheduler.resumeCalls(owner, List.of(new Call(1, 10), new Call(1, 10), new Call(1, 11)));
        advanceTime(100);

        assertThat(posts).map(post -> post.listCalls().size()).containsExactly(2, 1);
    }

    @Test
    void groupsManyInheritedRequestsByRangesOfDeadlines() {
        scheduler.resumeCalls(
                owner,
                IntStream.range(0, 640)
                        .<EndpointCall>mapToObj(number -> new Call(1, number))
                        .toList());
        advanceTime(100);

        assertThat(posts).hasSize(10).allMatch(post -> post.listCalls().size() == 64);
    }

    @Test
    void postsInheritedRequestsTogetherOnceTheEndpointHasAnsweredOneAsPending() {
        scheduler.resumeCalls(owner, List.of(new Call(1, 0)));
        advanceTime(1);
        posts.removeFirst().answer(_ -> new EndpointBatch.Outcome(true, null));

        scheduler.resumeCalls(owner, List.of(new Call(1, 100), new Call(1, 1_000)));
        advanceTime(100);

        assertThat(posts).map(post -> post.listCalls().size()).containsExactly(2);
    }

    @Test
    void answersOnlyNewCallsToAnOfflineEndpointWithoutSendingThem() {
        offlineAnswer = Stubs.createStub(MachineRequest.class, (_, _) -> null);
        scheduler.addNewCall(owner, new Call(1, 0));
        scheduler.resumeCalls(owner, List.of(new Call(1, 1)));
        advanceTime(100);

        assertThat(writeCount).isEqualTo(1);
        assertThat(posts).flatMap(Post::listCalls).containsExactly(new Call(1, 1));
    }

    @Test
    void needsNoTimerWhileBatchesAreOpenAndSendsNewCallsMeanwhile() {
        for (int round = 0; round < 100; round++) {
            IntStream.range(0, 100).forEach(participant -> scheduler.addNewCall(owner, new Call(participant, 0)));
            advanceTime(5);
        }

        assertThat(posts).hasSize(10_000);
        assertThat(scheduler.flushCalls()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void hasOnlyRefusedCallsPostedAlone() {
        scheduler.resumeNotice(owner, 1, 0, -1);
        scheduler.addNewCall(owner, new Call(1, 0));
        advanceTime(1);
        posts.getFirst().fail(EndpointBatch.Failure.REFUSED_MERGED);
        advanceTime(100);

        assertThat(posts)
                .map(post -> post.group)
                .containsExactly(
                        EndpointBatch.MergeGroup.NEW,
                        EndpointBatch.MergeGroup.INHERITED,
                        EndpointBatch.MergeGroup.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void queuesACallOnceWhenBothOfItsPostsFail(EndpointBatch.Failure failure) {
        scheduler.addNewCall(owner, new Call(1, 0));
        advanceTime(2_000);
        posts.forEach(post -> post.fail(failure));
        advanceTime(500);

        assertThat(posts).hasSize(3).allMatch(post -> post.listCalls().size() == 1);
    }

    @Test
    void keepsPostingWhileAFullWindowIsOverdueButBoundsTheOpenPosts() {
        for (int number = 0; number < 200; number++) {
            scheduler.addNewCall(owner, new Call(1, number));
            advanceTime(50);
        }

        assertThat(posts).as("each new call, and a window of repetitions").hasSize(200 + 64);
    }

    @Test
    void keepsEachPostBelowOneMebibyte() {
        for (int number = 0; number < 200; number++) {
            scheduler.addNewCall(owner, new Call(1, number, 0, 20_000));
            scheduler.resumeCalls(owner, List.of(new Call(1, 200 + number, 0, 20_000)));
        }
        advanceTime(500);

        assertThat(posts)
                .allMatch(post -> post.listCalls().size() * 20_000 < 1 << 20)
                .flatMap(post -> post.listCalls())
                .hasSize(400);
    }

    @Test
    void keepsEachPostBelowOneMebibyteWithCallsOfOverSixtyFourKibibytes() {
        for (int number = 0; number < 30; number++) {
            scheduler.addNewCall(owner, new Call(1, number, 0, 97_000));
        }
        advanceTime(100);

        assertThat(posts)
                .allMatch(post -> post.listCalls().size() * 97_000 < 1 << 20)
                .flatMap(Post::listCalls)
                .hasSize(30);
    }

    @Test
    void logsNoAnswerToACopyOfACallThatHasBeenDecided() {
        scheduler.addNewCall(owner, new Call(1, 0));
        advanceTime(2_000);
        MachineRequest write = Stubs.createStub(MachineRequest.class, (_, _) -> null);
        posts.getLast().answer(_ -> new EndpointBatch.Outcome(true, write));
        isPending = false;

        posts.getFirst().answer(_ -> new EndpointBatch.Outcome(true, write));

        assertThat(writeCount).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void retainsFewCallsOfTheNoticesToAFailingEndpointAndDeliversAllAfterItsReturn(EndpointBatch.Failure failure) {
        List<WeakReference<Call>> references = new ArrayList<>();
        for (int millis = 0; millis < 20_000; millis++) {
            for (int index = 0; index < 5; index++) {
                var notice = new Call(1, -1 - references.size());
                references.add(new WeakReference<>(notice));
                scheduler.addNewCall(owner, notice);
            }
            advanceTime(1);
            posts.forEach(post -> post.fail(failure));
            posts.clear();
        }
        System.gc();
        assertThat(references.stream()
                        .filter(reference -> !reference.refersTo(null))
                        .count())
                .isLessThan(5_000);

        var deliveredNumbers = new HashSet<Integer>();
        for (int millis = 0; millis < 10_000; millis++) {
            advanceTime(1);
            for (Post post : posts) {
                deliveredNumbers.addAll(listNumbers(post));
                post.answer(_ -> new EndpointBatch.Outcome(true, null));
            }
            posts.clear();
        }
        assertThat(deliveredNumbers.size()).isEqualTo(references.size());
    }

    /** The endpoint processes one line per millisecond in the order of arrival, and gets 100 requests per second. */
    @ParameterizedTest
    @CsvSource({"true,0", "false,0", "true,600"})
    void delaysRequestsLittleBehindABacklogOfNoticesAndStillUsesTheEndpointsCapacity(
            boolean isInherited, int roundTripMillis) {
        for (int number = -20_000; number < 0; number++) {
            if (isInherited) {
                scheduler.resumeNotice(owner, 1, 0, number);
            } else {
                scheduler.addNewCall(owner, new Call(1, number));
            }
        }
        for (int millis = 0; millis < 5_000; millis++) {
            advanceTime(1);
            posts.forEach(post -> post.fail(EndpointBatch.Failure.UNAVAILABLE));
            posts.clear();
        }
        var postsByEndMillis = new TreeMap<Integer, Post>();
        var deliveredNotices = new HashSet<Integer>();
        int busyUntilMillis = 0;
        for (int millis = 0; millis < 70_000; millis++) {
            if (millis % 10 == 0) {
                scheduler.addNewCall(owner, new Call(1, millis));
            }
            // An endpoint that makes progress has no overdue post.
            recentPosts.clear();
            advanceTime(1);
            for (Post post : posts) {
                assertThat(busyUntilMillis - millis).as("the queueing delay").isLessThan(1_000);
                busyUntilMillis =
                        Math.max(millis, busyUntilMillis) + post.listCalls().size();
                postsByEndMillis.put(busyUntilMillis + roundTripMillis, post);
            }
            posts.clear();
            Post ended = postsByEndMillis.remove(millis);
            if (ended != null) {
                listNumbers(ended).stream().filter(number -> number < 0).forEach(deliveredNotices::add);
                ended.answer(_ -> new EndpointBatch.Outcome(true, null));
            }
        }

        assertThat(deliveredNotices.size()).isEqualTo(20_000);
    }

    @Test
    void deliversABacklogOfNoticesBesideSomeThatTheEndpointRefuses() {
        for (int number = -3_000; number < 0; number++) {
            scheduler.resumeNotice(owner, 1, 0, number);
            if (number % 100 != 0) {
                acceptedCalls.add(new Call(1, number));
            }
        }

        assertThat(Set.copyOf(serveRefusingNegativeNumbers(60_000))).isEqualTo(Set.copyOf(acceptedCalls));
    }

    @Test
    void pausesNoBacklogForRefusedNoticesWhileTheEndpointTakesTheOthers() {
        for (int number = -10_000; number < 0; number++) {
            scheduler.resumeNotice(owner, 1, 0, number);
            if (number % 100 != 0) {
                acceptedCalls.add(new Call(1, number));
            }
        }

        assertThat(Set.copyOf(serveRefusingNegativeNumbers(10_000))).hasSameSizeAs(acceptedCalls);
    }

    @Test
    void postsToOneEndpointOfAParticipantWhileItsOtherDoesNotAnswer() {
        for (int number = 0; number < 200; number++) {
            scheduler.addNewCall(owner, new Call(1, number, 1, 100));
            advanceTime(50);
        }
        scheduler.addNewCall(owner, new Call(1, 0));
        advanceTime(1);

        assertThat(posts.getLast().listCalls()).containsExactly(new Call(1, 0));
    }

    @Test
    void deliversOtherCallsWhileTheEndpointRefusesEveryPostWithOneCall() {
        List<EndpointCall> otherCalls = new ArrayList<>();
        List<EndpointCall> deliveredCalls = new ArrayList<>();
        scheduler.addNewCall(owner, new Call(1, -1));
        // The first calls share a post with the refused one.
        for (int round = 0; round < 10; round++) {
            for (int index = 0; index < 20; index++) {
                otherCalls.add(new Call(1, otherCalls.size()));
                scheduler.addNewCall(owner, otherCalls.getLast());
            }
            deliveredCalls.addAll(serveRefusingNegativeNumbers(2_000));
        }
        deliveredCalls.addAll(serveRefusingNegativeNumbers(10_000));

        assertThat(deliveredCalls).containsExactlyInAnyOrderElementsOf(otherCalls);
    }

    @Test
    void deliversCallsThatShareAPostWithARefusedOneAheadOfOlderRefusedCalls() {
        for (int number = -1; number >= -20; number--) {
            scheduler.addNewCall(owner, new Call(1, number));
        }
        serveRefusingNegativeNumbers(60_000);

        for (int number = 0; number < 10; number++) {
            scheduler.addNewCall(owner, new Call(1, number));
        }
        scheduler.addNewCall(owner, new Call(1, -21));

        assertThat(serveRefusingNegativeNumbers(5_000)).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"10,250", "1,250", "1,50"})
    void keepsUpWithValidCallsWhileRefusedOnesKeepArriving(int validIntervalMillis, int refusedIntervalMillis) {
        int validCount = 0;
        int deliveredCount = 0;
        for (int millis = 0; millis < 30_000; millis++) {
            if (millis % validIntervalMillis == 0) {
                scheduler.addNewCall(owner, new Call(1, validCount++));
            }
            if (millis % refusedIntervalMillis == 0) {
                scheduler.addNewCall(owner, new Call(1, -1 - millis));
            }
            deliveredCount += serveRefusingNegativeNumbers(1).size();

            assertThat(validCount - deliveredCount)
                    .as("undelivered calls at millis=%d, against the arrivals of 2 s", millis)
                    .isLessThan(2_000 / validIntervalMillis);
        }
    }

    /** The default timeout of a transfer is 10 s. */
    @ParameterizedTest
    @CsvSource({"0,1500,20", "0,5000,20", "1200,1200,20", "0,1500,1"})
    void deliversValidCallsInTimeBesideCallsThatAreRefusedSlowly(
            int answerDelayMillis, int refusalDelayMillis, int intervalMillis) {
        Map<Post, Integer> dueMillisByPost = new LinkedHashMap<>();
        var undeliveredMillis = new TreeSet<Integer>();
        for (int millis = 0; millis < 40_000; millis++) {
            if (millis % intervalMillis == 0) {
                scheduler.addNewCall(owner, new Call(1, millis));
                undeliveredMillis.add(millis);
            }
            if (millis % 6_000 == 0) {
                scheduler.addNewCall(owner, new Call(1, -1 - millis));
            }
            advanceTime(1);
            for (Post post : posts) {
                boolean refused = listNumbers(post).stream().anyMatch(number -> number < 0);
                dueMillisByPost.put(post, millis + (refused ? refusalDelayMillis : answerDelayMillis));
            }
            posts.clear();
            for (Post post : List.copyOf(dueMillisByPost.keySet())) {
                if (!dueMillisByPost.remove(post, millis)) {
                    continue;
                }
                if (listNumbers(post).stream().anyMatch(number -> number < 0)) {
                    post.fail(EndpointBatch.Failure.REFUSED);
                } else {
                    listNumbers(post).forEach(undeliveredMillis::remove);
                    post.answer(_ -> new EndpointBatch.Outcome(true, null));
                }
            }

            assertThat(undeliveredMillis.headSet(millis - 9_000))
                    .as("arrival times of the calls that are undelivered at millis=%d", millis)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"20,1", "50,1", "10,10", "20,5", "4,4"})
    void deliversValidCallsInTimeBesideRefusedOnesToAnEndpointThatLimitsItsRate(int postsPerSecond, int burstCount) {
        assertThat(listLateCalls(postsPerSecond, burstCount)).isEmpty();
    }

    /** The endpoint's rate would suffice for the valid calls, and for one post of each refused call. */
    @Test
    @ExpectedToFail(value = "F13", withExceptions = MultipleFailuresError.class)
    void deliversValidCallsInTimeBesideRefusedOnesToAnEndpointWithAVeryLowRate() {
        List<Integer> lateCalls = listLateCalls(3, 3);

        assertAll(() -> assertThat(lateCalls).isEmpty());
    }

    /** Returns the arrival times of the first valid calls that have waited for 9 s. */
    private List<Integer> listLateCalls(int postsPerSecond, int burstCount) {
        var undeliveredMillis = new TreeSet<Integer>();
        double tokenCount = burstCount;
        for (int millis = 0; millis < 45_000; millis++) {
            if (millis % 40 == 0) {
                scheduler.addNewCall(owner, new Call(1, millis));
                undeliveredMillis.add(millis);
            }
            if (millis % 2_000 == 0) {
                scheduler.addNewCall(owner, new Call(1, -1 - millis));
            }
            advanceTime(1);
            tokenCount = Math.min(burstCount, tokenCount + postsPerSecond / 1_000.0);
            for (Post post : posts) {
                if (tokenCount < 1) {
                    post.fail(EndpointBatch.Failure.UNAVAILABLE);
                    continue;
                }
                tokenCount--;
                if (listNumbers(post).stream().anyMatch(number -> number < 0)) {
                    post.fail(EndpointBatch.Failure.REFUSED);
                } else {
                    listNumbers(post).forEach(undeliveredMillis::remove);
                    post.answer(_ -> new EndpointBatch.Outcome(true, null));
                }
            }
            posts.clear();

            List<Integer> lateCalls = List.copyOf(undeliveredMillis.headSet(millis - 9_000));
            if (!lateCalls.isEmpty()) {
                return lateCalls;
            }
        }
        return List.of();
    }

    private static List<Integer> listNumbers(Post post) {
        return post.listCalls().stream().map(call -> ((Call) call).number()).toList();
    }

    @ParameterizedTest
    @CsvSource({"100,0", "300,0", "1000,0", "100,5000", "300,5000"})
    void keepsUpWithAnEndpointThatLimitsItsRateOfPosts(int minIntervalMillis, int outageMillis) {
        int deliveredCount = 0;
        int lastSuccessMillis = outageMillis - minIntervalMillis;
        for (int millis = 0; millis < 30_000; millis++) {
            if (millis % 2 == 0) {
                scheduler.addNewCall(owner, new Call(1, millis));
            }
            advanceTime(1);
            for (Post post : posts) {
                if (millis - lastSuccessMillis < minIntervalMillis) {
                    post.fail(EndpointBatch.Failure.UNAVAILABLE);
                } else {
                    lastSuccessMillis = millis;
                    deliveredCount += post.listCalls().size();
                    post.answer(_ -> new EndpointBatch.Outcome(true, null));
                }
            }
            posts.clear();
        }

        assertThat(deliveredCount).isGreaterThan(14_000);
    }

    @Test
    void deliversRequestsBesideInheritedNoticesThatTheEndpointRefuses() {
        scheduler.resumeCalls(
                owner,
                IntStream.range(0, 20).mapToObj(number -> new Call(1, number)).toList());
        IntStream.range(-1_980, 0).forEach(number -> scheduler.resumeNotice(owner, 1, 0, number));
        List<EndpointCall> deliveredCalls = new ArrayList<>();
        for (int number = 20; number < 120; number++) {
            scheduler.addNewCall(owner, new Call(1, number));
            deliveredCalls.addAll(serveRefusingNegativeNumbers(10));
        }
        deliveredCalls.addAll(serveRefusingNegativeNumbers(1_000));

        assertThat(deliveredCalls).hasSize(120);
    }

    @Test
    void deliversACallThatHasFailedAsOftenAsTheRefusedOnesWhileNewCallsSucceed() {
        var recoveredCall = new Call(1, -11);
        for (int number = -1; number >= recoveredCall.number(); number--) {
            scheduler.addNewCall(owner, new Call(1, number));
        }
        serveRefusingNegativeNumbers(60_000);
        acceptedCalls.add(recoveredCall);

        List<EndpointCall> deliveredCalls = new ArrayList<>();
        for (int number = 0; number < 500; number++) {
            scheduler.addNewCall(owner, new Call(1, number));
            deliveredCalls.addAll(serveRefusingNegativeNumbers(10));
        }

        assertThat(deliveredCalls).contains(recoveredCall);
    }

    @Test
    void sendsFewPostsToAnEndpointThatHasJustFailed() {
        scheduler.addNewCall(owner, new Call(1, 0));
        serveRefusingNegativeNumbers(100);
        for (int number = -1; number >= -1_000; number--) {
            scheduler.addNewCall(owner, new Call(1, number));
        }

        int postCount = 0;
        for (int millis = 0; millis < 10_000; millis++) {
            advanceTime(1);
            postCount += posts.size();
            posts.forEach(post -> post.fail(EndpointBatch.Failure.REFUSED));
            posts.clear();
        }

        assertThat(postCount).isLessThan(150);
    }

    @Test
    void repeatsAFailedCallWhileAnotherNeverGetsAVerdict() {
        var failedCall = new Call(1, 1);
        scheduler.addNewCall(owner, new Call(1, UNANSWERED_NUMBER));
        serveRefusingNegativeNumbers(200);
        scheduler.addNewCall(owner, failedCall);
        for (int millis = 0; millis < 500; millis++) {
            advanceTime(1);
            for (Post post : posts) {
                if (post.listCalls().stream().anyMatch(call -> call.equals(failedCall))) {
                    post.fail(EndpointBatch.Failure.REFUSED);
                } else {
                    post.answer(_ -> EndpointBatch.Outcome.UNANSWERED);
                }
            }
            posts.clear();
        }

        assertThat(serveRefusingNegativeNumbers(2_000)).contains(failedCall);
    }

    /** Returns the delivered calls. The one with {@link #UNANSWERED_NUMBER} gets no verdict. */
    private List<EndpointCall> serveRefusingNegativeNumbers(int durationMillis) {
        List<EndpointCall> deliveredCalls = new ArrayList<>();
        for (int millis = 0; millis < durationMillis; millis++) {
            advanceTime(1);
            for (Post post : posts) {
                var calls = post.listCalls();
                if (calls.stream().anyMatch(call -> ((Call) call).number() < 0 && !acceptedCalls.contains(call))) {
                    post.fail(EndpointBatch.Failure.REFUSED);
                } else {
                    deliveredCalls.addAll(calls);
                    post.answer(call -> new EndpointBatch.Outcome(((Call) call).number() != UNANSWERED_NUMBER, null));
                }
            }
            posts.clear();
        }
        return deliveredCalls;
    }

    @ParameterizedTest
    @EnumSource
    void deliversABacklogInFullPostsAfterAnOutage(EndpointBatch.Failure failure) {
        for (int number = 0; number < 10_000; number++) {
            scheduler.addNewCall(owner, new Call(1, number));
        }
        int deliveredCount = 0;
        for (int millis = 0; millis < 63_000; millis++) {
            advanceTime(1);
            for (Post post : posts) {
                if (millis < 60_000) {
                    post.fail(failure);
                } else {
                    deliveredCount += post.listCalls().size();
                    post.answer(_ -> new EndpointBatch.Outcome(true, null));
                }
            }
            posts.clear();
        }

        assertThat(deliveredCount).isEqualTo(10_000);
    }

    private void advanceTime(int millis) {
        for (int step = 0; step < millis; step++) {
            nowNanos += 1_000_000;
            context.readClock();
            while (!recentPosts.isEmpty() && recentPosts.getFirst().overdueNanos <= nowNanos) {
                recentPosts.removeFirst().batch.onOverdue();
            }
            scheduler.flushCalls();
        }
    }
}
