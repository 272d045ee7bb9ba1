package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Batches, paces and retries the calls to one participant's endpoint. */
final class EndpointQueue {
    private static final long POST_INTERVAL_NANOS = 10_000_000;

    /** A post costs both sides as much CPU as dozens of its lines, so a short queue waits longer after the previous post. */
    private static final long SMALL_POST_DELAY_NANOS = 40_000_000;

    private static final int MAX_SMALL_POST_CALLS = 64;
    private static final int MAX_NEW_CALLS_PER_POST = 1024;

    /** With one more call, a post stays below 1 MiB, which is the default limit of common servers. */
    private static final int MAX_POST_BYTES = 960 << 10;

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

    private static final int MIN_PURGE_SIZE = 4096;

    private static final class Post {
        final List<ScheduledCall> calls;
        final long overdueNanos;
        final boolean isPart;

        Post(List<ScheduledCall> calls, long overdueNanos, boolean isPart) {
            this.isPart = isPart;
            this.calls = calls;
            this.overdueNanos = overdueNanos;
        }
    }

    private final HostContext context;
    private final int participantId;
    private final ArrayDeque<ScheduledCall> newCalls = new ArrayDeque<>();
    private final ResumedCalls resumedCalls = new ResumedCalls();
    /** The parts of failed posts, which are posted without a delay unless {@code pacesSplitPosts} is set. */
    private final ArrayDeque<List<ScheduledCall>> splitPosts = new ArrayDeque<>();

    private int splitsSinceSuccess;
    /** Whether the endpoint has had no capacity for one of {@code splitPosts}. They are then paced like other posts, and precede them. */
    private boolean pacesSplitPosts;

    /** The open posts that are not overdue, oldest first. */
    private final ArrayDeque<Post> recentPosts = new ArrayDeque<>();

    private int openPostCount;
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

    EndpointQueue(HostContext context, int participantId) {
        this.context = context;
        this.participantId = participantId;
    }

    void addNewCall(ScheduledCall call) {
        newCalls.add(call);
    }

    void addResumedCall(ScheduledCall call) {
        resumedCalls.add(call);
    }

    boolean hasResumedCalls() {
        return !resumedCalls.isEmpty();
    }

    /** Posts a batch if one is due, and returns when to call again. */
    long flushCalls(int maxResumedCalls) {
        repeatOverdueCalls();
        postSplitCalls();
        if (pacesSplitPosts) {
            return isWindowFull() ? Long.MAX_VALUE : getPostDueNanos();
        }
        // Behind a dead endpoint the queues stay within twice the number of pending calls.
        if (getQueuedCount() > purgeSize) {
            newCalls.removeIf(ScheduledCall::isObsolete);
            resumedCalls.removeObsoleteCalls();
            purgeSize = Math.max(MIN_PURGE_SIZE, 2 * getQueuedCount());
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
            if (!calls.isEmpty()) {
                postCalls(calls, false);
            }
        }
        return getPostDueNanos();
    }

    private boolean isWindowFull() {
        return recentPosts.size() >= MAX_RECENT_POSTS || openPostCount >= MAX_OPEN_POSTS;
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
                postCalls(calls, true);
            }
        }
        pacesSplitPosts &= !splitPosts.isEmpty();
    }

    /** Repeats the calls of a failed post in smaller posts, unless the endpoint itself seems to fail. */
    private boolean trySplitPost(Post post) {
        boolean overdue = !recentPosts.contains(post);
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

    /** An overdue post stays open, because its endpoint may only be slow. The worker's ticks make this run often enough. */
    private void repeatOverdueCalls() {
        while (!recentPosts.isEmpty() && context.getNowNanos() >= recentPosts.getFirst().overdueNanos) {
            for (ScheduledCall call : recentPosts.remove().calls) {
                if (!call.duplicate()) {
                    resumedCalls.add(call.withDuplicate(true));
                }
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

    /** Moves calls from {@code queue} to {@code calls} until either limit is reached, and returns their bytes. */
    private static int takeCalls(
            ArrayDeque<ScheduledCall> queue, int maxCount, int maxBytes, List<ScheduledCall> calls) {
        int byteCount = 0;
        for (int remaining = Math.min(maxCount, queue.size()); remaining > 0 && byteCount < maxBytes; remaining--) {
            ScheduledCall call = queue.remove();
            if (call.isObsolete()) {
                continue;
            }
            if (call.owner().hasLease()) {
                calls.add(call);
                byteCount += call.call().estimateBytes();
            } else {
                queue.add(call);
            }
        }
        return byteCount;
    }

    private void postCalls(List<ScheduledCall> calls, boolean isPart) {
        Set<CallOwner> owners = Collections.newSetFromMap(new IdentityHashMap<>());
        List<EndpointBatch.Line> lines = new ArrayList<>(calls.size());
        for (ScheduledCall call : calls) {
            owners.add(call.owner());
            lines.add(call.createLine());
        }
        LongSupplier leaseExpiryNanos = () ->
                owners.stream().mapToLong(CallOwner::getLeaseExpiryNanos).min().orElseThrow();
        openPostCount++;
        MachineSettings settings = calls.getFirst().owner().getSettings();
        var batch = new EndpointBatch(participantId, settings, context.getSite(), leaseExpiryNanos, lines);
        var post = new Post(calls, context.getNowNanos() + EndpointBatch.REPEAT_DELAY_NANOS, isPart);
        recentPosts.add(post);
        context.getEnvironment()
                .postCalls(batch, outcomes -> onResponse(post, outcomes), failure -> onFailure(post, failure));
    }

    private void endPost(Post post, Predicate<ScheduledCall> recordAnswer) {
        openPostCount--;
        boolean overdue = !recentPosts.remove(post);
        for (ScheduledCall call : post.calls) {
            if (!recordAnswer.test(call) && isNewestCopy(call, overdue)) {
                resumedCalls.add(call.withDuplicate(false));
            }
        }
    }

    private void onResponse(Post post, Function<EndpointBatch.Line, EndpointBatch.Outcome> outcomes) {
        backoffNanos = 0;
        splitsSinceSuccess = 0;
        resumedCallLimit =
                resumedCalls.isEmpty() ? Integer.MAX_VALUE : Math.max(resumedCallLimit, 2 * post.calls.size());
        if (post.calls.getFirst().isSuspect()) {
            suspectCallLimit = Math.max(suspectCallLimit, 2 * post.calls.size());
        }
        endPost(post, call -> call.recordOutcome(outcomes.apply(call.createLine())));
    }

    private void onFailure(Post post, EndpointBatch.Failure failure) {
        lastFailure = failure;
        if (failure == EndpointBatch.Failure.UNAVAILABLE) {
            // Among the other resumed calls, a part would rejoin the refused call from which it was separated.
            boolean keepsPart = post.isPart && recentPosts.contains(post);
            endPost(post, _ -> keepsPart);
            if (keepsPart) {
                splitPosts.addFirst(post.calls);
                pacesSplitPosts = true;
            }
            increaseBackoff(post);
            return;
        }
        boolean hadSuspects = post.calls.getFirst().isSuspect();
        post.calls.replaceAll(call -> call.withFailure(post.calls.size() == 1));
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

    private void increaseBackoff(Post post) {
        // Concurrent posts that fail together count as one failure.
        if (post.overdueNanos - EndpointBatch.REPEAT_DELAY_NANOS > lastFailureNanos || backoffNanos == 0) {
            lastFailureNanos = context.getNowNanos();
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }
}
