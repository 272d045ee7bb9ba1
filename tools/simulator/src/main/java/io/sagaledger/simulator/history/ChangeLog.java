package io.sagaledger.simulator.history;

import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts that may have changed a setting or an account. */
final class ChangeLog {
    private final List<Operation> changes;

    ChangeLog(List<Operation> operations) {
        changes = operations.stream()
                .filter(Operation::mayHaveEffect)
                .filter(operation -> operation.getRequest() instanceof Request.SettingsWrite
                        || operation.getRequest() instanceof CreateAccount
                        || operation.getRequest() instanceof UpdateAccount)
                .toList();
    }

    List<Operation> listChanges(Predicate<Operation> filter, long startedBeforeTime) {
        return changes.stream()
                .filter(change -> change.getStartTime() < startedBeforeTime && filter.test(change))
                .toList();
    }

    /**
     * Returns each value that one setting may have had between two logical times.
     *
     * @param mapper returns the value that a change sets, or null if it leaves the setting
     */
    <T> List<T> listPossibleValues(long startTime, long endTime, T initial, Function<Operation, @Nullable T> mapper) {
        List<Operation> started = listChanges(change -> mapper.apply(change) != null, endTime);
        long overwriteTime = started.stream()
                .filter(change -> change.getEffectDeadline() < startTime)
                .mapToLong(Operation::getStartTime)
                .max()
                .orElse(0);
        Stream<T> current = started.stream()
                .filter(change -> change.getEffectDeadline() > overwriteTime)
                .map(change -> Objects.requireNonNull(mapper.apply(change)));
        return (overwriteTime == 0 ? Stream.concat(Stream.of(initial), current) : current).toList();
    }
}
