package io.sagaledger.checker.check;

import io.sagaledger.checker.history.TransactionUse;
import io.sagaledger.checker.history.TransactionUse.Kind;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** One transfer at most pays under a transaction id, both banks find it, and its absence after the deadline is final. */
final class TransactionCheck implements Check {
    /** Covers the difference between the checker's clock and the cluster time. */
    private static final long CLOCK_MARGIN_MICROS = 250_000;

    private static final String COMPLETED = "completed";
    private static final String DUPLICATE = "duplicate_transaction";
    private static final String NOT_FOUND = "transfer_not_found";
    private static final Set<String> UNPAID_OUTCOMES = Set.of("expired", "payee_declined", NOT_FOUND);
    private static final Set<String> PAYMENT_OUTCOMES = Set.of(
            COMPLETED,
            DUPLICATE,
            "expired",
            "payee_declined",
            "deadline_passed",
            "account_not_found",
            TransactionUse.UNKNOWN);

    /** A lookup can also see the state of a transfer in flight, which a pacs.002 calls pending. */
    private static final Set<String> OPEN_OUTCOMES =
            Set.of("pending", "approving", "crediting", TransactionUse.UNKNOWN);

    @Override
    public String getName() {
        return "P16 One payment per transaction id";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        checkUses(history.transactionUses, violations);
    }

    static void checkUses(List<TransactionUse> uses, Violations violations) {
        uses.stream()
                .collect(Collectors.groupingBy(TransactionUse::transactionId))
                .values()
                .forEach(sameId -> checkId(sameId, violations));
        List<TransactionUse> finalLookups = selectUses(uses, Kind.FINAL_LOOKUP);
        long minBalance = finalLookups.stream()
                .filter(lookup -> lookup.outcome().equals(COMPLETED))
                .count();
        long maxBalance = finalLookups.stream()
                .filter(lookup -> !UNPAID_OUTCOMES.contains(lookup.outcome()))
                .count();
        for (TransactionUse read : selectUses(uses, Kind.BALANCE)) {
            long balance = Long.parseLong(read.outcome());
            violations.requireThat(
                    balance >= minBalance && balance <= maxBalance,
                    "the payees have not received one payment per completed id",
                    read,
                    minBalance,
                    maxBalance);
        }
    }

    private static void checkId(List<TransactionUse> uses, Violations violations) {
        long holderCount = uses.stream()
                .filter(use -> use.outcome().equals(COMPLETED)
                        || (use.kind() != Kind.PAYMENT && !use.transferId().isEmpty()))
                .map(TransactionUse::transferId)
                .distinct()
                .count();
        violations.requireThat(holderCount <= 1, "several transfers of one id were paid, approved or found", uses);
        checkStatuses(uses, violations);
        for (TransactionUse payment : selectUses(uses, Kind.PAYMENT)) {
            violations.requireThat(
                    PAYMENT_OUTCOMES.contains(payment.outcome()), "a payment has an outcome without a cause", payment);
            for (TransactionUse lookup : uses) {
                if (lookup.outcome().equals(NOT_FOUND)) {
                    checkAbsence(lookup, payment, violations);
                } else if (lookup.kind() != Kind.PAYMENT && payment.outcome().equals(DUPLICATE)) {
                    violations.requireThat(
                            !lookup.transferId().equals(payment.transferId()),
                            "a duplicate was approved or found",
                            lookup,
                            payment);
                }
            }
        }
    }

    /** JSON and ISO 20022 report the same outcome of a transfer, and so do all copies of a pacs.008. */
    private static void checkStatuses(List<TransactionUse> uses, Violations violations) {
        List<TransactionUse> outcomes = uses.stream()
                .filter(use -> !use.outcome().isEmpty()
                        && use.kind() != Kind.BALANCE
                        && !OPEN_OUTCOMES.contains(use.outcome()))
                .toList();
        for (TransactionUse use : outcomes) {
            violations.requireThat(
                    use.kind() == Kind.PAYMENT
                            || use.outcome().equals(COMPLETED)
                            || UNPAID_OUTCOMES.contains(use.outcome()),
                    "a lookup has an outcome without a cause",
                    use);
            for (TransactionUse other : outcomes) {
                boolean isSameTransfer = use.transferId().equals(other.transferId());
                if (isSameTransfer && !use.transferId().isEmpty()) {
                    violations.requireThat(
                            use.outcome().equals(other.outcome()), "a transfer has two outcomes", use, other);
                } else if (use.messageId() != null && use.messageId().equals(other.messageId())) {
                    violations.requireThat(
                            isSameTransfer && use.outcome().equals(other.outcome()),
                            "two copies of a message have different statuses",
                            use,
                            other);
                }
            }
        }
    }

    private static void checkAbsence(TransactionUse lookup, TransactionUse payment, Violations violations) {
        boolean isCompleted = payment.outcome().equals(COMPLETED);
        boolean isByPayer = lookup.kind() != Kind.PAYEE_LOOKUP;
        // A duplicate proves an original. No claim is stored after the deadline.
        boolean isBound = payment.outcome().equals(DUPLICATE)
                || (!payment.transferId().isEmpty() && payment.deadlineMicros() == TransactionUse.NO_DEADLINE);
        violations.requireThat(
                lookup.startMicros() < payment.endMicros() || !(isCompleted || (isByPayer && isBound)),
                "a lookup missed an id that had been answered",
                lookup,
                payment);
        violations.requireThat(
                !isCompleted || !isByPayer || lookup.startMicros() - CLOCK_MARGIN_MICROS < payment.deadlineMicros(),
                "a payment completed although it was not found after its deadline",
                lookup,
                payment);
    }

    private static List<TransactionUse> selectUses(List<TransactionUse> uses, Kind kind) {
        return uses.stream().filter(use -> use.kind() == kind).toList();
    }
}
