package io.sagaledger.bench.client;

import io.sagaledger.json.JsonReader;
import io.sagaledger.json.NameIndex;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;

/** Finds an enum constant by its lower-case name. */
public final class NameTable<E extends Enum<E>> {
    private final E defaultConstant;
    private final E[] constants;
    private final NameIndex names;

    /** {@code defaultConstant} stands for every name that its enum lacks. */
    public NameTable(E defaultConstant) {
        this.defaultConstant = defaultConstant;
        constants = defaultConstant.getDeclaringClass().getEnumConstants();
        names = new NameIndex(Arrays.stream(constants)
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList());
    }

    E readConstant(JsonReader reader) throws IOException {
        int index = reader.readName(names);
        return index == NameIndex.NOT_FOUND ? defaultConstant : constants[index];
    }
}
