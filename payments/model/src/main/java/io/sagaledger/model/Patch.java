package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The change of an optional setting: none if it is not {@code present}, and its removal if {@code value} is null. */
public record Patch<T>(boolean present, @Nullable T value) {
    public static <T> Patch<T> ofAbsent() {
        return new Patch<>(false, null);
    }

    public static <T> Patch<T> of(@Nullable T value) {
        return new Patch<>(true, value);
    }

    public @Nullable T applyTo(@Nullable T currentValue) {
        return present ? value : currentValue;
    }

    public void writeTo(ByteWriter writer, BiConsumer<T, ByteWriter> encoder) {
        writer.writeBoolean(present);
        writer.writeNullable(value, encoder);
    }

    public static <T> Patch<T> readFrom(ByteReader reader, Function<ByteReader, T> decoder) {
        return new Patch<>(reader.readBoolean(), reader.readNullable(decoder));
    }
}
