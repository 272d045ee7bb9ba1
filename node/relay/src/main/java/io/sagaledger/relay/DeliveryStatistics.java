package io.sagaledger.relay;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** What one relay has delivered to each participant. The relay's thread writes it, and any thread may read it. */
public final class DeliveryStatistics {
    /** The totals of one participant. */
    public static final class Counters {
        private static final int POSTS = LineKind.values().length;
        private static final int FAILED_POSTS = POSTS + 1;
        private static final int ANSWER_MICROS = POSTS + 2;

        private final AtomicLongArray values = new AtomicLongArray(ANSWER_MICROS + 1);

        void recordPost(boolean isAnswered) {
            addValue(POSTS, 1);
            addValue(FAILED_POSTS, isAnswered ? 0 : 1);
        }

        void recordDelivery(RelayedBatch batch, long answerNanos) {
            for (LineKind kind : batch.kinds) {
                addValue(kind.ordinal(), 1);
            }
            addValue(ANSWER_MICROS, batch.requests.size() * (answerNanos / 1_000));
        }

        private void addValue(int index, long amount) {
            values.setOpaque(index, values.getPlain(index) + amount);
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

        /** Returns the sum of the times until the response or the acknowledgement, over the delivered requests. */
        public double getAnswerSeconds() {
            return values.get(ANSWER_MICROS) / 1e6;
        }
    }

    private final Map<Integer, Counters> countersByParticipant = new ConcurrentHashMap<>();

    Counters getCounters(int participantId) {
        return countersByParticipant.computeIfAbsent(participantId, _ -> new Counters());
    }

    public Map<Integer, Counters> getCountersByParticipant() {
        return Collections.unmodifiableMap(countersByParticipant);
    }
}
