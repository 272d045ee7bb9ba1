package io.sagaledger.cli.export;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One column of a file whose rows have the type {@code R}. {@code getter} returns a {@link Number} for an integer, and otherwise a string. */
record Column<R>(String name, ValueType type, Function<R, @Nullable Object> getter) {
    enum ValueType {
        INTEGER,
        /** In the API's form. */
        TIME,
        /** Text that the cluster chose, which CSV need not quote. */
        IDENTIFIER,
        /** The text of a JSON object. */
        JSON,
        /** Text that a user chose. */
        USER_TEXT
    }

    @Nullable
    Object[] getValues(List<R> rows) {
        @Nullable Object[] values = new Object[rows.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = getter.apply(rows.get(index));
        }
        return values;
    }
}
