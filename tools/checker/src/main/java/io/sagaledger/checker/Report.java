package io.sagaledger.checker;

import io.sagaledger.checker.check.CheckResult;
import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Event;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats what a history exercised and the result of each check. */
final class Report {
    private Report() {}

    static String formatReport(List<Event> events, List<CheckResult> results) {
        StringBuilder report = new StringBuilder(formatCoverage(events));
        for (CheckResult result : results) {
            report.append("%s  %-42s %,9d assertions, %,d violations%n"
                    .formatted(
                            result.hasPassed() ? "pass" : "FAIL",
                            result.name(),
                            result.assertionCount(),
                            result.violationCount()));
            result.messages().forEach(message -> report.append(message.indent(8)));
        }
        return report.toString();
    }

    private static String formatCoverage(List<Event> events) {
        List<Call> calls = events.stream()
                .filter(Call.class::isInstance)
                .map(Call.class::cast)
                .toList();
        Stream<String> statuses = calls.stream()
                .filter(call -> !call.finalRead())
                .map(call -> call.status() > Call.NO_RESPONSE ? Integer.toString(call.status()) : "no_response");
        Stream<String> outcomes = calls.stream()
                .filter(Call::finalRead)
                .flatMap(call -> call.result().transfers().stream())
                .distinct()
                .map(transfer -> Objects.requireNonNullElse(transfer.reason(), transfer.state()));
        return "Requests: %s%nTransfers: %s%nApproval calls: %d; late verdicts refused as stale: %d%n"
                .formatted(
                        countValues(statuses),
                        countValues(outcomes),
                        events.stream().filter(ApprovalCall.class::isInstance).count(),
                        calls.stream()
                                .filter(call -> call.result().error().startsWith("stale_epoch"))
                                .count());
    }

    private static Map<String, Long> countValues(Stream<String> values) {
        return values.collect(Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
    }
}
