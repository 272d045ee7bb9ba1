package io.sagaledger.iso20022.schema;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The content that an element may have. */
public sealed interface ElementType {
    int UNBOUNDED = Integer.MAX_VALUE;

    /**
     * Text, with a {@code Ccy} attribute if {@code kind} is {@code AMOUNT}.
     *
     * @param description completes the error message "is not ..."
     * @param downgrader converts a value that only a later version allows, and returns any other value unchanged
     */
    record Simple(Kind kind, String description, Predicate<String> validator, UnaryOperator<String> downgrader)
            implements ElementType {
        public Simple(Kind kind, String description, Predicate<String> validator) {
            this(kind, description, validator, UnaryOperator.identity());
        }

        Simple withDowngrader(UnaryOperator<String> value) {
            return new Simple(kind, description, validator, value);
        }
    }

    /** The children in order, or with {@code isChoice} exactly one of them. */
    record Complex(boolean isChoice, List<Child> children) implements ElementType {
        /** Returns -1 if no child has {@code name}. */
        public int findIndex(String name) {
            for (int index = 0; index < children.size(); index++) {
                if (children.get(index).name().equals(name)) {
                    return index;
                }
            }
            return -1;
        }
    }

    /** An element of a {@link Complex} type. */
    record Child(String name, ElementType type, boolean isRequired, int maxCount) {}

    /** How the text of a {@link Simple} type is treated. */
    enum Kind {
        /** White space is significant. */
        TEXT,
        /** Surrounding white space is removed. */
        TOKEN,
        /** A token from a closed set, which a later version may extend. */
        ENUMERATION,
        /** A token with a currency. */
        AMOUNT
    }
}
