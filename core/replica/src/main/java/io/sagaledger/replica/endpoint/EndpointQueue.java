package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Batches and retries one worker's calls to one endpoint. While the endpoint works, new calls leave at once, because a relay merges them
 * with those of other workers and paces the posts. Repetitions, and all calls to a failing endpoint, are paced here. Notices that
 * cannot leave move to a {@link NoticeBacklog}, so that they neither fill the heap nor delay requests.
 */
final class EndpointQueue {
    private static final long POST_INTERVAL_NANOS = 10_000_000;

    /** A post costs both sides as much CPU as dozens of its lines, so a short queue waits longer after the previous post. */
    private static final long SMALL_POST_DELAY_NANOS = 40_000_000;

    private static final int MAX_SMALL_POST_CALLS = 64;
    private static final int MAX_NEW_CALLS_PER_POST = 1024;

    /** A post stays below 1 MiB, which is the default limit of common servers. */
    private static final int MAX_POST_BYTES = 960 << 10;

    /** Beyond this many calls in unpaced batches, new calls are paced too. */
    private static final int MAX_UNPACED_CALLS = 65_536;

    private static final int MAX_RECENT_POSTS = 32;
    private static final int MAX_OPEN_POSTS = 2 * MAX_RECENT_POSTS;
    private static final long MIN_BACKOFF_NANOS = 50_000_000;
    private static final long MAX_BACKOFF_NANOS = 2_000_000_000;
    /** The failures may be those of other calls, so a call's own backoff starts here and doubles with each of its failures. */
    private static final long INITIAL_CALL_BACKOFF_NANOS = 125_000_000;

    /** Calls without a verdict return with the same failure count, so at this interval a working endpoint gets those of another count. */
    private static final long ROUND_ROBIN_INTERVAL_NANOS = 250_000_000;

    /** Enough to isolate several refused calls of a full post. An outage costs twice as many posts before the backoff starts. */
    private static final int MAX_SPLITS_WITHOUT_SUCCESS = 32;

    /** Each step takes seconds if the endpoint refuses slowly, so halving would outlast the deadlines. */
    private static final int OVERDUE_POST_PART_COUNT = 16;

    private static final int MIN_PURGE_SIZE = 64;
    private static final long UNKNOWN_NANOS = -1;

    /** An endpoint that takes this long decides while the post is open. */
    private static final long SLOW_RESPONSE_NANOS = 500_000_000;

    /** Beyond this many open posts of repeated requests, each has a range of deadlines. */
    private static final int MAX_EXACT_COHORTS = 512;

    private static final long WIDE_COHORT_MILLIS = 64;

    /** The requests of one log entry have equal keys, and were first sent in one post. */
    private record CohortKey(CallOwner owner, long deadlineRange) {}

    private enum PostKind {
        UNPACED,
        /** Repeated requests with similar deadlines. They are unpaced too. */
        COHORT,
        /** Notices of a page of the backlog, which paces them itself. */
        BACKLOG,
        PACED,
        /** A part of a refused post. */
        PART;

        boolean isPaced() {
            return this == PACED || this == PART;
        }
    }

    private final class Post implements EndpointBatch {
        final List<ScheduledCall> calls;
        final long startNanos = context.getNowNanos();
        final PostKind kind;
        boolean isOverdue;

        Post(List<ScheduledCall> calls, PostKind kind) {
            this.calls = calls;
            this.kind = kind;
        }

        @Override
        public MachineSettings getSettings() {
            return calls.getFirst().owner().getSettings();
        }

        @Override
        public MergeGroup getMergeGroup() {
            if (calls.getFirst().failureCount() == 0) {
                return kind == PostKind.COHORT ? MergeGroup.COHORT : MergeGroup.NEW;
            }
            return calls.stream().anyMatch(ScheduledCall::wasRefused) ? MergeGroup.NONE : MergeGroup.INHERITED;
        }

        @Override
        public int getCallCount() {
            return calls.size();
        }

        @Override
        public EndpointCall getCall(int index) {
            return calls.get(index).call();
        }

        @Override
        public long getEpoch(int index) {
            return calls.get(index).owner().getEpoch();
        }

        @Override
        public void onOverdue() {
            repeatOverdueCalls(this);
            scheduleFlush();
        }

        @Override
        public void onResponse(IntFunction<Outcome> outcomes) {
            recordResponse(this, outcomes);
            scheduleFlush();
        }

        @Override
        public void onFailure(Failure failure) {
            recordFailure(this, failure);
            scheduleFlush();
        }
    }

