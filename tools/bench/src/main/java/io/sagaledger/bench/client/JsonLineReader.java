package io.sagaledger.bench.client;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sagaledger.json.ByteSearch;
import io.sagaledger.json.JsonReader;
import java.io.IOException;
import java.util.Arrays;

/** Buffers a stream of JSON lines, and reads the complete ones. */
public final class JsonLineReader extends JsonReader {
    static final byte[] NO_BYTES = {};

    private static final byte[] LINE_END = {'\n'};

    /** The end of the last complete line. */
    private int linesEnd;

    private int length;

    /** Discards the bytes that were read, and adds the readable bytes of {@code content}. */
    public void appendBytes(ByteBuf content) {
        byte[] bytes = getInput();
        int position = getPosition();
        if (position > 0) {
            System.arraycopy(bytes, position, bytes, 0, length - position);
            length -= position;
            linesEnd -= position;
        }
        int start = length;
        length += content.readableBytes();
        if (length + ByteSearch.PADDING_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * start + content.readableBytes() + ByteSearch.PADDING_BYTES);
        }
        content.readBytes(bytes, start, length - start);
        int end = length;
        while (end > start && bytes[end - 1] != '\n') {
            end--;
        }
        linesEnd = end > start ? end : linesEnd;
        setInput(bytes, 0, linesEnd);
    }

    /** Completes the last line of an input that may lack its line feed. */
    public void endLine() {
        if (linesEnd < length) {
            appendBytes(Unpooled.wrappedBuffer(LINE_END));
        }
    }

    /** Removes and returns the bytes that were not read. */
    byte[] drainUnreadBytes() {
        byte[] unread = getPosition() == length ? NO_BYTES : Arrays.copyOfRange(getInput(), getPosition(), length);
        linesEnd = 0;
        length = 0;
        setInput(getInput(), 0, 0);
        return unread;
    }

    /** Skips blank lines, and returns true if a complete line follows. */
    public boolean hasNextLine() {
        return hasNextToken();
    }

    public <E extends Enum<E>> E readFieldName(NameTable<E> names) throws IOException {
        E name = names.readConstant(this);
        skipColon();
        return name;
    }

    <E extends Enum<E>> E readConstant(NameTable<E> names) throws IOException {
        return names.readConstant(this);
    }

    /** Consumes the next value, and returns {@link #hashBytes} of its text. */
    long hashValue() throws IOException {
        int mark = markToken();
        skipValue();
        return hashBytes(getInput(), mark, getPosition() - mark);
    }

    public static long hashBytes(byte[] text, int offset, int byteCount) {
        return Hashing.komihash5_0().hashBytesToLong(text, offset, byteCount);
    }

    /** Returns the position of the next token, for {@link #copyBytesFrom}. */
    int markToken() throws IOException {
        peekToken();
        return getPosition();
    }

    byte[] copyBytesFrom(int mark) {
        return Arrays.copyOfRange(getInput(), mark, getPosition());
    }
}
