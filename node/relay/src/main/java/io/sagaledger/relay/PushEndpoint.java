package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.EndpointBatch.MergeGroup;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A relay's waiting posts for one endpoint, and what the earlier ones have shown of it. */
final class PushEndpoint {
    private static final long MIN_INTERVAL_NANOS = 10_000_000;

    /** An endpoint that answers after 1.5 s thus has 70 posts open, and a line waits for at most 21 ms. */
    private static final long INTERVAL_PER_OPEN_POST_NANOS = 160_000;

    /** Replaces the former while the endpoint is stalled, so that a silent one has about 100 posts open. */
    private static final long STALLED_INTERVAL_PER_OPEN_POST_NANOS = 2_000_000;

    private static final long MIN_BACKOFF_NANOS = 50_000_000;

    /** Shorter than a line may wait. The owners back off further. */
    private static final long MAX_BACKOFF_NANOS = 500_000_000;

    /** An endpoint that works off its posts in order may still answer those that start this close together in any order. */
    private static final long MAX_REORDERING_NANOS = 250_000_000;

    private static final long NEVER = Long.MIN_VALUE;

    final EndpointId id;
    final AnswerTimes answerTimes = new AnswerTimes();
    final ArrayDeque<MergedPost> waitingPosts = new ArrayDeque<>(2);
    long waitingBytes;
    int openCount;

    /** The part of {@code openCount} with {@link MergeGroup#COHORT}. */
    int openCohortCount;

    /** Whether a post has been overdue since the last answer. */
    boolean isStalled;

    boolean isProbing;
    long nextProbeNanos = NEVER;

    /** Notices of recalls have their own posts, because an endpoint that predates them may refuse every post with one. */
    private final @Nullable MergedPost[] mergeTargets = new MergedPost[2 * MergeGroup.values().length];

    private long lastStartNanos = NEVER;
    private long lastAnswerNanos = NEVER;

    /** The latest start of an answered post. */
    private long maxAnsweredStartNanos = NEVER;

    private long backoffNanos;
    private long backoffStartNanos = NEVER;
    private long unreachableSinceNanos = NEVER;

    PushEndpoint(EndpointId id) {
        this.id = id;
    }

    /** Returns the bytes by which the waiting posts have grown. */
    int addBatch(RelayedBatch batch, ByteReader text) {
        int targetIndex = getTargetIndex(batch);
        MergedPost post = mergeTargets[targetIndex];
        if (post != null && !post.hasRoom(batch, text.getRemaining())) {
            post.isSealed = true;
        }
        if (post == null || post.isSealed) {
            post = new MergedPost(this, batch.mergeGroup, 2 * text.getRemaining());
            mergeTargets[targetIndex] = post;
            waitingPosts.add(post);
        }
        int previousBytes = post.getBodyBytes();
        post.addBatch(batch, text);
        waitingBytes += post.getBodyBytes() - previousBytes;
        return post.getBodyBytes() - previousBytes;
    }

    /** Follows the removal of {@code post} from {@code waitingPosts}. */
    @SuppressWarnings("ReferenceEquality")
    void forgetWaitingPost(MergedPost post) {
        waitingBytes -= post.getBodyBytes();
        int targetIndex = getTargetIndex(post.batches.getFirst());
        if (mergeTargets[targetIndex] == post) {
            mergeTargets[targetIndex] = null;
        }
    }

    private static int getTargetIndex(RelayedBatch batch) {
        return 2 * batch.mergeGroup.ordinal() + (batch.hasRecallNotices() ? 1 : 0);
    }

    /** Returns whether a post that could take more lines may start, if such posts must be at least {@code spacingNanos} apart. */
    boolean isMergedPostDue(long nowNanos, long spacingNanos) {
        long nanosPerOpenPost = isStalled ? STALLED_INTERVAL_PER_OPEN_POST_NANOS : INTERVAL_PER_OPEN_POST_NANOS;
        long intervalNanos =
                Math.max(spacingNanos, MIN_INTERVAL_NANOS + (openCount - openCohortCount) * nanosPerOpenPost);
        return nowNanos >= lastStartNanos + intervalNanos && nowNanos >= backoffStartNanos + backoffNanos;
    }

    void recordStart(MergedPost post) {
        openCount++;
        openCohortCount += post.isCohort ? 1 : 0;
        lastStartNanos = post.isSealed ? lastStartNanos : post.startNanos;
    }

    void recordEnd(MergedPost post, Post.Status status, long nowNanos) {
        openCount--;
        openCohortCount -= post.isCohort ? 1 : 0;
        if (status == Post.Status.UNREACHABLE) {
            unreachableSinceNanos = isUnreachable() ? unreachableSinceNanos : nowNanos;
        } else if (status == Post.Status.ANSWERED || post.startNanos >= unreachableSinceNanos) {
            recordReachable();
        }
        if (status == Post.Status.ANSWERED) {
            backoffNanos = 0;
            if (!post.batches.isEmpty()) {
                isStalled = false;
                lastAnswerNanos = nowNanos;
                maxAnsweredStartNanos = Math.max(maxAnsweredStartNanos, post.startNanos);
            }
            // Many endpoints answer notices and repeated requests at once, however long they take to decide.
            if (post.hasRequests() && !post.isCohort) {
                answerTimes.recordDuration(nowNanos - post.startNanos);
            }
        } else if (status != Post.Status.REFUSED && post.startNanos > backoffStartNanos) {
            // Concurrent posts that fail together count as one failure.
            backoffStartNanos = nowNanos;
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
    }

    /** Returns whether the endpoint is answering the posts before {@code post}. A repetition would then only put it further behind. */
    boolean isAdvancingToward(MergedPost post, long nowNanos) {
        return lastAnswerNanos > nowNanos - Relay.REPEAT_DELAY_NANOS
                && maxAnsweredStartNanos < post.startNanos + MAX_REORDERING_NANOS;
    }

    void recordReachable() {
        unreachableSinceNanos = NEVER;
    }

    boolean isUnreachable() {
        return unreachableSinceNanos != NEVER;
    }

    boolean wasUnreachableAt(long timeNanos) {
        return isUnreachable() && unreachableSinceNanos <= timeNanos;
    }

    long getRepeatDelayNanos() {
        return Math.max(Relay.REPEAT_DELAY_NANOS, 2 * answerTimes.getPercentileNanos());
    }
}