    // The state of EndpointScheduler.
    boolean isReady;
    boolean isResuming;
    long timerNanos = Long.MAX_VALUE;

    private final HostContext context;
    private final EndpointScheduler scheduler;
    private ArrayDeque<ScheduledCall> newCalls = new ArrayDeque<>(2);
    private final ResumedCalls resumedCalls = new ResumedCalls();
    private final NoticeBacklog backlog = new NoticeBacklog();
    /** The parts of failed posts, which are posted without a delay unless {@code pacesSplitPosts} is set. */
    private final ArrayDeque<List<ScheduledCall>> splitPosts = new ArrayDeque<>(0);

    private int splitsSinceSuccess;
    /** Whether the endpoint has had no capacity for one of {@code splitPosts}. They are then paced like other posts, and precede them. */
    private boolean pacesSplitPosts;

    /** The open posts that are not overdue. This and the next count no unpaced batch. */
    private int recentPostCount;

    private int openPostCount;
    private int unpacedCallCount;
    private int openCohortCount;
    private long nextPostNanos = Long.MIN_VALUE;
    /** 0 after a success. */
    private long backoffNanos;

    private long lastFailureNanos = Long.MIN_VALUE;
    private EndpointBatch.Failure lastFailure = EndpointBatch.Failure.REFUSED;
    private long nextRoundRobinNanos = Long.MIN_VALUE;
    private int purgeSize = MIN_PURGE_SIZE;
    /**
     * An endpoint may refuse every post that has a certain call. Calls that have failed are therefore posted apart from new
     * ones, and in numbers that halve with each failure, until that call delays no other.
     */
    private int resumedCallLimit = Integer.MAX_VALUE;

    /** Likewise for suspect calls. The success of other calls must not raise it, or a suspect that has recovered is never posted alone. */
    private int suspectCallLimit = 1;

    private boolean lastPostHadNewCalls;

    /** Of the last post with new requests, or {@link #UNKNOWN_NANOS}. */
    private long responseNanos = UNKNOWN_NANOS;

    private boolean hasInheritedCalls;

    EndpointQueue(HostContext context, EndpointScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
    }

    void addNewCall(ScheduledCall call) {
        newCalls.add(call);
    }

    void addResumedCall(ScheduledCall call) {
        hasInheritedCalls = true;
        resumedCalls.add(call);
    }

    void addResumedNotice(CallOwner owner, long noticeId) {
        backlog.addNotice(owner, noticeId);
    }

    boolean hasResumedCalls() {
        return !resumedCalls.isEmpty();
    }

    boolean isIdle() {
        return !hasUnsentCalls() && openPostCount == 0 && unpacedCallCount == 0;
    }

    private boolean hasUnsentCalls() {
        return getQueuedCount() > 0 || !splitPosts.isEmpty() || !backlog.isEmpty();
    }

    private void scheduleFlush() {
        if (hasUnsentCalls()) {
            scheduler.scheduleQueue(this);
        }
    }

    /** Sends the batches that are due, and returns when to call again unless an open one ends first. */
    long flushCalls(int maxResumedCalls) {
        resumedCalls.removeEmptyQueues();
        sendUnpacedCalls();
        purgeQueues(maxResumedCalls);
        long dueNanos = postPacedCalls(maxResumedCalls);
        postBacklogPage();
        return Math.min(dueNanos, getBacklogDueNanos());
    }

    /** Behind a dead endpoint, the queues stay within twice the number of pending requests and {@code maxRefusedNotices}. */
    private void purgeQueues(int maxRefusedNotices) {
        if (getQueuedCount() > purgeSize) {
            int[] refusedCount = {0};
            Predicate<ScheduledCall> tryEvictCall = call -> {
                if (call.isObsolete()) {
                    return true;
                }
                // The backlog forgets a notice's failures, so the search for a refused one would start again.
                if (!call.call().isNotice() || (call.wasRefused() && refusedCount[0]++ < maxRefusedNotices)) {
                    return false;
                }
                backlog.addNotice(call.owner(), call.call().getNoticeId());
                return true;
            };
            newCalls =
                    newCalls.stream().filter(tryEvictCall.negate()).collect(Collectors.toCollection(ArrayDeque::new));
            resumedCalls.removeCalls(tryEvictCall);
            purgeSize = Integer.MAX_VALUE;
        }
        purgeSize = Math.clamp(2L * getQueuedCount(), MIN_PURGE_SIZE, purgeSize);
    }

