package io.sagaledger.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.approval.ApprovalRequest;
import io.sagaledger.approval.Decision;
import io.sagaledger.approval.Verdict;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VerdictRulesTest {
    private static final ApprovalRequest REQUEST = new ApprovalRequest(
            ApprovalRequest.Type.APPROVE,
            "a",
            1,
            "s1",
            1,
            2,
            500,
            SagaPlanner.APPROVAL_TIMEOUT_MILLIS,
            "transfer",
            "EUR",
            null,
            Map.of(),
            null,
            null,
            null);

    @Test
    void answersInheritedSagasAtOnceInStorm() {
        var rules = new VerdictRules(Workload.STORM, () -> false, _ -> false);

        assertThat(rules.chooseDecision(REQUEST, null, 5000).delayMillis()).isEqualTo(VerdictRules.WAIT_MILLIS - 5000);
        assertThat(rules.chooseDecision(REQUEST, Verdict.APPROVED, 5000).delayMillis())
                .isZero();
        assertThat(rules.chooseDecision(REQUEST, null, 5001).delayMillis())
                .as("a saga that the lost owner never asked about")
                .isZero();
    }

    @Test
    void leavesInheritedSagasUndecidedUntilSiteReturns() {
        assertThat(new VerdictRules(Workload.STORM_EXPIRY, () -> false, _ -> false)
                        .chooseDecision(REQUEST, Verdict.APPROVED, 5000))
                .isEqualTo(Decision.UNDECIDED);
        assertThat(new VerdictRules(Workload.STORM_EXPIRY, () -> true, _ -> false)
                        .chooseDecision(REQUEST, Verdict.APPROVED, 5000))
                .isNotEqualTo(Decision.UNDECIDED);
    }

    @Test
    void detectsOldOwnersVerdictAppliedInZombie() {
        Verdict newVerdict = new VerdictRules(Workload.ZOMBIE, () -> false, _ -> false)
                .chooseDecision(REQUEST, Verdict.APPROVED, 5000)
                .verdict();
        var completed = new Result();
        completed.state = SagaState.COMPLETED;

        assertThat(ApprovalTracker.contradictsVerdict(completed, newVerdict)).isTrue();
        assertThat(ApprovalTracker.contradictsVerdict(completed, null)).isTrue();
        assertThat(ApprovalTracker.contradictsVerdict(completed, Verdict.APPROVED))
                .isFalse();
    }
}
