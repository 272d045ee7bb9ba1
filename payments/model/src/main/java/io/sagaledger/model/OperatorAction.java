package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** What the audit log tells of one write. Its details are {@code texts} and {@code numbers}, by name. */
public record OperatorAction(String name, String target, Map<String, String> texts, Map<String, Long> numbers) {
    public OperatorAction(String name, String target) {
        this(name, target, Map.of(), Map.of());
    }

    /** Omits a detail whose {@code value} is null. */
    public OperatorAction withText(String detail, @Nullable String value) {
        return value == null
                ? this
                : new OperatorAction(name, target, TreePMap.from(texts).plus(detail, value), numbers);
    }

    public OperatorAction withNumber(String detail, long value) {
        return new OperatorAction(name, target, texts, TreePMap.from(numbers).plus(detail, value));
    }

    /** Omits the detail if {@code value} is {@code absentValue}. */
    public OperatorAction withNumberUnless(String detail, long value, long absentValue) {
        return value == absentValue ? this : withNumber(detail, value);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeString(name);
        writer.writeString(target);
        writer.writeMap(texts, (text, output) -> output.writeString(text));
        writer.writeMap(numbers, (number, output) -> output.writeSignedVarLong(number));
    }

    public static OperatorAction readFrom(ByteReader reader) {
        return new OperatorAction(
                reader.readString(),
                reader.readString(),
                TreePMap.from(reader.readMap(ByteReader::readString)),
                TreePMap.from(reader.readMap(ByteReader::readSignedVarLong)));
    }
}