    private void postBacklogPage() {
        if (context.getNowNanos() < getBacklogDueNanos()) {
            return;
        }
        ArrayDeque<ScheduledCall> page = backlog.takePage(context.getNowNanos());
        List<List<ScheduledCall>> batches = new ArrayList<>();
        while (!page.isEmpty()) {
            batches.add(new ArrayList<>());
            takeCalls(page, MAX_NEW_CALLS_PER_POST, MAX_POST_BYTES, batches.getLast());
        }
        // A batch can end before postCalls returns.
        backlog.openPosts(batches.size());
        batches.forEach(calls -> postCalls(calls, PostKind.BACKLOG));
    }

    /** An endpoint that limits its rate of posts must spend it on requests first. */
    private long getBacklogDueNanos() {
        return backoffNanos > 0 && lastFailure == EndpointBatch.Failure.UNAVAILABLE
                ? Math.max(backlog.getDueNanos(), getPostDueNanos())
                : backlog.getDueNanos();
    }

    private long postPacedCalls(int maxResumedCalls) {
        postSplitCalls();
        if (pacesSplitPosts) {
            return isWindowFull() ? Long.MAX_VALUE : getPostDueNanos();
        }
        if (getQueuedCount() == 0 || isWindowFull()) {
            return Long.MAX_VALUE;
        }
        if (context.getNowNanos() >= getPostDueNanos()) {
            nextPostNanos = context.getNowNanos() + POST_INTERVAL_NANOS;
            List<ScheduledCall> calls = new ArrayList<>();
            int resumedBytes =
                    !lastPostHadNewCalls && !newCalls.isEmpty() ? 0 : takeResumedCalls(maxResumedCalls, calls);
            lastPostHadNewCalls = calls.isEmpty() || calls.getFirst().failureCount() == 0;
            if (lastPostHadNewCalls) {
                takeCalls(newCalls, MAX_NEW_CALLS_PER_POST, MAX_POST_BYTES - resumedBytes, calls);
            }
            if (mayRespondSlowly()
                    && backoffNanos == 0
                    && unpacedCallCount < MAX_UNPACED_CALLS
                    && calls.stream().allMatch(ScheduledCall::isLostRequest)) {
                postCohorts(calls);
            } else if (!calls.isEmpty()) {
                postCalls(calls, PostKind.PACED);
            }
        }
        return getQueuedCount() > 0 || !splitPosts.isEmpty() ? getPostDueNanos() : Long.MAX_VALUE;
    }

    /** A node that has just returned takes its shards back before it has any response. */
    private boolean mayRespondSlowly() {
        return responseNanos == UNKNOWN_NANOS ? hasInheritedCalls : responseNanos >= SLOW_RESPONSE_NANOS;
    }

    /**
     * A response waits for the last decision of its post. The endpoint has probably been deciding these requests since they were first
     * sent, so they must not wait for those of another earlier post.
     */
    private void postCohorts(List<ScheduledCall> calls) {
        Collection<List<ScheduledCall>> cohorts = groupByDeadline(calls, 1);
        if (openCohortCount + cohorts.size() > MAX_EXACT_COHORTS) {
            cohorts = groupByDeadline(calls, WIDE_COHORT_MILLIS);
        }
        cohorts.forEach(cohort -> postCalls(cohort, PostKind.COHORT));
    }

