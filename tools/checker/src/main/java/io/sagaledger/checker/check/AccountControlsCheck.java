package io.sagaledger.checker.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Setup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Each party's status and limit are those of its latest update, and the stricter ones apply. So no update is undone by the other
 * party, by a retry with a key, or by an update without a key that has passed its deadline.
 */
final class AccountControlsCheck implements Check {
    /** How long after its client gave up an update may apply: twice its deadline of 4 s plus the longest undetected pause of 1 s. */
    private static final long MAX_DELAY_MICROS = 10 * Micros.PER_SECOND;

    private static final Comparator<String> STRICTNESS =
            Comparator.comparingInt(List.of("open", "frozen", "closed")::indexOf);

    /** One field of one party's controls. */
    private record Setting(long account, boolean ofOperator, String field) {}

    /** Applies at most once, between its two times, and certainly if it was {@code acknowledged}. */
    private record Update(Object value, long startMicros, long endMicros, boolean acknowledged) {}

    @Override
    public String getName() {
        return "Controls follow their party's updates";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Map<Setting, List<Update>> updates = collectUpdates(history);
        for (Call call : history.calls) {
            Operation operation = call.request().operation();
            if ((operation != Operation.GET_ACCOUNT && operation != Operation.UPDATE_ACCOUNT)
                    || call.request().allowsStaleResult()) {
                continue;
            }
            for (Result.Account account : call.result().accounts()) {
                violations.requireThat(
                        appliesStricterControls(account), "the stricter controls do not apply", call, account);
                for (boolean ofOperator : List.of(true, false)) {
                    Result.Controls controls = account.getControls(ofOperator);
                    long initialLimit = ofOperator && account.id() == history.setup.selectLimitedAccount()
                            ? Setup.OPERATOR_LIMIT
                            : Long.MAX_VALUE;
                    Function<String, List<Update>> updatesOf =
                            field -> updates.getOrDefault(new Setting(account.id(), ofOperator, field), List.of());
                    violations.requireThat(
                            isPossible(controls.status(), "open", updatesOf.apply("status"), call)
                                    && isPossible(controls.findLimit(), initialLimit, updatesOf.apply("limits"), call),
                            "an acknowledged update of an account was undone",
                            call,
                            account);
                }
            }
        }
    }

    private static boolean appliesStricterControls(Result.Account account) {
        Result.Controls operator = account.getControls(true);
        Result.Controls participant = account.getControls(false);
        return account.status().equals(BinaryOperator.maxBy(STRICTNESS).apply(operator.status(), participant.status()))
                && new Result.Controls(account.status(), account.limits()).findLimit()
                        == Math.min(operator.findLimit(), participant.findLimit());
    }

    private static boolean isPossible(Object actual, Object initial, List<Update> updates, Call read) {
        long overwriteMicros = updates.stream()
                .filter(update -> update.acknowledged() && update.endMicros() < read.startMicros())
                .mapToLong(Update::startMicros)
                .max()
                .orElse(0);
        return (overwriteMicros == 0 && actual.equals(initial))
                || updates.stream()
                        .anyMatch(update -> update.value().equals(actual)
                                && update.startMicros() <= read.endMicros()
                                && update.endMicros() >= overwriteMicros);
    }

    /** Returns whether the operator may have opened {@code account} between the two times. */
    static boolean mayHaveReopened(History history, long account, long startMicros, long endMicros) {
        return collectUpdates(history).getOrDefault(new Setting(account, true, "status"), List.of()).stream()
                .anyMatch(update -> update.value().equals("open")
                        && update.endMicros() > startMicros
                        && update.startMicros() < endMicros);
    }

    private static Map<Setting, List<Update>> collectUpdates(History history) {
        Map<Object, List<Call>> attemptsByUpdate = history.calls.stream()
                .filter(call -> call.request().operation() == Operation.UPDATE_ACCOUNT
                        && call.request().authorized()
                        && call.mayHaveEffect())
                .collect(Collectors.groupingBy(call ->
                        call.request().key().isEmpty() ? call : call.request().toScopedKey()));
        Map<Setting, List<Update>> updates = new HashMap<>();
        for (List<Call> attempts : attemptsByUpdate.values()) {
            Request request = attempts.getFirst().request();
            long startMicros =
                    attempts.stream().mapToLong(Call::startMicros).min().orElseThrow();
            Optional<Call> success =
                    attempts.stream().filter(Call::hasSucceeded).findFirst();
            long endMicros =
                    success.map(Call::endMicros).orElse(attempts.getLast().endMicros() + MAX_DELAY_MICROS);
            for (Map.Entry<String, JsonNode> field : request.body().properties()) {
                Object value = field.getKey().equals("status")
                        ? field.getValue().asText()
                        : field.getValue().path("per_transfer").asLong(Long.MAX_VALUE);
                updates.computeIfAbsent(
                                new Setting(request.account(), request.caller() == Caller.OPERATOR, field.getKey()),
                                _ -> new ArrayList<>())
                        .add(new Update(value, startMicros, endMicros, success.isPresent()));
            }
        }
        return updates;
    }
}
