package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.json.ByteSearch;
import io.sagaledger.json.Decimals;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends lines of JSON to buffers. Frequent values are written as templates, which are their constant bytes, with numbers and
 * strings in between. Jackson writes all other values, and each string that needs an escape. An event loop reuses one instance.
 */
public final class JsonOutput {
    public static final byte[] END_OBJECT = encodeTemplate("}");

    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);
    static final byte[] NULL_LITERAL = encodeTemplate("null");
    private static final byte[] START_OBJECT = encodeTemplate("{");
    private static final byte[] COLON = encodeTemplate(":");
    private static final byte[] COMMA = encodeTemplate(",");

    private static final int INITIAL_CAPACITY_BYTES = 1 << 10;

    /** A larger array is released after its line. */
    private static final int RETAINED_CAPACITY_BYTES = 16 << 10;

    /** Bounds a number, a time, a UUID and a transfer id, with their quotes. */
    private static final int MAX_SCALAR_BYTES = 64;

    /** Each one moves the rest of its string. */
    private static final int MAX_INSERTED_ESCAPES = 8;

    private final ParticipantNames participantNames;
    private final TimestampFormatter timestampFormatter = new TimestampFormatter();

    /** The current line. */
    private byte[] pending = new byte[INITIAL_CAPACITY_BYTES];

    private int pendingLength;

    private JsonGenerator generator = createGenerator();

    /** Writes one JSON value. */
    @FunctionalInterface
    public interface ValueWriter {
        void writeValue(JsonOutput output) throws IOException;
    }

    /** Writes one JSON value with Jackson. */
    @FunctionalInterface
    public interface GeneratorWriter {
        void writeValue(JsonGenerator json) throws IOException;
    }

    /** Creates an output that knows no participant. */
    public JsonOutput() {
        this(new ParticipantNames(() -> Settings.EMPTY));
    }

    public JsonOutput(ParticipantNames participantNames) {
        this.participantNames = participantNames;
    }

    /** Returns the bytes of {@code text}, in which {@code '} stands for {@code "}. */
    public static byte[] encodeTemplate(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.US_ASCII);
    }

    /** Appends a value and a line feed to {@code buffer}, or nothing if {@code writer} throws. */
    public void appendLine(ByteBuf buffer, ValueWriter writer) {
        int length = writeLine(writer);
        buffer.writeBytes(pending, 0, length);
        releaseLargeArray();
    }

    /** Returns a value and a line feed. */
    public byte[] encodeLine(ValueWriter writer) {
        int length = writeLine(writer);
        byte[] line = Arrays.copyOf(pending, length);
        releaseLargeArray();
        return line;
    }

    /** Returns the length of the line in {@link #pending}. */
    private int writeLine(ValueWriter writer) {
        pendingLength = 0;
        try {
            writer.writeValue(this);
        } catch (IOException | RuntimeException exception) {
            generator = createGenerator();
            releaseLargeArray();
            throw new IllegalStateException("cannot write a JSON response", exception);
        }
        ensureCapacity(1);
        pending[pendingLength] = '\n';
        return pendingLength + 1;
    }

    private void releaseLargeArray() {
        if (pending.length > RETAINED_CAPACITY_BYTES) {
            pending = new byte[RETAINED_CAPACITY_BYTES];
        }
    }

    public void writeWithGenerator(GeneratorWriter writer) throws IOException {
        writer.writeValue(generator);
        generator.flush();
    }

    public void writeTemplate(byte[] template) {
        startValue(template, 0);
    }

    public void writeNumber(byte[] prefix, long value) {
        int start = startValue(prefix, MAX_SCALAR_BYTES);
        pendingLength = Decimals.formatLong(value, pending, start);
    }

    public void writeString(byte[] prefix, @Nullable String value) throws IOException {
        int start = startValue(prefix, value == null ? 0 : value.length() + 2);
        if (value == null) {
            writeTemplate(NULL_LITERAL);
        } else if (tryCopyPlainText(value, start + 1)) {
            addQuotes(start + 1 + value.length());
        } else {
            writeWithGenerator(json -> json.writeString(value));
        }
    }

    /** Writes the string whose valid UTF-8 is in {@code text[start, start + length)}. */
    public void writeUtf8(byte[] prefix, byte[] text, int start, int length) throws IOException {
        int contentStart = startValue(prefix, length + 2 + MAX_INSERTED_ESCAPES + ByteSearch.PADDING_BYTES) + 1;
        int contentEnd = contentStart + length;
        System.arraycopy(text, start, pending, contentStart, length);
        pending[contentEnd] = '"';
        int specialIndex = ByteSearch.findSpecialByte(pending, contentStart);
        // XML has a few quotes, and seldom any other special byte.
        for (int quoteCount = 0;
                specialIndex < contentEnd && pending[specialIndex] == '"' && quoteCount < MAX_INSERTED_ESCAPES;
                quoteCount++) {
            System.arraycopy(pending, specialIndex, pending, specialIndex + 1, ++contentEnd - specialIndex);
            pending[specialIndex] = '\\';
            specialIndex = ByteSearch.findSpecialByte(pending, specialIndex + 2);
        }
        if (specialIndex == contentEnd) {
            addQuotes(contentEnd);
        } else {
            writeWithGenerator(json -> json.writeString(new String(text, start, length, StandardCharsets.UTF_8)));
        }
    }

    /** Writes {@code metadata}, which must not be empty. */
    public void writeMetadata(byte[] prefix, Metadata metadata) throws IOException {
        writeTemplate(prefix);
        ByteReader strings = metadata.createStringReader();
        for (int index = 0; strings.hasRemaining(); index++) {
            int length = strings.readVarInt();
            writeUtf8(
                    index == 0 ? START_OBJECT : index % 2 == 0 ? COMMA : COLON,
                    strings.getArray(),
                    strings.skipBytes(length),
                    length);
        }
        writeTemplate(END_OBJECT);
    }

    public void writeParticipant(byte[] prefix, int participantId) {
        writeTemplate(prefix);
        writeTemplate(participantNames.getValue(participantId));
    }

    public void writeKey(byte[] prefix, @Nullable PackedKey key) throws IOException {
        if (key == null || key.text() != null) {
            writeString(prefix, key == null ? null : key.text());
        } else {
            int start = startValue(prefix, MAX_SCALAR_BYTES);
            addQuotes(key.formatUuid(pending, start + 1));
        }
    }

    public void writeTransferId(byte[] prefix, @Nullable TransferId id) {
        int start = startValue(prefix, MAX_SCALAR_BYTES);
        if (id == null) {
            writeTemplate(NULL_LITERAL);
        } else {
            addQuotes(id.formatApiBytes(pending, start + 1));
        }
    }

    public void writeTime(byte[] prefix, long epochMillis) {
        int start = startValue(prefix, MAX_SCALAR_BYTES);
        addQuotes(timestampFormatter.formatTimestamp(epochMillis, pending, start + 1));
    }

    /** Writes {@code prefix}, and returns the index in {@code pending} after it, at which {@code maxValueBytes} are free. */
    private int startValue(byte[] prefix, int maxValueBytes) {
        ensureCapacity(prefix.length + maxValueBytes);
        System.arraycopy(prefix, 0, pending, pendingLength, prefix.length);
        pendingLength += prefix.length;
        return pendingLength;
    }

    /** Completes the string whose content is in {@code pending[pendingLength + 1, contentEnd)}. */
    private void addQuotes(int contentEnd) {
        pending[pendingLength] = '"';
        pending[contentEnd] = '"';
        pendingLength = contentEnd + 1;
    }

    /** Returns false unless {@code text} consists of printable ASCII characters that need no escape. */
    private boolean tryCopyPlainText(String text, int start) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return false;
            }
            pending[start + index] = (byte) character;
        }
        return true;
    }

    private void ensureCapacity(int addedBytes) {
        if (addedBytes > pending.length - pendingLength) {
            pending = Arrays.copyOf(pending, Math.max(2 * pending.length, pendingLength + addedBytes));
        }
    }

    private JsonGenerator createGenerator() {
        try {
            return FACTORY.createGenerator(new OutputStream() {
                @Override
                public void write(int value) {
                    ensureCapacity(1);
                    pending[pendingLength++] = (byte) value;
                }

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    ensureCapacity(length);
                    System.arraycopy(bytes, offset, pending, pendingLength, length);
                    pendingLength += length;
                }
            });
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
