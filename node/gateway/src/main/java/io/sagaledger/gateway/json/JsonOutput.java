package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Appends lines of JSON to buffers. An event loop reuses one instance, and with it one Jackson generator. */
public final class JsonOutput {
    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);

    private final TimestampFormatter timestampFormatter = new TimestampFormatter();
    private ByteBuf target = Unpooled.EMPTY_BUFFER;
    private JsonGenerator generator = createGenerator();

    /** Writes one JSON value. */
    @FunctionalInterface
    public interface ValueWriter {
        void writeValue(JsonOutput output) throws IOException;
    }

    /** Appends a value and a line feed to {@code buffer}, or nothing if {@code writer} throws. */
    public void appendLine(ByteBuf buffer, ValueWriter writer) {
        int startIndex = buffer.writerIndex();
        target = buffer;
        try {
            writer.writeValue(this);
            generator.writeRaw('\n');
            generator.flush();
        } catch (IOException | RuntimeException exception) {
            buffer.writerIndex(startIndex);
            generator = createGenerator();
            throw new IllegalStateException("cannot write a JSON response", exception);
        } finally {
            target = Unpooled.EMPTY_BUFFER;
        }
    }

    public JsonGenerator getGenerator() {
        return generator;
    }

    public void writeNumber(SerializableString name, long value) throws IOException {
        generator.writeFieldName(name);
        generator.writeNumber(value);
    }

    void writeString(SerializableString name, @Nullable String value) throws IOException {
        generator.writeFieldName(name);
        generator.writeString(value);
    }

    /** Writes {@code value} with its name from {@link #encodeNames}. */
    void writeEnum(SerializableString name, SerializableString[] valueNames, @Nullable Enum<?> value)
            throws IOException {
        generator.writeFieldName(name);
        if (value == null) {
            generator.writeNull();
        } else {
            generator.writeString(valueNames[value.ordinal()]);
        }
    }

    void writeTime(SerializableString name, long epochMillis) throws IOException {
        byte[] text = timestampFormatter.formatTimestamp(epochMillis);
        generator.writeFieldName(name);
        generator.writeRawUTF8String(text, 0, text.length);
    }

    /** Returns the lowercase names of {@code constants} by ordinal. */
    static SerializableString[] encodeNames(Enum<?>[] constants) {
        return Arrays.stream(constants)
                .map(constant -> new SerializedString(constant.name().toLowerCase(Locale.ROOT)))
                .toArray(SerializableString[]::new);
    }

    private JsonGenerator createGenerator() {
        try {
            return FACTORY.createGenerator(new OutputStream() {
                @Override
                public void write(int value) {
                    target.writeByte(value);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    target.writeBytes(bytes, offset, length);
                }
            });
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
