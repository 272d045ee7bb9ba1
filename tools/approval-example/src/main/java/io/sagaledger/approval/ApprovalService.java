package io.sagaledger.approval;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every approval endpoint must follow: requests repeat, an epoch below the highest one seen for the
 * transfer is ignored, and so is a request after the outcome. Single-threaded; state is in memory.
 */
final class ApprovalService {
    /** A transfer is remembered past its deadline, because the two clocks may differ by this much. */
    static final long RETENTION_MILLIS = TimeUnit.SECONDS.toMillis(10);

    private static final class Review {
        long highestEpoch = -1;
        boolean ended;

        // The answers to repeated requests under highestEpoch. A participant that holds both accounts is asked twice.
        @Nullable
        Decision debitAnswer;

        @Nullable
        Decision creditAnswer;

        @Nullable
        Decision findAnswer(ApprovalRequest.Type type) {
            return type == ApprovalRequest.Type.APPROVE ? debitAnswer : creditAnswer;
        }

        void setAnswer(ApprovalRequest.Type type, Decision answer) {
            if (type == ApprovalRequest.Type.APPROVE) {
                debitAnswer = answer;
            } else {
                creditAnswer = answer;
            }
        }
    }

    private record ScheduledVerdict(Review review, LateVerdict verdict) {}

    private final ApprovalPolicy policy;
    private final VerdictSender verdictSender;

    /** The transfers in progress are in a few small maps, which stay in the CPU's cache, and eviction drops a whole map. */
    private final NavigableMap<Long, Map<String, Review>> reviewsByDeadlineSecond = new TreeMap<>();

    private final TimerQueue<ScheduledVerdict> lateVerdicts = new TimerQueue<>();

    ApprovalService(ApprovalPolicy policy, VerdictSender verdictSender) {
        this.policy = policy;
        this.verdictSender = verdictSender;
    }

    /** Answers an {@code approve} or {@code approve_credit}. An ignored request gets {@code pending}, which lets its sender decide nothing. */
    Decision reviewTransfer(ApprovalRequest request, long nowMillis) {
        if (nowMillis > request.deadlineMillis() + RETENTION_MILLIS) {
            return Decision.UNDECIDED;
        }
        Review review = getOrCreateReview(request);
        if (review.ended || request.epoch() < review.highestEpoch) {
            return Decision.UNDECIDED;
        }
        if (request.epoch() > review.highestEpoch) {
            review.highestEpoch = request.epoch();
            review.debitAnswer = null;
            review.creditAnswer = null;
        }
        Decision answer = review.findAnswer(request.type());
        if (answer == null) {
            answer = policy.decideTransfer(request);
            if (answer.delayMillis() > 0) {
                var verdict = new LateVerdict(
                        request.transferId(), request.type(), request.epoch(), answer, request.deadlineMillis());
                lateVerdicts.addItem(nowMillis + answer.delayMillis(), new ScheduledVerdict(review, verdict));
                answer = Decision.UNDECIDED;
            }
            review.setAnswer(request.type(), answer);
        }
        return answer;
    }

    void recordOutcome(ApprovalRequest notice) {
        if (notice.type().isRecallNotice()) {
            // Its deadline is weeks away, which is too long to remember it.
            policy.recordRecall(notice);
            return;
        }
        Review review = getOrCreateReview(notice);
        if (!review.ended && notice.epoch() >= review.highestEpoch) {
            review.ended = true;
            policy.recordOutcome(notice);
        }
    }

    /** Sends the late verdicts that are due and evicts transfers whose retention ended. */
    void runTimers(long nowMillis) {
        lateVerdicts.removeDueItems(nowMillis, this::sendLateVerdict);
        reviewsByDeadlineSecond
                .headMap(TimeUnit.MILLISECONDS.toSeconds(nowMillis - RETENTION_MILLIS))
                .clear();
    }

    private void sendLateVerdict(ScheduledVerdict scheduled) {
        LateVerdict verdict = scheduled.verdict();
        if (!scheduled.review().ended && verdict.epoch() == scheduled.review().highestEpoch) {
            scheduled.review().setAnswer(verdict.type(), verdict.decision());
            verdictSender.sendVerdict(verdict);
        }
    }

    private Review getOrCreateReview(ApprovalRequest request) {
        return reviewsByDeadlineSecond
                .computeIfAbsent(TimeUnit.MILLISECONDS.toSeconds(request.deadlineMillis()), _ -> new HashMap<>())
                .computeIfAbsent(request.transferId(), _ -> new Review());
    }
}
