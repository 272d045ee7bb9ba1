package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Event;
import java.util.List;

/** Runs every check on a history. */
public final class HistoryChecker {
    private static final List<Check> CHECKS = List.of(
            new DurabilityCheck(),
            new SingleOutcomeCheck(),
            new AtMostOnceCheck(),
            new HoldExpiryCheck(),
            new ConservationCheck(),
            new ConfirmedReadCheck(),
            new FencingCheck(),
            new IdempotencyCheck(),
            new EntryOrderCheck(),
            new FaultIsolationCheck(),
            new WindowCheck(),
            new CapCheck(),
            new AliasCheck(),
            new TransactionCheck(),
            new RecallCheck(),
            new ApiContractCheck(),
            new AccountRuleCheck(),
            new AccountControlsCheck(),
            new CreditRaceCheck(),
            new FeeCheck(),
            new PositionCheck(),
            new GroupAtomicityCheck(),
            new VisibilityCheck(),
            new EventStreamCheck(),
            new RefundedAmountCheck(),
            new LogTimeCheck(),
            new NodeHealthCheck(),
            new WorkloadCoverageCheck());

    private HistoryChecker() {}

    public static List<CheckResult> checkEvents(List<Event> events) {
        History history = new History(events);
        return CHECKS.stream().map(check -> runCheck(check, history)).toList();
    }

    private static CheckResult runCheck(Check check, History history) {
        Violations violations = new Violations();
        check.checkHistory(history, violations);
        return violations.toResult(check.getName());
    }
}
