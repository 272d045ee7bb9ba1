package io.sagaledger.checker.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a response. A component that the response does not have is empty.
 *
 * @param error the code and detail of a problem, or the exception of a failed connection
 */
public record Result(
        List<Transfer> transfers,
        List<Account> accounts,
        List<Entry> entries,
        Map<String, Totals> currencies,
        long accruedFees,
        String cursor,
        String error,
        List<Position> positions,
        @Nullable Group group) {
    private Result(
            List<Transfer> transfers,
            List<Account> accounts,
            List<Entry> entries,
            Map<String, Totals> currencies,
            long accruedFees,
            String cursor,
            String error,
            List<Position> positions) {
        this(transfers, accounts, entries, currencies, accruedFees, cursor, error, positions, null);
    }

    /** A transfer group, whose legs are the result's transfers. */
    public record Group(
            String id,
            String state,
            @Nullable String reason,
            @Nullable Integer failedLeg) {}

    /** An account; {@code sequence} is 0 in a multi-account read. */
    public record Account(
            long id,
            String status,
            long balance,
            long held,
            long sequence,
            @Nullable Limits limits,
            @Nullable Controls operatorControls,
            @Nullable Controls participantControls) {
        public Controls getControls(boolean ofOperator) {
            return Objects.requireNonNullElse(
                    ofOperator ? operatorControls : participantControls, new Controls("open", null));
        }
    }

    /** The status and limits of one party. */
    public record Controls(String status, @Nullable Limits limits) {
        /** Returns {@link Long#MAX_VALUE} if there is no limit. */
        public long findLimit() {
            return limits == null ? Long.MAX_VALUE : limits.perTransfer();
        }
    }

    /** The workload sets no daily limit. */
    public record Limits(long perTransfer) {}

    /** The audit of one currency. */
    public record Totals(long issued, long balances, long openHolds) {}

    /** The totals of one of the run's banks in one currency. */
    public record Position(Caller bank, String currency, long sent, long received, long fees) {}

    public static Result ofPositions(List<Position> positions) {
        return new Result(List.of(), List.of(), List.of(), Map.of(), 0, "", "", positions);
    }

    public static Result ofError(String error) {
        return new Result(List.of(), List.of(), List.of(), Map.of(), 0, "", error, List.of());
    }

    public static Result ofTransfers(List<Transfer> transfers, String cursor) {
        return new Result(transfers, List.of(), List.of(), Map.of(), 0, cursor, "", List.of());
    }

    public static Result ofGroup(Group group, List<Transfer> legs) {
        return new Result(legs, List.of(), List.of(), Map.of(), 0, "", "", List.of(), group);
    }

    public static Result ofAccounts(List<Account> accounts) {
        return new Result(List.of(), accounts, List.of(), Map.of(), 0, "", "", List.of());
    }

    public static Result ofEntries(List<Entry> entries, String cursor) {
        return new Result(List.of(), List.of(), entries, Map.of(), 0, cursor, "", List.of());
    }

    public static Result ofAudit(Map<String, Totals> currencies) {
        return new Result(List.of(), List.of(), List.of(), currencies, 0, "", "", List.of());
    }

    public static Result ofAccruedFees(long amount) {
        return new Result(List.of(), List.of(), List.of(), Map.of(), amount, "", "", List.of());
    }

    public Result withTransfers(List<Transfer> newTransfers) {
        return new Result(newTransfers, accounts, entries, currencies, accruedFees, cursor, error, positions, group);
    }

    public Result withError(String newError) {
        return new Result(transfers, accounts, entries, currencies, accruedFees, cursor, newError, positions, group);
    }
}
