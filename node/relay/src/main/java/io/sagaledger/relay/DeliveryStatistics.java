package io.sagaledger.relay;

import io.sagaledger.model.ApprovalRole;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * What one relay has delivered to each participant, which its thread writes, and the failed payments of the node's owners, which the
 * workers write. Any thread may read it.
 */
public final class DeliveryStatistics {
    /** The inclusive upper bounds of the buckets of verdict times. One more bucket has no bound. */
    public static final List<Integer> VERDICT_BOUNDS_MILLIS = List.of(100, 250, 500, 1_000, 1_500, 2_000, 3_000, 5_000);

    /** When the latest answered and failed posts to an endpoint ended, or {@link #NEVER}. */
    public record PostTimes(long answerNanos, long failureNanos) {
        public static final long NEVER = Long.MIN_VALUE;
        public static final PostTimes NONE = new PostTimes(NEVER, NEVER);

        public PostTimes mergeTimes(PostTimes other) {
            return new PostTimes(Math.max(answerNanos, other.answerNanos), Math.max(failureNanos, other.failureNanos));
        }
    }

    /** The totals of one participant. */
    public static final class Counters {
        private static final int POSTS = LineKind.values().length;
        private static final int FAILED_POSTS = POSTS + 1;
        private static final int ANSWER_MICROS = POSTS + 2;
        private static final int VERDICT_MILLIS = POSTS + 3;
        private static final int FIRST_VERDICT_BUCKET = POSTS + 4;

        private final AtomicLongArray values =
                new AtomicLongArray(FIRST_VERDICT_BUCKET + VERDICT_BOUNDS_MILLIS.size() + 1);

        private final LongAdder offlineDeclineCount = new LongAdder();
        private final AtomicLongArray failedPaymentCounts = new AtomicLongArray(LineKind.values().length);
        private final AtomicReferenceArray<PostTimes> postTimesByRole =
                new AtomicReferenceArray<>(ApprovalRole.values().length);

        void recordPost(ApprovalRole role, boolean isAnswered, long nowNanos) {
            PostTimes times = getPostTimes(role);
            postTimesByRole.setRelease(
                    role.ordinal(),
                    isAnswered
                            ? new PostTimes(nowNanos, times.failureNanos())
                            : new PostTimes(times.answerNanos(), nowNanos));
            addValue(POSTS, 1);
            addValue(FAILED_POSTS, isAnswered ? 0 : 1);
        }

        void recordDelivery(RelayedBatch batch, long answerNanos) {
            for (LineKind kind : batch.kinds) {
                addValue(kind.ordinal(), 1);
            }
            for (int millis : batch.verdictMillis) {
                if (millis > 0) {
                    int index = Collections.binarySearch(VERDICT_BOUNDS_MILLIS, millis);
                    addValue(FIRST_VERDICT_BUCKET + (index < 0 ? -index - 1 : index), 1);
                    addValue(VERDICT_MILLIS, millis);
                }
            }
            addValue(ANSWER_MICROS, batch.requests.size() * (answerNanos / 1_000));
        }

        private void addValue(int index, long amount) {
            values.setOpaque(index, values.getPlain(index) + amount);
        }

        /** Returns the payments that this node's owners have declined instead of asking the participant. */
        public long getOfflineDeclineCount() {
            return offlineDeclineCount.sum();
        }

        /** Returns the {@code cancel} notices of {@code kind} that have arisen at this node's owners, delivered or not. */
        public long getFailedPaymentCount(LineKind kind) {
            return failedPaymentCounts.get(kind.ordinal());
        }

        public PostTimes getPostTimes(ApprovalRole role) {
            return Objects.requireNonNullElse(postTimesByRole.get(role.ordinal()), PostTimes.NONE);
        }

        public long getPostCount() {
            return values.get(POSTS);
        }

        public long getFailedPostCount() {
            return values.get(FAILED_POSTS);
        }

        /** Returns the lines of {@code kind} in answered posts, or with an acknowledgement. */
        public long getLineCount(LineKind kind) {
            return values.get(kind.ordinal());
        }

        /** Returns the verdicts on credits in one bucket of {@link #VERDICT_BOUNDS_MILLIS}. Each counts when its notice is delivered. */
        public long getVerdictCount(int bucket) {
            return values.get(FIRST_VERDICT_BUCKET + bucket);
        }

        public long getVerdictCount() {
            return IntStream.rangeClosed(0, VERDICT_BOUNDS_MILLIS.size())
                    .mapToLong(this::getVerdictCount)
                    .sum();
        }

        public double getVerdictSeconds() {
            return values.get(VERDICT_MILLIS) / 1e3;
        }

        /** Returns the sum of the times until the response or the acknowledgement, over the delivered requests. */
        public double getAnswerSeconds() {
            return values.get(ANSWER_MICROS) / 1e6;
        }
    }

    private final Map<Integer, Counters> countersByParticipant = new ConcurrentHashMap<>();

    Counters getCounters(int participantId) {
        return countersByParticipant.computeIfAbsent(participantId, _ -> new Counters());
    }

    /** Thread-safe. */
    void recordOfflineDecline(int participantId) {
        getCounters(participantId).offlineDeclineCount.increment();
    }

    /** Thread-safe. */
    void recordFailedPayment(int participantId, LineKind kind) {
        getCounters(participantId).failedPaymentCounts.incrementAndGet(kind.ordinal());
    }

    public Map<Integer, Counters> getCountersByParticipant() {
        return Collections.unmodifiableMap(countersByParticipant);
    }
}
