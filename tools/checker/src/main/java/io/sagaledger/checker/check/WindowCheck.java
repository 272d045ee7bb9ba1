package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Transfer;
import io.sagaledger.checker.history.WindowStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P13: every completed payment is in one settlement window, whose totals never change and equal its export. */
final class WindowCheck implements Check {
    @Override
    public String getName() {
        return "P13 A window's totals equal its export";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        // A history without faults may be that of an existing cluster, whose faults are unknown.
        boolean mayBeRecovered = history.faults.isEmpty()
                || history.faults.stream().anyMatch(fault -> fault.name().startsWith("FORCED_RECOVERY"));
        Map<Caller, List<WindowStatement>> statementsByBank = history.windowStatements.stream()
                .sorted(Comparator.comparingInt(WindowStatement::window))
                .collect(Collectors.groupingBy(WindowStatement::bank));
        Map<String, Integer> windowsById = new HashMap<>();
        statementsByBank.forEach((bank, statements) -> {
            for (WindowStatement statement : statements) {
                checkTotals(statement, violations);
                violations.requireThat(
                        mayBeRecovered || !statement.recovered(),
                        "a window is marked as recovered without a forced recovery",
                        statement.window());
            }
            checkPayments(history, bank, statements, windowsById, violations);
            checkFunding(statements, violations);
        });
    }

    private static void checkTotals(WindowStatement statement, Violations violations) {
        violations.requireThat(
                statement.positions().equals(statement.positionsAtClose()),
                "a closed window has changed",
                statement.window(),
                statement.positionsAtClose(),
                statement.positions());
        String name = statement.participant();
        Map<String, List<WindowStatement.ExportedTransfer>> paymentsByCurrency = statement.transfers().stream()
                .filter(transfer -> transfer.payer() != 0 && transfer.payee() != 0)
                .collect(Collectors.groupingBy(
                        WindowStatement.ExportedTransfer::currency, TreeMap::new, Collectors.toList()));
        List<WindowStatement.Position> expected = new ArrayList<>();
        paymentsByCurrency.forEach((currency, payments) -> {
            var sent = payments.stream()
                    .filter(payment -> name.equals(payment.payerParticipant()))
                    .toList();
            var received = payments.stream()
                    .filter(payment -> name.equals(payment.payeeParticipant()))
                    .toList();
            expected.add(new WindowStatement.Position(
                    name,
                    currency,
                    sent.stream()
                            .mapToLong(WindowStatement.ExportedTransfer::capturedAmount)
                            .sum(),
                    received.stream()
                            .mapToLong(WindowStatement.ExportedTransfer::capturedAmount)
                            .sum(),
                    sent.stream()
                            .mapToLong(WindowStatement.ExportedTransfer::fee)
                            .sum(),
                    sent.size(),
                    received.size()));
        });
        violations.requireThat(
                statement.positions().equals(expected),
                "a window's totals differ from its export",
                statement.window(),
                statement.positions(),
                expected);
        violations.requireThat(
                statement.transfers().stream().allMatch(transfer -> transfer.window() == statement.window())
                        && statement.entries().stream().allMatch(entry -> entry.window() == statement.window()),
                "an export has a row of another window",
                statement.window());
    }

    /** {@code windowsById} collects the window of each transfer and group over all banks. */
    private static void checkPayments(
            History history,
            Caller bank,
            List<WindowStatement> statements,
            Map<String, Integer> windowsById,
            Violations violations) {
        Map<String, List<WindowStatement>> statementsById = new HashMap<>();
        Map<String, List<Integer>> entryWindowsById = new HashMap<>();
        for (WindowStatement statement : statements) {
            statement
                    .transfers()
                    .forEach(transfer -> statementsById
                            .computeIfAbsent(transfer.id(), _ -> new ArrayList<>())
                            .add(statement));
            statement.entries().stream()
                    .filter(entry ->
                            entry.type().equals("credit") || entry.type().equals("settle"))
                    .forEach(entry -> entryWindowsById
                            .computeIfAbsent(String.valueOf(entry.transferId()), _ -> new ArrayList<>())
                            .add(entry.window()));
        }
        for (Transfer transfer : history.finalTransfers.values()) {
            int sideCount = (int) Stream.of(transfer.payer(), transfer.payee())
                    .filter(account -> Caller.getOwner(account) == bank)
                    .count();
            if (!transfer.hasTwoAccounts() || sideCount == 0) {
                continue;
            }
            List<WindowStatement> found = statementsById.getOrDefault(transfer.id(), List.of());
            violations.requireThat(
                    found.size() == (transfer.hasCompleted() ? 1 : 0),
                    "a payment is in a wrong number of windows",
                    transfer,
                    found.size());
            if (found.size() != 1) {
                continue;
            }
            int window = found.getFirst().window();
            violations.requireThat(
                    windowsById.computeIfAbsent(
                                    Objects.requireNonNullElse(transfer.groupId(), "transfer " + transfer.id()),
                                    _ -> window)
                            == window,
                    "a payment's banks or a group's legs disagree on the window",
                    transfer);
            violations.requireThat(
                    Collections.nCopies(sideCount, window).equals(entryWindowsById.get(transfer.id())),
                    "a payment's entries are not in its window",
                    transfer,
                    window,
                    entryWindowsById.get(transfer.id()));
            violations.requireThat(
                    history.wasAttemptedBy(transfer, found.getFirst().closedMicros()),
                    "a payment started after its window was closed",
                    transfer,
                    window);
            long terminalMicros = history.findTerminalMicros(transfer.id());
            violations.requireThat(
                    statements.stream()
                            .noneMatch(earlier -> earlier.window() < window && terminalMicros < earlier.openMicros()),
                    "a payment ended before its window was opened",
                    transfer,
                    window);
        }
    }

    private static void checkFunding(List<WindowStatement> statements, Violations violations) {
        Map<Long, Long> fundsByAccount = new HashMap<>();
        for (WindowStatement statement : statements) {
            for (WindowStatement.ExportedEntry entry : statement.entries()) {
                long change = switch (entry.type()) {
                    case "opening", "deposit", "credit" -> entry.amount();
                    case "settle", "withdrawal" -> -entry.amount();
                    default -> 0;
                };
                fundsByAccount.merge(entry.account(), change, Long::sum);
            }
            fundsByAccount.forEach((account, funds) -> violations.requireThat(
                    funds >= 0, "a debit is in an earlier window than its funds", account, statement.window(), funds));
        }
    }
}
