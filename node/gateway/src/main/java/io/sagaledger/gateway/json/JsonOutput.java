package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Appends lines of JSON to buffers. Frequent values are written as templates, which are their constant bytes, with numbers and
 * strings in between. Jackson writes all other values, and each string that needs an escape. An event loop reuses one instance.
 */
public final class JsonOutput {
    public static final byte[] END_OBJECT = encodeTemplate("}");

    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);
    static final byte[] NULL_LITERAL = encodeTemplate("null");
    private static final byte[] LINE_FEED = encodeTemplate("\n");
    private static final int PENDING_CAPACITY_BYTES = 4 << 10;

    /** Bounds a number, a time, a UUID and a transfer id, with their quotes. */
    private static final int MAX_SCALAR_BYTES = 64;

    private static final int MAX_PLAIN_STRING_LENGTH = 256;

    private final ParticipantNames participantNames;
    private final TimestampFormatter timestampFormatter = new TimestampFormatter();

    /** The end of the current line, which {@code target} has not received yet. */
    private final byte[] pending = new byte[PENDING_CAPACITY_BYTES];

    private int pendingLength;
    private ByteBuf target = Unpooled.EMPTY_BUFFER;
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
        int startIndex = buffer.writerIndex();
        target = buffer;
        try {
            writer.writeValue(this);
            writeTemplate(LINE_FEED);
            flushPending();
        } catch (IOException | RuntimeException exception) {
            buffer.writerIndex(startIndex);
            pendingLength = 0;
            generator = createGenerator();
            throw new IllegalStateException("cannot write a JSON response", exception);
        } finally {
            target = Unpooled.EMPTY_BUFFER;
        }
    }

    public void writeWithGenerator(GeneratorWriter writer) throws IOException {
        flushPending();
        writer.writeValue(generator);
        generator.flush();
    }

    public void writeTemplate(byte[] template) {
        startValue(template, 0);
    }

    public void writeNumber(byte[] prefix, long value) {
        pendingLength = NumberOutput.outputLong(value, pending, startValue(prefix, MAX_SCALAR_BYTES));
    }

    public void writeString(byte[] prefix, @Nullable String value) throws IOException {
        int start = startValue(prefix, MAX_PLAIN_STRING_LENGTH + 2);
        if (value == null) {
            writeTemplate(NULL_LITERAL);
        } else if (tryCopyPlainText(value, start + 1)) {
            addQuotes(start + 1 + value.length());
        } else {
            writeWithGenerator(json -> json.writeString(value));
        }
    }

    public void writeStringMap(byte[] prefix, Map<String, String> pairs) throws IOException {
        writeTemplate(prefix);
        writeWithGenerator(json -> {
            json.writeStartObject();
            for (Map.Entry<String, String> pair : pairs.entrySet()) {
                json.writeStringField(pair.getKey(), pair.getValue());
            }
            json.writeEndObject();
        });
    }

    public void writeParticipant(byte[] prefix, int participantId) {
        writeTemplate(prefix);
        writeTemplate(participantNames.getValue(participantId));
    }

    public void writeKey(byte[] prefix, @Nullable PackedKey key) throws IOException {
        if (key == null || key.text() != null) {
            writeString(prefix, key == null ? null : key.text());
        } else {
            addQuotes(key.formatUuid(pending, startValue(prefix, MAX_SCALAR_BYTES) + 1));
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
        addQuotes(timestampFormatter.formatTimestamp(epochMillis, pending, startValue(prefix, MAX_SCALAR_BYTES) + 1));
    }

    /** Writes {@code prefix}, and returns the index in {@code pending} after it, at which {@code maxValueBytes} are free. */
    private int startValue(byte[] prefix, int maxValueBytes) {
        if (pendingLength + prefix.length + maxValueBytes > PENDING_CAPACITY_BYTES) {
            flushPending();
        }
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

    /** Returns false unless {@code text} is short, and consists of printable ASCII characters that need no escape. */
    private boolean tryCopyPlainText(String text, int start) {
        if (text.length() > MAX_PLAIN_STRING_LENGTH) {
            return false;
        }
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return false;
            }
            pending[start + index] = (byte) character;
        }
        return true;
    }

    private void flushPending() {
        target.writeBytes(pending, 0, pendingLength);
        pendingLength = 0;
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
