package io.sagaledger.bench.workload;

import io.sagaledger.approval.ApprovalRequest;
import io.sagaledger.approval.Decision;
import io.sagaledger.approval.Verdict;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the verdict that the approval endpoint gives to an owner, and when, in each approval workload. */
final class VerdictRules {
    /** At 72,000/s, a fifth of the sagas that wait this long is 305,000, which leaves a margin above 300,000. */
    static final long WAIT_MILLIS = 21_200;

    private static final int SAGAS_PER_DECLINE = 10;
    /** An owner normally asks within one commit. A saga that is older at its first request had lost its owner. */
    private static final long MAX_FIRST_REQUEST_AGE_MILLIS = 500;

    private static final long TAKEOVER_WINDOW_MILLIS = 2_000;

    private final Workload workload;
    private final BooleanSupplier haveLostSitesReturned;
    private final Predicate<String> isZombieSite;
    private long lastTakeoverMillis;

    /** {@code isZombieSite} is true for a site that is cut off or paused, or is about to be. */
    VerdictRules(Workload workload, BooleanSupplier haveLostSitesReturned, Predicate<String> isZombieSite) {
        this.workload = workload;
        this.haveLostSitesReturned = haveLostSitesReturned;
        this.isZombieSite = isZombieSite;
    }

    /** {@code previousVerdict} is the one chosen under the transfer's previous epoch, if there was one. */
    Decision chooseDecision(ApprovalRequest request, @Nullable Verdict previousVerdict, long nowMillis) {
        long ageMillis = nowMillis - (request.deadlineMillis() - SagaPlanner.APPROVAL_TIMEOUT_MILLIS);
        long delayMillis = Math.max(0, WAIT_MILLIS - ageMillis);
        if (previousVerdict != null) {
            lastTakeoverMillis = nowMillis;
        }
        boolean inherited = previousVerdict != null
                || (ageMillis > MAX_FIRST_REQUEST_AGE_MILLIS
                        && nowMillis - lastTakeoverMillis < TAKEOVER_WINDOW_MILLIS);
        Verdict verdict =
                request.transferId().hashCode() % SAGAS_PER_DECLINE == 0 ? Verdict.DECLINED : Verdict.APPROVED;
        return switch (workload) {
            case STORM -> new Decision(verdict, inherited ? 0 : delayMillis);
            case STORM_EXPIRY ->
                previousVerdict == Verdict.PENDING || (inherited && !haveLostSitesReturned.getAsBoolean())
                        ? Decision.UNDECIDED
                        : new Decision(verdict, delayMillis);
            case ZOMBIE ->
                new Decision(
                        previousVerdict == null ? verdict : getOpposite(previousVerdict),
                        isZombieSite.test(request.site()) ? 0 : delayMillis);
            default -> new Decision(verdict, delayMillis);
        };
    }

    private static Verdict getOpposite(Verdict verdict) {
        return verdict == Verdict.APPROVED ? Verdict.DECLINED : Verdict.APPROVED;
    }
}
