package io.sagaledger.approval;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The rules that every approval endpoint must follow: requests repeat, an epoch below the highest one seen for the
 * transfer is ignored, and so is an {@code approve} after a {@code cancel}. Single-threaded; state is in memory.
 */
final class ApprovalService {
    /** A transfer is remembered past its deadline, because the two clocks may differ by this much. */
    private static final long RETENTION_MILLIS = TimeUnit.SECONDS.toMillis(10);

    private static final class Review {
        final String transferId;

        long highestEpoch = -1;
        boolean cancelled;
        /** The answer to a repeated request under {@code highestEpoch}. */
        Verdict verdict = Verdict.PENDING;

        Review(String transferId) {
            this.transferId = transferId;
        }
    }

    private record LateVerdict(Review review, long epoch, Verdict verdict) {}

    private final ApprovalPolicy policy;
    private final VerdictSender verdictSender;
    private final Map<String, Review> reviews = new HashMap<>();
    private final TimerQueue<String> evictions = new TimerQueue<>();
    private final TimerQueue<LateVerdict> lateVerdicts = new TimerQueue<>();

    ApprovalService(ApprovalPolicy policy, VerdictSender verdictSender) {
        this.policy = policy;
        this.verdictSender = verdictSender;
    }

    /** Answers an {@code approve}. An ignored request gets {@code pending}, which lets its sender decide nothing. */
    Verdict reviewTransfer(ApprovalRequest request, long nowMillis) {
        if (nowMillis > request.deadlineMillis() + RETENTION_MILLIS) {
            return Verdict.PENDING;
        }
        Review review = getOrCreateReview(request);
        if (review.cancelled || request.epoch() < review.highestEpoch) {
            return Verdict.PENDING;
        }
        if (request.epoch() > review.highestEpoch) {
            review.highestEpoch = request.epoch();
            Decision decision = policy.decideTransfer(request);
            if (decision.delayMillis() == 0) {
                review.verdict = decision.verdict();
            } else {
                review.verdict = Verdict.PENDING;
                lateVerdicts.addItem(
                        nowMillis + decision.delayMillis(),
                        new LateVerdict(review, request.epoch(), decision.verdict()));
            }
        }
        return review.verdict;
    }

    void cancelTransfer(ApprovalRequest request) {
        Review review = getOrCreateReview(request);
        if (request.epoch() >= review.highestEpoch) {
            review.highestEpoch = request.epoch();
            review.cancelled = true;
        }
    }

    /** Sends the late verdicts that are due and evicts transfers whose retention ended. */
    void runTimers(long nowMillis) {
        lateVerdicts.removeDueItems(nowMillis, this::sendLateVerdict);
        evictions.removeDueItems(nowMillis, reviews::remove);
    }

    private void sendLateVerdict(LateVerdict late) {
        if (!late.review().cancelled && late.epoch() == late.review().highestEpoch) {
            late.review().verdict = late.verdict();
            verdictSender.sendVerdict(late.review().transferId, late.verdict() == Verdict.APPROVED, late.epoch());
        }
    }

    private Review getOrCreateReview(ApprovalRequest request) {
        return reviews.computeIfAbsent(request.transferId(), transferId -> {
            evictions.addItem(request.deadlineMillis() + RETENTION_MILLIS + 1, transferId);
            return new Review(transferId);
        });
    }
}