    private static Collection<List<ScheduledCall>> groupByDeadline(List<ScheduledCall> calls, long rangeMillis) {
        return calls.stream()
                .collect(Collectors.groupingBy(
                        call -> new CohortKey(call.owner(), call.call().deadlineMillis() / rangeMillis),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    private void sendUnpacedCalls() {
        while (!newCalls.isEmpty() && backoffNanos == 0 && !pacesSplitPosts && unpacedCallCount < MAX_UNPACED_CALLS) {
            List<ScheduledCall> calls = new ArrayList<>(Math.min(newCalls.size(), MAX_NEW_CALLS_PER_POST));
            takeCalls(newCalls, MAX_NEW_CALLS_PER_POST, MAX_POST_BYTES, calls);
            if (calls.isEmpty()) {
                return;
            }
            postCalls(calls, PostKind.UNPACED);
        }
    }

    private boolean isWindowFull() {
        return recentPostCount >= MAX_RECENT_POSTS || openPostCount >= MAX_OPEN_POSTS;
    }

    private void postSplitCalls() {
        while (!splitPosts.isEmpty()
                && !isWindowFull()
                && (!pacesSplitPosts || context.getNowNanos() >= getPostDueNanos())) {
            ArrayDeque<ScheduledCall> half = new ArrayDeque<>(splitPosts.remove());
            List<ScheduledCall> calls = new ArrayList<>();
            takeCalls(half, half.size(), MAX_POST_BYTES, calls);
            half.forEach(resumedCalls::add);
            if (!calls.isEmpty()) {
                nextPostNanos = pacesSplitPosts ? context.getNowNanos() + POST_INTERVAL_NANOS : nextPostNanos;
                postCalls(calls, PostKind.PART);
            }
        }
        pacesSplitPosts &= !splitPosts.isEmpty();
    }

    /** Repeats the calls of a failed post in smaller posts, unless the endpoint itself seems to fail. */
    private boolean trySplitPost(Post post) {
        boolean overdue = post.isOverdue;
        List<ScheduledCall> calls = post.calls.stream()
                .filter(call -> isNewestCopy(call, overdue))
                .map(call -> call.withDuplicate(false))
                .toList();
        int callCount = calls.size();
        if (callCount <= 1
                || splitsSinceSuccess >= MAX_SPLITS_WITHOUT_SUCCESS
                || splitPosts.size() >= MAX_OPEN_POSTS
                || calls.stream().allMatch(ScheduledCall::isSuspect)) {
            return false;
        }
        int partCount = Math.min(callCount, overdue ? OVERDUE_POST_PART_COUNT : 2);
        splitsSinceSuccess += partCount - 1;
        endPost(post, _ -> true);
        for (int part = 0; part < partCount; part++) {
            splitPosts.add(calls.subList(part * callCount / partCount, (part + 1) * callCount / partCount));
        }
        return true;
    }

    /** Only the newest copy of a call is repeated. */
    private static boolean isNewestCopy(ScheduledCall call, boolean postIsOverdue) {
        return !postIsOverdue || call.duplicate();
    }

    /** An overdue post stays open, because its endpoint may only be slow. */
    private void repeatOverdueCalls(Post post) {
        post.isOverdue = true;
        recentPostCount -= post.kind.isPaced() ? 1 : 0;
        for (ScheduledCall call : post.calls) {
            if (!call.duplicate()) {
                resumedCalls.add(call.withDuplicate(true));
            }
        }
    }

    private long getPostDueNanos() {
        long dueNanos =
                getQueuedCount() > MAX_SMALL_POST_CALLS ? nextPostNanos : nextPostNanos + SMALL_POST_DELAY_NANOS;
        if (backoffNanos == 0) {
            return dueNanos;
        }
        if (lastFailure == EndpointBatch.Failure.UNAVAILABLE) {
            return Math.max(dueNanos, lastFailureNanos + backoffNanos);
        }
        int failureCount = newCalls.isEmpty() ? resumedCalls.getMinFailureCount() : 0;
        return Math.max(
                dueNanos, lastFailureNanos + Math.min(backoffNanos, INITIAL_CALL_BACKOFF_NANOS << failureCount));
    }

    /** Takes calls of one failure count, and returns their bytes. */
    private int takeResumedCalls(int maxCount, List<ScheduledCall> calls) {
        if (backoffNanos == 0 && context.getNowNanos() >= nextRoundRobinNanos) {
            nextRoundRobinNanos = context.getNowNanos() + ROUND_ROBIN_INTERVAL_NANOS;
            int byteCount = takeWithinLimit(resumedCalls.selectRoundRobinQueue(), maxCount, calls);
            if (!calls.isEmpty()) {
                return byteCount;
            }
        }
        for (ArrayDeque<ScheduledCall> queue : resumedCalls.getQueues()) {
            int byteCount = takeWithinLimit(queue, maxCount, calls);
            if (!calls.isEmpty()) {
                return byteCount;
            }
        }
        return 0;
    }

    private int takeWithinLimit(ArrayDeque<ScheduledCall> queue, int maxCount, List<ScheduledCall> calls) {
        int callLimit = !queue.isEmpty() && queue.element().isSuspect() ? suspectCallLimit : resumedCallLimit;
        return takeCalls(queue, Math.min(maxCount, callLimit), MAX_POST_BYTES / 2, calls);
    }

    private int getQueuedCount() {
        return newCalls.size() + resumedCalls.size();
    }

    /** Moves calls from {@code queue} to {@code calls} within both limits, and returns their bytes. */
    private static int takeCalls(
            ArrayDeque<ScheduledCall> queue, int maxCount, int maxBytes, List<ScheduledCall> calls) {
        int byteCount = 0;
        for (int remaining = Math.min(maxCount, queue.size()); remaining > 0; remaining--) {
            ScheduledCall call = queue.remove();
            if (call.isObsolete()) {
                continue;
            }
            if (!call.owner().hasLease()) {
                queue.add(call);
                continue;
            }
            int callBytes = call.call().estimateBytes();
            if (byteCount + callBytes > maxBytes && !calls.isEmpty()) {
                queue.addFirst(call);
                break;
            }
            calls.add(call);
            byteCount += callBytes;
        }
        return byteCount;
    }

    private void postCalls(List<ScheduledCall> calls, PostKind kind) {
        var post = new Post(calls, kind);
        countPost(post, 1);
        scheduler.getSender().sendBatch(post, post.startNanos);
    }

    private void countPost(Post post, int sign) {
        if (!post.kind.isPaced()) {
            unpacedCallCount += sign * post.calls.size();
            openCohortCount += post.kind == PostKind.COHORT ? sign : 0;
        } else {
            openPostCount += sign;
            recentPostCount += post.isOverdue ? 0 : sign;
        }
    }

    /** Repeats the calls for whose index {@code recordAnswer} returns false. */
    private void endPost(Post post, IntPredicate recordAnswer) {
        countPost(post, -1);
        for (int index = 0; index < post.calls.size(); index++) {
            ScheduledCall call = post.calls.get(index);
            if (!recordAnswer.test(index) && isNewestCopy(call, post.isOverdue)) {
                resumedCalls.add(call.withDuplicate(false));
            }
        }
    }

    private void recordResponse(Post post, IntFunction<EndpointBatch.Outcome> outcomes) {
        if (post.kind == PostKind.BACKLOG) {
            backlog.endPost(true, context.getNowNanos());
        } else if (post.kind == PostKind.PART) {
            backlog.endBackoff();
        }
        backoffNanos = 0;
        splitsSinceSuccess = 0;
        if (post.kind != PostKind.COHORT && !post.calls.getFirst().call().isNotice()) {
            responseNanos = context.getNowNanos() - post.startNanos;
        }
        resumedCallLimit =
                resumedCalls.isEmpty() ? Integer.MAX_VALUE : Math.max(resumedCallLimit, 2 * post.calls.size());
        if (post.calls.getFirst().isSuspect()) {
            suspectCallLimit = Math.max(suspectCallLimit, 2 * post.calls.size());
        }
        endPost(post, index -> {
            EndpointBatch.Outcome outcome = outcomes.apply(index);
            // An endpoint that answers without a decision does not keep its posts open.
            if (post.kind == PostKind.COHORT && outcome.answered() && outcome.write() == null) {
                responseNanos = context.getNowNanos() - post.startNanos;
            }
            return post.calls.get(index).recordOutcome(outcome, post.isOverdue);
        });
    }

    private void recordFailure(Post post, EndpointBatch.Failure failure) {
        lastFailure = failure;
        if (post.kind == PostKind.BACKLOG) {
            backlog.endPost(false, context.getNowNanos());
        }
        if (failure == EndpointBatch.Failure.UNAVAILABLE) {
            // Among the other resumed calls, a part would rejoin the refused call from which it was separated.
            boolean keepsPart = post.kind == PostKind.PART && !post.isOverdue;
            endPost(post, index -> keepsPart || tryReturnToBacklog(post, post.calls.get(index)));
            if (keepsPart) {
                splitPosts.addFirst(post.calls);
                pacesSplitPosts = true;
            }
            increaseBackoff(post);
            return;
        }
        boolean hadSuspects = post.calls.getFirst().isSuspect();
        boolean wasAlone = post.calls.size() == 1 && failure == EndpointBatch.Failure.REFUSED;
        post.calls.replaceAll(call -> call.withFailure(wasAlone));
        if (trySplitPost(post)) {
            return;
        }
        endPost(post, _ -> false);
        int callLimit = Math.max(1, post.calls.size() / 2);
        if (hadSuspects) {
            suspectCallLimit = callLimit;
        } else {
            resumedCallLimit = callLimit;
        }
        increaseBackoff(post);
    }

    private boolean tryReturnToBacklog(Post post, ScheduledCall call) {
        boolean returns = post.kind == PostKind.BACKLOG && !post.isOverdue;
        if (returns) {
            backlog.addNotice(call.owner(), call.call().getNoticeId());
        }
        return returns;
    }

    private void increaseBackoff(Post post) {
        // Concurrent posts that fail together count as one failure.
        if (post.startNanos > lastFailureNanos || backoffNanos == 0) {
            lastFailureNanos = context.getNowNanos();
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }
}
