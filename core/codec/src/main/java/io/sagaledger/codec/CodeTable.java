package io.sagaledger.codec;

import java.util.Collection;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/** Finds the constants of one type by their codes. */
public final class CodeTable<T extends Coded> {
    private static final int CODE_COUNT = 256;

    private final String typeName;
    private final @Nullable Coded[] constantsByCode = new Coded[CODE_COUNT];

    public CodeTable(String typeName, Collection<? extends T> constants) {
        this.typeName = typeName;
        for (T constant : constants) {
            Coded other = constantsByCode[constant.getCode()];
            if (other != null) {
                throw new IllegalArgumentException(
                        "%s and %s both have code=%d".formatted(other, constant, constant.getCode()));
            }
            constantsByCode[constant.getCode()] = constant;
        }
    }

    public static <E extends Enum<E> & Coded> CodeTable<E> of(Class<E> type) {
        return new CodeTable<>(type.getSimpleName(), EnumSet.allOf(type));
    }

    /** Returns the constant with {@code code}, or throws {@link MalformedDataException}. */
    @SuppressWarnings("unchecked")
    public T get(int code) {
        Coded constant = code >= 0 && code < CODE_COUNT ? constantsByCode[code] : null;
        if (constant == null) {
            throw new MalformedDataException("code=%d is not a known %s".formatted(code, typeName));
        }
        return (T) constant;
    }
}
